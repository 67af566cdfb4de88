package io.epochsink.writer.log;

import com.google.common.collect.Streams;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.staging.StagingInput;
import java.util.List;
import java.util.Set;

/** The part of a log that belongs to one epoch. Its records stay on disk. */
public final class LogEpoch {
    /**
     * What a report says of the epoch.
     *
     * @param ranges one for each assigned slice, by increasing index
     * @param idleSlices the slices that were idle, and have no record after this epoch
     * @param recordCount the sum of the ranges' record counts
     * @param hasBacklog whether the log held more than the epoch's limits
     * @param log the state of the log when the epoch was cut
     */
    public record Summary(
            List<SliceRange> ranges,
            Set<Integer> idleSlices,
            long recordCount,
            boolean hasBacklog,
            LogStatistics log) {}

    final ReplayPoint start;
    final ReplayPoint end;
    final List<SliceAppender> appenders;
    final EpochCutter.Snapshot snapshot;

    private final Summary summary;
    private final StagingInput input;

    LogEpoch(
            Summary summary,
            ReplayPoint start,
            ReplayPoint end,
            List<SliceAppender> appenders,
            EpochCutter.Snapshot snapshot,
            StagingInput input) {
        this.summary = summary;
        this.start = start;
        this.end = end;
        this.appenders = appenders;
        this.snapshot = snapshot;
        this.input = input;
    }

    public Summary getSummary() {
        return summary;
    }

    /** Returns the records. Their cursors throw UncheckedIOException if the log is corrupt or was truncated. */
    public StagingInput getInput() {
        return input;
    }

    /** Returns, for each slice, how much of its source is before the end of this epoch. */
    public List<SliceCoverage> listCoverage() {
        return Streams.zip(
                        appenders.stream(),
                        summary.ranges().stream(),
                        (appender, range) -> appender.getCoverage(range.getEndOffset()))
                .toList();
    }
}
