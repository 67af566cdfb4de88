package io.epochsink.table.deadletter;

import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.rows.StoredParquetFile;
import io.epochsink.table.v1.ManifestInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one job's dead letters from a rolled-back snapshot of the dead-letter table, after their staged files were deleted. */
record RolledBackRows(ObjectStorage storage, LoadedTable table, String job) {
    private static final Logger LOG = LoggerFactory.getLogger(RolledBackRows.class);

    /** Passes the rows of {@code epochs} that remain in storage to {@code consumer}. Blocks, unless {@code epochs} is empty. */
    void forEachRow(SortedSet<Long> epochs, Consumer<StructLike> consumer) {
        if (epochs.isEmpty() || !hasUsableRows()) {
            return;
        }
        findSnapshot().ifPresent(snapshot -> {
            for (DataFile file : listFiles(snapshot, epochs)) {
                try {
                    StagedRows.readRows(new StoredParquetFile(storage, file), DeadLetterTable.SCHEMA, row -> {
                        if (HeadRows.isOfEpochs(row, DeadLetterTable.SCHEMA, job, epochs)) {
                            consumer.accept(row);
                        }
                    });
                } catch (NotFoundException e) {
                    LOG.warn(
                            "The file {} of rolled-back snapshot {} is missing",
                            file.location(),
                            snapshot.snapshotId());
                }
            }
        });
    }

    /** A superseded epoch can have the number of a current one, and a changed column may lack the staged value. */
    private boolean hasUsableRows() {
        TableMetadata metadata = table.getMetadata();
        return !metadata.properties().containsKey(SupersededEpochs.PROPERTY_PREFIX + job)
                && metadata.schemas().stream()
                        .allMatch(schema -> DeadLetterTable.SCHEMA.columns().stream()
                                .allMatch(column -> column.type().equals(schema.findType(column.fieldId()))));
    }

    private Optional<Snapshot> findSnapshot() {
        return table.getMetadata().snapshots().stream()
                .filter(snapshot -> Summaries.isOwnSnapshot(snapshot) && table.isRolledBack(snapshot.sequenceNumber()))
                .max(Comparator.comparingLong(this::getPublishedEpoch).thenComparingLong(Snapshot::sequenceNumber));
    }

    private long getPublishedEpoch(Snapshot snapshot) {
        return Summaries.findPublishedEpochs(snapshot).orElse(Map.of()).getOrDefault(job, 0L);
    }

    private List<DataFile> listFiles(Snapshot snapshot, SortedSet<Long> epochs) {
        String location = snapshot.manifestListLocation();
        try {
            List<ManifestInfo> manifests = ManifestLists.parseList(location, storage.getObject(location));
            // A delete file can name erased rows, or the old form of updated ones.
            if (manifests.stream().anyMatch(ManifestInfo::getHoldsDeleteFiles)) {
                return List.of();
            }
            return HeadRows.streamFiles(storage, table, manifests, job, epochs)
                    .filter(file -> file.format() == FileFormat.PARQUET)
                    .toList();
        } catch (NotFoundException e) {
            LOG.warn(
                    "A manifest or the list {} of rolled-back snapshot {} is missing", location, snapshot.snapshotId());
            return List.of();
        }
    }
}
