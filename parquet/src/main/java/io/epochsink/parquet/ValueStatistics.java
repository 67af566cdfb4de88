package io.epochsink.parquet;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.EncodedColumnChunk;
import io.epochsink.storage.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The counts and exact bounds of a column's values. Bounds are plain-encoded, and exclude null and NaN. */
public final class ValueStatistics {
    private final LeafColumn column;
    private long valueCount;
    private long nullCount;
    private long nanCount;
    private byte @Nullable [] minimum;
    private byte @Nullable [] maximum;

    public ValueStatistics(LeafColumn column) {
        this.column = column;
    }

    /** Includes nulls and NaNs. */
    public long getValueCount() {
        return valueCount;
    }

    public long getNullCount() {
        return nullCount;
    }

    public long getNanCount() {
        return nanCount;
    }

    public byte @Nullable [] getMinimum() {
        return minimum;
    }

    public byte @Nullable [] getMaximum() {
        return maximum;
    }

    /** Adds a page of {@code levelCount} entries whose non-null values are the first {@code length} bytes. */
    public void addPage(int levelCount, byte[] values, int length) {
        int presentCount = switch (column.physicalType()) {
            case INT32, INT64, FLOAT, DOUBLE -> scanNumbers(values, length);
            case BOOLEAN, BYTE_ARRAY, FIXED, SIGNED_FIXED -> scanByteStrings(values, length);
        };
        valueCount += levelCount;
        nullCount += levelCount - presentCount;
    }

    public void addStatistics(ValueStatistics other) {
        valueCount += other.valueCount;
        nullCount += other.nullCount;
        nanCount += other.nanCount;
        if (other.minimum != null && other.maximum != null) {
            extendBounds(other.minimum, other.maximum);
        }
    }

    /** Sets the counts and the bounds of {@code chunk}. */
    void populateChunk(EncodedColumnChunk.Builder chunk) {
        chunk.setValueCount(Math.toIntExact(valueCount))
                .setNullCount(Math.toIntExact(nullCount))
                .setNanCount(Math.toIntExact(nanCount));
        if (minimum != null && maximum != null) {
            chunk.setMinimum(ByteString.copyFrom(minimum)).setMaximum(ByteString.copyFrom(maximum));
        }
    }

    void addChunk(EncodedColumnChunk chunk) {
        valueCount += chunk.getValueCount();
        nullCount += chunk.getNullCount();
        nanCount += chunk.getNanCount();
        if (chunk.hasMinimum()) {
            extendBounds(chunk.getMinimum().toByteArray(), chunk.getMaximum().toByteArray());
        }
    }

    private int scanNumbers(byte[] values, int length) {
        int width = column.valueWidth();
        boolean isFloat = column.physicalType() == PhysicalType.FLOAT;
        boolean isFloatingPoint = isFloat || column.physicalType() == PhysicalType.DOUBLE;
        long magnitudeMask = isFloat ? Integer.MAX_VALUE : Long.MAX_VALUE;
        long infinityBits = isFloat
                ? Float.floatToRawIntBits(Float.POSITIVE_INFINITY)
                : Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
        long lowestKey = 0;
        long highestKey = 0;
        int lowestOffset = -1;
        int highestOffset = -1;
        for (int offset = 0; offset < length; offset += width) {
            long key = width == Long.BYTES ? LittleEndian.getLong(values, offset) : LittleEndian.getInt(values, offset);
            if (isFloatingPoint) {
                if ((key & magnitudeMask) > infinityBits) {
                    nanCount++;
                    continue;
                }
                // With the magnitude of negative values inverted, IEEE 754 bits sort as integers, -0.0 before 0.0.
                key ^= (key >> (Long.SIZE - 1)) & magnitudeMask;
            }
            if (lowestOffset < 0 || key < lowestKey) {
                lowestKey = key;
                lowestOffset = offset;
            }
            if (highestOffset < 0 || key > highestKey) {
                highestKey = key;
                highestOffset = offset;
            }
        }
        if (lowestOffset >= 0) {
            extendBounds(
                    Arrays.copyOfRange(values, lowestOffset, lowestOffset + width),
                    Arrays.copyOfRange(values, highestOffset, highestOffset + width));
        }
        return length / width;
    }

    private int scanByteStrings(byte[] values, int length) {
        int width = column.valueWidth();
        int lowestStart = 0;
        int lowestEnd = 0;
        int highestStart = 0;
        int highestEnd = 0;
        int count = 0;
        int end = 0;
        while (end < length) {
            int start = width == 0 ? end + Integer.BYTES : end;
            end = start + (width == 0 ? LittleEndian.getInt(values, end) : width);
            // Increasing values, such as ids and times, need only the first comparison.
            int order = count == 0 ? 1 : compareRanges(values, start, end, highestStart, highestEnd);
            if (order > 0) {
                highestStart = start;
                highestEnd = end;
            }
            if (count == 0 || (order < 0 && compareRanges(values, start, end, lowestStart, lowestEnd) < 0)) {
                lowestStart = start;
                lowestEnd = end;
            }
            count++;
        }
        if (count > 0) {
            extendBounds(
                    Arrays.copyOfRange(values, lowestStart, lowestEnd),
                    Arrays.copyOfRange(values, highestStart, highestEnd));
        }
        return count;
    }

    /** Compares eight bytes at a time. For short values, that is faster than {@link Arrays#compareUnsigned}. */
    private int compareRanges(byte[] values, int leftStart, int leftEnd, int rightStart, int rightEnd) {
        if (column.physicalType() == PhysicalType.SIGNED_FIXED && values[leftStart] != values[rightStart]) {
            return values[leftStart] - values[rightStart];
        }
        int commonLength = Math.min(leftEnd - leftStart, rightEnd - rightStart);
        int index = 0;
        int lastWordIndex = values.length - Long.BYTES - Math.max(leftStart, rightStart);
        for (; index < commonLength && index <= lastWordIndex; index += Long.BYTES) {
            long left = LittleEndian.getLong(values, leftStart + index);
            long right = LittleEndian.getLong(values, rightStart + index);
            if (left != right) {
                // Shifts out the bytes past the common length.
                int shift = Byte.SIZE * Math.max(0, index + Long.BYTES - commonLength);
                int order = Long.compareUnsigned(Long.reverseBytes(left) >>> shift, Long.reverseBytes(right) >>> shift);
                if (order != 0) {
                    return order;
                }
            }
        }
        for (; index < commonLength; index++) {
            int difference = (values[leftStart + index] & 0xFF) - (values[rightStart + index] & 0xFF);
            if (difference != 0) {
                return difference;
            }
        }
        return (leftEnd - leftStart) - (rightEnd - rightStart);
    }

    private void extendBounds(byte[] lowest, byte[] highest) {
        if (minimum == null || column.physicalType().compareValues(lowest, minimum) < 0) {
            minimum = lowest;
        }
        if (maximum == null || column.physicalType().compareValues(highest, maximum) > 0) {
            maximum = highest;
        }
    }
}
