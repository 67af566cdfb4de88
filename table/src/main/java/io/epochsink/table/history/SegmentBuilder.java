package io.epochsink.table.history;

import com.google.common.collect.Lists;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.history.SnapshotWriter.Selection;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.v1.LogSegment;
import io.epochsink.table.v1.LogSnapshot;
import io.epochsink.table.v1.LogSnapshot.Change;
import io.epochsink.table.v1.ManifestInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;

/** Converts consecutive snapshots of a table to the snapshots of one segment, and stores their files. Methods block. */
final class SegmentBuilder {
    static final String TABLE_SNAPSHOT_KEY = "epochsink.table-snapshot-id";

    private final SnapshotWriter writer;
    private final SnapshotTotals lists;
    private final List<LogSnapshot> snapshots = new ArrayList<>();
    private LogSnapshot last;

    /** The list of the last snapshot of the table that is covered; empty before the table's first. */
    private String baseList;

    /** {@code previous} is the default instance for the first segment. */
    SegmentBuilder(SnapshotWriter writer, SnapshotTotals lists, LogSegment previous) {
        this.writer = writer;
        this.lists = lists;
        last = previous.getSnapshotsCount() == 0
                ? LogSnapshot.getDefaultInstance()
                : previous.getSnapshots(previous.getSnapshotsCount() - 1);
        baseList = previous.getTableManifestList();
    }

    List<LogSnapshot> getSnapshots() {
        return snapshots;
    }

    /** Adds the state of {@code snapshot}, which adds no rows to a stream. */
    void addState(Snapshot snapshot, Change change) {
        addState(snapshot, change, lists.readRetainedList(snapshot));
    }

    /** {@code commits} are the descendants of the last snapshot that was added, oldest first. */
    void addCommits(List<Snapshot> commits, Duration interval) {
        List<Snapshot> span = new ArrayList<>();
        for (Snapshot commit : commits) {
            boolean keepsRows = DataOperations.APPEND.equals(commit.operation())
                    || DataOperations.REPLACE.equals(commit.operation());
            if (!span.isEmpty()
                    && (!keepsRows || commit.timestampMillis() - span.get(0).timestampMillis() > interval.toMillis())) {
                addSpan(span);
                span = new ArrayList<>();
            }
            if (!keepsRows) {
                List<ManifestInfo> manifests = lists.readRetainedList(commit);
                boolean addsFiles = selectAddedManifests(manifests).containsKey(commit.snapshotId());
                addState(commit, addsFiles ? Change.CHANGE_OVERWRITE : Change.CHANGE_DELETE, manifests);
            } else if (span.isEmpty() && Summaries.isEmptyCommit(commit)) {
                // It does not start an interval. The older list may have been deleted, if the table was idle.
                baseList = commit.manifestListLocation();
            } else {
                span.add(commit);
            }
        }
        if (!span.isEmpty()) {
            addSpan(span);
        }
    }

    /**
     * Adds a snapshot with the files that {@code span} appended. If the span also rewrote files, the table's own state follows,
     * because the last snapshot of the log must outlive the deletion of the replaced files.
     */
    private void addSpan(List<Snapshot> span) {
        Snapshot end = span.get(span.size() - 1);
        List<ManifestInfo> endManifests = lists.readRetainedList(end);
        List<ManifestInfo> baseManifests = baseList.isEmpty()
                ? List.of()
                : ManifestLists.parseList(baseList, writer.storage().getObject(baseList));
        List<ManifestInfo> appended = findAppendedManifests(span, endManifests);
        boolean hasRewrite = span.stream().anyMatch(commit -> DataOperations.REPLACE.equals(commit.operation()));
        long expectedRowCount = Manifests.sumDataManifests(baseManifests, ManifestCounts::countLiveRows)
                + Manifests.sumDataManifests(appended, ManifestInfo::getAddedRowCount);
        long rowCount = Manifests.sumDataManifests(endManifests, ManifestCounts::countLiveRows);
        boolean mayPurgeRows = hasRewrite && baseManifests.stream().anyMatch(ManifestInfo::getHoldsDeleteFiles);
        if (rowCount > expectedRowCount || (rowCount < expectedRowCount && !mayPurgeRows)) {
            throw new DamagedFileException(
                    end.manifestListLocation(),
                    "it has %d rows, but its ancestors' appends add up to %d".formatted(rowCount, expectedRowCount));
        }
        if (!appended.isEmpty()) {
            addSnapshot(end, Change.CHANGE_APPEND, baseManifests, appended);
        }
        // Another client's append can merge manifests, which replaces them too.
        if (hasRewrite || appended.isEmpty() || !span.stream().allMatch(Summaries::isOwnSnapshot)) {
            addState(end, Change.CHANGE_APPEND, endManifests);
        }
    }

