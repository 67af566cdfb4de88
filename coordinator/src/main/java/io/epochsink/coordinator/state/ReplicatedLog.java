package io.epochsink.coordinator.state;

import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.LogRecord;
import java.util.concurrent.CompletableFuture;

/** Appends records to the log from which every node derives the cluster state. */
public interface ReplicatedLog {
    /**
     * Appends {@code record} without blocking. The future completes once a majority has stored the record and the
     * leader has applied it, which may be before this node has. It fails within a few seconds otherwise, and the
     * record may then still be applied, even more than once.
     */
    CompletableFuture<ApplyResult> append(LogRecord record);
}
