package io.epochsink.writer.log;

/**
 * A boundary between epochs. The position is that of the frame with the first entry that belongs to a later epoch, and
 * the offsets make a replay skip the entries of earlier epochs.
 *
 * @param offsets never modified
 */
record ReplayPoint(long segmentId, long position, SliceOffsets offsets) {}
