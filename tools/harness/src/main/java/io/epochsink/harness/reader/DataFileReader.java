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
import java.util.function.Function;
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
    private final Map<String, OffsetCounts.Builder> rowsByJob = new HashMap<>();
    private final List<Bounds> bounds = new ArrayList<>();
    private long rowCount;

    /** By job, the rows of a file as in {@link OffsetCounts#encodeRuns}; and the first error, if any. */
    record Content(Map<String, long[]> rows, List<String> errors) {}

    /** A column's bounds in the manifest. A wrong one makes a filtered query lose rows. */
    private record Bounds(int columnIndex, NestedField column, Comparator<Object> order, Object lower, Object upper) {}

    private DataFileReader(DataFile file, Schema schema) {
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
        var reader = new DataFileReader(file, schema);
        List<String> errors = List.of();
        var internalValues = new InternalRecordWrapper(schema.asStruct());
        var partition = new PartitionKey(spec, schema);
        try (CloseableIterable<Record> rows = Parquet.read(new InMemoryInputFile(file.location(), bytes))
                .project(schema)
                .reuseContainers()
                .createReaderFunc(fileSchema -> GenericParquetReaders.buildReader(schema, fileSchema))
                .build()) {
            for (Record row : rows) {
                reader.addRow(verifier.apply(row));
                reader.checkBounds(internalValues.wrap(row));
                partition.partition(internalValues);
                checkPartition(file, partition);
            }
            if (reader.rowCount != file.recordCount() || bytes.length != file.fileSizeInBytes()) {
                throw new IllegalArgumentException("it has %d rows and %d bytes, but its manifest says %d and %d"
                        .formatted(reader.rowCount, bytes.length, file.recordCount(), file.fileSizeInBytes()));
            }
        } catch (IOException | RuntimeException e) {
            errors = List.of("file " + file.location() + ": " + e);
        }
        Map<String, long[]> rows = new HashMap<>();
        reader.rowsByJob.forEach(
                (job, counts) -> rows.put(job.intern(), counts.build().encodeRuns()));
        return new Content(Map.copyOf(rows), errors);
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
