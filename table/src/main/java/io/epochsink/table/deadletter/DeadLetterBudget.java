package io.epochsink.table.deadletter;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the dead letters of all tables of a process may use. Small copies, large copies and scans have permits of their
 * own, so that a backlog delays no table without one. Thread-safe. A wait throws {@link CancellationException} if it is interrupted.
 */
public final class DeadLetterBudget {
    /** The most data of a small copy. Its files, pages, rows and Parquet writer take {@link #SMALL_COPY_BYTES}. */
    private static final long MAX_SMALL_DATA_BYTES = 512 << 10;

    private static final long SMALL_COPY_BYTES = 4 << 20;

    /** The windows of {@link StagedRows} and {@link RowCopier}, a decoded file, and a Parquet writer. */
    private static final long LARGE_COPY_BYTES = 96 << 20;

    private static final int SCAN_COUNT = 2;

    /** Of a replayed offset, while its set is merged. */
    private static final long OFFSET_BYTES = 12;

    private static final long EPOCH_BYTES = 1_200;

    private final Semaphore smallCopies;
    private final Semaphore largeCopies;
    private final Semaphore scans = new Semaphore(SCAN_COUNT, /* fair= */ true);
    private final long maxOffsetCount;
    private final Cache<DeadLetterLedger.CacheKey, DeadLetterLedger.Epoch> epochCache;

    /** The memory of one copy, which starts with none. Not thread-safe. */
    final class Reservation implements AutoCloseable {
        private @Nullable Semaphore permits;

        /** Blocks until the copy may hold {@code dataBytes}. A large copy bounds its own memory, so it may have any. */
        void ensureCapacity(long dataBytes) {
            if (isLarge()) {
                return;
            }
            if (dataBytes > MAX_SMALL_DATA_BYTES) {
                // No holder of a large permit waits for a small one, so this cannot deadlock.
                acquirePermit(largeCopies);
                close();
                permits = largeCopies;
            } else if (permits == null) {
                acquirePermit(smallCopies);
                permits = smallCopies;
            }
        }

        boolean isLarge() {
            return largeCopies.equals(permits);
        }

        @Override
        public void close() {
            if (permits != null) {
                permits.release();
                permits = null;
            }
        }
    }

    /** Large copies get a quarter of {@code heapBytes}, small ones and the offsets of scans an eighth each, and ledger entries a sixteenth. */
    public DeadLetterBudget(long heapBytes) {
        largeCopies = createPermits(heapBytes / 4 / LARGE_COPY_BYTES);
        smallCopies = createPermits(heapBytes / 8 / SMALL_COPY_BYTES);
        maxOffsetCount = Math.max(1, heapBytes / 8 / SCAN_COUNT / OFFSET_BYTES);
        epochCache = CacheBuilder.newBuilder()
                .maximumSize(heapBytes / 16 / EPOCH_BYTES)
                .expireAfterAccess(Duration.ofMinutes(10))
                .build();
    }

    Cache<DeadLetterLedger.CacheKey, DeadLetterLedger.Epoch> getEpochCache() {
        return epochCache;
    }

    Reservation createReservation() {
        return new Reservation();
    }

    /** Returns how many replayed offsets one scan may hold. */
    long getMaxOffsetCount() {
        return maxOffsetCount;
    }

    <T> T runScan(Supplier<T> scan) {
        acquirePermit(scans);
        try {
            return scan.get();
        } finally {
            scans.release();
        }
    }

    private static Semaphore createPermits(long count) {
        return new Semaphore(Math.toIntExact(Math.max(1, count)), /* fair= */ true);
    }

    private static void acquirePermit(Semaphore permits) {
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted while waiting for the memory for dead letters");
        }
    }
}
