package io.epochsink.writer.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Whole frames of one segment. They never change, so they are read without the log's lock.
 *
 * @param start the position of the first frame in the segment
 * @param end the position after the last frame
 * @param content the frames, if they are in memory
 */
record Extent(
        long segmentId,
        SegmentHeader header,
        long start,
        long end,
        @Nullable ByteBuffer content) {

    long getSize() {
        return end - start;
    }

    /** Returns the frames before {@code newEnd}, to be read from the segment's file. */
    Extent toFileExtent(long newEnd) {
        return new Extent(segmentId, header, start, newEnd, null);
    }
}
