package io.epochsink.table.api;

import java.util.Map;

/**
 * A snapshot in a table's metadata.
 *
 * @param parentId -1 if it has no parent
 * @param hasStatistics whether the table has a statistics file for it, which the catalog would remove with it
 */
public record SnapshotInfo(
        long id,
        long parentId,
        SequenceNumber sequenceNumber,
        long timestampMillis,
        Origin origin,
        String manifestList,
        Map<String, String> summary,
        boolean hasStatistics) {
    public enum Origin {
        /** epochsink committed it to {@code main}, which descends from it. */
        OWN,
        /** epochsink committed it to {@code main}, which no longer descends from it. */
        ROLLED_BACK,
        /** epochsink added it beside {@code main}, without files, for the guard tag. */
        GUARD,
        /** epochsink added it beside {@code main}, for a restored reference. */
        RESTORED_COPY,
        /** Another client committed it. */
        EXTERNAL
    }

    /** Returns whether epochsink committed the snapshot to {@code main}. */
    public boolean isOwnCommit() {
        return origin == Origin.OWN || origin == Origin.ROLLED_BACK;
    }
}
