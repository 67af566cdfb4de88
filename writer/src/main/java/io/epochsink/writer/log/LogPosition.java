package io.epochsink.writer.log;

/** A boundary between frames. */
record LogPosition(long segmentId, long position) {
    static final LogPosition START = new LogPosition(-1, 0);
}
