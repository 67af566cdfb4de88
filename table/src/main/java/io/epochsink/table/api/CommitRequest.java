package io.epochsink.table.api;

import java.util.Optional;

/** A request that is pinned to a base: it is applied at most once, and only while {@code main} has not moved. */
public interface CommitRequest {
    /** Returns the view that applying this request would give; empty if the store cannot predict it. */
    default Optional<TableView> predictView() {
        return Optional.empty();
    }
}
