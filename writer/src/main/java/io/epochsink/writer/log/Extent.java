package io.epochsink.writer.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Whole frames of one segment. They never change, so they are read without the log's lock.
 *
 * @param start the position of the first frame in the segment
 * @param end the position after the last frame
 * @param content the frames, if they could not be written to the segment's file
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
}
