package io.epochsink.table.api;

import java.time.Duration;

/**
 * How a catalog call ended. It guides scheduling only: whether the request was applied is known from a later {@link
 * TableStore#loadTable} alone, because a catalog can apply a request and fail, or succeed and not apply it.
 */
public sealed interface CallOutcome {
    record Acknowledged() implements CallOutcome {}

    record Conflict() implements CallOutcome {}

    /** {@code retryAfter} is zero if the catalog named no delay. */
    record Throttled(Duration retryAfter) implements CallOutcome {}

    /** {@code isRefusal} says that the catalog called the request invalid or forbidden. */
    record Failed(String error, boolean isRefusal) implements CallOutcome {
        public Failed(String error) {
            this(error, false);
        }
    }
}
