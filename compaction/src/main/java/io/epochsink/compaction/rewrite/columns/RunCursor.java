package io.epochsink.compaction.rewrite.columns;

import io.epochsink.storage.LittleEndian;
import java.util.Arrays;

/** The next row of a run. The first 16 bytes of its key, as two words, decide most comparisons. */
final class RunCursor {
    private static final int PREFIX_BYTES = 2 * Long.BYTES;

    final int runIndex;
    int blockIndex;
    int row;

    private ColumnVector keys = new ColumnVector();
    private boolean isFinished;
    private long firstWord;
    private long secondWord;
    private int keyStart;
    private int keyEnd;

    RunCursor(int runIndex) {
        this.runIndex = runIndex;
    }

    /** {@code blockKeys} has at least one row. */
    void startBlock(int index, ColumnVector blockKeys) {
        blockIndex = index;
        keys = blockKeys;
        row = -1;
        advanceRow();
    }

    /** Returns false at the end of the block. */
    boolean advanceRow() {
        if (++row == keys.getRowCount()) {
            return false;
        }
        byte[] bytes = keys.values.getArray();
        keyStart = keys.getValueOffset(row) + Integer.BYTES;
        keyEnd = keys.getValueOffset(row + 1);
        firstWord = LittleEndian.getPaddedBigEndianLong(bytes, keyStart, keyEnd) ^ Long.MIN_VALUE;
        secondWord = LittleEndian.getPaddedBigEndianLong(bytes, keyStart + Long.BYTES, keyEnd) ^ Long.MIN_VALUE;
        return true;
    }

    /** Puts the cursor after every row. */
    void finishRun() {
        isFinished = true;
        firstWord = Long.MAX_VALUE;
        secondWord = Long.MAX_VALUE;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Of equal keys, that of the earlier run is first. */
    boolean isBefore(RunCursor other) {
        if (firstWord != other.firstWord) {
            return firstWord < other.firstWord;
        }
        if (secondWord != other.secondWord) {
            return secondWord < other.secondWord;
        }
        if (isFinished || other.isFinished) {
            return !isFinished;
        }
        // No key is a prefix of another, so a short key with the same words is equal.
        int order = keyEnd - keyStart <= PREFIX_BYTES
                ? 0
                : Arrays.compareUnsigned(
                        keys.values.getArray(),
                        keyStart + PREFIX_BYTES,
                        keyEnd,
                        other.keys.values.getArray(),
                        other.keyStart + PREFIX_BYTES,
                        other.keyEnd);
        return order != 0 ? order < 0 : runIndex < other.runIndex;
    }
}
