package io.epochsink.table.history;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitLogStore;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.TableView;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.v1.LogSegment;
import io.epochsink.table.v1.LogSnapshot.Change;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.ValidationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives the segments of one table's commit log from its snapshots. */
public final class IcebergCommitLogStore implements CommitLogStore {
    private static final Logger LOG = LoggerFactory.getLogger(IcebergCommitLogStore.class);

    /** About 50 MB, and hours of commits. Later snapshots are found in metadata files. */
    private static final int MAX_OBSERVED_COUNT = 20_000;

    private final ObjectStorage storage;
    private final Executor threads;

    /** Snapshots that are in no published segment, as far as this committer has seen them. */
    private final Map<Long, Snapshot> observedSnapshots = new ConcurrentHashMap<>();

    /** The head of {@code main} at the last call of {@link #writeSegment}. */
    private volatile long writtenSnapshotId = -1;

    public IcebergCommitLogStore(ObjectStorage storage, Executor threads) {
        this.storage = storage;
        this.threads = threads;
    }

    @Override
    public boolean observeView(TableView view) {
        TableMetadata table = ((LoadedTable) view).getMetadata();
        long loggedId;
        try {
            loggedId = LogHead.readFrom(table).map(LogHead::snapshotId).orElse(-1L);
        } catch (InvalidJobException unreadableProperty) {
            // The failure of writeSegment reports it.
            return true;
        }
        boolean hasChange = false;
        Long id =
                table.currentSnapshot() == null ? null : table.currentSnapshot().snapshotId();
        for (int count = 0; id != null && id != loggedId && id != writtenSnapshotId; count++) {
            Snapshot snapshot = table.snapshot(id);
            if (snapshot == null || count > table.snapshots().size()) {
                return true;
            }
            if (observedSnapshots.size() < MAX_OBSERVED_COUNT) {
                observedSnapshots.putIfAbsent(id, snapshot);
            }
            id = snapshot.parentId();
            hasChange |= !Summaries.isEmptyCommit(snapshot) || (id == null && loggedId != -1);
        }
        return hasChange;
    }

    /** It has no timeout, because its duration grows with the number of jobs. */
    @Override
    public CompletableFuture<Optional<String>> writeSegment(TableView view, Duration interval, boolean allowsGap) {
        LoadedTable table = (LoadedTable) view;
        writtenSnapshotId = table.getHeadSnapshotId();
        return CompletableFuture.supplyAsync(
                () -> table.getHeadSnapshotId() == -1
                        ? Optional.empty()
                        : storeSegment(table, interval, allowsGap).map(LogHead::toJson),
                threads);
    }

    @Override
    public CompletableFuture<Integer> trimSegments(TableView view, long unixMillis) {
        TableMetadata table = ((LoadedTable) view).getMetadata();
        return CompletableFuture.supplyAsync(
                () -> LogHead.readFrom(table)
                        .map(head -> LogDirectory.open(storage, table).trimSegments(head, unixMillis))
                        .orElse(0),
                threads);
    }

    private Optional<LogHead> storeSegment(LoadedTable view, Duration interval, boolean allowsGap) {
        TableMetadata table = view.getMetadata();
        Snapshot head = table.currentSnapshot();
        LogDirectory directory = LogDirectory.open(storage, table);
        String previousLocation = LogHead.readFrom(table).map(LogHead::location).orElse("");
        long segmentMillis = Math.max(System.currentTimeMillis(), LogDirectory.parseTime(previousLocation) + 1);
        SnapshotWriter writer =
                new SnapshotWriter(storage, table.specsById(), directory.getPrefix(segmentMillis), threads);
        SnapshotTotals lists = new SnapshotTotals(storage, view.getName(), table);
        LogSegment previous = LogSegment.getDefaultInstance();
        SegmentBuilder builder;
        try {
            previous = previousLocation.isEmpty() ? previous : directory.readSegment(previousLocation);
            builder = new SegmentBuilder(writer, lists, previous);
            addNewCommits(builder, table, previous, interval);
        } catch (NotFoundException | DamagedFileException | ValidationException | IllegalArgumentException e) {
            if (!allowsGap) {
                throw e;
            }
            LOG.warn("Table {}: the commit log has a gap, at which streams fail: {}", view.getName(), e.getMessage());
            builder = new SegmentBuilder(writer, lists, previous);
            builder.addState(head, Change.CHANGE_GAP);
        }
        if (builder.getSnapshots().isEmpty()) {
            return Optional.empty();
        }
        LogSegment segment = LogSegment.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setPreviousLocation(previous.getSnapshotsCount() == 0 ? "" : previousLocation)
                .addAllSnapshots(builder.getSnapshots())
                .setTableSnapshotId(head.snapshotId())
                .setTableSequenceNumber(head.sequenceNumber())
                .setTableManifestList(head.manifestListLocation())
                .build();
        return Optional.of(
                new LogHead(table.uuid(), directory.writeSegment(segmentMillis, segment), head.snapshotId()));
    }

    private void addNewCommits(SegmentBuilder builder, TableMetadata table, LogSegment previous, Duration interval) {
        boolean isFirst = previous.getSnapshotsCount() == 0;
        long loggedId = previous.getTableSnapshotId();
        long loggedSequenceNumber = previous.getTableSequenceNumber();
        observedSnapshots.values().removeIf(snapshot -> snapshot.sequenceNumber() <= loggedSequenceNumber);
        if (!isFirst && table.currentSnapshot().snapshotId() == loggedId) {
            return;
        }
        // The log of an existing table starts now, and not as far back as its metadata files go.
        Ancestry ancestry = new Ancestry(storage, table, observedSnapshots);
        List<Snapshot> commits = ancestry.listSnapshotsAfter(loggedId, loggedSequenceNumber, !isFirst);
        Snapshot oldest = commits.isEmpty() ? table.currentSnapshot() : commits.get(0);
        Long parentId = oldest.parentId();
        if (!commits.isEmpty() && (parentId == null ? isFirst : parentId == loggedId)) {
            builder.addCommits(commits, interval);
            if (builder.getSnapshots().isEmpty()) {
                // Empty commits have displaced the last logged snapshot, which a later committer might not find.
                builder.addState(table.currentSnapshot(), Change.CHANGE_APPEND);
            }
        } else if (isFirst) {
            boolean isEmpty = Summaries.findCount(table.currentSnapshot(), SnapshotSummary.TOTAL_RECORDS_PROP)
                    .equals(Optional.of(0L));
            builder.addState(table.currentSnapshot(), isEmpty ? Change.CHANGE_APPEND : Change.CHANGE_GAP);
        } else {
            boolean isRollback = commits.isEmpty() || parentId == null || ancestry.containsSnapshot(parentId);
            builder.addState(oldest, isRollback ? Change.CHANGE_ROLLBACK : Change.CHANGE_GAP);
            builder.addCommits(commits.subList(Math.min(1, commits.size()), commits.size()), interval);
        }
    }
}
