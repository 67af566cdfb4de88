package io.epochsink.compaction.rewrite.columns;

import io.epochsink.storage.ByteSink;
import java.util.Arrays;
import org.apache.parquet.io.ParquetDecodingException;

/**
 * The levels and plain-encoded values of one column for consecutive rows. It has one definition level per entry even if the
 * column is required, and one byte per boolean.
 */
final class ColumnVector {
    /** An emptied buffer is kept only up to this multiple of its last size, so that memory follows the data between columns. */
    private static final int MAX_RETAINED_CAPACITY_RATIO = 3;

    final int valueWidth;
    final byte maxDefinitionLevel;
    final boolean isRepeated;

    ByteSink repetitionLevels = new ByteSink(0);
    ByteSink definitionLevels = new ByteSink(0);
    ByteSink values = new ByteSink(0);

    /** The offset in {@link #values} at which each row starts, and then the end of the last. */
    private int[] valueOffsets = new int[1];
    /** The same for the levels, if the column is repeated. */
    private int[] entryOffsets = new int[1];

    private int rowCount;

    ColumnVector(ParquetColumn column) {
        this(
                column.getValueWidth(),
                column.descriptor().getMaxDefinitionLevel(),
                column.descriptor().getMaxRepetitionLevel() > 0);
    }

    ColumnVector(int valueWidth, int maxDefinitionLevel, boolean isRepeated) {
        this.valueWidth = valueWidth;
        this.maxDefinitionLevel = (byte) maxDefinitionLevel;
        this.isRepeated = isRepeated;
    }

    ColumnVector createEmptyCopy() {
        return new ColumnVector(valueWidth, maxDefinitionLevel, isRepeated);
    }

    int getRowCount() {
        return rowCount;
    }

    int getValueOffset(int row) {
        return valueOffsets[row];
    }

    int getEntryOffset(int row) {
        return isRepeated ? entryOffsets[row] : row;
    }

    /** Returns the offset of the content of the value at {@code offset}, after any length prefix. */
    int getContentOffset(int offset) {
        return valueWidth == 0 ? offset + Integer.BYTES : offset;
    }

    /** Returns the offset after the value at {@code offset}. */
    int getValueEnd(int offset) {
        return offset + (valueWidth == 0 ? Integer.BYTES + values.getInt(offset) : valueWidth);
    }

    /** Returns the memory that the rows from {@code firstRow} up to {@code endRow} take. */
    long getSizeBytes(int firstRow, int endRow) {
        long indexBytes =
                (long) Integer.BYTES * (endRow - firstRow) + getEntryOffset(endRow) - getEntryOffset(firstRow);
        return (isRepeated ? 2 * indexBytes : indexBytes) + valueOffsets[endRow] - valueOffsets[firstRow];
    }

    long getSizeBytes() {
        return getSizeBytes(0, rowCount);
    }

    /** Returns the number of entries that have a value. */
    int countValues() {
        byte[] levels = definitionLevels.getArray();
        int valueCount = 0;
        for (int entry = definitionLevels.getSize() - 1; entry >= 0; entry--) {
            valueCount += levels[entry] == maxDefinitionLevel ? 1 : 0;
        }
        return valueCount;
    }

    void clearRows() {
        repetitionLevels = clearBuffer(repetitionLevels);
        definitionLevels = clearBuffer(definitionLevels);
        values = clearBuffer(values);
        rowCount = 0;
    }

    /**
     * Adds the rows that the caller has appended to the buffers.
     *
     * @throws ParquetDecodingException if the levels do not match the values
     */
    void indexRows() {
        int firstEntry = getEntryOffset(rowCount);
        int entryCount = definitionLevels.getSize();
        byte[] definitions = definitionLevels.getArray();
        byte[] repetitions = repetitionLevels.getArray();
        if (isRepeated && firstEntry < entryCount && repetitions[firstEntry] != 0) {
            throw new ParquetDecodingException("a page starts inside a row");
        }
        reserveRows(isRepeated ? 0 : entryCount - firstEntry);
        int offset = valueOffsets[rowCount];
        for (int entry = firstEntry; entry < entryCount; entry++) {
            if (definitions[entry] == maxDefinitionLevel) {
                offset = getValueEnd(offset);
            }
            if (!isRepeated) {
                valueOffsets[entry + 1] = offset;
            } else if (entry + 1 == entryCount || repetitions[entry + 1] == 0) {
                reserveRows(1);
                valueOffsets[++rowCount] = offset;
                entryOffsets[rowCount] = entry + 1;
            }
        }
        if (!isRepeated) {
            rowCount = entryCount;
        }
        if (offset != values.getSize()) {
            throw new ParquetDecodingException(
                    "a page has %d bytes of values, expected %d by its levels".formatted(values.getSize(), offset));
        }
    }

