package io.epochsink.writer.log;

/**
 * Whole frames of one segment. Their content never changes, but they can move from memory to the segment's file.
 *
 * @param start the position of the first frame in the segment
 * @param end the position after the last frame
 */
record Extent(Segment segment, long start, long end) {
    long getSegmentId() {
        return segment.id;
    }
}
