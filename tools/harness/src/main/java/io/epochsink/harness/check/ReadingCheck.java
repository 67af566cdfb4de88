package io.epochsink.harness.check;

import com.google.common.collect.Comparators;
import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** P10: a job that reports healthy is saving every slice. Empty ranges are valid, so no other check would notice. */
public final class ReadingCheck {
    private static final int MAX_UNREAD_EPOCH_COUNT = 10;
    private static final Duration MAX_UNREAD_TIME = Duration.ofSeconds(10);
    private static final Duration MIN_WAIT_LIMIT = Duration.ofSeconds(10);
    private static final Duration WAIT_BEYOND_INTERVAL = Duration.ofSeconds(5);

    /** A status or scrape that was requested at {@code timeMicros} had the phase "running", no blocker and {@code savedEpoch}. */
    public record HealthyStatus(String job, long savedEpoch, long timeMicros) {}

    private ReadingCheck() {}

    public static List<Violation> checkStatuses(
            RunHistory history, Set<HealthyStatus> statuses, Duration epochInterval) {
        long maxWaitMicros =
                WallClock.toMicros(Comparators.max(MIN_WAIT_LIMIT, epochInterval.plus(WAIT_BEYOND_INTERVAL)));
        var violations = new Violations();
        Map<String, List<HealthyStatus>> statusesByJob = statuses.stream()
                .sorted(Comparator.comparingLong(HealthyStatus::timeMicros))
                .collect(Collectors.groupingBy(HealthyStatus::job));
        for (JobHistory job : history.jobs()) {
            var source = new SourceOffsets(job);
            for (HealthyStatus status : statusesByJob.getOrDefault(job.getLoad().name(), List.of())) {
                job.findEpoch(status.savedEpoch())
                        .ifPresent(epoch -> findWindowStart(job, epoch)
                                .ifPresent(start -> checkSlices(job, start, epoch, violations)));
                checkWaitingEvents(job, source, status, maxWaitMicros, violations);
            }
        }
        return violations.toList();
    }

    private static void checkWaitingEvents(
            JobHistory job, SourceOffsets source, HealthyStatus status, long maxWaitMicros, Violations violations) {
        long[] appliedOffsets = job.getEndOffsetsAt(status.timeMicros());
        long[] savedOffsets = job.getEndOffsets(status.savedEpoch());
        long[] sourceEnds = source.getEndOffsets(status.timeMicros() - maxWaitMicros);
        for (int slice = 0; slice < appliedOffsets.length; slice++) {
            long offset = Math.max(appliedOffsets[slice], savedOffsets[slice]);
            long waitMicros = status.timeMicros() - job.getAvailableMicros(slice, offset);
            if (waitMicros > maxWaitMicros && offset < sourceEnds[slice]) {
                violations.addViolation(
                        Promise.P10,
                        status.job(),
                        "status was healthy at %d us and epoch %d, but offset %d of slice %d had been waiting for %d ms",
                        status.timeMicros(),
                        status.savedEpoch(),
                        offset,
                        slice,
                        waitMicros / 1_000);
                return;
            }
        }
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

    private static void checkSlices(JobHistory job, CommittedEpoch start, CommittedEpoch end, Violations violations) {
        JobLoad load = job.getLoad();
        for (int slice = 0; slice < load.getSliceCount(); slice++) {
            long offset = start.endOffsets()[slice];
            if (end.endOffsets()[slice] == offset
                    && job.getAvailableMicros(slice, offset) < start.call().appliedMicros()) {
                violations.addViolation(
                        Promise.P10,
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
