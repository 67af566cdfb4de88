package io.epochsink.simulation;

import com.google.common.collect.EvictingQueue;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.Ownership;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Checks P10, and P9 among the slices of one job. Progress is a saved record; an empty epoch is none. */
final class HealthChecker {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private static final Duration MAX_UNEXPLAINED_WAIT = Duration.ofSeconds(10);

    private static final Duration MAX_STARVATION_TIME = Duration.ofSeconds(10);

    /** A slice may be omitted from this many epochs with rows, plus one for each slice, as an epoch may have only one file. */
    private static final int MAX_OMITTED_EPOCH_COUNT = 4;

    /** The first record of a slice that the table lacks, with the time and the count of epochs with rows at which it became the first. */
    private record WaitingRecord(long offset, long sinceNanos, long nonEmptyEpochCount) {}

    private final World world;
    private final String jobName;
    private final JobChecker checker;
    private final Map<Integer, WaitingRecord> waitingRecordsBySlice = new HashMap<>();

    /** The latest polls under this owner whose status named no cause. They need not be consecutive. */
    private final EvictingQueue<Long> unblockedPollNanos =
            EvictingQueue.create((int) MAX_UNEXPLAINED_WAIT.dividedBy(POLL_INTERVAL) + 1);

    private Ownership owner = Ownership.getDefaultInstance();

    HealthChecker(World world, String jobName) {
        this.world = world;
        this.jobName = jobName;
        checker = world.getChecker(jobName);
    }

    void pollStatus() {
        world.scheduler.schedule(POLL_INTERVAL, this::pollStatus);
        checkStatus(checker.findOldestUnsavedRecords());
        checkStarvation(checker.findOldestRecordsOutsideTable());
    }

    private void checkStatus(Map<Integer, JobChecker.UnsavedRecord> records) {
        JobState job = world.getJob(jobName);
        Optional<JobStatus> status = findStatus(job);
        if (status.isEmpty() || !owner.equals(job.getOwner())) {
            owner = job.getOwner();
            unblockedPollNanos.clear();
        } else if (status.get().getBlockedBy().isEmpty()
                && !status.get().getPhase().equals("paused")) {
            unblockedPollNanos.add(world.scheduler.getNowNanos());
        }
        if (unblockedPollNanos.remainingCapacity() == 0) {
            world.scheduler.countBranch("healthy status checked");
            records.forEach((slice, record) -> {
                if (record.arrivalNanos() < Objects.requireNonNull(unblockedPollNanos.peek())) {
                    world.scheduler.reportViolation(
                            "%s: P10: offset %d of slice %d has waited for %d s with an empty blocked_by"
                                    .formatted(jobName, record.offset(), slice, MAX_UNEXPLAINED_WAIT.toSeconds()));
                }
            });
        }
    }

    private void checkStarvation(Map<Integer, JobChecker.UnsavedRecord> records) {
        long nowNanos = world.scheduler.getNowNanos();
        waitingRecordsBySlice.keySet().retainAll(records.keySet());
        records.forEach((slice, record) -> {
            WaitingRecord waiting = waitingRecordsBySlice.get(slice);
            if (waiting == null || waiting.offset() != record.offset() || hasFullDisk(slice)) {
                // The prepared epochs were cut before now.
                long cutEpochCount = checker.getNonEmptyEpochCount() + checker.countPreparedEpochsOutsideTable();
                waitingRecordsBySlice.put(slice, new WaitingRecord(record.offset(), nowNanos, cutEpochCount));
                return;
            }
            long epochCount = checker.getNonEmptyEpochCount() - waiting.nonEmptyEpochCount();
            if (nowNanos - waiting.sinceNanos() > MAX_STARVATION_TIME.toNanos()
                    && epochCount
                            > MAX_OMITTED_EPOCH_COUNT + checker.getSource().getSliceCount()) {
                world.scheduler.reportViolation(
                        "%s: P9: offset %d of slice %d has waited for %d epochs with rows of other slices"
                                .formatted(jobName, record.offset(), slice, epochCount));
            }
        });
    }

    /** A writer with a full disk can append no record, whatever the other writers do. */
    private boolean hasFullDisk(int slice) {
        return world.writers.stream().anyMatch(machine -> machine.hasFullDisk(jobName, slice));
    }

    private Optional<JobStatus> findStatus(JobState job) {
        return world.coordinators.stream()
                .filter(machine -> machine.name.equals(job.getOwner().getNodeId())
                        && machine.isRunning()
                        && !machine.getProcess().isPaused())
                .findAny()
                .flatMap(machine -> machine.getNode().getJobStatus(jobName));
    }
}
