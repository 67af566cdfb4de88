package io.epochsink.table.metadata;

import com.google.common.collect.Iterables;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the net rows that other clients have added to {@code main}, less those that compaction has purged for their delete
 * files. Each epochsink snapshot has the count of its ancestry in its summary, so the count outlives their snapshots, and a
 * rollback also rolls it back.
 */
public final class OtherClientRows {
    public static final String SUMMARY_KEY = "epochsink.other-client-rows";

    /** Bounds the delay of the commit that follows an expired deletion. */
    private static final int MAX_METADATA_READ_COUNT = 16;

    private static final Logger LOG = LoggerFactory.getLogger(OtherClientRows.class);

    private OtherClientRows() {}

    /**
     * Returns the count at the head of {@code main}, which has {@code headRowCount} rows, as far as snapshots record it. It may block.
     *
     * @param hasLineageHead whether {@code main} descends from the head of {@code lineage}
     */
    public static long countRows(
            TableMetadata table, Lineage lineage, boolean hasLineageHead, long headRowCount, ManifestLists lists) {
        Set<Long> ancestorIds = new HashSet<>();
        List<Snapshot> changes = new ArrayList<>();
        long oldestSequenceNumber = 0;
        for (Snapshot snapshot = table.currentSnapshot();
                snapshot != null && ancestorIds.add(snapshot.snapshotId());
                snapshot = snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId())) {
            // An own snapshot without a count, of an earlier release, may have purged rows.
            boolean isLastOwnSnapshot = Summaries.isOwnSnapshot(snapshot) && changes.size() == ancestorIds.size() - 1;
            Optional<Long> recordedCount = Summaries.findCount(snapshot, SUMMARY_KEY);
            if (isLastOwnSnapshot && recordedCount.isPresent()) {
                long actualChange = headRowCount - getCount(snapshot, SnapshotSummary.TOTAL_RECORDS_PROP);
                return recordedCount.get()
                        + countExplainedChange(changes, actualChange, lists)
                        - countCherryPickedRows(table, changes);
            }
            if (!Summaries.isOwnSnapshot(snapshot)) {
                changes.add(snapshot);
            }
            oldestSequenceNumber = snapshot.parentId() == null ? 0 : snapshot.sequenceNumber();
        }
        Long lineageCount = lineage.otherClientRowCount();
        if (hasLineageHead && lineageCount != null && changes.size() == ancestorIds.size()) {
            long actualChange = headRowCount - lineage.rowCounts().rowCount();
            long expiredChange = !changes.isEmpty() && sumNetRows(changes) > actualChange
                    ? Math.min(
                            0, readExpiredChange(table, lineage, changes.get(changes.size() - 1), lists.getStorage()))
                    : 0;
            return lineageCount
                    + expiredChange
                    + countExplainedChange(changes, actualChange - expiredChange, lists)
                    - countCherryPickedRows(table, changes);
        }
        Optional<ParentCounts.Entry> parent = Optional.ofNullable(Iterables.getLast(changes, null))
                .filter(oldest -> changes.size() == ancestorIds.size())
                .map(Snapshot::parentId)
                .flatMap(ParentCounts.readFrom(table)::findEntry);
        if (parent.isPresent()) {
            return parent.get().otherClientRowCount()
                    + countExplainedChange(changes, headRowCount - parent.get().rowCount(), lists)
                    - countCherryPickedRows(table, changes);
        }
        if (changes.size() == ancestorIds.size() && isDeadLetterOverwrite(table, lineage, changes)) {
            return countExplainedChange(changes, headRowCount, lists)
                    - lineage.rowCounts().watermarkRowCount();
        }
        return countRetainedSnapshots(table, lineage, ancestorIds, oldestSequenceNumber)
                - countCherryPickedRows(table, changes)
                - Lineage.readPurgedRowCount(table);
    }

    /**
     * Returns the net rows of the expired snapshots between the head of {@code lineage} and {@code child}, from earlier metadata
     * files; 0 unless it finds them all. Only the audit depends on the result, so a failed read does not fail a commit.
     */
    private static long readExpiredChange(TableMetadata table, Lineage lineage, Snapshot child, ObjectStorage storage) {
        try {
            // PyIceberg removes the id of an expired parent.
            Optional<Long> parentId = Optional.ofNullable(child.parentId())
                    .or(() -> Optional.ofNullable(child.manifestListLocation())
                            .flatMap(location -> ManifestListHeader.findHeader(storage, location))
                            .flatMap(ManifestListHeader::parentId));
            if (parentId.isEmpty() || parentId.get() == lineage.head().snapshotId()) {
                return 0;
            }
            Iterator<Snapshot> ancestors = new EarlierSnapshots(storage, table, MAX_METADATA_READ_COUNT)
                    .streamAncestors(parentId.get())
                    .iterator();
            long rowCount = 0;
            while (ancestors.hasNext()) {
                Snapshot ancestor = ancestors.next();
                rowCount += countNetRows(ancestor);
                if (Objects.equals(ancestor.parentId(), lineage.head().snapshotId())) {
                    return rowCount;
                }
            }
        } catch (RuntimeException e) {
            LOG.warn("Cannot read the expired ancestors of snapshot {}: {}", child.snapshotId(), e.toString());
        }
        return 0;
    }

    /** Returns a value that the appends of epochsink keep; empty if the count is 0, and {@code main} has no delete file. */
    public static Optional<String> findChangeState(TableMetadata table) {
        Snapshot head = table.currentSnapshot();
        if (head == null) {
            return Optional.empty();
        }
        if (!Summaries.isOwnSnapshot(head)) {
            return Optional.of("snapshot " + head.snapshotId());
        }
        List<Optional<Long>> counts = Stream.of(
                        SUMMARY_KEY, SnapshotSummary.TOTAL_DELETE_FILES_PROP, SnapshotSummary.TOTAL_POS_DELETES_PROP)
                .map(key -> Summaries.findCount(head, key))
                .toList();
        return counts.stream().allMatch(Optional.of(0L)::equals) ? Optional.empty() : Optional.of(counts.toString());
    }

    /**
     * {@code CREATE OR REPLACE ... AS SELECT} removes every published row, in a snapshot without a parent or a count of deleted
     * rows. On a main table it counts as a rollback.
     */
    private static boolean isDeadLetterOverwrite(TableMetadata table, Lineage lineage, List<Snapshot> ancestors) {
        Snapshot oldest = Iterables.getLast(ancestors, null);
        return oldest != null
                && oldest.parentId() == null
                && oldest.sequenceNumber() > lineage.head().sequenceNumber()
                && table.snapshots().stream()
                        .anyMatch(snapshot ->
                                Summaries.findPublishedEpochs(snapshot).isPresent());
    }

    /** A cherry-pick of an epoch or a replay adds rows that a watermark counts. */
    private static long countCherryPickedRows(TableMetadata table, List<Snapshot> changes) {
        return changes.stream()
                .filter(snapshot -> Summaries.findCount(snapshot, SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)
                        .map(table::snapshot)
                        .filter(Summaries::isOwnSnapshot)
                        .isPresent())
                .mapToLong(OtherClientRows::countNetRows)
                .sum();
    }

    /** Rows are missing only if both the summaries and the manifest lists say so, because a summary can miscount. */
    private static long countExplainedChange(List<Snapshot> changes, long actualChange, ManifestLists lists) {
        if (sumNetRows(changes) <= actualChange) {
            return actualChange;
        }
        return Math.max(
                actualChange,
                changes.stream()
                        .mapToLong(snapshot -> Math.min(
                                countNetRows(snapshot),
                                lists.findNetRowCount(snapshot).orElse(Long.MAX_VALUE)))
                        .sum());
    }

    /**
     * For a head that an earlier release has committed, or whose ancestors another client has expired. Nothing proves that a
     * snapshot below {@code gapSequenceNumber} is an ancestor. So only its deletions count, and no rolled-back row counts as lost.
     */
    private static long countRetainedSnapshots(
            TableMetadata table, Lineage lineage, Set<Long> ancestorIds, long gapSequenceNumber) {
        Optional<Snapshot> initial = findInitialSnapshot(table, lineage);
        long rowCount = initial.map(snapshot -> getCount(snapshot, SnapshotSummary.TOTAL_RECORDS_PROP))
                .orElse(0L);
        long initialMillis = initial.map(Snapshot::timestampMillis).orElse(Long.MIN_VALUE);
        for (Snapshot snapshot : table.snapshots()) {
            if (snapshot.timestampMillis() <= initialMillis) {
                continue;
            }
            if (ancestorIds.contains(snapshot.snapshotId())) {
                rowCount += countNetRows(snapshot);
            } else if (snapshot.sequenceNumber() < gapSequenceNumber && !mayBeRolledBack(table, snapshot)) {
                rowCount += Math.min(0, countNetRows(snapshot));
            }
        }
        return rowCount;
    }

    /** Returns the last snapshot before epochsink's first. An accepted rollback resets the time of that one. */
    private static Optional<Snapshot> findInitialSnapshot(TableMetadata table, Lineage lineage) {
        return table.snapshots().stream()
                .filter(snapshot -> snapshot.timestampMillis() < lineage.firstCommitUnixMs())
                .max(Comparator.comparingLong(Snapshot::timestampMillis))
                .filter(snapshot -> !Summaries.isOwnSnapshot(snapshot)
                        && !table.properties().containsKey(Rollbacks.PROPERTY));
    }

    private static boolean mayBeRolledBack(TableMetadata table, Snapshot snapshot) {
        try {
            return Rollbacks.isRolledBack(table, snapshot.sequenceNumber());
        } catch (InvalidJobException unreadableProperty) {
            return true;
        }
    }

    private static long sumNetRows(List<Snapshot> snapshots) {
        return snapshots.stream().mapToLong(OtherClientRows::countNetRows).sum();
    }

    private static long countNetRows(Snapshot snapshot) {
        return Summaries.isOwnSnapshot(snapshot)
                ? 0
                : getCount(snapshot, SnapshotSummary.ADDED_RECORDS_PROP)
                        - getCount(snapshot, SnapshotSummary.DELETED_RECORDS_PROP);
    }

    private static long getCount(Snapshot snapshot, String key) {
        return Summaries.findCount(snapshot, key).orElse(0L);
    }
}
