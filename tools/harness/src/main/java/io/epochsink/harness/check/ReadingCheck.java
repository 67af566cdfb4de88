package io.epochsink.harness.check;

import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/** A job that reports healthy is reading every slice. Empty ranges are valid, so no other check would notice. */
public final class ReadingCheck {
    private static final int MAX_UNREAD_EPOCH_COUNT = 10;
    private static final Duration MAX_UNREAD_TIME = Duration.ofSeconds(10);

    /** The status of {@code job} was "running" with nothing that blocks it, and {@code savedEpoch} was its last. */
    public record HealthyStatus(String job, long savedEpoch) {}

    private ReadingCheck() {}

    public static List<Violation> checkStatuses(RunHistory history, Set<HealthyStatus> statuses) {
        var violations = new Violations();
        for (JobHistory job : history.jobs()) {
            for (CommittedEpoch epoch : job.getEpochs()) {
                if (statuses.contains(new HealthyStatus(job.getLoad().name(), epoch.epoch()))) {
                    findWindowStart(job, epoch)
                            .ifPresent(start -> checkSlices(job.getLoad(), start, epoch, violations));
                }
            }
        }
        return violations.toList();
    }

    /** Returns the latest epoch that precedes {@code end} by both limits. */
    private static Optional<CommittedEpoch> findWindowStart(JobHistory job, CommittedEpoch end) {
        long latestMicros = end.call().appliedMicros() - WallClock.toMicros(MAX_UNREAD_TIME);
        return LongStream.iterate(end.epoch() - MAX_UNREAD_EPOCH_COUNT, epoch -> epoch > 0, epoch -> epoch - 1)
                .mapToObj(job::findEpoch)
                .flatMap(Optional::stream)
                .filter(epoch -> epoch.call().appliedMicros() <= latestMicros)
                .findFirst();
    }

    private static void checkSlices(JobLoad load, CommittedEpoch start, CommittedEpoch end, Violations violations) {
        for (int slice = 0; slice < load.getSliceCount(); slice++) {
            long offset = start.endOffsets()[slice];
            if (end.endOffsets()[slice] == offset
                    && load.model().getScheduledMicros(slice, offset)
                            < start.call().appliedMicros()) {
                violations.addViolation(
                        Promise.LIVENESS,
                        load.name(),
                        "status was healthy at epoch %d, but offset %d of slice %d has been waiting since epoch %d",
                        end.epoch(),
                        offset,
                        slice,
                        start.epoch());
            }
        }
    }
}
