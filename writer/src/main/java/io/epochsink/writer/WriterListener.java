package io.epochsink.writer;

import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.Report;
import java.time.Instant;
import java.util.List;

/**
 * Receives the events of one writer, in order.
 *
 * <p>The {@code on} methods of all writers of a client share one callback thread, so they must not block. If one throws, the
 * exception is logged.
 */
public interface WriterListener {
    /** The writer is a member of a new round. Slice writers that the round ended were passed to {@link #onRevoked}. */
    void onAssigned(Assignment assignment);

    /** These slice writers accept no more records, so the application stops reading for them. */
    default void onRevoked(List<SliceWriter> slices) {}

    /**
     * An epoch is saved. A writer that is disconnected at that time gets no such call; {@link
     * SliceWriter#getSavedOffset} and {@link SliceWriter#whenSaved} then catch up at its next assignment.
     */
    default void onSaved(SavedEpoch epoch) {}

    /** The coordinator refused the writer, for example because it is a standby. The writer retries by itself. */
    default void onRefused(Refusal refusal) {}

    /**
     * An epoch is about to close, so a source that batches can append what it holds, without blocking. It runs on a log
     * thread, and delays the epoch.
     */
    default void beforeEpochClose() {}

    /** A Join is about to be sent. For tracing: it runs on the thread that sends heartbeats, and must be quick. */
    default void beforeJoin(long sequence) {}

    /** A Report is about to be sent. For tracing: it runs on the thread that sends heartbeats, and must be quick. */
    default void beforeReport(Report report, Instant scheduledCloseTime) {}

    /**
     * Returns where a bad record is in the source, such as a file and line, for the message of the failed job. It runs
     * on a log thread, and may read the source.
     */
    default String describeRecord(SliceWriter slice, long offset) {
        return "slice " + slice.getName() + ", offset " + offset;
    }
}
