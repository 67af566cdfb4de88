package io.epochsink.parquet;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.EncodedColumnChunk;
import io.epochsink.storage.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The counts and bounds of a column's values. Bounds are plain-encoded, and exclude null and NaN. */
public final class ValueStatistics {
    /** The characters or bytes of the longest bound that is stored. */
    public static final int MAX_BOUND_LENGTH = 256;
    /** This prefix of a string has more than {@link #MAX_BOUND_LENGTH} whole characters. */
    public static final int BOUND_PREFIX_BYTES = 4 * (MAX_BOUND_LENGTH + 1);

    private final LeafColumn column;
    private final int maxBoundBytes;
    private long valueCount;
    private long nullCount;
    private long nanCount;
    private byte @Nullable [] minimum;
    private byte @Nullable [] maximum;

    /** Keeps exact bounds. */
    public ValueStatistics(LeafColumn column) {
        this(column, Integer.MAX_VALUE);
    }

    private ValueStatistics(LeafColumn column, int maxBoundBytes) {
        this.column = column;
        this.maxBoundBytes = maxBoundBytes;
    }

    /** Keeps only the prefix of a long bound, which {@link StatisticsConverter} converts as it would the whole. */
    static ValueStatistics createWithBoundPrefixes(LeafColumn column) {
        return new ValueStatistics(
                column, column.physicalType() == PhysicalType.BYTE_ARRAY ? BOUND_PREFIX_BYTES : Integer.MAX_VALUE);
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

    public void addPage(ColumnEntries page) {
        addPage(page.getEntryCount(), page.values.getArray(), page.values.getSize());
    }

    /** {@code valueOffsets} has the start of each entry, and then the end of the last. With them, the cache misses of long values overlap. */
    public void addPage(ColumnEntries page, int[] valueOffsets) {
        addPage(page.getEntryCount(), page.values.getArray(), page.values.getSize(), valueOffsets);
    }

    /** Adds a page of {@code levelCount} entries whose non-null values are the first {@code length} bytes. */
    void addPage(int levelCount, byte[] values, int length) {
        addPage(levelCount, values, length, null);
    }

    private void addPage(int levelCount, byte[] values, int length, int @Nullable [] valueOffsets) {
        int presentCount = switch (column.physicalType()) {
            case INT32, INT64, FLOAT, DOUBLE -> scanNumbers(values, length);
            case BOOLEAN, BYTE_ARRAY, FIXED, SIGNED_FIXED -> scanByteStrings(values, length, valueOffsets);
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

    private int scanByteStrings(byte[] values, int length, int @Nullable [] valueOffsets) {
        int width = column.valueWidth();
        // With this bit inverted, unsigned bytes compare as signed words.
        long firstWordMask = column.physicalType() == PhysicalType.SIGNED_FIXED ? 0 : Long.MIN_VALUE;
        PageBound lowest = new PageBound();
        PageBound highest = new PageBound();
        int count = 0;
        int end = 0;
        for (int entry = 1; end < length; entry++) {
            if (valueOffsets != null && valueOffsets[entry] == end) {
                continue;
            }
            int start = width == 0 ? end + Integer.BYTES : end;
            end = valueOffsets != null
                    ? valueOffsets[entry]
                    : start + (width == 0 ? LittleEndian.getInt(values, end) : width);
            long firstWord = LittleEndian.getPaddedBigEndianLong(values, start, end) ^ firstWordMask;
            long secondWord = LittleEndian.getPaddedBigEndianLong(values, start + Long.BYTES, end) ^ Long.MIN_VALUE;
            // Increasing values, such as ids and times, need only the first comparison.
            int order = count == 0 ? 1 : highest.compareValue(values, start, end, firstWord, secondWord);
            if (order > 0) {
                highest.setValue(start, end, firstWord, secondWord);
            }
            if (count == 0 || (order < 0 && lowest.compareValue(values, start, end, firstWord, secondWord) < 0)) {
                lowest.setValue(start, end, firstWord, secondWord);
            }
            count++;
        }
        if (count > 0) {
            extendBounds(
                    Arrays.copyOfRange(values, lowest.start, lowest.end),
                    Arrays.copyOfRange(values, highest.start, highest.end));
        }
        return count;
    }

    private void extendBounds(byte[] lowest, byte[] highest) {
        if (minimum == null || column.physicalType().compareValues(lowest, minimum) < 0) {
            minimum = truncateBound(lowest);
        }
        if (maximum == null || column.physicalType().compareValues(highest, maximum) > 0) {
            maximum = truncateBound(highest);
        }
    }

    /** The prefix includes the rest of its last character, because a coordinator refuses a bound that is not valid UTF-8. */
    private byte[] truncateBound(byte[] bound) {
        if (bound.length <= maxBoundBytes) {
            return bound;
        }
        int length = maxBoundBytes;
        while (length < Math.min(bound.length, maxBoundBytes + 3) && (bound[length] & 0xC0) == 0x80) {
            length++;
        }
        return Arrays.copyOf(bound, length);
    }

    /** A value of a page. Its first 16 bytes, as two words, decide most comparisons. */
    private static final class PageBound {
        int start;
        int end;
        private long firstWord;
        private long secondWord;

        void setValue(int valueStart, int valueEnd, long valueFirstWord, long valueSecondWord) {
            start = valueStart;
            end = valueEnd;
            firstWord = valueFirstWord;
            secondWord = valueSecondWord;
        }

        /** Returns a positive number if the given value is above this bound, and a negative one if it is below. */
        int compareValue(byte[] values, int valueStart, int valueEnd, long valueFirstWord, long valueSecondWord) {
            if (valueFirstWord != firstWord) {
                return valueFirstWord > firstWord ? 1 : -1;
            }
            if (valueSecondWord != secondWord) {
                return valueSecondWord > secondWord ? 1 : -1;
            }
            int prefixBytes = 2 * Long.BYTES;
            return Math.min(valueEnd - valueStart, end - start) <= prefixBytes
                    ? (valueEnd - valueStart) - (end - start)
                    : Arrays.compareUnsigned(
                            values, valueStart + prefixBytes, valueEnd, values, start + prefixBytes, end);
        }
    }
}
