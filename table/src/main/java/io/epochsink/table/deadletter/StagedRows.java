package io.epochsink.table.deadletter;

import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.rows.RowReader;
import io.epochsink.table.rows.StoredParquetFile;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the files in which writers have staged dead letters. Methods block. */
record StagedRows(ObjectStorage storage, DeadLetterBudget.Reservation memory) {
    private static final Logger LOG = LoggerFactory.getLogger(StagedRows.class);
    private static final Prefetcher.Window DOWNLOAD_WINDOW = new Prefetcher.Window(32, 16 << 20);
    private static final Map<Integer, PartitionSpec> STAGED_SPECS = Map.of(0, PartitionSpec.unpartitioned());

    /** Passes the rows of {@code epochs} to {@code consumer}, on the calling thread. It skips deleted and truncated files. */
    void forEachRow(List<DeadLetterLedger.Epoch> epochs, Consumer<StructLike> consumer) {
        ExecutorService threads = ThreadPools.createElasticPool("read-dead-letters", DOWNLOAD_WINDOW.maxCount());
        try {
            List<ManifestInfo> manifests =
                    epochs.stream().map(epoch -> epoch.manifest().getManifest()).toList();
            List<DataFile> files = new Prefetcher<>(
                            manifests, ManifestInfo::getSizeBytes, this::listFiles, DOWNLOAD_WINDOW, threads)
                    .takeAll().stream().flatMap(List::stream).toList();
            try (var downloads =
                    new Prefetcher<>(files, DataFile::fileSizeInBytes, this::openFile, DOWNLOAD_WINDOW, threads)) {
                for (int index = 0; index < files.size(); index++) {
                    downloads.takeNext().ifPresent(file -> {
                        reserveDecodedBytes(file);
                        readRows(file, DeadLetterTable.SCHEMA, consumer);
                    });
                }
            }
        } finally {
            threads.shutdown();
        }
    }

    static void readRows(StoredParquetFile file, Schema projection, Consumer<StructLike> consumer) {
        try (RowReader rows = new RowReader(file, projection)) {
            rows.forEachRemaining(consumer);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the dead letters of " + file, e);
        }
    }

    /** Only the footer shows that a small file has megabytes of compressible records. */
    private void reserveDecodedBytes(StoredParquetFile file) {
        if (memory.isLarge()) {
            return;
        }
        try (ParquetFileReader reader = file.openReader(options -> options)) {
            memory.ensureCapacity(reader.getRowGroups().stream()
                    .flatMap(rowGroup -> rowGroup.getColumns().stream())
                    .mapToLong(ColumnChunkMetaData::getTotalUncompressedSize)
                    .sum());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the dead letters of " + file, e);
        }
    }

    private List<DataFile> listFiles(ManifestInfo manifest) {
        return readUnlessLost(manifest.getLocation(), manifest.getSizeBytes(), () -> {
                    List<DataFile> files = new ArrayList<>();
                    Manifests.forEachDataFile(manifest, new ObjectStorageFileIO(storage), STAGED_SPECS, files::add);
                    return files;
                })
                .orElse(List.of());
    }

    private Optional<StoredParquetFile> openFile(DataFile file) {
        return readUnlessLost(file.location(), file.fileSizeInBytes(), () -> new StoredParquetFile(storage, file));
    }

    /** To skip a file is final, so a failed read is not enough: storage must confirm that it lacks the object or its bytes. */
    private <T> Optional<T> readUnlessLost(String location, long sizeBytes, Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (NotFoundException | DamagedFileException | UncheckedIOException e) {
            if (storage.getObjectSize(location).equals(OptionalLong.of(sizeBytes))) {
                throw e;
            }
            LOG.warn("The staged dead-letter file {} is missing, or its size is not {} bytes", location, sizeBytes);
            return Optional.empty();
        }
    }
}
