package io.epochsink.table.metadata;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.StagedFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;

/** Converts the descriptions of Parquet files to Iceberg's form. */
public final class StagedFiles {
    private StagedFiles() {}

    /** {@code builder} holds the file's partition. */
    public static DataFile toDataFile(DataFiles.Builder builder, String location, StagedFile file) {
        return builder.withPath(location)
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.getSizeBytes())
                .withMetrics(toMetrics(file))
                .withSplitOffsets(file.getSplitOffsetsCount() == 0 ? null : file.getSplitOffsetsList())
                .build();
    }

    private static Metrics toMetrics(StagedFile file) {
        Map<Integer, Long> sizes = new HashMap<>();
        Map<Integer, Long> valueCounts = new HashMap<>();
        Map<Integer, Long> nullCounts = new HashMap<>();
        Map<Integer, Long> nanCounts = new HashMap<>();
        Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
        Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
        for (ColumnStatistics column : file.getColumnsList()) {
            Integer id = column.getFieldId();
            if (column.hasSizeBytes()) {
                sizes.put(id, column.getSizeBytes());
            }
            if (column.hasValueCount()) {
                valueCounts.put(id, column.getValueCount());
            }
            if (column.hasNullCount()) {
                nullCounts.put(id, column.getNullCount());
            }
            if (column.hasNanCount()) {
                nanCounts.put(id, column.getNanCount());
            }
            if (column.hasLowerBound()) {
                lowerBounds.put(id, toBuffer(column.getLowerBound()));
            }
            if (column.hasUpperBound()) {
                upperBounds.put(id, toBuffer(column.getUpperBound()));
            }
        }
        return new Metrics(file.getRowCount(), sizes, valueCounts, nullCounts, nanCounts, lowerBounds, upperBounds);
    }

    private static ByteBuffer toBuffer(ByteString bytes) {
        return ByteBuffer.wrap(bytes.toByteArray());
    }
}
