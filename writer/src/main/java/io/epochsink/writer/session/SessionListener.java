package io.epochsink.writer.session;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.writer.log.Rewind;
import io.epochsink.writer.log.SliceAppender;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a session tells its application. No method throws. {@link #onAssigned}, {@link #onJoin} and {@link #onReport} run on
 * the event loop, and the others one at a time on the log executor, in the order of the log operations that cause them.
 */
public interface SessionListener {
    /** Returns a future that completes when the application has received the assignment. */
    CompletableFuture<Void> onAssigned(Align align, WriterAssignment assignment, Rewind rewind);

    void onRevoked(List<SliceAppender> appenders);

    void onSaved(Report report, Instant scheduledCloseTime);

    void onRefused(Refusal refusal);

    /** Returns whether the application is so far behind with its calls that it must get no more. Any thread may ask. */
    boolean isQueueFull();

    void beforeEpochClose();

    String describeRecord(int slice, long offset);

    void onJoin(long sequence);

    void onReport(Report report, Instant scheduledCloseTime);
}
