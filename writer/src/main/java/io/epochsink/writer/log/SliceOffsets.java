package io.epochsink.writer.log;

import java.util.Arrays;

/** How far a replay has followed each assigned slice. It holds the one rule that decides what a replay takes. */
final class SliceOffsets {
    private final int[] slices;
    private final long[] offsets;
    private long offsetBeforeLastMove;

    /** Creates offsets for {@code slices}, which are in increasing order. */
    SliceOffsets(int[] slices, long[] offsets) {
        this.slices = slices;
        this.offsets = offsets;
    }

    SliceOffsets copy() {
        return new SliceOffsets(slices, offsets.clone());
    }

    long getOffset(int index) {
        return offsets[index];
    }

    void setOffset(int index, long offset) {
        offsets[index] = offset;
    }

    /** Moves {@code slice} to the end of a half-open range that contains its offset, and returns whether it moved. */
    boolean followRange(int slice, long startOffset, long endOffset) {
        int index = Arrays.binarySearch(slices, slice);
        return index >= 0 && followRangeAt(index, startOffset, endOffset);
    }

    /**
     * Follows the reader's entry unless it ends after its slice's offset in {@code limits}. Returns the index of the
     * slice if the replay takes the entry's record; otherwise -1.
     */
    int followEntry(EntryReader entry, SliceOffsets limits) {
        int index = Arrays.binarySearch(slices, entry.slice);
        if (index < 0 || entry.endOffset > limits.offsets[index]) {
            return -1;
        }
        boolean hasUnreadRecord = !entry.isHole() && entry.offset >= offsets[index];
        return followRangeAt(index, entry.startOffset, entry.endOffset) && hasUnreadRecord ? index : -1;
    }

    /** Reverts the latest move of any offset, which must be that of {@code index}. */
    void undoLastMove(int index) {
        offsets[index] = offsetBeforeLastMove;
    }

    private boolean followRangeAt(int index, long startOffset, long endOffset) {
        if (startOffset > offsets[index] || endOffset <= offsets[index]) {
            return false;
        }
        offsetBeforeLastMove = offsets[index];
        offsets[index] = endOffset;
        return true;
    }
}
