package io.epochsink.writer.log;

/** Contiguous entries of one slice in one segment. With these in memory, a rewind reads nothing from disk. */
final class OffsetRun {
    final long segmentId;
    final int slice;
    final long startOffset;
    long endOffset;
    long endFingerprint;
    long byteCount;

    OffsetRun(long segmentId, int slice, long startOffset) {
        this.segmentId = segmentId;
        this.slice = slice;
        this.startOffset = startOffset;
        endOffset = startOffset;
    }
}