    /** Appends rows in which the column's outermost field is null. */
    void appendNulls(int count) {
        repetitionLevels.writeRepeated(0, isRepeated ? count : 0);
        definitionLevels.writeRepeated(0, count);
        indexRows();
    }

    void appendRange(ColumnVector source, int firstRow, int endRow) {
        int count = endRow - firstRow;
        int firstEntry = source.getEntryOffset(firstRow);
        int entryCount = source.getEntryOffset(endRow) - firstEntry;
        int firstByte = source.valueOffsets[firstRow];
        reserveRows(count);
        if (isRepeated) {
            repetitionLevels.write(source.repetitionLevels.getArray(), firstEntry, entryCount);
            appendOffsets(source.entryOffsets, firstRow, count, entryOffsets);
        }
        definitionLevels.write(source.definitionLevels.getArray(), firstEntry, entryCount);
        values.write(source.values.getArray(), firstByte, source.valueOffsets[endRow] - firstByte);
        appendOffsets(source.valueOffsets, firstRow, count, valueOffsets);
        rowCount += count;
    }

    /** The first pass has no dependency between its random reads, so that their cache misses overlap. */
    void appendSelection(ColumnVector[] sources, RowSelection selection) {
        int count = selection.getCount();
        int[] sourceIndexes = selection.sourceIndexes;
        int[] rows = selection.rows;
        if (isRepeated) {
            for (int index = 0; index < count; index++) {
                appendRange(sources[sourceIndexes[index]], rows[index], rows[index] + 1);
            }
            return;
        }
        reserveRows(count);
        int firstRow = definitionLevels.allocate(count);
        byte[] levels = definitionLevels.getArray();
        int[] offsets = valueOffsets;
        int end = offsets[firstRow];
        for (int index = 0; index < count; index++) {
            ColumnVector source = sources[sourceIndexes[index]];
            int row = rows[index];
            int length = source.valueOffsets[row + 1] - source.valueOffsets[row];
            levels[firstRow + index] =
                    length > 0 ? maxDefinitionLevel : source.definitionLevels.getArray()[row];
            end += length;
            offsets[firstRow + index + 1] = end;
        }
        for (int index = 0; index < count; index++) {
            ColumnVector source = sources[sourceIndexes[index]];
            int start = source.valueOffsets[rows[index]];
            int length = offsets[firstRow + index + 1] - offsets[firstRow + index];
            if (length == Long.BYTES) {
                values.writeLong(source.values.getLong(start));
            } else if (length == Integer.BYTES) {
                values.writeInt(source.values.getInt(start));
            } else if (length > 0) {
                values.write(source.values.getArray(), start, length);
            }
        }
        rowCount += count;
    }

    /** {@code selection} has each row once. The buffers are kept, because they are long-lived and the copy is not. */
    void permuteRows(RowSelection selection) {
        ColumnVector copy = createEmptyCopy();
        copy.appendRange(this, 0, rowCount);
        clearRows();
        appendSelection(new ColumnVector[] {copy}, selection);
    }

    private void appendOffsets(int[] source, int firstRow, int count, int[] target) {
        int targetRow = rowCount;
        int shift = target[targetRow] - source[firstRow];
        for (int index = 1; index <= count; index++) {
            target[targetRow + index] = source[firstRow + index] + shift;
        }
    }

    private void reserveRows(int count) {
        if (rowCount + count >= valueOffsets.length) {
            int capacity = Math.max(rowCount + count + 1, valueOffsets.length + valueOffsets.length / 2);
            valueOffsets = Arrays.copyOf(valueOffsets, capacity);
            entryOffsets = isRepeated ? Arrays.copyOf(entryOffsets, capacity) : entryOffsets;
        }
    }

    private static ByteSink clearBuffer(ByteSink buffer) {
        if (buffer.getArray().length / MAX_RETAINED_CAPACITY_RATIO > buffer.getSize()) {
            return new ByteSink(0);
        }
        buffer.truncate(0);
        return buffer;
    }
}
