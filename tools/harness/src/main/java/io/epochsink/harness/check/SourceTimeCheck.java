package io.epochsink.harness.check;

import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.util.WallClock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The source times of a job and of its table, from which readers conclude that an hour is complete. */
final class SourceTimeCheck {
    private static final String TABLE_KEY = "epochsink.table-source-time";

    /** In a table of more jobs, only the watermarks have their source times. */
    private static final int MAX_JOBS_WITH_SUMMARY_KEYS = 16;

    private final JobHistory job;
    private final JobLoad load;
    private final Violations violations;

    SourceTimeCheck(JobHistory job, Violations violations) {
        this.job = job;
        this.load = job.getLoad();
        this.violations = violations;
    }

    static Optional<Instant> findSourceTime(JobHistory job, CommitCall call, CommitCall.Snapshot snapshot) {
        if (job.getTableJobCount() > MAX_JOBS_WITH_SUMMARY_KEYS) {
            return Optional.ofNullable(call.parseWatermark(job.getLoad().name())
                            .path("source_time")
                            .textValue())
                    .map(Instant::parse);
        }
        return snapshot.findTime("epochsink.source-time." + job.getLoad().name());
    }

    /** The source time moves back only when a topic is added, and never passes an unsaved event of an active slice. */
    void checkEpochs() {
        Instant previousTime = Instant.MIN;
        for (CommittedEpoch epoch : job.getEpochs()) {
            if (job.getTableJobCount() > MAX_JOBS_WITH_SUMMARY_KEYS && !job.isLastOfRequest(epoch)) {
                continue;
            }
            Instant time = findSourceTime(job, epoch.call(), epoch.snapshot()).orElse(Instant.MIN);
            if (time.isBefore(previousTime) && !job.mayResetTimes(epoch)) {
                violations.addViolation(
                        Violation.Promise.METADATA,
                        load.name(),
                        "epoch %d moves the source time back from %s to %s",
                        epoch.epoch(),
                        previousTime,
                        time);
            } else if (time.isAfter(Instant.MIN)) {
                checkUnsavedEvents(epoch, time);
            }
            previousTime = time;
        }
    }

    /** The table's source time never exceeds that of a job, and equals the minimum in the snapshot of the last epoch. */
    static void checkTable(RunHistory history, String table, Violations violations) {
        List<JobHistory> jobs = history.getJobsOfTable(table);
        Map<String, Instant> timesByJob = new HashMap<>();
        Instant lastTableTime = Instant.MIN;
        Instant minimum = Instant.MIN;
        for (CommitCall call :
                JobHistory.selectAppliedCalls(history.callsByTable().getOrDefault(table, List.of()))) {
            for (CommitCall.Snapshot snapshot : call.snapshots()) {
                Instant tableTime = snapshot.findTime(TABLE_KEY).orElse(Instant.MIN);
                for (JobHistory job : jobs) {
                    String name = job.getLoad().name();
                    if (snapshot.findEpoch(name).isPresent()) {
                        timesByJob.put(name, findSourceTime(job, call, snapshot).orElse(Instant.MIN));
                        lastTableTime = tableTime;
                    } else if (job.getInputStartMicros(0) < call.appliedMicros()) {
                        timesByJob.putIfAbsent(name, Instant.MIN);
                    }
                }
                minimum = timesByJob.values().stream()
                        .min(Comparator.naturalOrder())
                        .orElse(Instant.MIN);
                if (tableTime.isAfter(minimum)) {
                    violations.addViolation(
                            Violation.Promise.METADATA,
                            table,
                            "snapshot %d has the table source time %s, but the minimum of the jobs is %s",
                            snapshot.id(),
                            tableTime,
                            minimum);
                }
            }
        }
        if (lastTableTime.isBefore(minimum)) {
            violations.addViolation(
                    Violation.Promise.METADATA,
                    table,
                    "the table source time ends at %s, but every job has reached %s",
                    lastTableTime,
                    minimum);
        }
    }

    private void checkUnsavedEvents(CommittedEpoch epoch, Instant sourceTime) {
        long sourceMicros = ChronoUnit.MICROS.between(Instant.EPOCH, sourceTime);
        int sliceCount = job.countInputSlices(epoch);
        for (int slice = 0; slice < sliceCount; slice++) {
            long offset = epoch.endOffsets()[slice];
            long eventMicros = load.model().getScheduledMicros(slice, offset);
            if (eventMicros < sourceMicros && !followsIdlePeriod(slice, offset)) {
                violations.addViolation(
                        Violation.Promise.METADATA,
                        load.name(),
                        "epoch %d has the source time %s, but offset %d of slice %d is %d us older and unsaved",
                        epoch.epoch(),
                        sourceTime,
                        offset,
                        slice,
                        sourceMicros - eventMicros);
                return;
            }
        }
    }

    private boolean followsIdlePeriod(int slice, long offset) {
        long previousMicros =
                offset == 0 ? job.getInputStartMicros(0) : load.model().getScheduledMicros(slice, offset - 1);
        return load.model().getScheduledMicros(slice, offset) - previousMicros
                >= WallClock.toMicros(load.idleSliceTimeout());
    }
}
