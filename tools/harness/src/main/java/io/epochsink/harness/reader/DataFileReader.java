package io.epochsink.harness.reader;

import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.RowId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;

/** Reads one Parquet file with Iceberg's reader, and verifies its rows and its manifest entry. */
final class DataFileReader {
    /** The row groups of a large file are read in parallel. Each belongs to the split that has its midpoint. */
    static final int SPLIT_BYTES = 8 << 20;

    private final Map<String, OffsetCounts.Builder> rowsByJob = new HashMap<>();
    private final DataFile file;
    private final Schema schema;
    private final List<Bounds> bounds = new ArrayList<>();
    private long rowCount;
    private Optional<String> error = Optional.empty();

    /** By job, the rows of a file as in {@link OffsetCounts#encodeRuns}; and the first error, if any. */
    record Content(Map<String, long[]> rows, List<String> errors) {}

    /** A column's bounds in the manifest. A wrong one makes a filtered query lose rows. */
    private record Bounds(int columnIndex, NestedField column, Comparator<Object> order, Object lower, Object upper) {}

    private DataFileReader(DataFile file, Schema schema) {
        this.file = file;
        this.schema = schema;
        for (int index = 0; index < schema.columns().size(); index++) {
            NestedField column = schema.columns().get(index);
            ByteBuffer lower =
                    file.lowerBounds() == null ? null : file.lowerBounds().get(column.fieldId());
            ByteBuffer upper =
                    file.upperBounds() == null ? null : file.upperBounds().get(column.fieldId());
            if (lower != null && upper != null) {
                bounds.add(new Bounds(
                        index,
                        column,
                        Comparators.forType(column.type().asPrimitiveType()),
                        Conversions.fromByteBuffer(column.type(), lower),
                        Conversions.fromByteBuffer(column.type(), upper)));
            }
        }
    }

    static Content readFile(
            DataFile file, byte[] bytes, Schema schema, PartitionSpec spec, Function<Record, RowId> verifier) {
        var input = new InMemoryInputFile(file.location(), bytes);
        DataFileReader total = IntStream.rangeClosed(0, bytes.length / SPLIT_BYTES)
                .parallel()
                .mapToObj(index -> {
                    var reader = new DataFileReader(file, schema);
                    reader.readSplit(
                            Parquet.read(input).split((long) index * SPLIT_BYTES, SPLIT_BYTES), spec, verifier);
                    return reader;
                })
                .reduce(DataFileReader::mergeSplit)
                .orElseThrow();
        if (total.error.isEmpty() && (total.rowCount != file.recordCount() || bytes.length != file.fileSizeInBytes())) {
            total.error = Optional.of("it has %d rows and %d bytes, but its manifest says %d and %d"
                    .formatted(total.rowCount, bytes.length, file.recordCount(), file.fileSizeInBytes()));
        }
        Map<String, long[]> rows = new HashMap<>();
        total.rowsByJob.forEach(
                (job, counts) -> rows.put(job.intern(), counts.build().encodeRuns()));
        return new Content(
                Map.copyOf(rows),
                total.error.map(text -> "file " + file.location() + ": " + text).stream()
                        .toList());
    }

    private void readSplit(Parquet.ReadBuilder split, PartitionSpec spec, Function<Record, RowId> verifier) {
        var internalValues = new InternalRecordWrapper(schema.asStruct());
        var partition = new PartitionKey(spec, schema);
        try (CloseableIterable<Record> rows = split.project(schema)
                .reuseContainers()
                .createReaderFunc(fileSchema -> GenericParquetReaders.buildReader(schema, fileSchema))
                .build()) {
            for (Record row : rows) {
                addRow(verifier.apply(row));
                checkBounds(internalValues.wrap(row));
                partition.partition(internalValues);
                checkPartition(file, partition);
            }
        } catch (IOException | RuntimeException e) {
            error = Optional.of(e.toString());
        }
    }

    private DataFileReader mergeSplit(DataFileReader other) {
        rowCount += other.rowCount;
        error = error.or(() -> other.error);
        other.rowsByJob.forEach((job, rows) -> rowsByJob
                .computeIfAbsent(job, unused -> new OffsetCounts.Builder())
                .addOffsets(rows));
        return this;
    }

    /** A wrong partition value makes a filtered query lose rows. */
    private static void checkPartition(DataFile file, PartitionKey rowPartition) {
        for (int index = 0; index < rowPartition.size(); index++) {
            if (!Objects.equals(
                    rowPartition.get(index, Object.class), file.partition().get(index, Object.class))) {
                throw new IllegalArgumentException("a row has the partition %s, but the manifest says %s"
                        .formatted(rowPartition, file.partition()));
            }
        }
    }

    private void addRow(RowId id) {
        rowCount++;
        rowsByJob
                .computeIfAbsent(id.job(), unused -> new OffsetCounts.Builder())
                .addOffset(id.slice(), id.offset());
    }

    private void checkBounds(InternalRecordWrapper row) {
        for (Bounds bound : bounds) {
            Object value = row.get(bound.columnIndex(), Object.class);
            if (value != null
                    && (bound.order().compare(value, bound.lower()) < 0
                            || bound.order().compare(value, bound.upper()) > 0)) {
                throw new IllegalArgumentException("%s = %s is outside the manifest's bounds [%s, %s]"
                        .formatted(bound.column().name(), value, bound.lower(), bound.upper()));
            }
        }
    }
}