    /** A manifest stays in the lists until a rewrite, so one list serves many of our snapshots, whose summaries are exact. */
    private List<ManifestInfo> findAppendedManifests(List<Snapshot> span, List<ManifestInfo> endManifests) {
        Map<Long, List<ManifestInfo>> manifestsBySnapshot = selectAddedManifests(endManifests);
        List<ManifestInfo> newestFirst = new ArrayList<>();
        for (Snapshot commit : Lists.reverse(span)) {
            if (!DataOperations.APPEND.equals(commit.operation())) {
                continue;
            }
            List<ManifestInfo> manifests = manifestsBySnapshot.getOrDefault(commit.snapshotId(), List.of());
            if (!Summaries.isOwnSnapshot(commit)
                    || Manifests.sumDataManifests(manifests, ManifestInfo::getAddedFileCount)
                            != countAddedFiles(commit)) {
                manifestsBySnapshot = selectAddedManifests(lists.readRetainedList(commit));
                manifests = manifestsBySnapshot.getOrDefault(commit.snapshotId(), List.of());
            }
            newestFirst.addAll(manifests);
        }
        return Lists.reverse(newestFirst);
    }

    private void addState(Snapshot snapshot, Change change, List<ManifestInfo> manifests) {
        addSnapshot(snapshot, change, manifests, List.of());
    }

    private void addSnapshot(Snapshot end, Change change, List<ManifestInfo> inherited, List<ManifestInfo> appended) {
        LogSnapshot.Builder draft = LogSnapshot.newBuilder()
                .setChange(change)
                .setSequenceNumber(Math.max(last.getSequenceNumber() + 1, end.sequenceNumber()))
                .setTimestampUnixMs(Math.max(last.getTimestampUnixMs() + 1, findCurrentSinceMillis(end)))
                .putSummary(TABLE_SNAPSHOT_KEY, Long.toString(end.snapshotId()));
        if (end.schemaId() != null) {
            draft.setSchemaId(end.schemaId());
        }
        Map<String, String> summary = Objects.requireNonNullElse(end.summary(), Map.of());
        for (String key : List.of(TableVersion.SOURCE_TIME_PROPERTY, TableVersion.SAVED_THROUGH_PROPERTY)) {
            if (summary.containsKey(key)) {
                draft.putSummary(key, summary.get(key));
            }
        }
        last = writer.writeSnapshot(draft.build(), inherited, appended, Selection.ADDED_FILES);
        snapshots.add(last);
        baseList = end.manifestListLocation();
    }

    /** A rollback or a fast-forward makes a snapshot the head of {@code main} later than its own timestamp. */
    private long findCurrentSinceMillis(Snapshot snapshot) {
        return lists.table().snapshotLog().stream()
                .filter(entry -> entry.snapshotId() == snapshot.snapshotId())
                .mapToLong(entry -> entry.timestampMillis())
                .filter(millis -> millis + 1 >= last.getTimestampUnixMs())
                .findFirst()
                .orElse(snapshot.timestampMillis());
    }

    private static Map<Long, List<ManifestInfo>> selectAddedManifests(List<ManifestInfo> manifests) {
        return manifests.stream()
                .filter(manifest -> !manifest.getHoldsDeleteFiles() && manifest.getAddedFileCount() > 0)
                .collect(Collectors.groupingBy(ManifestInfo::getSnapshotId, HashMap::new, Collectors.toList()));
    }

    private static long countAddedFiles(Snapshot snapshot) {
        return Summaries.findCount(snapshot, SnapshotSummary.ADDED_FILES_PROP).orElse(0L);
    }
}
