package io.epochsink.writer.log;

import com.google.common.collect.Comparators;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of a log that are in no epoch yet. It is computed from the runs, without reading the disk.
 *
 * @param extents the written frames that can hold them
 * @param sliceBytes for each slice, an estimate of their size
 */
record Backlog(ReplayPoint start, List<Extent> extents, ImmutableLongArray sliceBytes, FramePosition logEnd) {
    /** The caller holds the log's lock. */
    static Backlog findBacklog(List<Segment> segments, ReplayPoint previousEnd) {
        SliceOffsets offsets = previousEnd.offsets();
        List<FramePosition> positions = new ArrayList<>(previousEnd.positions());
        long[] sliceBytes = new long[positions.size()];
        List<Extent> extents = new ArrayList<>();
        FramePosition logEnd = FramePosition.LOG_START;
        for (Segment segment : segments) {
            FramePosition segmentStart = new FramePosition(segment.id, SegmentHeader.BYTES);
            boolean isNeeded = false;
            for (OffsetRun run : segment.runs) {
                if (offsets.needsRun(run)) {
                    int index = offsets.findIndex(run.slice);
                    if (sliceBytes[index] == 0) {
                        positions.set(index, Comparators.max(positions.get(index), segmentStart));
                    }
                    sliceBytes[index] += run.estimateBytesFrom(offsets.getOffset(index));
                    isNeeded = true;
                }
            }
            if (isNeeded) {
                segment.addExtents(SegmentHeader.BYTES, extents);
            }
            logEnd = new FramePosition(segment.id, segment.getSize());
        }
        return new Backlog(new ReplayPoint(offsets, positions), extents, ImmutableLongArray.copyOf(sliceBytes), logEnd);
    }
}
