package io.epochsink.parquet;

import static io.epochsink.parquet.ValueStatistics.MAX_BOUND_LENGTH;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.ColumnStatistics;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.MetricsModes.MetricsMode;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Converts statistics to the forms that Parquet footers and Iceberg manifests hold. */
final class StatisticsConverter {
    private StatisticsConverter() {}

    static Statistics convertToParquet(LeafColumn column, ValueStatistics statistics) {
        Statistics result = new Statistics().setNull_count(statistics.getNullCount());
        byte[] minimum = statistics.getMinimum();
        byte[] maximum = statistics.getMaximum();
        // Footers have no NaN count, so bounds that exclude a NaN would let a reader skip it.
        if (minimum == null
                || maximum == null
                || !hasPortableOrder(column)
                || statistics.getNanCount() > 0
                || Math.max(minimum.length, maximum.length) > MAX_BOUND_LENGTH) {
            return result;
        }
        return isFloatingPoint(column)
                ? result.setMin_value(setSignOfZero(minimum, true)).setMax_value(setSignOfZero(maximum, false))
                : result.setMin_value(minimum).setMax_value(maximum);
    }

    /** Returns null for a column whose metrics mode is {@code none}. */
    static @Nullable ColumnStatistics convertToIceberg(LeafColumn column, ValueStatistics statistics, long sizeBytes) {
        MetricsMode mode = column.metricsMode();
        if (mode instanceof MetricsModes.None) {
            return null;
        }
        ColumnStatistics.Builder result =
                ColumnStatistics.newBuilder().setFieldId(column.fieldId()).setSizeBytes(sizeBytes);
        if (column.maxRepetitionLevel() > 0) {
            return result.build();
        }
        result.setValueCount(statistics.getValueCount()).setNullCount(statistics.getNullCount());
        if (isFloatingPoint(column)) {
            result.setNanCount(statistics.getNanCount());
        }
        byte[] minimum = statistics.getMinimum();
        byte[] maximum = statistics.getMaximum();
        if (minimum == null || maximum == null || !hasPortableOrder(column) || mode instanceof MetricsModes.Counts) {
            return result.build();
        }
        // Bounds travel in reports, so their length is limited. In the mode full, engines take them for values.
        if (!(mode instanceof MetricsModes.Full) || Math.max(minimum.length, maximum.length) <= MAX_BOUND_LENGTH) {
            setBounds(result, column, minimum, maximum, getBoundLength(mode));
        }
        return result.build();
    }

    /** Returns the characters or bytes to which bounds are truncated. */
    static int getBoundLength(MetricsMode mode) {
        return mode instanceof MetricsModes.Truncate truncate
                ? Math.min(truncate.length(), MAX_BOUND_LENGTH)
                : MAX_BOUND_LENGTH;
    }

    /** A truncated maximum has no upper bound if none of its characters or bytes can be incremented. */
    private static void setBounds(
            ColumnStatistics.Builder result, LeafColumn column, byte[] minimum, byte[] maximum, int length) {
        TypeID type = column.icebergType().typeId();
        boolean needsTruncation = Math.max(minimum.length, maximum.length) > length;
        if (type == TypeID.STRING && needsTruncation) {
            result.setLowerBound(ByteString.copyFromUtf8(
                    UnicodeUtil.truncateStringMin(new String(minimum, StandardCharsets.UTF_8), length)));
            String upperBound = UnicodeUtil.truncateStringMax(new String(maximum, StandardCharsets.UTF_8), length);
            if (upperBound != null) {
                result.setUpperBound(ByteString.copyFromUtf8(upperBound));
            }
        } else if (type == TypeID.BINARY && needsTruncation) {
            result.setLowerBound(ByteString.copyFrom(minimum, 0, Math.min(minimum.length, length)));
            ByteBuffer upperBound = BinaryUtil.truncateBinaryMax(ByteBuffer.wrap(maximum), length);
            if (upperBound != null) {
                result.setUpperBound(ByteString.copyFrom(upperBound));
            }
        } else if (type == TypeID.DECIMAL) {
            result.setLowerBound(convertDecimal(column, minimum)).setUpperBound(convertDecimal(column, maximum));
        } else if (maximum.length <= MAX_BOUND_LENGTH) {
            result.setLowerBound(ByteString.copyFrom(minimum)).setUpperBound(ByteString.copyFrom(maximum));
        }
    }

    private static ByteString convertDecimal(LeafColumn column, byte[] value) {
        BigInteger unscaled = switch (column.physicalType()) {
            case INT32 -> BigInteger.valueOf(PhysicalType.wrapBytes(value).getInt());
            case INT64 -> BigInteger.valueOf(PhysicalType.wrapBytes(value).getLong());
            default -> new BigInteger(value);
        };
        return ByteString.copyFrom(unscaled.toByteArray());
    }

    /** Iceberg's Java library compares UUIDs as signed and other readers as unsigned, so no bound is safe for both. */
    private static boolean hasPortableOrder(LeafColumn column) {
        return column.icebergType().typeId() != TypeID.UUID;
    }

    private static boolean isFloatingPoint(LeafColumn column) {
        return column.physicalType() == PhysicalType.FLOAT || column.physicalType() == PhysicalType.DOUBLE;
    }

    /** Parquet requires a minimum of zero to be written as -0.0, and a maximum of zero as +0.0. */
    private static byte[] setSignOfZero(byte[] value, boolean isNegative) {
        ByteBuffer buffer = PhysicalType.wrapBytes(value);
        if ((value.length == Float.BYTES ? buffer.getFloat() : buffer.getDouble()) != 0) {
            return value;
        }
        byte[] zero = new byte[value.length];
        zero[zero.length - 1] = (byte) (isNegative ? 0x80 : 0);
        return zero;
    }
}
