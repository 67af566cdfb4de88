package io.epochsink.writer.session;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.BacklogStatus;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.LogStatistics;
import io.epochsink.writer.log.Rewind;
import io.epochsink.writer.log.SliceAppender;
import io.epochsink.writer.staging.StagedEpoch;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** One writer's part in a {@link StagingGroup}. */
final class GroupMember {
    /** The writer's session. Except for {@link #beforeEpochClose}, it is called on the event loop. */
    interface Session {
        /** Returns a future that completes when the application has received the assignment. */
        CompletableFuture<Void> announceAssignment(Align align, WriterAssignment assignment, Rewind rewind);

        void beforeEpochClose();

        boolean mayReadDisk();

        String getSourceError();

        void onReported(Report report, Instant scheduledCloseTime);

        void onSaved(LogEpoch epoch, Report report, long deadLetterCount, Instant scheduledCloseTime);

        /** The writer's records cannot be read or staged. The group has stopped. */
        void onFailure(Throwable error);
    }

    final WriterAssignment assignment;
    final Session session;
    final CompletableFuture<Rewind> rewind;
    final CoverageReporter coverage;
    private final boolean hasEventTime;
    private final SourceTimes reportedTimes;
    private final SourceTimes savedTimes;

    GroupMember(
            Align align,
            WriterAssignment assignment,
            CompletableFuture<Rewind> rewind,
            SourceTimes earlierSavedTimes,
            Session session) {
        this.assignment = assignment;
        this.rewind = rewind;
        this.session = session;
        coverage = new CoverageReporter(align.getSpec().getSource());
        hasEventTime = !align.getSpec().getEventTimeColumn().isEmpty();
        reportedTimes = earlierSavedTimes.copyForRound(align, assignment);
        savedTimes = earlierSavedTimes.copyForRound(align, assignment);
    }

    /** Returns the event times of the saved epochs, which no rewind takes back. */
    SourceTimes getSavedTimes() {
        return savedTimes;
    }

    /** Advances the reported event times, and returns the fields that every writer of a group reports for itself. */
    Report recordStagedEpoch(LogEpoch records, StagedEpoch staged, EpochLimit limit, int maxSourceErrorChars) {
        return createReport(records, staged, limit, maxSourceErrorChars, reportedTimes);
    }

    /** Returns what {@link #recordStagedEpoch} would, without its effect. */
    Report createDraftReport(LogEpoch records, StagedEpoch staged, EpochLimit limit, int maxSourceErrorChars) {
        return createReport(
                records, staged, limit, maxSourceErrorChars, reportedTimes.copySlices(assignment.getSlicesList()));
    }

    private Report createReport(
            LogEpoch records, StagedEpoch staged, EpochLimit limit, int maxSourceErrorChars, SourceTimes times) {
        LogEpoch.Summary summary = records.getSummary();
        Report.Builder report = Report.newBuilder()
                .setWriterId(assignment.getWriterId())
                .addAllRanges(summary.ranges())
                .setHasBacklog(summary.hasBacklog())
                .setLogBytes(summary.log().bytes())
                .setMaxLogBytes(summary.log().maxBytes())
                .setSourceError(Ascii.truncate(session.getSourceError(), maxSourceErrorChars, "..."));
        coverage.findCoverage(records).ifPresent(report::setCoverage);
        if (summary.hasBacklog()) {
            report.setLimit(limit).addAllWaitingSlices(summary.waitingSlices());
        } else if (summary.isLogFull()) {
            report.setLimit(EpochLimit.EPOCH_LIMIT_LOG_SIZE);
        }
        if (hasEventTime) {
            times.addEpoch(assignment.getSlicesList(), staged.eventTimes());
            times.getMinimum(summary).ifPresent(report::setSourceTimeMicros);
        }
        return report.build();
    }

    /** Returns the fields that come from the log, which must be rewound. It blocks while the log does. */
    BacklogStatus.Builder readBacklog() {
        LogStatistics statistics = rewind.join().cutter().getLogStatistics();
        return BacklogStatus.newBuilder()
                .setWriterId(assignment.getWriterId())
                .setLogBytes(statistics.bytes())
                .setMaxLogBytes(statistics.maxBytes())
                .setIsEndUnknown(rewind.join().appenders().stream()
                        .map(appender -> appender.getCoverage(appender.getSavedOffset()))
                        .anyMatch(coverage::isEndUnknown))
                .setUnsavedOffsetCount(rewind.join().appenders().stream()
                        .mapToLong(SliceAppender::countUnsavedOffsets)
                        .reduce(0, LongMath::saturatedAdd));
    }

    void recordSavedEpoch(LogEpoch records, Report report, StagedEpoch staged, Instant scheduledCloseTime) {
        savedTimes.addEpoch(assignment.getSlicesList(), staged.eventTimes());
        long deadLetterCount = 0;
        for (Integer slice : assignment.getSlicesList()) {
            deadLetterCount += staged.deadLetterCounts().getOrDefault(slice, 0L);
        }
        session.onSaved(records, report, deadLetterCount, scheduledCloseTime);
    }
}
