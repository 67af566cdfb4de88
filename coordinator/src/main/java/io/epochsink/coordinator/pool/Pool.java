package io.epochsink.coordinator.pool;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Proposer;
import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.coordinator.state.SlowProcessPolicy;
import io.epochsink.coordinator.state.UploadCheck;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.JobShare;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PoolOffer;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One pool on one node. Every node knows its processes, and the owner of its first job places its writers. */
final class Pool {
    private static final Logger LOG = LoggerFactory.getLogger(Pool.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /** Bounds the passes while many processes report changes. */
    private static final Duration MIN_PASS_INTERVAL = Duration.ofMillis(20);

    /**
     * While the processes of an empty pool connect, as after a restart, placement waits until none has arrived for
     * this long. The first would otherwise get every job, including those that the others still run.
     */
    private static final Duration ARRIVAL_QUIET_PERIOD = Duration.ofMillis(600);

    private static final Duration MAX_ARRIVAL_PERIOD = Duration.ofSeconds(3);

    private final String name;
    private final EventLoop loop;
    private final ReplicatedLog log;
    private final Function<JobState, CompletableFuture<Void>> uploadProbe;
    private final Alarm alarm;

    /** In the order of arrival. */
    private final Map<PoolProcess.Key, PoolProcess> processes = new LinkedHashMap<>();

    private final Map<String, PoolJob> jobs = new TreeMap<>();
    private final Map<String, Proposer> proposersByJob = new HashMap<>();
    private final Map<String, UploadCheck> uploadChecksByTable = new HashMap<>();

    private final SlowProcessPolicy<PoolProcess.Key> slowProcesses = new SlowProcessPolicy<>();
    private boolean placing;
    private long rank;
    private long firstArrivalNanos;
    private long lastArrivalNanos;
    private long lastPassNanos;
    private long lastSampleNanos;

    Pool(String name, EventLoop loop, ReplicatedLog log, Function<JobState, CompletableFuture<Void>> uploadProbe) {
        this.uploadProbe = uploadProbe;
        this.name = name;
        this.loop = loop;
        this.log = log;
        alarm = new Alarm(loop, this::advanceState);
        lastPassNanos = loop.getNanoTime();
        lastSampleNanos = lastPassNanos;
    }

    /** Takes the pool's jobs. {@code rank} is higher in each state in which another node is placing. */
    void onJobStates(List<JobState> states, boolean placing, long rank) {
        long nowNanos = loop.getNanoTime();
        boolean changed = jobs.keySet()
                .retainAll(states.stream().map(job -> job.getSpec().getName()).collect(Collectors.toSet()));
        if (placing && !this.placing) {
            jobs.clear();
            processes.values().forEach(PoolProcess::adoptRunningWriters);
        }
        this.placing = placing;
        this.rank = rank;
        for (JobState state : states) {
            PoolJob job = jobs.get(state.getSpec().getName());
            if (job == null) {
                jobs.put(state.getSpec().getName(), new PoolJob(state, nowNanos));
                changed = true;
            } else {
                int previousCount = job.getWriterCount();
                job.setState(state, nowNanos);
                if (!placing) {
                    job.adoptReplicatedWriterCount();
                }
                changed |= job.getWriterCount() != previousCount;
            }
        }
        if (changed) {
            proposersByJob.keySet().retainAll(jobs.keySet());
            uploadChecksByTable
                    .keySet()
                    .retainAll(
                            states.stream().map(job -> job.getSpec().getTable()).collect(Collectors.toSet()));
            alarm.wakeNow();
        }
    }

    /** Takes a later state of one of the pool's jobs, with the same spec. */
    void onJobProgress(JobState state) {
        Optional.ofNullable(jobs.get(state.getSpec().getName()))
                .ifPresent(job -> job.setState(state, loop.getNanoTime()));
    }

    /**
     * Returns false if another process with an equal credential has the offer's name, unless that one started later. It
     * is then replaced, and refused at its next offer. All nodes thus choose the same process, in any order of arrival.
     */
    boolean acceptOffer(PoolStream stream, PoolOffer offer) {
        long nowNanos = loop.getNanoTime();
        PoolProcess.Key key = new PoolProcess.Key(offer.getProcessName(), stream);
        PoolProcess process = processes.get(key);
        if (process != null && process.stream.equals(stream)) {
            if (process.plannedCounts.keySet().stream().anyMatch(process::isStarting)) {
                alarm.wakeNow();
            }
            process.acceptOffer(offer, nowNanos);
            return true;
        }
        if (process != null
                && !process.stream.getProcessId().equals(stream.getProcessId())
                && !process.hasStartedAfter(offer)) {
            return false;
        }
        if (processes.isEmpty()) {
            firstArrivalNanos = nowNanos;
        }
        lastArrivalNanos = nowNanos;
        processes.put(key, new PoolProcess(stream, offer, nowNanos));
        alarm.wakeNow();
        return true;
    }

    void removeProcess(String processName, PoolStream stream) {
        PoolProcess process = processes.get(new PoolProcess.Key(processName, stream));
        if (process != null && process.stream.equals(stream)) {
            processes.remove(process.key);
            if (placing && !process.plannedCounts.isEmpty()) {
                LOG.info("Process {} has left pool {} with the writers {}", processName, name, process.plannedCounts);
            }
            alarm.wakeNow();
        }
    }

    /** Returns why the writers of {@code job} cannot be placed, if they cannot. */
    Optional<String> findBlocker(String job) {
        if (processes.isEmpty()) {
            return Optional.of(
                    "No process of pool %s is connected; start one, or check its --coordinators".formatted(name));
        }
        return processes.values().stream().anyMatch(process -> process.stream.canWriteJob(job))
                ? Optional.empty()
                : processes.values().stream()
                        .flatMap(process -> process.stream.findVersionError(job).stream())
                        .findFirst()
                        .or(() ->
                                Optional.of("Pool %s has no process whose credential covers the job".formatted(name)));
    }

    /** Returns the error that a process reports for {@code job}, if any does. */
    Optional<String> findProcessError(String job) {
        return processes.values().stream()
                .filter(process -> !process.getShare(job).getError().isEmpty() && process.stream.canWriteJob(job))
                .findFirst()
                .map(process -> "Process %s: %s"
                        .formatted(
                                process.name,
                                Ascii.truncate(process.getShare(job).getError(), Limits.MAX_TEXT_LENGTH, "...")));
    }

    /** Returns whether the pool has neither a process nor a job. It then has no timer. */
    boolean isEmpty() {
        return processes.isEmpty() && jobs.isEmpty();
    }

    PoolStatus getStatus() {
        List<PoolProcess> usable = processes.values().stream()
                .filter(process -> jobs.isEmpty() || jobs.keySet().stream().anyMatch(process.stream::canWriteJob))
                .toList();
        double capacityCores =
                usable.stream().mapToDouble(process -> process.capacityCores).sum();
        double loadCores =
                usable.stream().mapToDouble(PoolProcess::getMeasuredCores).sum();
        Map<String, Integer> runningCounts = usable.stream()
                .flatMap(process -> process.getShares().stream())
                .collect(Collectors.toMap(JobShare::getJob, JobShare::getWriterCount, Integer::sum));
        int missingWriterCount = jobs.values().stream()
                .mapToInt(job -> Math.max(0, job.getWriterCount() - runningCounts.getOrDefault(job.name, 0)))
                .sum();
        double spareCores = PoolPlanner.TARGET_UTILIZATION * capacityCores - loadCores;
        return new PoolStatus(name, usable.size(), capacityCores, loadCores, spareCores, missingWriterCount);
    }

    private void advanceState() {
        if (!placing
                || processes.isEmpty()
                || !(alarm.checkOrArmTimeout(firstArrivalNanos, MAX_ARRIVAL_PERIOD)
                        || alarm.checkOrArmTimeout(lastArrivalNanos, ARRIVAL_QUIET_PERIOD))
                || !alarm.checkOrArmTimeout(lastPassNanos, MIN_PASS_INTERVAL)) {
            return;
        }
        lastPassNanos = loop.getNanoTime();
        PoolPlanner planner = new PoolPlanner(processes.values(), jobs, lastPassNanos);
        if (alarm.checkOrArmTimeout(lastSampleNanos, SAMPLE_INTERVAL)) {
            lastSampleNanos = lastPassNanos;
            alarm.wakeAt(lastSampleNanos + SAMPLE_INTERVAL.toNanos());
            jobs.values().forEach(job -> job.sampleLoad(lastSampleNanos));
            markSlowProcesses();
            planner.moveWriters(this::checkStoreWritable);
        }
        planner.placeWriters();
        Set<String> startingJobs = processes.values().stream()
                .flatMap(process -> process.plannedCounts.keySet().stream().filter(process::isStarting))
                .collect(Collectors.toSet());
        processes
                .values()
                .forEach(process ->
                        process.sendPlacement(rank, jobs.values(), startingJobs, lastSampleNanos == lastPassNanos));
        jobs.values().stream()
                .filter(job -> job.needsRescale() && !startingJobs.contains(job.name))
                .forEach(this::proposeRescale);
    }

    private void markSlowProcesses() {
        slowProcesses.recordObservations(
                Maps.transformValues(processes, process -> process.pausedFraction), lastSampleNanos);
        for (PoolProcess process : processes.values()) {
            if (process.isSlow != slowProcesses.isSlow(process.key)) {
                process.isSlow = !process.isSlow;
                LOG.warn(
                        "Process {} of pool {} {}",
                        process.name,
                        name,
                        process.isSlow ? "stays slower than its peers, and gives up its writers" : "is no longer slow");
            }
        }
    }

    private boolean checkStoreWritable(JobState job) {
        return uploadChecksByTable
                .computeIfAbsent(job.getSpec().getTable(), table -> new UploadCheck(loop, alarm))
                .checkStoreWritable(() -> uploadProbe.apply(job));
    }

    private void proposeRescale(PoolJob job) {
        proposersByJob
                .computeIfAbsent(job.name, key -> new Proposer(log, loop, alarm))
                .proposeRecord(ClusterTransitions.newRecord()
                        .setAlterJob(AlterJob.newBuilder()
                                .setJob(job.name)
                                .setRescaleToWriterCount(job.getWriterCount())
                                .setExpectedCommandDigest(job.getState().getCommandDigest()))
                        .build());
    }
}
