package io.epochsink.writer.log;

import java.util.List;

/**
 * A boundary between epochs. Neither component is modified.
 *
 * @param offsets make a replay skip the entries of earlier epochs
 * @param positions for each slice, a frame before which it has no entry of a later epoch
 */
record ReplayPoint(SliceOffsets offsets, List<FramePosition> positions) {}
