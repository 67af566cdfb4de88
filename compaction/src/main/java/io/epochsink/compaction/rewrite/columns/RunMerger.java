package io.epochsink.compaction.rewrite.columns;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;

/** Merges sorted runs. It compares keys row by row, and then copies the selected rows column by column. */
final class RunMerger {
    /** The rows of several blocks are copied at once, so that a wide table has many values for each column and block. */
    private static final int MAX_SELECTED_ROW_COUNT = 8_192;

    private final List<SpillFile> runs;
    private final RowBatch template;
    private final long maxFinishedBytes;
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(Cursor::compareRows);
    private final RowSelection selection = new RowSelection(MAX_SELECTED_ROW_COUNT);
    /** Each has a cursor, or is finished and waits until its rows are copied, or is free. */
    private final List<RowBatch> blocks = new ArrayList<>();

    private final List<Integer> finishedBlockIndexes = new ArrayList<>();
    private final Deque<Integer> freeBlockIndexes = new ArrayDeque<>();

    /** The next row of a run. Of equal keys, that of the earlier run is first. */
    private static final class Cursor {
        final int runIndex;
        final int blockIndex;
        final ColumnVector keys;
        int row;

        Cursor(int runIndex, int blockIndex, ColumnVector keys) {
            this.runIndex = runIndex;
            this.blockIndex = blockIndex;
            this.keys = keys;
        }

        int compareRows(Cursor other) {
            int order = Arrays.compareUnsigned(
                    keys.values.getArray(),
                    keys.getValueOffset(row) + Integer.BYTES,
                    keys.getValueOffset(row + 1),
                    other.keys.values.getArray(),
                    other.keys.getValueOffset(other.row) + Integer.BYTES,
                    other.keys.getValueOffset(other.row + 1));
            return order != 0 ? order : runIndex - other.runIndex;
        }
    }

    /**
     * {@code template} has the columns of the runs. The merge holds one block of each run, and about {@code maxFinishedBytes} of
     * further blocks.
     */
    RunMerger(List<SpillFile> runs, RowBatch template, long maxFinishedBytes) {
        this.runs = runs;
        this.template = template;
        this.maxFinishedBytes = maxFinishedBytes;
    }

    /** Passes all rows to {@code sink} through {@code output}, which may lack the keys. */
    void mergeRows(RowBatch output, RowBatch.Sink sink) throws IOException {
        for (int index = 0; index < runs.size(); index++) {
            readBlock(index);
        }
        while (!cursors.isEmpty()) {
            long finishedBytes = 0;
            while (!cursors.isEmpty() && !selection.isFull() && finishedBytes <= maxFinishedBytes) {
                Cursor last = selectRows();
                if (last.row < last.keys.getRowCount()) {
                    cursors.add(last);
                } else {
                    finishedBlockIndexes.add(last.blockIndex);
                    finishedBytes += blocks.get(last.blockIndex).getSizeBytes();
                    readBlock(last.runIndex);
                }
            }
            output.gatherRows(blocks, selection);
            freeBlockIndexes.addAll(finishedBlockIndexes);
            finishedBlockIndexes.clear();
            sink.drainBatch(output);
        }
    }

    /** Selects rows until a block ends or the selection is full. Returns the last row's cursor, which it has removed from the queue. */
    private Cursor selectRows() {
        Cursor cursor = cursors.remove();
        while (true) {
            selection.addRow(cursor.blockIndex, cursor.row++);
            if (cursor.row == cursor.keys.getRowCount() || selection.isFull()) {
                return cursor;
            }
            if (!cursors.isEmpty() && cursor.compareRows(cursors.element()) > 0) {
                Cursor next = cursors.remove();
                cursors.add(cursor);
                cursor = next;
            }
        }
    }

    private void readBlock(int runIndex) throws IOException {
        if (freeBlockIndexes.isEmpty()) {
            freeBlockIndexes.add(blocks.size());
            blocks.add(template.createEmptyCopy());
        }
        RowBatch block = blocks.get(freeBlockIndexes.element());
        if (runs.get(runIndex).readBlock(block)) {
            cursors.add(new Cursor(runIndex, freeBlockIndexes.remove(), RowSorter.getKeys(block)));
        }
    }
}
