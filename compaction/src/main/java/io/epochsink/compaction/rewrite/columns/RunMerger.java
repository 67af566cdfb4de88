package io.epochsink.compaction.rewrite.columns;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Merges sorted runs. It compares keys row by row, and then copies the selected rows column by column. */
final class RunMerger {
    /** The rows of several blocks are copied at once, so that a wide table has many values for each column and block. */
    private static final int MAX_SELECTED_ROW_COUNT = 8_192;

    private final List<SortedRun> runs;
    private final RowBatch template;
    private final long maxFinishedBytes;
    /** A tournament tree. Index 0 has the winner, and each node {@code n} the loser of the winners of nodes {@code 2n} and {@code 2n + 1}. */
    private final RunCursor[] tree;

    private final RowSelection selection = new RowSelection(MAX_SELECTED_ROW_COUNT);
    /** Each has a cursor, or is finished and waits until its rows are copied, or is free. */
    private final List<RowBatch> blocks = new ArrayList<>();

    private final List<Integer> finishedBlockIndexes = new ArrayList<>();
    private final Deque<Integer> freeBlockIndexes = new ArrayDeque<>();

    /**
     * {@code template} has the columns of the runs, of which there is at least one. The merge holds one block of each run, and
     * about {@code maxFinishedBytes} of further blocks.
     */
    RunMerger(List<SortedRun> runs, RowBatch template, long maxFinishedBytes) {
        this.runs = runs;
        this.template = template;
        this.maxFinishedBytes = maxFinishedBytes;
        tree = new RunCursor[runs.size()];
    }

    /** Passes all rows to {@code sink} through {@code output}, which may lack the keys. */
    void mergeRows(RowBatch output, RowBatch.Sink sink) throws IOException {
        tree[0] = buildSubtree(1);
        while (!tree[0].isFinished()) {
            selectRows();
            output.gatherRows(blocks, selection);
            freeBlockIndexes.addAll(finishedBlockIndexes);
            finishedBlockIndexes.clear();
            sink.drainBatch(output);
        }
    }

    /** Returns the winner. The nodes from {@code tree.length} on are the runs. */
    private RunCursor buildSubtree(int node) throws IOException {
        if (node >= tree.length) {
            RunCursor cursor = new RunCursor(node - tree.length);
            readBlock(cursor);
            return cursor;
        }
        RunCursor left = buildSubtree(2 * node);
        RunCursor right = buildSubtree(2 * node + 1);
        boolean isLeftFirst = left.isBefore(right);
        tree[node] = isLeftFirst ? right : left;
        return isLeftFirst ? left : right;
    }

    private void selectRows() throws IOException {
        RunCursor winner = tree[0];
        long finishedBytes = 0;
        while (!winner.isFinished() && !selection.isFull() && finishedBytes <= maxFinishedBytes) {
            selection.addRow(winner.blockIndex, winner.row);
            if (!winner.advanceRow()) {
                finishedBlockIndexes.add(winner.blockIndex);
                finishedBytes += blocks.get(winner.blockIndex).getSizeBytes();
                readBlock(winner);
            }
            for (int node = (tree.length + winner.runIndex) >> 1; node > 0; node >>= 1) {
                RunCursor opponent = tree[node];
                if (opponent.isBefore(winner)) {
                    tree[node] = winner;
                    winner = opponent;
                }
            }
        }
        tree[0] = winner;
    }

    private void readBlock(RunCursor cursor) throws IOException {
        if (freeBlockIndexes.isEmpty()) {
            freeBlockIndexes.add(blocks.size());
            blocks.add(template.createEmptyCopy());
        }
        RowBatch block = blocks.get(freeBlockIndexes.element());
        if (runs.get(cursor.runIndex).readBlock(block)) {
            cursor.startBlock(freeBlockIndexes.remove(), block.getKeys());
        } else {
            cursor.finishRun();
        }
    }
}
