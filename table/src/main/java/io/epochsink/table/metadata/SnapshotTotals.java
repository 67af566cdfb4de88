package io.epochsink.table.metadata;

import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;

/** Compares a manifest list with the totals in its snapshot's summary, because Iceberg records no length for it. */
final class SnapshotTotals {
    private SnapshotTotals() {}

    /** Throws {@link DamagedFileException} if {@code manifests} lack files that the summary counts. */
    static void checkManifestList(Snapshot snapshot, List<ManifestInfo> manifests) {
        long dataFileCount = Manifests.sumDataManifests(manifests, ManifestCounts::countLiveFiles);
        long rowCount = Manifests.sumDataManifests(manifests, ManifestCounts::countLiveRows);
        long deleteFileCount =
                manifests.stream().mapToLong(ManifestCounts::countLiveFiles).sum() - dataFileCount;
        long expectedDataFileCount = getTotal(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP, dataFileCount);
        long expectedDeleteFileCount = getTotal(snapshot, SnapshotSummary.TOTAL_DELETE_FILES_PROP, deleteFileCount);
        // Other clients derive each total from the parent's, so one of them can be wrong by itself.
        boolean lacksDataFiles = dataFileCount < expectedDataFileCount
                && rowCount < getTotal(snapshot, SnapshotSummary.TOTAL_RECORDS_PROP, Long.MAX_VALUE);
        if (lacksDataFiles || deleteFileCount < expectedDeleteFileCount) {
            throw new DamagedFileException(
                    snapshot.manifestListLocation(),
                    "it lists %d data files and %d delete files, and the summary of snapshot %d has %d and %d"
                            .formatted(
                                    dataFileCount,
                                    deleteFileCount,
                                    snapshot.snapshotId(),
                                    expectedDataFileCount,
                                    expectedDeleteFileCount));
        }
    }

    private static long getTotal(Snapshot snapshot, String key, long defaultValue) {
        return Summaries.findCount(snapshot, key).orElse(defaultValue);
    }
}
