package io.epochsink.writer.log;

/** The start of a frame, or the end of a segment. */
record FramePosition(long segmentId, long position) implements Comparable<FramePosition> {
    static final FramePosition LOG_START = new FramePosition(-1, 0);

    @Override
    public int compareTo(FramePosition other) {
        return segmentId == other.segmentId
                ? Long.compare(position, other.position)
                : Long.compare(segmentId, other.segmentId);
    }
}
