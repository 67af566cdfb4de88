package io.epochsink.writer.log;

/**
 * A boundary between epochs. If it lies within a frame, the position is that of the frame, and the offsets make a
 * replay skip the frame's earlier entries.
 *
 * @param offsets never modified
 */
record ReplayPoint(long segmentId, long position, SliceOffsets offsets) {}
