package io.epochsink.sources.jsonl;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Limits the open gzip streams of a job or of a process, each of which holds a descriptor, buffers and a line. Large files
 * take turns, in order of arrival. It is thread-safe.
 */
final class GzipPermits {
    /** A waiting reader asks again at each poll, unless its file is unreadable or its log is full. */
    private static final Duration WAITER_EXPIRY = Duration.ofSeconds(2);

    /** For a file that finds no general permit, until it turns out to be large. */
    final Semaphore smallFiles;
    /** How long a file keeps its general permit, at least, while another waits. */
    final Duration minTurn;

    private final Map<GzipReader, Long> requestNanosByWaiter = new LinkedHashMap<>();
    private int freeCount;
    private volatile long refusalNanos = System.nanoTime() - WAITER_EXPIRY.toNanos();

    GzipPermits(int generalCount, Duration minTurn) {
        this(generalCount, 1, minTurn);
    }

    private GzipPermits(int generalCount, int smallCount, Duration minTurn) {
        this.freeCount = generalCount;
        this.smallFiles = new Semaphore(smallCount);
        this.minTurn = minTurn;
    }

    /** A stream needs one of these in addition to one of its job, whose minimum turn applies. */
    static GzipPermits createForProcess(int generalCount, int smallCount) {
        return new GzipPermits(generalCount, smallCount, Duration.ZERO);
    }

    /** Notes that a reader waits for something else that an open stream can hold than a general permit. */
    void recordRefusal() {
        refusalNanos = System.nanoTime();
    }

    boolean hasRecentRefusal() {
        return !isExpired(refusalNanos);
    }

    synchronized boolean tryAcquireGeneral(GzipReader reader, boolean isLarge) {
        if (isLarge) {
            requestNanosByWaiter.put(reader, System.nanoTime());
        }
        if (freeCount == 0
                || (isLarge
                        && requestNanosByWaiter.entrySet().stream()
                                .filter(waiter -> !isExpired(waiter.getValue()))
                                .limit(freeCount)
                                .noneMatch(waiter -> waiter.getKey().equals(reader)))) {
            return false;
        }
        requestNanosByWaiter.remove(reader);
        freeCount--;
        return true;
    }

    synchronized void releaseGeneral() {
        freeCount++;
    }

    /** Returns whether more readers wait than permits are free. */
    synchronized boolean isContended() {
        requestNanosByWaiter.values().removeIf(GzipPermits::isExpired);
        return requestNanosByWaiter.size() > freeCount;
    }

    synchronized void removeWaiter(GzipReader reader) {
        requestNanosByWaiter.remove(reader);
    }

    private static boolean isExpired(long requestNanos) {
        return System.nanoTime() - requestNanos > WAITER_EXPIRY.toNanos();
    }
}
