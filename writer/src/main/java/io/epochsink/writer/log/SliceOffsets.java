package io.epochsink.writer.log;

import java.util.Arrays;

/** How far a replay has followed each assigned slice. It holds the one rule that decides what a replay takes. */
final class SliceOffsets {
    private final int[] slices;
    private final long[] offsets;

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

    /** Moves {@code slice} to the end of a half-open range that contains its offset, and returns whether it moved. */
    boolean followRange(int slice, long startOffset, long endOffset) {
        int index = Arrays.binarySearch(slices, slice);
        return index >= 0 && followRangeAt(index, startOffset, endOffset);
    }

    /** Follows the reader's entry, and returns the index of its slice if the replay takes its record; otherwise -1. */
    int followEntry(EntryReader entry) {
        int index = Arrays.binarySearch(slices, entry.slice);
        if (index < 0) {
            return -1;
        }
        boolean hasUnreadRecord = !entry.isHole() && entry.offset >= offsets[index];
        return followRangeAt(index, entry.startOffset, entry.endOffset) && hasUnreadRecord ? index : -1;
    }

    private boolean followRangeAt(int index, long startOffset, long endOffset) {
        if (startOffset > offsets[index] || endOffset <= offsets[index]) {
            return false;
        }
        offsets[index] = endOffset;
        return true;
    }
}
