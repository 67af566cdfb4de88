package io.epochsink.table.deadletter;

import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.Rollbacks;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.rows.RangedInputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.jspecify.annotations.Nullable;

/**
 * Copies rolled-back dead letters whose staged files were deleted after their compaction. The snapshots that the rollback
 * has left still have them. Methods block.
 */
final class RolledBackRows {
    private static final int MAX_FILE_BYTES = 16 << 20;

    private final ObjectStorage storage;
    private final LoadedTable base;
    private final String job;
    private final List<DataFile> copies = new ArrayList<>();
    private @Nullable DataWriter<Record> writer;

    private RolledBackRows(ObjectStorage storage, LoadedTable base, String job) {
        this.storage = storage;
        this.base = base;
        this.job = job;
    }

    /** Returns new files with the rows of {@code epochs} that a rolled-back snapshot has. */
    static List<DataFile> copyRows(ObjectStorage storage, LoadedTable base, String job, Collection<Long> epochs) {
        // In these epochs, main may have kept a row with the same job and epoch.
        SupersededEpochs superseded = SupersededEpochs.readFrom(base.getMetadata(), job);
        long lastEpoch = findLastEpoch(base.getMetadata(), job);
        NavigableSet<Long> selected = epochs.stream()
                .filter(epoch -> epoch <= lastEpoch && !superseded.containsEpoch(epoch))
                .collect(Collectors.toCollection(TreeSet::new));
        if (selected.isEmpty() || base.getMetadata().spec().isPartitioned()) {
            return List.of();
        }
        RolledBackRows rows = new RolledBackRows(storage, base, job);
        try {
            for (DataFile file :
                    rows.findSource(selected.last()).map(rows::listFiles).orElse(List.of())) {
                rows.copyFile(file, selected);
            }
            rows.finishFile();
        } catch (NotFoundException deletedByAnotherClient) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot copy the rolled-back dead letters of job " + job, e);
        }
        return rows.copies;
    }

    /** The oldest one has lost the fewest rows to other clients' deletes. */
    private Optional<Snapshot> findSource(long lastEpoch) {
        return listRolledBackSnapshots(base.getMetadata()).stream()
                .filter(snapshot -> getPublishedEpoch(snapshot, job) >= lastEpoch)
                .min(Comparator.comparingLong(Snapshot::sequenceNumber));
    }

    /**
     * Returns the job's last epoch in a rolled-back snapshot, or 0. The watermark shows it only until the first request
     * after the rollback, which may not publish every such epoch.
     */
    static long findLastEpoch(TableMetadata table, String job) {
        return listRolledBackSnapshots(table).stream()
                .mapToLong(snapshot -> getPublishedEpoch(snapshot, job))
                .max()
                .orElse(0);
    }

    private static List<Snapshot> listRolledBackSnapshots(TableMetadata table) {
        return table.snapshots().stream()
                .filter(snapshot -> Rollbacks.isRolledBack(table, snapshot.sequenceNumber()))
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

    private void copyFile(DataFile file, NavigableSet<Long> epochs) throws IOException {
        try (CloseableIterable<Record> rows = Parquet.read(
                        new RangedInputFile(storage, file.location(), file.fileSizeInBytes()))
                .project(DeadLetterTable.SCHEMA)
                .filter(Expressions.and(
                        Expressions.equal("job", job),
                        Expressions.greaterThanOrEqual("epoch", epochs.first()),
                        Expressions.lessThanOrEqual("epoch", epochs.last())))
                .createReaderFunc(type -> GenericParquetReaders.buildReader(DeadLetterTable.SCHEMA, type))
                .build()) {
            for (Record row : rows) {
                if (job.equals(row.getField("job")) && epochs.contains((Long) row.getField("epoch"))) {
                    writeRow(row);
                }
            }
        }
    }

    private void writeRow(Record row) throws IOException {
        if (writer == null) {
            String location = base.getLocations()
                    .createCopiedFileLocation(base.getMetadata().lastSequenceNumber());
            writer = Parquet.writeData(new ObjectStorageFileIO(storage).newOutputFile(location))
                    .schema(DeadLetterTable.SCHEMA)
                    .withSpec(base.getMetadata().spec())
                    .createWriterFunc(GenericParquetWriter::create)
                    .build();
        }
        writer.write(row);
        if (writer.length() >= MAX_FILE_BYTES) {
            finishFile();
        }
    }

    private void finishFile() throws IOException {
        if (writer != null) {
            writer.close();
            copies.add(writer.toDataFile());
            writer = null;
        }
    }
}
