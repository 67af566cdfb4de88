package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.ReplayFiles;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.StoredFile.EpochFile;
import io.epochsink.table.api.StoredFile.MetadataFile;
import io.epochsink.table.api.StoredFile.RequestFile;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.v1.CollectionMarker;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides, from a marker and the current version of the table, which files no request can add to the table any more.
 *
 * @param age how much older {@code markerFile} is than the newest marker
 */
record DeletionRule(CollectionMarker marker, StoredFile markerFile, Duration age) {
    private static final String DELETE_METADATA_PROPERTY = "write.metadata.delete-after-commit.enabled";

    static CollectionMarker createMarker(TableVersion version) {
        CollectionMarker.Builder marker =
                CollectionMarker.newBuilder().setLastSequenceNumber(version.lastSequenceNumber());
        version.snapshots().values().forEach(snapshot -> marker.addManifestLists(snapshot.manifestList()));
        version.watermarks()
                .values()
                .forEach(watermark -> marker.putCommittedEpochs(watermark.jobUuid(), watermark.epoch()));
        marker.putAllCommittedEpochs(ReplayFiles.getLastBatches(version));
        version.metadataLog().stream()
                .flatMap(location -> MetadataFile.parseLocation(location).stream())
                .mapToLong(MetadataFile::version)
                .min()
                .ifPresent(marker::setOldestMetadataVersion);
        return marker.build();
    }

    /**
     * Returns whether the marker has outlived {@code gracePeriod}, and {@code version} can descend from the marker's. It
     * does not if the catalog was restored to an earlier version, whose files the marker takes for unreferenced.
     */
    boolean isValidFor(TableVersion version, Duration gracePeriod) {
        Set<String> markedLists = Set.copyOf(marker.getManifestListsList());
        return age.compareTo(gracePeriod) >= 0
                && version.lastSequenceNumber() >= marker.getLastSequenceNumber()
                && version.snapshots().values().stream()
                        .filter(snapshot -> snapshot.sequenceNumber() <= marker.getLastSequenceNumber())
                        .allMatch(snapshot -> markedLists.contains(snapshot.manifestList()));
    }

    /**
     * Returns a test that a file may be deleted, if it is this table's and no snapshot references it. After a restore
     * of the catalog, epochs, sequence numbers and versions repeat. So the file must also be older than the marker, and
     * settled in {@code current}.
     */
    Predicate<StoredFile> createSettlementTest(TableVersion current) {
        CollectionMarker currentMarker = createMarker(current);
        return file -> file.modifiedAt().isBefore(markerFile.modifiedAt())
                && isSettled(file, marker)
                && isSettled(file, currentMarker)
                && (!(file.kind() instanceof MetadataFile) || isDeletableMetadata(file, current));
    }

    private static boolean isSettled(StoredFile file, CollectionMarker state) {
        if (file.kind() instanceof EpochFile epochFile) {
            return epochFile.epoch() <= state.getCommittedEpochsOrDefault(epochFile.jobUuid(), -1);
        }
        if (file.kind() instanceof RequestFile requestFile) {
            return requestFile.maxBaseSequenceNumber() < state.getLastSequenceNumber();
        }
        return file.kind() instanceof MetadataFile metadata && metadata.version() < state.getOldestMetadataVersion();
    }

    /** Only the versions since our first commit, of which we cause one a second. */
    private static boolean isDeletableMetadata(StoredFile file, TableVersion current) {
        return file.modifiedAt().toEpochMilli() > current.firstCommitUnixMillis()
                && Boolean.parseBoolean(current.properties().getOrDefault(DELETE_METADATA_PROPERTY, "true"));
    }
}
