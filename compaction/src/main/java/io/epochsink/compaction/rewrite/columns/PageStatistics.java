package io.epochsink.compaction.rewrite.columns;

import static io.epochsink.parquet.ValueStatistics.BOUND_PREFIX_BYTES;
import static io.epochsink.parquet.ValueStatistics.MAX_BOUND_LENGTH;

import com.google.common.primitives.Longs;
import io.epochsink.parquet.LeafColumn;
import io.epochsink.parquet.PhysicalType;
import io.epochsink.parquet.ValueStatistics;
import io.epochsink.storage.ByteSink;
import io.epochsink.storage.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.FieldMetrics;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/** Converts what is known of a page or a file to the statistics classes of parquet-java and Iceberg. */
final class PageStatistics {
    private PageStatistics() {}

    /** As in parquet-java, NaN is the largest value. Readers ignore bounds that are NaN, and the chunk gets no column index. */
    static Statistics<?> convertToParquet(ParquetColumn column, LeafColumn leaf, ValueStatistics values) {
        Statistics<?> statistics = Statistics.createStats(column.getType());
        statistics.incrementNumNulls(values.getNullCount());
        Stream.of(
                        truncateBound(leaf, values.getMinimum(), /* isMaximum= */ false),
                        truncateBound(leaf, values.getMaximum(), /* isMaximum= */ true))
                .filter(Objects::nonNull)
                .forEach(bound -> addValue(statistics, column, bound));
        if (values.getNanCount() > 0 && column.getValueWidth() == Float.BYTES) {
            statistics.updateStats(Float.NaN);
        } else if (values.getNanCount() > 0) {
            statistics.updateStats(Double.NaN);
        }
        return statistics;
    }

    /**
     * parquet-java retains the bounds of every chunk until the file ends. A maximum that cannot be incremented stays whole, and so
     * does a bound in the metrics mode {@code full}, which engines take for a value.
     */
    private static byte @Nullable [] truncateBound(LeafColumn column, byte @Nullable [] bound, boolean isMaximum) {
        if (bound == null
                || bound.length <= BOUND_PREFIX_BYTES
                || column.physicalType() != PhysicalType.BYTE_ARRAY
                || column.metricsMode() instanceof MetricsModes.Full) {
            return bound;
        }
        if (column.icebergType().typeId() == TypeID.STRING) {
            String prefix = new String(bound, 0, BOUND_PREFIX_BYTES, StandardCharsets.UTF_8);
            String truncated = isMaximum
                    ? UnicodeUtil.truncateStringMax(prefix, MAX_BOUND_LENGTH)
                    : UnicodeUtil.truncateStringMin(prefix, MAX_BOUND_LENGTH);
            return truncated == null ? bound : truncated.getBytes(StandardCharsets.UTF_8);
        }
        ByteBuffer truncated = isMaximum
                ? BinaryUtil.truncateBinaryMax(ByteBuffer.wrap(bound), MAX_BOUND_LENGTH)
                : BinaryUtil.truncateBinary(ByteBuffer.wrap(bound), MAX_BOUND_LENGTH);
        return truncated == null ? bound : ByteBuffers.toByteArray(truncated);
    }

    static SizeStatistics computeSizes(ParquetColumn column, ColumnVector page, int valueCount) {
        int maxRepetitionLevel = column.descriptor().getMaxRepetitionLevel();
        int maxDefinitionLevel = column.descriptor().getMaxDefinitionLevel();
        // The format omits a histogram that follows from the counts.
        return new SizeStatistics(
                column.getType(),
                page.valueWidth == 0 ? page.values.getSize() - (long) Integer.BYTES * valueCount : 0,
                maxRepetitionLevel > 0 ? countLevels(page.repetitionLevels, maxRepetitionLevel) : List.of(),
                maxDefinitionLevel > 1 ? countLevels(page.definitionLevels, maxDefinitionLevel) : List.of());
    }

    /** Returns whether the footer lacks a part of the column's Iceberg metrics: the NaN count, and bounds without NaN. */
    static boolean needsFieldMetrics(LeafColumn column) {
        return column.maxRepetitionLevel() == 0
                && (column.physicalType() == PhysicalType.FLOAT || column.physicalType() == PhysicalType.DOUBLE);
    }

    static FieldMetrics<?> convertToIceberg(LeafColumn column, ValueStatistics values) {
        return new FieldMetrics<>(
                column.fieldId(),
                values.getValueCount(),
                values.getNullCount(),
                values.getNanCount(),
                decodeBound(column, values.getMinimum()),
                decodeBound(column, values.getMaximum()),
                column.icebergType());
    }

    private static @Nullable Object decodeBound(LeafColumn column, byte @Nullable [] bound) {
        return bound == null ? null : Conversions.fromByteBuffer(column.icebergType(), ByteBuffer.wrap(bound));
    }

    private static void addValue(Statistics<?> statistics, ParquetColumn column, byte[] value) {
        switch (column.getTypeName()) {
            case BOOLEAN -> statistics.updateStats(value[0] != 0);
            case INT32 -> statistics.updateStats(LittleEndian.getInt(value, 0));
            case INT64 -> statistics.updateStats(LittleEndian.getLong(value, 0));
            case FLOAT -> statistics.updateStats(Float.intBitsToFloat(LittleEndian.getInt(value, 0)));
            case DOUBLE -> statistics.updateStats(Double.longBitsToDouble(LittleEndian.getLong(value, 0)));
            default -> statistics.updateStats(Binary.fromConstantByteArray(value));
        }
    }

    private static List<Long> countLevels(ByteSink levels, int maxLevel) {
        long[] counts = new long[maxLevel + 1];
        byte[] array = levels.getArray();
        for (int index = 0; index < levels.getSize(); index++) {
            counts[array[index] & 0xFF]++;
        }
        return Longs.asList(counts);
    }
}
