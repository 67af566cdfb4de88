package io.epochsink.table.history;

import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.metadata.EarlierSnapshots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * One walk back from the head of {@code main}. A new committer has not seen the snapshots that expired since the last
 * segment, and finds them in earlier metadata files. Methods block.
 */
final class Ancestry {
    private final ObjectStorage storage;
    private final Map<Long, Snapshot> snapshotsById;
    private final Snapshot head;

    /** The versions before the oldest that was read, oldest first. */
    private List<TableMetadata.MetadataLogEntry> earlierVersions;

    /** {@code table} must have a current snapshot. */
    Ancestry(ObjectStorage storage, TableMetadata table, Map<Long, Snapshot> observedSnapshots) {
        this.storage = storage;
        snapshotsById = new HashMap<>(observedSnapshots);
        head = table.currentSnapshot();
        earlierVersions = addVersion(table);
    }

    /**
     * Returns the head and its ancestors with a higher sequence number than {@code sequenceNumber}, oldest first, as far as they are found.
     *
     * @param snapshotId the expected parent of the first, which is not searched for
     */
    List<Snapshot> listSnapshotsAfter(long snapshotId, long sequenceNumber, boolean readsEarlierVersions) {
        List<Snapshot> newestFirst = new ArrayList<>();
        Snapshot snapshot = head;
        while (snapshot != null && snapshot.sequenceNumber() > sequenceNumber) {
            newestFirst.add(snapshot);
            Long parentId = snapshot.parentId();
            if (parentId == null || parentId == snapshotId) {
                break;
            }
            if (readsEarlierVersions) {
                searchParent(snapshot);
            }
            Snapshot parent = snapshotsById.get(parentId);
            snapshot = parent == null || parent.sequenceNumber() >= snapshot.sequenceNumber() ? null : parent;
        }
        return Lists.reverse(newestFirst);
    }

    /** Returns whether the walk has found the snapshot. */
    boolean containsSnapshot(long snapshotId) {
        return snapshotsById.containsKey(snapshotId);
    }

    /**
     * Our requests never expire their base, so the version that added {@code child} has its parent. The oldest listed
     * version is tried first, because it usually has all missing snapshots. Otherwise the search bisects.
     */
    private void searchParent(Snapshot child) {
        int low = 0;
        int index = 0;
        while (!snapshotsById.containsKey(child.parentId()) && low < earlierVersions.size()) {
            Optional<TableMetadata> version = EarlierSnapshots.readMetadata(
                    storage, earlierVersions.get(index).file());
            version.ifPresent(this::addVersion);
            if (version.isEmpty() || version.get().lastSequenceNumber() < child.sequenceNumber()) {
                low = index + 1;
            } else if (index == 0) {
                earlierVersions = version.get().previousFiles();
                continue;
            } else {
                earlierVersions = earlierVersions.subList(0, index);
            }
            index = (low + earlierVersions.size()) / 2;
        }
    }

    private List<TableMetadata.MetadataLogEntry> addVersion(TableMetadata version) {
        version.snapshots().forEach(snapshot -> snapshotsById.putIfAbsent(snapshot.snapshotId(), snapshot));
        return version.previousFiles();
    }
}
