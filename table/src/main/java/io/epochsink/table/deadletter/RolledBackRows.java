package io.epochsink.table.deadletter;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.SupersededEpochs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.expressions.Expressions;

/**
 * Copies rolled-back dead letters whose staged files were deleted after their compaction. The snapshots that the rollback
 * has left still have them. Methods block.
 */
final class RolledBackRows {
    private final ObjectStorage storage;
    private final LoadedTable base;
    private final String job;

    private RolledBackRows(ObjectStorage storage, LoadedTable base, String job) {
        this.storage = storage;
        this.base = base;
        this.job = job;
    }

    /** Returns new files with the rows of {@code epochs} that a rolled-back snapshot has. */
    static List<DataFile> copyRows(ObjectStorage storage, LoadedTable base, String job, Collection<Long> epochs) {
        // In these epochs, main may have kept a row with the same job and epoch.
        SupersededEpochs superseded = SupersededEpochs.readFrom(base.getMetadata(), job);
        long lastEpoch = findLastEpoch(base, job);
        NavigableSet<Long> selected = epochs.stream()
                .filter(epoch -> epoch <= lastEpoch && !superseded.containsEpoch(epoch))
                .collect(Collectors.toCollection(TreeSet::new));
        if (selected.isEmpty()) {
            return List.of();
        }
        RolledBackRows rows = new RolledBackRows(storage, base, job);
        RowCopier copier = new RowCopier(storage, base);
        try {
            rows.findSources(selected).forEach((file, fileEpochs) -> rows.copyFile(copier, file, fileEpochs));
        } catch (NotFoundException deletedByAnotherClient) {
            return List.of();
        }
        return copier.finishFiles();
    }

    /** Returns the epochs to take from each file. The oldest snapshot with an epoch has lost the fewest of its rows to other clients' deletes. */
    private Map<DataFile, NavigableSet<Long>> findSources(NavigableSet<Long> epochs) {
        Map<DataFile, NavigableSet<Long>> epochsByFile = new TreeMap<>(Comparator.comparing(DataFile::location));
        NavigableSet<Long> remaining = new TreeSet<>(epochs);
        listRolledBackSnapshots(base).stream()
                .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
                .forEachOrdered(snapshot -> {
                    NavigableSet<Long> published = remaining.headSet(getPublishedEpoch(snapshot, job), true);
                    if (!published.isEmpty()) {
                        listFiles(snapshot)
                                .forEach(file -> epochsByFile
                                        .computeIfAbsent(file, unused -> new TreeSet<>())
                                        .addAll(published));
                        published.clear();
                    }
                });
        return epochsByFile;
    }

    /**
     * Returns the job's last epoch in a rolled-back snapshot, or 0. The watermark shows it only until the first request
     * after the rollback, which may not publish every such epoch.
     */
    static long findLastEpoch(LoadedTable table, String job) {
        return listRolledBackSnapshots(table).stream()
                .mapToLong(snapshot -> getPublishedEpoch(snapshot, job))
                .max()
                .orElse(0);
    }

    /** Returns the last epoch that a snapshot on {@code main} lists for the name {@code job}, or 0. It may be of another ledger chain. */
    static long findLastEpochOnMain(LoadedTable table, String job) {
        return table.getMetadata().snapshots().stream()
                .filter(snapshot -> !table.isRolledBack(snapshot.sequenceNumber()))
                .mapToLong(snapshot -> getPublishedEpoch(snapshot, job))
                .max()
                .orElse(0);
    }

    private static List<Snapshot> listRolledBackSnapshots(LoadedTable table) {
        return table.getMetadata().snapshots().stream()
                .filter(snapshot -> table.isRolledBack(snapshot.sequenceNumber()))
                .toList();
    }

    private static long getPublishedEpoch(Snapshot snapshot, String job) {
        return Summaries.findPublishedEpochs(snapshot)
                .map(epochs -> epochs.getOrDefault(job, 0L))
                .orElse(0L);
    }

    private List<DataFile> listFiles(Snapshot snapshot) {
        List<DataFile> files = new ArrayList<>();
        new SnapshotTotals(storage, base.getName(), base.getMetadata())
                .readRetainedList(snapshot).stream()
                        .filter(manifest -> !manifest.getHoldsDeleteFiles())
                        .forEach(manifest -> Manifests.forEachDataFile(
                                manifest,
                                new ObjectStorageFileIO(storage),
                                base.getMetadata().specsById(),
                                files::add));
        // Another client's file can be in another format.
        return files.stream()
                .filter(file -> file.location().endsWith(".parquet"))
                .toList();
    }

    private void copyFile(RowCopier copier, DataFile file, NavigableSet<Long> epochs) {
        copier.copyRows(
                file,
                Expressions.and(
                        Expressions.equal("job", job),
                        Expressions.greaterThanOrEqual("epoch", epochs.first()),
                        Expressions.lessThanOrEqual("epoch", epochs.last())),
                row -> job.equals(row.getField("job")) && epochs.contains((Long) row.getField("epoch")));
    }
}
