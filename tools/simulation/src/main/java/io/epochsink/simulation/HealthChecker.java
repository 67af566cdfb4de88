package io.epochsink.simulation;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.simulation.writer.SimulatedSource;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that a job whose status stays healthy is reading every slice: each that has waiting records saves some. */
final class HealthChecker {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** A slice may make no progress for this long, and for {@link #MAX_IDLE_EPOCH_COUNT} saved epochs or three times as long. */
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(10);

    private static final int MAX_IDLE_EPOCH_COUNT = 10;
    /** A writer with waiting records stages some within this many epochs, plus one for each writer of its group. */
    private static final int MAX_OMITTED_EPOCH_COUNT = 8;

    private final World world;
    private final String jobName;
    /** The job's state at the start of the present period of healthy status. */
    private @Nullable JobState initialJob;

    private long initialNanos;

    HealthChecker(World world, String jobName) {
        this.world = world;
        this.jobName = jobName;
    }

    void pollStatus() {
        world.scheduler.schedule(POLL_INTERVAL, this::pollStatus);
        JobState job = world.getLog().getState().getJobsOrDefault(jobName, JobState.getDefaultInstance());
        if (!isHealthy(job)) {
            initialJob = null;
            return;
        }
        if (initialJob != null) {
            long epochCount =
                    job.getCommitted().getEpoch() - initialJob.getCommitted().getEpoch();
            Duration timeout = MAX_IDLE_TIME.multipliedBy(epochCount > MAX_IDLE_EPOCH_COUNT ? 1 : 3);
            if (world.scheduler.getNowNanos() - initialNanos < timeout.toNanos()) {
                return;
            }
            checkSlices(initialJob.getCommitted(), job);
        }
        initialJob = job;
        initialNanos = world.scheduler.getNowNanos();
    }

    private void checkSlices(Checkpoint initial, JobState job) {
        Checkpoint current = job.getCommitted();
        world.scheduler.countBranch("healthy status checked");
        SimulatedSource source = world.getChecker(jobName).getSource();
        for (int slice = 0; slice < initial.getEndOffsetsCount(); slice++) {
            // A slice that is being read can wait for log space, or for the file budget, while other slices are saved.
            if ((canWaitForFileBudget(slice, initial, job) || world.configuration.hasSmallLogs())
                    && current.getTotalRowCount() > initial.getTotalRowCount()
                    && source.wasReadAfter(slice, initialNanos)) {
                continue;
            }
            Map.Entry<Long, Long> waiting = source.getRecords(slice).ceilingEntry(initial.getEndOffsets(slice));
            if (waiting != null
                    && waiting.getValue() < initialNanos
                    && current.getEndOffsets(slice) <= waiting.getKey()) {
                world.scheduler.reportViolation(
                        "%s: the status is healthy from epoch %d to %d, and slice %d is not read"
                                .formatted(jobName, initial.getEpoch(), current.getEpoch(), slice));
            }
        }
    }

    /** A slice can wait for its writer to get priority in the group, and for older records in its writer's log. */
    private boolean canWaitForFileBudget(int slice, Checkpoint initial, JobState job) {
        if (!world.configuration.hasSmallReportBudget()) {
            return false;
        }
        Checkpoint current = job.getCommitted();
        return current.getEpoch() - initial.getEpoch()
                        <= MAX_OMITTED_EPOCH_COUNT + world.configuration.writersPerProcess()
                || IntStream.range(0, current.getEndOffsetsCount())
                        .filter(other -> job.getSliceOwners(other) == job.getSliceOwners(slice))
                        .anyMatch(other -> other >= initial.getEndOffsetsCount()
                                || current.getEndOffsets(other) > initial.getEndOffsets(other));
    }

    private boolean isHealthy(JobState job) {
        return world.coordinators.stream()
                .filter(machine -> machine.name.equals(job.getOwner().getNodeId()) && machine.isRunning())
                .flatMap(machine -> machine.getNode().getJobStatus(jobName).stream())
                .anyMatch(status -> status.getPhase().equals("running")
                        && status.getBlockedBy().isEmpty());
    }
}
