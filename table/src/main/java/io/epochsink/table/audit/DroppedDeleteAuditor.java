package io.epochsink.table.audit;

import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.storage.Prefetcher;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.rows.DeleteFiles;
import io.epochsink.table.rows.DeletedRows;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/**
 * Checks that no deleted row has returned: a delete file that a retained ancestor of the head has, and the head lacks, must
 * name no visible row. Another client's data file is not read, so only its position deletes are checked.
 */
record DroppedDeleteAuditor(LoadedTable table, ObjectStorage storage, ExecutorService executor) {
    private static final Prefetcher.Window READ_WINDOW = new Prefetcher.Window(128, 256 << 20);

    /** {@code deleteManifestsBySnapshotId} may lack snapshots that have expired during the audit. */
    void auditDroppedDeletes(Rewrite.ManifestIndex head, Map<Long, List<ManifestInfo>> deleteManifestsBySnapshotId) {
        Map<String, ManifestInfo> dropped = new TreeMap<>();
        findAncestorIds()
                .forEach(id -> deleteManifestsBySnapshotId
                        .getOrDefault(id, List.of())
                        .forEach(manifest -> dropped.put(manifest.getLocation(), manifest)));
        dropped.keySet().removeAll(head.locations());
        if (dropped.isEmpty()) {
            return;
        }
        DeletedRows former = readDeletes(dropped.values());
        DeletedRows current = readDeletes(head.deleteManifests());
        for (ManifestInfo manifest : head.dataManifests()) {
            if (dropped.values().stream().anyMatch(deletes -> Rewrite.mayDeleteFrom(deletes, manifest))) {
                List<DataFile> files = new ArrayList<>();
                Manifests.forEachDataFile(
                        manifest,
                        new ObjectStorageFileIO(storage),
                        table.getMetadata().specsById(),
                        files::add);
                try (Prefetcher<DataFile, Integer> counts = new Prefetcher<>(
                        files,
                        DataFile::fileSizeInBytes,
                        file -> countReturnedRows(file, former, current),
                        READ_WINDOW,
                        executor)) {
                    files.forEach(file -> checkFile(file, counts.takeNext()));
                }
            }
        }
    }

    /** Beyond a gap in the ancestry, the lineage still tells which of epochsink's snapshots are ancestors. */
    private Set<Long> findAncestorIds() {
        TableVersion version = table.getVersion();
        Set<Long> ids = new HashSet<>(Set.of(version.headSnapshotId()));
        for (SnapshotInfo snapshot :
                Lists.reverse(List.copyOf(version.snapshots().values()))) {
            // The removal of the lineage loses the earlier ancestry, and an acceptance makes rolled-back snapshots OWN.
            boolean isInLineage = snapshot.origin() == SnapshotInfo.Origin.OWN
                    && version.firstCommitUnixMillis() > 0
                    && snapshot.timestampMillis() >= version.firstCommitUnixMillis()
                    && table.getHistory()
                            .isProvenAncestor(snapshot.sequenceNumber().value());
            if (isInLineage || ids.contains(snapshot.id())) {
                ids.add(snapshot.id());
                ids.add(snapshot.parentId());
            }
        }
        return ids;
    }

    private int countReturnedRows(DataFile file, DeletedRows former, DeletedRows current) {
        if (!canResolve(former, file) || !canResolve(current, file)) {
            return 0;
        }
        BitSet visible = former.findPositions(file);
        if (!visible.isEmpty()) {
            visible.andNot(current.findPositions(file));
        }
        return visible.cardinality();
    }

    private boolean canResolve(DeletedRows deletes, DataFile file) {
        return deletes.canResolve(file)
                && (table.getLocations().isOwnFile(file.location())
                        || deletes.findCandidates(file).stream().noneMatch(DeleteFiles::isEqualityDelete));
    }

    private static void checkFile(DataFile file, int returnedRowCount) {
        if (returnedRowCount > 0) {
            throw new DiscrepancyException(
                    "%d deleted rows of data file %s are visible again, because their delete file was removed; delete them again"
                            .formatted(returnedRowCount, file.location()));
        }
    }

    private DeletedRows readDeletes(Collection<ManifestInfo> manifests) {
        Map<Integer, PartitionSpec> specs = table.getMetadata().specsById();
        return new DeletedRows(
                storage,
                List.of(table.getMetadata().schema()),
                new DeleteFiles(DeleteFiles.readManifests(manifests, new ObjectStorageFileIO(storage), specs), specs));
    }
}
