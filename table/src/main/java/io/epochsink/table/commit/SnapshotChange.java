package io.epochsink.table.commit;

import com.google.common.primitives.Longs;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * What one snapshot changes.
 *
 * @param operation one of {@link DataOperations}
 * @param added manifests whose entries inherit the snapshot's id
 * @param removed the locations of the parent's manifests that the snapshot does not keep
 * @param addedBytes the size of the data files that it adds
 * @param removedBytes the size of the data files that it removes
 */
public record SnapshotChange(
        String operation,
        List<ManifestInfo> added,
        Set<String> removed,
        long addedBytes,
        long removedBytes,
        Map<String, String> summary) {

    public static SnapshotChange createAppend(List<EpochManifest> manifests, Map<String, String> summary) {
        return new SnapshotChange(
                DataOperations.APPEND,
                manifests.stream().map(EpochManifest::getManifest).toList(),
                Set.of(),
                manifests.stream().mapToLong(EpochManifest::getDataBytes).sum(),
                0,
                summary);
    }

    /** Returns the summary with Iceberg's standard counters, given the snapshot's parent and all its manifests. */
    Map<String, String> computeSummary(@Nullable Snapshot parent, List<ManifestInfo> manifests) {
        Map<String, String> result = new LinkedHashMap<>();
        result.put("operation", operation);
        putIfPositive(
                result,
                SnapshotSummary.ADDED_FILES_PROP,
                Manifests.sumDataManifests(added, ManifestInfo::getAddedFileCount));
        putIfPositive(
                result,
                SnapshotSummary.ADDED_RECORDS_PROP,
                Manifests.sumDataManifests(added, ManifestInfo::getAddedRowCount));
        putIfPositive(result, SnapshotSummary.ADDED_FILE_SIZE_PROP, addedBytes);
        putIfPositive(
                result,
                SnapshotSummary.DELETED_FILES_PROP,
                Manifests.sumDataManifests(added, ManifestInfo::getDeletedFileCount));
        putIfPositive(
                result,
                SnapshotSummary.DELETED_RECORDS_PROP,
                Manifests.sumDataManifests(added, ManifestInfo::getDeletedRowCount));
        putIfPositive(result, SnapshotSummary.REMOVED_FILE_SIZE_PROP, removedBytes);
        result.put(
                SnapshotSummary.TOTAL_RECORDS_PROP,
                Long.toString(Manifests.sumDataManifests(manifests, ManifestCounts::countLiveRows)));
        result.put(
                SnapshotSummary.TOTAL_DATA_FILES_PROP,
                Long.toString(Manifests.sumDataManifests(manifests, ManifestCounts::countLiveFiles)));
        putTotal(result, parent, SnapshotSummary.TOTAL_FILE_SIZE_PROP, addedBytes - removedBytes);
        long removedDeleteFileCount = added.stream()
                .filter(ManifestInfo::getHoldsDeleteFiles)
                .mapToLong(ManifestInfo::getDeletedFileCount)
                .sum();
        putIfPositive(result, SnapshotSummary.REMOVED_DELETE_FILES_PROP, removedDeleteFileCount);
        result.put(
                SnapshotSummary.TOTAL_DELETE_FILES_PROP,
                Long.toString(manifests.stream()
                        .filter(ManifestInfo::getHoldsDeleteFiles)
                        .mapToLong(ManifestCounts::countLiveFiles)
                        .sum()));
        putTotal(
                result,
                parent,
                SnapshotSummary.TOTAL_POS_DELETES_PROP,
                PropertyUtil.propertyAsLong(summary, SnapshotSummary.ADDED_POS_DELETES_PROP, 0)
                        - PropertyUtil.propertyAsLong(summary, SnapshotSummary.REMOVED_POS_DELETES_PROP, 0));
        putTotal(
                result,
                parent,
                SnapshotSummary.TOTAL_EQ_DELETES_PROP,
                PropertyUtil.propertyAsLong(summary, SnapshotSummary.ADDED_EQ_DELETES_PROP, 0)
                        - PropertyUtil.propertyAsLong(summary, SnapshotSummary.REMOVED_EQ_DELETES_PROP, 0));
        result.putAll(summary);
        return result;
    }

    private static void putIfPositive(Map<String, String> summary, String key, long value) {
        if (value > 0) {
            summary.put(key, Long.toString(value));
        }
    }

    /** A total that the parent lacks stays unknown. */
    private static void putTotal(Map<String, String> summary, @Nullable Snapshot parent, String key, long change) {
        String previous = parent == null
                ? "0"
                : Objects.requireNonNullElse(parent.summary(), Map.<String, String>of())
                        .getOrDefault(key, "");
        Long total = Longs.tryParse(previous);
        if (total != null) {
            summary.put(key, Long.toString(total + change));
        }
    }
}
