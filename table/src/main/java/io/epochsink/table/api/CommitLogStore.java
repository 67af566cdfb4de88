package io.epochsink.table.api;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The storage operations of one table's commit log. Each view is of a table that exists. */
public interface CommitLogStore {
    /** The table property that names the last segment. Only a pinned request sets it, so a deposed committer cannot. */
    String PROPERTY = "epochsink.last-log-segment";

    /**
     * Remembers the snapshots of {@code view}, which may expire before the next segment. It performs no I/O.
     *
     * @return whether {@code main} may have changed its files since the last segment, or the last call of {@link #writeSegment}
     */
    boolean observeView(TableView view);

    /**
     * Stores the successor of the segment that {@code view} names.
     *
     * @param interval the longest time that one snapshot of the log covers
     * @param allowsGap whether a missing or damaged file causes a gap in the log, and not a failure
     * @return the value of {@link #PROPERTY} that adds the segment to the log; empty if there is nothing to add
     */
    CompletableFuture<Optional<String>> writeSegment(TableView view, Duration interval, boolean allowsGap);

    /** Deletes the segments that were superseded before {@code unixMillis}, and returns the number of objects. */
    CompletableFuture<Integer> trimSegments(TableView view, long unixMillis);
}
