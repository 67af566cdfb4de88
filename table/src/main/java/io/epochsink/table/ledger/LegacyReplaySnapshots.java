package io.epochsink.table.ledger;

import com.google.common.collect.Streams;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.metadata.Rollbacks;
import io.epochsink.table.metadata.Summaries;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;

/** Release 0.2.0 committed a replay as a plain append. Only the names of its files identify it, and nothing names its job. */
final class LegacyReplaySnapshots {
    private static final Pattern FILE_NAME = Pattern.compile("[/-]replay-[0-9a-f-]{36}\\.parquet$");

    private LegacyReplaySnapshots() {}

    /** Returns whether {@code table} retains such a snapshot that a rollback may have removed from {@code main}. It blocks. */
    static boolean hasRolledBackReplay(ObjectStorage storage, TableMetadata table) {
        Set<Long> appliedIds = new HashSet<>();
        long oldestSequenceNumber = Long.MAX_VALUE;
        long gapSequenceNumber = 0;
        for (Snapshot ancestor = table.currentSnapshot();
                ancestor != null && ancestor.sequenceNumber() < oldestSequenceNumber;
                ancestor = ancestor.parentId() == null ? null : table.snapshot(ancestor.parentId())) {
            appliedIds.add(getOriginalId(ancestor));
            oldestSequenceNumber = ancestor.sequenceNumber();
            gapSequenceNumber = ancestor.parentId() == null ? 0 : oldestSequenceNumber;
        }
        for (Snapshot snapshot : table.snapshots()) {
            // Below gapSequenceNumber, a tagged snapshot can be an ancestor whose children have expired.
            if (!Summaries.isOwnSnapshot(snapshot)
                    && DataOperations.APPEND.equals(snapshot.operation())
                    && !appliedIds.contains(getOriginalId(snapshot))
                    && (snapshot.sequenceNumber() > gapSequenceNumber
                            || Rollbacks.isRolledBack(table, snapshot.sequenceNumber()))
                    && addsReplayFile(storage, snapshot)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the id of the source of a cherry-pick, and otherwise that of {@code snapshot}. */
    private static long getOriginalId(Snapshot snapshot) {
        return Summaries.findCount(snapshot, SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)
                .orElse(snapshot.snapshotId());
    }

    private static boolean addsReplayFile(ObjectStorage storage, Snapshot snapshot) {
        try {
            return Streams.stream(snapshot.addedDataFiles(new ObjectStorageFileIO(storage)))
                    .anyMatch(file -> FILE_NAME.matcher(file.location()).find());
        } catch (NotFoundException expiredSinceLoad) {
            return false;
        }
    }
}
