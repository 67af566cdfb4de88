package io.epochsink.harness.reader;

import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.Observation.Kind;
import java.util.List;
import java.util.Map;

/**
 * The live files of a snapshot minus those of its base, or one shard of that difference.
 *
 * @param table for dead letters, the name of the main table
 * @param baseSnapshotId {@link CommitCall#NO_SNAPSHOT} for all files of the snapshot
 * @param newFiles those that the base lacks
 * @param referenceChanges by location, the change of the number of live manifest entries; never zero
 * @param deletes all delete files of the snapshot
 * @param errors why the manifests could not be read
 */
public record FileChanges(
        Kind kind,
        String table,
        long snapshotId,
        long baseSnapshotId,
        int shardIndex,
        int shardCount,
        int schemaId,
        List<NewFile> newFiles,
        Map<String, Integer> referenceChanges,
        List<RowDeletes.Delete> deletes,
        List<String> errors) {

    /** {@code entryJson} is the manifest entry's data file, in Iceberg's serialization. */
    public record NewFile(String location, long rowCount, long dataSequenceNumber, String entryJson) {}
}
