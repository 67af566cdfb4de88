package io.epochsink.table.deadletter;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.rows.ScanFileIO;
import io.epochsink.table.rows.StoredParquetFile;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.avro.InternalReader;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.io.CloseableIterable;

/**
 * The multiset of one job's rows, of some epochs, in the data files of a dead-letter table's head. It includes the rows that a
 * delete file names, because those must not be published again.
 */
final class HeadRows {
    /** Without {@code slice_index}, whose type another client can promote. */
    private static final Schema KEY_SCHEMA =
            DeadLetterTable.SCHEMA.select("job", "slice_name", "source_offset", "epoch", "raw_bytes");

    private record RowKey(long epoch, long sourceOffset, HashCode contentHash) {}

    private final Multiset<RowKey> keys = HashMultiset.create();

    /** Blocks on storage, unless {@code epochs} is empty. */
    HeadRows(ObjectStorage storage, RequestBuilder request, String job, SortedSet<Long> epochs) {
        if (epochs.isEmpty()) {
            return;
        }
        streamFiles(storage, request.getBase(), request.getBaseManifests(), job, epochs)
                .forEach(file -> readRows(storage, request.getBase(), file, row -> addRow(row, job, epochs)));
    }

    /** Returns the data files of {@code manifests} that may have rows of {@code job} and {@code epochs}, which is not empty. */
    static Stream<DataFile> streamFiles(
            ObjectStorage storage,
            LoadedTable table,
            List<ManifestInfo> manifests,
            String job,
            SortedSet<Long> epochs) {
        InclusiveMetricsEvaluator fileFilter = new InclusiveMetricsEvaluator(
                DeadLetterTable.SCHEMA,
                Expressions.and(
                        Expressions.equal("job", job),
                        Expressions.greaterThanOrEqual("epoch", epochs.first()),
                        Expressions.lessThanOrEqual("epoch", epochs.last())));
        return manifests.stream()
                .filter(manifest -> !manifest.getHoldsDeleteFiles())
                .flatMap(manifest -> VerifiedManifest.download(manifest, new ObjectStorageFileIO(storage))
                        .readDataFiles(table.getMetadata().specsById(), List.of("*"))
                        .stream())
                .filter(fileFilter::eval);
    }

    static boolean isOfEpochs(StructLike row, Schema schema, String job, SortedSet<Long> epochs) {
        Long epoch = getValue(row, schema, "epoch", Long.class);
        return job.equals(getValue(row, schema, "job", String.class)) && epoch != null && epochs.contains(epoch);
    }

    /** Removes one row that equals {@code stagedRow}, and returns whether there was one. */
    boolean removeRow(StructLike stagedRow) {
        return !keys.isEmpty() && keys.remove(computeKey(stagedRow, DeadLetterTable.SCHEMA));
    }

    /** Returns each epoch as often as it has rows that were not removed. */
    Multiset<Long> countRowsByEpoch() {
        Multiset<Long> epochs = HashMultiset.create();
        keys.forEach(key -> epochs.add(key.epoch()));
        return epochs;
    }

    static <T> T getValue(StructLike row, Schema schema, String column, Class<T> type) {
        return type.cast(
                schema.accessorForField(schema.findField(column).fieldId()).get(row));
    }

    private void addRow(StructLike row, String job, SortedSet<Long> epochs) {
        if (isOfEpochs(row, KEY_SCHEMA, job, epochs)) {
            keys.add(computeKey(row, KEY_SCHEMA));
        }
    }

    private static void readRows(
            ObjectStorage storage, LoadedTable table, DataFile file, Consumer<StructLike> consumer) {
        switch (file.format()) {
            case PARQUET -> StagedRows.readRows(new StoredParquetFile(storage, file), KEY_SCHEMA, consumer);
            case AVRO -> readAvroRows(storage, file, consumer);
            default ->
                throw new InvalidJobException(
                        "Cannot publish the rolled-back dead letters, because the %s file %s may have some of them. Rewrite it as Parquet, for example in Spark: CALL system.rewrite_data_files(table => '%s', options => map('rewrite-all', 'true')), with write.format.default=parquet"
                                .formatted(file.format(), file.location(), table.getName()));
        }
    }

    private static void readAvroRows(ObjectStorage storage, DataFile file, Consumer<StructLike> consumer) {
        long rowCount = 0;
        try (CloseableIterable<StructLike> rows = Avro.read(
                        new ScanFileIO(storage).newInputFile(file.location(), file.fileSizeInBytes()))
                .project(KEY_SCHEMA)
                .createResolvingReader(InternalReader::create)
                .build()) {
            for (StructLike row : rows) {
                consumer.accept(row);
                rowCount++;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the dead letters of " + file.location(), e);
        }
        if (rowCount != file.recordCount()) {
            throw new DamagedFileException(
                    file.location(), "it has %d rows, expected %d".formatted(rowCount, file.recordCount()));
        }
    }

    private static RowKey computeKey(StructLike row, Schema schema) {
        String sliceName = getValue(row, schema, "slice_name", String.class);
        return new RowKey(
                getValue(row, schema, "epoch", Long.class),
                getValue(row, schema, "source_offset", Long.class),
                Hashing.sha256()
                        .newHasher()
                        .putInt(sliceName.length())
                        .putUnencodedChars(sliceName)
                        .putBytes(getValue(row, schema, "raw_bytes", ByteBuffer.class)
                                .duplicate())
                        .hash());
    }
}
