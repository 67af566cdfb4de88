package io.epochsink.parquet;

import io.epochsink.storage.ByteSink;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.iceberg.types.Types.DecimalType;

/**
 * The levels and plain-encoded values of consecutive entries of one column, as writers and compactors hold them in memory. There
 * is one definition level per entry even if the column is required, and one byte per boolean.
 */
public class ColumnEntries {
    public final Shape shape;
    public final int valueWidth;
    public final byte maxDefinitionLevel;
    public final boolean isRepeated;

    public ByteSink repetitionLevels = new ByteSink(0);
    public ByteSink definitionLevels = new ByteSink(0);
    public ByteSink values = new ByteSink(0);

    /**
     * What the encoding of a page depends on.
     *
     * @param valueWidth the bytes of one value in memory; 0 if each has a length prefix
     */
    public record Shape(int valueWidth, boolean isBoolean, int maxDefinitionLevel, int maxRepetitionLevel) {
        static Shape ofColumn(LeafColumn column) {
            return new Shape(
                    column.valueWidth(),
                    column.physicalType() == PhysicalType.BOOLEAN,
                    column.maxDefinitionLevel(),
                    column.maxRepetitionLevel());
        }
    }

    public ColumnEntries(Shape shape) {
        this.shape = shape;
        valueWidth = shape.valueWidth();
        maxDefinitionLevel = (byte) shape.maxDefinitionLevel();
        isRepeated = shape.maxRepetitionLevel() > 0;
    }

    public final int getEntryCount() {
        return definitionLevels.getSize();
    }

    /** Returns the offset of the content of the value at {@code offset}, after any length prefix. */
    public final int getContentOffset(int offset) {
        return valueWidth == 0 ? offset + Integer.BYTES : offset;
    }

    /** Returns the offset after the value at {@code offset}. */
    public final int getValueEnd(int offset) {
        return offset + (valueWidth == 0 ? Integer.BYTES + values.getInt(offset) : valueWidth);
    }

    /** Returns how many entries from {@code firstEntry} on have a value. */
    public final int countValues(int firstEntry) {
        byte[] levels = definitionLevels.getArray();
        int valueCount = 0;
        for (int entry = firstEntry, end = getEntryCount(); entry < end; entry++) {
            valueCount += levels[entry] == maxDefinitionLevel ? 1 : 0;
        }
        return valueCount;
    }

    /** Returns the value at a byte offset as a Boolean, Integer, Long, Float, Double, BigDecimal or byte array. */
    public final Object readValue(LeafColumn column, int offset) {
        Object value = switch (column.physicalType()) {
            case BOOLEAN -> values.getArray()[offset] != 0;
            case INT32 -> values.getInt(offset);
            case INT64 -> values.getLong(offset);
            case FLOAT -> Float.intBitsToFloat(values.getInt(offset));
            case DOUBLE -> Double.longBitsToDouble(values.getLong(offset));
            case BYTE_ARRAY, FIXED, SIGNED_FIXED ->
                Arrays.copyOfRange(values.getArray(), getContentOffset(offset), getValueEnd(offset));
        };
        if (!(column.icebergType() instanceof DecimalType type)) {
            return value;
        }
        return value instanceof byte[] bytes
                ? new BigDecimal(new BigInteger(bytes), type.scale())
                : BigDecimal.valueOf(((Number) value).longValue(), type.scale());
    }

    /** Appends the repetition levels and the definition levels of a version 1 page to {@code page}. */
    public final void encodeLevels(ByteSink page) {
        if (isRepeated) {
            LevelCodec.encodeLevels(repetitionLevels.getArray(), getEntryCount(), shape.maxRepetitionLevel(), page);
        }
        if (shape.maxDefinitionLevel() > 0) {
            LevelCodec.encodeLevels(definitionLevels.getArray(), getEntryCount(), shape.maxDefinitionLevel(), page);
        }
    }

    /** Appends the values to {@code page} in the plain encoding. */
    public final void encodePlainValues(ByteSink page) {
        if (shape.isBoolean()) {
            LevelCodec.packBits(values.getArray(), 0, values.getSize(), 1, page);
        } else {
            page.write(values.getArray(), 0, values.getSize());
        }
    }

    /** Appends the levels of a version 1 page, and moves the little-endian {@code page} to its values. */
    public final void decodeLevels(ByteBuffer page, int entryCount) {
        if (isRepeated) {
            LevelCodec.decodeLevels(page, entryCount, shape.maxRepetitionLevel(), repetitionLevels);
        }
        if (shape.maxDefinitionLevel() > 0) {
            LevelCodec.decodeLevels(page, entryCount, shape.maxDefinitionLevel(), definitionLevels);
        } else {
            definitionLevels.writeRepeated(0, entryCount);
        }
    }

    /** Appends the plain-encoded values of the last {@code entryCount} entries, which are the rest of {@code page}. */
    public final void decodePlainValues(ByteBuffer page, int entryCount) {
        if (shape.isBoolean()) {
            LevelCodec.unpackBits(page, countValues(getEntryCount() - entryCount), 1, values);
        } else {
            values.write(page.array(), page.arrayOffset() + page.position(), page.remaining());
        }
    }

    /** Keeps the first {@code entryCount} entries, whose values take {@code valueBytes}. */
    protected final void truncateEntries(int entryCount, int valueBytes) {
        repetitionLevels.truncate(isRepeated ? entryCount : 0);
        definitionLevels.truncate(entryCount);
        values.truncate(valueBytes);
    }

    /** Exchanges the buffers with their content. */
    protected final void swapBuffers(ColumnEntries other) {
        ByteSink ownRepetitionLevels = repetitionLevels;
        ByteSink ownDefinitionLevels = definitionLevels;
        ByteSink ownValues = values;
        repetitionLevels = other.repetitionLevels;
        definitionLevels = other.definitionLevels;
        values = other.values;
        other.repetitionLevels = ownRepetitionLevels;
        other.definitionLevels = ownDefinitionLevels;
        other.values = ownValues;
    }
}
