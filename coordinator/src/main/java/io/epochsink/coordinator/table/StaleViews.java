package io.epochsink.coordinator.table;

import java.time.Duration;

/**
 * Consecutive loads that all lack something that the table had. A catalog may serve loads from a cache or a lagging replica,
 * so only many of them, over a time that exceeds the lag, show that the table has lost it.
 */
final class StaleViews {
    static final Duration MIN_DURATION = Duration.ofSeconds(5);

    /** If half of all loads are stale, this many in a row have a probability of 1e-12, whatever the lag is. */
    private static final int MIN_LOAD_COUNT = 40;

    private final long startNanos;
    private int loadCount;
    private long lastLoadStartNanos;

    StaleViews(long startNanos) {
        this.startNanos = startNanos;
    }

    void recordLoad(long loadStartNanos) {
        loadCount++;
        lastLoadStartNanos = loadStartNanos;
    }

    int getLoadCount() {
        return loadCount;
    }

    boolean isLossConfirmed(Duration minDuration) {
        return loadCount > MIN_LOAD_COUNT && lastLoadStartNanos - startNanos >= minDuration.toNanos();
    }
}
