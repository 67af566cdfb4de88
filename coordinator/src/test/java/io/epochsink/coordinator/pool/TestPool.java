package io.epochsink.coordinator.pool;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.JobShare;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PoolOffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Processes that run at once whatever the planner gives them, at a load that the test sets for each job. */
final class TestPool {
    private record TestStream(Predicate<String> credential) implements PoolStream {
        @Override
        public String getProcessId() {
            return "";
        }

        @Override
        public Set<String> getCredentialScope() {
            return Set.of();
        }

        @Override
        public boolean canWriteJob(String job) {
            return credential.test(job);
        }

        @Override
        public Optional<String> findVersionError(String job) {
            return Optional.empty();
        }

        @Override
        public void send(CoordinatorMessage message) {}
    }

    final List<PoolProcess> processes = new ArrayList<>();
    final Map<String, Double> coresByJob = new HashMap<>();

    /** By process name, the share of the time in which its machine gave it no CPU. */
    final Map<String, Float> pausedFractions = new HashMap<>();

    /** A load that cannot be divided. It is on the job's first process. */
    double hotSliceCores;

    private final SortedMap<String, PoolJob> jobs = new TreeMap<>();
    private final Map<String, JobState> states = new HashMap<>();
    private Duration now = Duration.ZERO;

    void addProcesses(int count, String zone, Predicate<String> credential) {
        for (int index = 0; index < count; index++) {
            PoolOffer offer = PoolOffer.newBuilder()
                    .setProcessName("p" + processes.size())
                    .setZone(zone)
                    .setCapacityCores(1)
                    .build();
            processes.add(new PoolProcess(new TestStream(credential), offer, now.toNanos()));
        }
    }

    void addJob(String name, int writerCount, double cores) {
        JobState state = JobState.newBuilder()
                .setSpec(JobSpec.newBuilder().setName(name).setWriterCount(writerCount))
                .build();
        states.put(name, state);
        jobs.put(name, new PoolJob(state, now.toNanos()));
        coresByJob.put(name, cores);
    }

    /** Returns the number of seconds in which the plan changed. */
    @CanIgnoreReturnValue
    int runSeconds(int seconds) {
        int changeCount = 0;
        for (int second = 0; second < seconds; second++) {
            now = now.plusSeconds(1);
            List<Map<String, Integer>> before = copyPlan();
            Checkpoint committed =
                    Checkpoint.newBuilder().setEpoch(now.toSeconds()).build();
            PoolPlanner planner = new PoolPlanner(processes, jobs, now.toNanos());
            jobs.forEach((name, job) -> {
                job.setState(
                        states.get(name).toBuilder().setCommitted(committed).build(), now.toNanos());
                job.sampleLoad(now.toNanos());
            });
            planner.moveWriters(job -> true);
            planner.placeWriters();
            processes.forEach(this::sendOffer);
            changeCount += before.equals(copyPlan()) ? 0 : 1;
        }
        return changeCount;
    }

    List<PoolProcess> listProcesses(String job) {
        return processes.stream()
                .filter(process -> process.getPlannedCount(job) > 0)
                .toList();
    }

    int countWriters(String job) {
        return processes.stream()
                .mapToInt(process -> process.getPlannedCount(job))
                .sum();
    }

    List<Map<String, Integer>> copyPlan() {
        return processes.stream()
                .map(process -> Map.copyOf(process.plannedCounts))
                .toList();
    }

    /** A process cannot measure more load than it has cores. */
    private void sendOffer(PoolProcess process) {
        Map<String, Double> demands = new HashMap<>();
        process.plannedCounts.forEach((job, count) -> demands.put(
                job,
                coresByJob.get(job) * count / jobs.get(job).getWriterCount()
                        + (jobs.get(job).processes.get(0).equals(process) ? hotSliceCores : 0)));
        double overload = Math.max(
                1, demands.values().stream().mapToDouble(cores -> cores).sum());
        PoolOffer.Builder offer = PoolOffer.newBuilder()
                .setCapacityCores(1)
                .setPausedFraction(pausedFractions.getOrDefault(process.name, 0f));
        process.plannedCounts.forEach((job, count) -> offer.addShares(JobShare.newBuilder()
                .setJob(job)
                .setWriterCount(count)
                .setRegisteredCount(count)
                .setMemberCount(count)
                .setLoadCores(demands.get(job) / overload)));
        process.acceptOffer(offer.build(), now.toNanos());
    }
}
