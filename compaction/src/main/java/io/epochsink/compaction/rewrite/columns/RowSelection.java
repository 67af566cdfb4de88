package io.epochsink.compaction.rewrite.columns;

/** A sequence of rows, each of one of several source batches. */
final class RowSelection {
    final int[] sourceIndexes;
    final int[] rows;
    /** Scratch space: where the value of each row starts in the column that is being copied. */
    final int[] valueOffsets;

    private int count;

    RowSelection(int capacity) {
        sourceIndexes = new int[capacity];
        rows = new int[capacity];
        valueOffsets = new int[capacity];
    }

    /** Returns the rows of one source that {@code rows} has from {@code start} up to {@code end}. */
    static RowSelection createFromRange(int[] rows, int start, int end) {
        RowSelection selection = new RowSelection(end - start);
        selection.count = end - start;
        System.arraycopy(rows, start, selection.rows, 0, selection.count);
        return selection;
    }

    void addRow(int sourceIndex, int row) {
        sourceIndexes[count] = sourceIndex;
        rows[count++] = row;
    }

    int getCount() {
        return count;
    }

    boolean isFull() {
        return count == rows.length;
    }

    void clearRows() {
        count = 0;
    }
}
