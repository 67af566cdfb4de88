package io.epochsink.harness.history;

import io.epochsink.storage.DeadLetterTable;
import java.util.List;
import java.util.Map;

/**
 * What a reader saw in one snapshot, or in its shard of the snapshot's files.
 *
 * @param baseSnapshotId the snapshot to which {@code rows} is relative; {@link CommitCall#NO_SNAPSHOT} for a full scan
 * @param rows by job, the rows of the snapshot minus those of the base, as in {@link OffsetCounts#encodeRuns}
 * @param errors rows with wrong values, and files that are missing or differ from their metadata
 */
public record Observation(
        Kind kind,
        String table,
        long snapshotId,
        long baseSnapshotId,
        int shardIndex,
        int shardCount,
        Map<String, long[]> rows,
        List<String> errors) {

    public enum Kind {
        /** A reader that follows every snapshot. */
        INCREMENTAL,
        /** A scan that began some time after its snapshot was current. */
        SLOW_SCAN,
        /** The scan of a table at the end of the run. */
        FINAL_SCAN,
        /** The scan of the dead-letter table of {@code table} at the end of the run. */
        DEAD_LETTERS;

        /** Returns the name of the table whose files are read for an observation of {@code table}. */
        public String getScannedTable(String table) {
            return this == DEAD_LETTERS ? DeadLetterTable.getTableName(table) : table;
        }
    }
}
