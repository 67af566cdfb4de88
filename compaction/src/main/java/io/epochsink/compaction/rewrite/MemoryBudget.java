package io.epochsink.compaction.rewrite;

import com.google.common.primitives.Ints;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.v1.RewriteTask;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * The heap that the rewrites of one process may use. Reservations are granted in the order of their requests. Merges of new
 * files have a third of it to themselves, because other tasks hold their reservations for minutes. Thread-safe.
 */
final class MemoryBudget {
    private static final int BYTES_PER_PERMIT = 1 << 20;

    private record Share(Semaphore permits, int capacity) {
        Share(int capacity) {
            this(new Semaphore(capacity, true), capacity);
        }
    }

    private final Share mergeShare;
    private final Share otherShare;

    MemoryBudget(long totalBytes) {
        mergeShare = new Share(countPermits(totalBytes / 3));
        otherShare = new Share(countPermits(totalBytes - totalBytes / 3));
    }

    /**
     * Blocks until {@code reservedBytes} are free, and holds them while {@code step} runs. A step that needs more than the share of {@code task}
     * runs alone in it. {@code step} must not reserve memory itself.
     *
     * @throws CancellationException if the thread is interrupted
     */
    <T> T runReserved(RewriteTask task, long reservedBytes, Supplier<T> step) {
        Share share = CompactionStage.isMerge(task) ? mergeShare : otherShare;
        int permitCount = Math.min(share.capacity(), countPermits(reservedBytes));
        try {
            share.permits().acquire(permitCount);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted while waiting for " + reservedBytes + " bytes of memory");
        }
        try {
            return step.get();
        } finally {
            share.permits().release(permitCount);
        }
    }

    private static int countPermits(long byteCount) {
        return Ints.saturatedCast(byteCount / BYTES_PER_PERMIT + 1);
    }
}
