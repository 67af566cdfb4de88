package io.epochsink.parquet;

import io.epochsink.storage.ByteSink;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects rows of any number of files in one set of column buffers, and sorts them into one {@link RowBlock} per file.
 * A row is written to every column, and then committed or rolled back.
 */
public final class ColumnBatch {
    /** Each column keeps the capacity of its own largest batch, so the sum needs a limit. */
    private static final long MAX_RETAINED_BYTES = 4 << 20;

    private static final int RUN_BYTES = 2 * Integer.BYTES;

    private final ColumnBuffer[] columns;
    /** Consecutive rows of one block, each as the block's index and the row count. */
    private final ByteSink runs = new ByteSink(RUN_BYTES);

    private List<RowBlock> blocks = new ArrayList<>();
    private int lastBlockIndex = -1;
    private int lastRunLength;

    public ColumnBatch(ParquetLayout layout) {
        columns = layout.getColumns().stream().map(ColumnBuffer::new).toArray(ColumnBuffer[]::new);
    }

    /** Returns a leaf column, in the depth-first order of the schema. It is valid until {@link #drainBlocks}. */
    public ColumnBuffer getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    /** Assigns the row to a block. The first row of a new block has the next unused {@code blockIndex}. */
    public void commitRow(int blockIndex) {
        for (ColumnBuffer column : columns) {
            column.commitRow();
        }
        if (blockIndex != lastBlockIndex) {
            finishRun();
            lastBlockIndex = blockIndex;
            if (blockIndex == blocks.size()) {
                blocks.add(new RowBlock(columns.length));
            }
        }
        lastRunLength++;
    }

    public void rollBackRow() {
        for (ColumnBuffer column : columns) {
            column.rollBackRow();
        }
    }

    /** Removes the committed rows, and returns them by block index. No row may be uncommitted. */
    public List<RowBlock> drainBlocks() {
        finishRun();
        distributeEntries(false);
        blocks.forEach(RowBlock::allocateContent);
        distributeEntries(true);
        List<RowBlock> drained = blocks;
        blocks = new ArrayList<>();
        lastBlockIndex = -1;
        runs.truncate(0);
        clearColumns();
        return drained;
    }

    private void finishRun() {
        if (lastRunLength > 0) {
            runs.writeInt(lastBlockIndex);
            runs.writeInt(lastRunLength);
            blocks.get(lastBlockIndex).addRows(lastRunLength);
            lastRunLength = 0;
        }
    }

    /** The first pass measures each block, and the second one copies. */
    private void distributeEntries(boolean isCopyPass) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            for (RowBlock block : blocks) {
                block.startColumn(columnIndex);
            }
            distributeColumn(columnIndex, isCopyPass);
        }
    }

    private void distributeColumn(int columnIndex, boolean isCopyPass) {
        ColumnBuffer column = columns[columnIndex];
        int entry = 0;
        int offset = 0;
        for (int run = 0; run < runs.getSize(); run += RUN_BYTES) {
            RowBlock block = blocks.get(runs.getInt(run));
            int entryCount = column.skipRows(entry, runs.getInt(run + Integer.BYTES)) - entry;
            int valueBytes = column.skipValues(entry, entry + entryCount, offset) - offset;
            if (isCopyPass) {
                block.copyLevelsFrom(column, columnIndex, entry, entryCount);
                block.copyValuesFrom(column, offset, valueBytes);
            } else {
                block.reserveEntries(columnIndex, column.isRepeated ? 2 * entryCount : entryCount, valueBytes);
            }
            entry += entryCount;
            offset += valueBytes;
        }
    }

    private void clearColumns() {
        long retainedBytes = 0;
        for (int index = 0; index < columns.length; index++) {
            if (retainedBytes + columns[index].getCapacityBytes() > MAX_RETAINED_BYTES) {
                columns[index] = new ColumnBuffer(columns[index].column);
            }
            columns[index].clearRows();
            retainedBytes += columns[index].getCapacityBytes();
        }
    }
}
