package io.epochsink.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.storage.ByteSink;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Uncompressed rows of one file, column by column in one array: repetition levels, definition levels and values. */
public final class RowBlock {
    /** The memory of a block per column, besides its entries. */
    static final int INDEX_BYTES_PER_COLUMN = 2 * Integer.BYTES;

    // Element 2c is where the levels of column c end, and element 2c + 1 where its values end.
    private final int[] endOffsets;
    private byte[] content = new byte[0];
    private int rowCount;
    // Where the next entries of the column that is being copied go.
    private int levelPosition;
    private int valuePosition;

    RowBlock(int columnCount) {
        endOffsets = new int[2 * columnCount];
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getSizeBytes() {
        return content.length;
    }

    int getSerializedBytes() {
        return Integer.BYTES * (1 + endOffsets.length) + content.length;
    }

    /** The format is part of the writer protocol; see {@link RowBlockCodec}. */
    void writeTo(ByteSink target) {
        target.writeInt(rowCount);
        Arrays.stream(endOffsets).forEach(target::writeInt);
        target.write(content);
    }

    /** Reads what {@link #writeTo} wrote, and throws {@link IllegalArgumentException} if it does not fit {@code columns}. */
    static RowBlock readFrom(ByteBuffer source, List<LeafColumn> columns) {
        RowBlock block = new RowBlock(columns.size());
        block.rowCount = source.getInt();
        checkArgument(block.rowCount > 0, "a block has %s rows", block.rowCount);
        int sizeBytes = 0;
        for (int index = 0; index < block.endOffsets.length; index++) {
            int endOffset = source.getInt();
            checkArgument(
                    endOffset >= sizeBytes && endOffset <= source.remaining(),
                    "a block has the end offset %s",
                    endOffset);
            block.endOffsets[index] = endOffset;
            sizeBytes = endOffset;
        }
        block.content = new byte[sizeBytes];
        source.get(block.content);
        for (int index = 0; index < columns.size(); index++) {
            RowBlockCodec.validateColumn(
                    columns.get(index),
                    block.rowCount,
                    block.content,
                    block.getStartOffset(index),
                    block.endOffsets[2 * index],
                    block.endOffsets[2 * index + 1]);
            if (columns.get(index).path().size() > 1) {
                block.getLevels(columns, index)
                        .checkConsistency(index > 0 ? block.getLevels(columns, index - 1) : null);
            }
        }
        return block;
    }

    void addRows(int count) {
        rowCount += count;
    }

    /** Before {@link #allocateContent}, {@link #endOffsets} holds sizes. */
    void reserveEntries(int columnIndex, int levelBytes, int valueBytes) {
        endOffsets[2 * columnIndex] += levelBytes;
        endOffsets[2 * columnIndex + 1] += valueBytes;
    }

    void allocateContent() {
        for (int index = 1; index < endOffsets.length; index++) {
            endOffsets[index] += endOffsets[index - 1];
        }
        content = new byte[endOffsets[endOffsets.length - 1]];
    }

    void startColumn(int columnIndex) {
        levelPosition = getStartOffset(columnIndex);
        valuePosition = endOffsets[2 * columnIndex];
    }

    void copyLevelsFrom(ColumnBuffer source, int columnIndex, int firstEntry, int entryCount) {
        int repetitionBytes = 0;
        if (source.isRepeated) {
            repetitionBytes = getLevelBytes(columnIndex) / 2;
            System.arraycopy(source.repetitionLevels.getArray(), firstEntry, content, levelPosition, entryCount);
        }
        System.arraycopy(
                source.definitionLevels.getArray(), firstEntry, content, levelPosition + repetitionBytes, entryCount);
        levelPosition += entryCount;
    }

    void copyValuesFrom(ColumnBuffer source, int firstByte, int byteCount) {
        System.arraycopy(source.values.getArray(), firstByte, content, valuePosition, byteCount);
        valuePosition += byteCount;
    }

    /** Appends one column's entries to the buffers of a page. */
    void copyColumnTo(int columnIndex, ColumnEntries page) {
        int start = getStartOffset(columnIndex);
        int levelBytes = getLevelBytes(columnIndex);
        int repetitionBytes = page.isRepeated ? levelBytes / 2 : 0;
        page.repetitionLevels.write(content, start, repetitionBytes);
        page.definitionLevels.write(content, start + repetitionBytes, levelBytes - repetitionBytes);
        page.values.write(content, start + levelBytes, endOffsets[2 * columnIndex + 1] - start - levelBytes);
    }

    private NestedLevels getLevels(List<LeafColumn> columns, int columnIndex) {
        return new NestedLevels(
                columns.get(columnIndex), content, getStartOffset(columnIndex), endOffsets[2 * columnIndex]);
    }

    private int getStartOffset(int columnIndex) {
        return columnIndex == 0 ? 0 : endOffsets[2 * columnIndex - 1];
    }

    private int getLevelBytes(int columnIndex) {
        return endOffsets[2 * columnIndex] - getStartOffset(columnIndex);
    }
}
