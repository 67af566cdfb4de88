package io.epochsink.writer.log;

/**
 * Decides whether a log has space for an entry.
 *
 * <p>Any slice may use the first three quarters. The rest is divided equally, so that a busy slice that takes all freed
 * space cannot starve the others, and a slice that is gained by a writer with a full log is read at once. Saved records
 * stay while their segment holds the backlog of another slice. They count against a slice's share only in the last eighth,
 * which therefore always has space for a slice that has nothing in the log.
 */
record LogCapacity(long maxBytes) {
    private static final long MAX_SEGMENT_BYTES = 4 << 20;
    private static final int MAX_OVERHEAD_BYTES =
            SegmentHeader.BYTES + FrameFormat.HEADER_BYTES + FrameFormat.MAX_ENTRY_HEADER_BYTES;

    /** Returns the size at which a segment is sealed. Saved records in the active segment take less than this. */
    long getSegmentBytes() {
        return Math.min(MAX_SEGMENT_BYTES, maxBytes / 8);
    }

    boolean hasSpace(SegmentStore store, SliceAppender appender, int sliceCount, int payloadLength) {
        long sliceBytes = appender.logBytes;
        long reservedBytes = maxBytes / 8;
        long newTotalBytes = store.getTotalBytes() + MAX_OVERHEAD_BYTES + payloadLength;
        return newTotalBytes <= maxBytes - 2 * reservedBytes
                || (sliceBytes <= reservedBytes / sliceCount
                        && newTotalBytes
                                <= maxBytes
                                        - (sliceBytes + appender.savedLogBytes <= reservedBytes / 2 / sliceCount
                                                ? 0
                                                : reservedBytes))
                // Waiting frees nothing in this case, so a record that is larger than the log is admitted.
                || store.getTotalBytes() < getSegmentBytes();
    }
}
