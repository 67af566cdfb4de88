package io.epochsink.writer.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Whole frames of one segment. They never change, so they are read without the log's lock.
 *
 * @param start the position of the first frame in the segment
 * @param end the position after the last frame
 * @param content the frames, if they have been loaded or could not be written to the segment's file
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

    /** Returns the same frames in memory. */
    Extent loadContent(LogDisk disk) throws IOException {
        if (content != null) {
            return this;
        }
        byte[] bytes = new byte[Math.toIntExact(getSize())];
        try (LogDisk.FileReader file = disk.openFile(Segment.getFileName(segmentId))) {
            file.readFully(start, bytes, bytes.length);
        }
        return new Extent(segmentId, header, start, end, ByteBuffer.wrap(bytes));
    }
}
