package io.epochsink.writer.log;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.staging.RecordCursor;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The part of a log that belongs to one epoch. It holds positions and counts; the records stay on disk. */
public final class LogEpoch {
    /**
     * What a report says of the epoch.
     *
     * @param ranges one for each assigned slice, by increasing index
     * @param idleSlices the slices that were idle, and have no record after this epoch
     * @param payloadBytes the size of the epoch's records; 0 only if it has none
     * @param hasBacklog whether the log held more than the epoch's limit
     * @param log the state of the log when the epoch was cut
     */
    public record Summary(
            List<SliceRange> ranges,
            Set<Integer> idleSlices,
            long payloadBytes,
            boolean hasBacklog,
            LogStatistics log) {}

    private final Summary summary;
    private final List<SliceAppender> appenders;
    private final LogPosition endPosition;
    private final Supplier<RecordCursor> cursors;

    LogEpoch(Summary summary, List<SliceAppender> appenders, LogPosition endPosition, Supplier<RecordCursor> cursors) {
        this.summary = summary;
        this.appenders = appenders;
        this.endPosition = endPosition;
        this.cursors = cursors;
    }

    public Summary getSummary() {
        return summary;
    }

    /** Opens a cursor, from any thread. It throws UncheckedIOException if the log is corrupt or was truncated. */
    public RecordCursor openCursor() {
        return cursors.get();
    }

    LogPosition getEndPosition() {
        return endPosition;
    }

    void markAppendersSaved() {
        for (int index = 0; index < appenders.size(); index++) {
            appenders.get(index).markSaved(summary.ranges().get(index).getEndOffset());
        }
    }
}
