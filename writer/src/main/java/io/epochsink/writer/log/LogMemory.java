package io.epochsink.writer.log;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap of all logs of a process. Half is for the frames that are being filled, and half for frames that the
 * disk refused. It is thread-safe.
 */
public final class LogMemory {
    private final long halfBytes;
    private final AtomicInteger logCount = new AtomicInteger();
    private final AtomicLong unwrittenBytes = new AtomicLong();

    public LogMemory(long maxBytes) {
        halfBytes = maxBytes / 2;
    }

    void addLogs(int count) {
        logCount.addAndGet(count);
    }

    /** Returns whether a frame has reached a log's share. Its buffer can have twice its size, and a cut copies it. */
    boolean isFrameFull(int frameBytes) {
        return 3L * frameBytes * logCount.get() >= halfBytes;
    }

    void addUnwrittenBytes(long byteCount) {
        unwrittenBytes.addAndGet(byteCount);
    }

    /**
     * A log that holds unwritten frames is refused first, so that the busiest logs cannot starve the others. One that
     * holds none may always fill one frame with small records, because its share covers that frame.
     */
    boolean hasSpace(boolean hasUnwrittenFrames, int payloadLength) {
        long usedBytes = unwrittenBytes.get();
        return usedBytes < halfBytes / 2
                || (!hasUnwrittenFrames && (usedBytes < halfBytes || !isFrameFull(payloadLength)));
    }
}
