package io.epochsink.sources.jsonl;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * The memory in which all jobs of a process read their files: an eighth for buffers, half for long lines, and the rest for
 * gzip streams. It is thread-safe. See journal/bug-files-exhaust-writer-heap.md.
 */
final class ReadMemory {
    private static final int BUFFER_BYTES = 256 << 10;

    /** A thread that gets no shared buffer reads more slowly, and does not wait for a job whose files hang. */
    private static final int SMALL_BUFFER_BYTES = 16 << 10;

    /** The chunks of both passes, the buffer and a short line. */
    private static final int GZIP_STREAM_BYTES = 672 << 10;

    /** A thread also polls the other files of its job. */
    private static final Duration LINE_TIMEOUT = Duration.ofMillis(100);

    final GzipPermits gzipPermits;

    private final Deque<byte[]> freeBuffers = new ConcurrentLinkedDeque<>();
    private final Semaphore bufferPermits;
    private final int maxLineBytes;
    private final Semaphore freeLineBytes;

    ReadMemory(long maxBytes) {
        bufferPermits = new Semaphore((int) (maxBytes / 8 / BUFFER_BYTES));
        maxLineBytes = (int) Math.min(Integer.MAX_VALUE, maxBytes / 2);
        freeLineBytes = new Semaphore(maxLineBytes, /* fair= */ true);
        int streamCount = (int) (maxBytes / 8 * 3 / GZIP_STREAM_BYTES);
        gzipPermits = GzipPermits.createForProcess(Math.max(1, streamCount * 2 / 3), Math.max(1, streamCount / 3));
    }

    /** The caller passes the result to {@link #releaseBuffer}. */
    byte[] acquireBuffer() {
        if (!bufferPermits.tryAcquire()) {
            return new byte[SMALL_BUFFER_BYTES];
        }
        byte[] buffer = freeBuffers.pollFirst();
        return buffer != null ? buffer : new byte[BUFFER_BYTES];
    }

    void releaseBuffer(byte[] buffer) {
        if (buffer.length == BUFFER_BYTES) {
            freeBuffers.addFirst(buffer);
            bufferPermits.release();
        }
    }

    /** Waits briefly. A line that exceeds the memory for long lines takes all of it. */
    boolean tryReserveLine(int lineBytes) {
        boolean isReserved = Uninterruptibles.tryAcquireUninterruptibly(
                freeLineBytes, Math.min(lineBytes, maxLineBytes), LINE_TIMEOUT);
        if (!isReserved) {
            gzipPermits.recordRefusal();
        }
        return isReserved;
    }

    void releaseLine(int lineBytes) {
        freeLineBytes.release(Math.min(lineBytes, maxLineBytes));
    }
}
