package io.epochsink.coordinator.table;

import io.epochsink.table.api.CallOutcome;
import java.time.Duration;

/** Receives a table committer's events for metrics. It is called on the event loop and must not block. */
public interface CommitObserver {
    default void onCommitCallEnded(String table, CallOutcome outcome, Duration latency) {}
}
