package io.epochsink.sources.kafka;

import java.time.Duration;

/** Predicts when one job closes its next epoch, from its last two closes. It is thread-safe. */
final class CloseForecast {
    /** Leaves time for one fetch of what has accumulated, and for a small one after it. */
    private static final long LEAD_NANOS =
            FetchPacer.INTERVAL_BEFORE_CLOSE.plusMillis(20).toNanos();

    /** A job without records closes no epochs. */
    private static final long MAX_OVERDUE_NANOS = Duration.ofSeconds(3).toNanos();

    private long intervalNanos;
    private long lastCloseNanos;
    private long expectedCloseNanos;

    CloseForecast(long nowNanos) {
        lastCloseNanos = nowNanos;
        expectedCloseNanos = nowNanos;
    }

    /** The first epoch of a round can close at any time. */
    synchronized void startRound(Duration epochInterval, long nowNanos) {
        intervalNanos = epochInterval.toNanos();
        lastCloseNanos = nowNanos - intervalNanos;
        expectedCloseNanos = nowNanos;
    }

    /** Each writer of the job reports the same close. A late close does not postpone the schedule unless the next is late too. */
    synchronized void recordClose(long nowNanos) {
        long elapsedNanos = nowNanos - lastCloseNanos;
        if (elapsedNanos > LEAD_NANOS) {
            long latenessNanos = elapsedNanos < 2 * intervalNanos ? Math.max(0, elapsedNanos - intervalNanos) : 0;
            expectedCloseNanos = nowNanos + intervalNanos - latenessNanos;
            lastCloseNanos = nowNanos;
        }
    }

    /** Returns the time until fetches must be frequent: 0 if they must be now, and the maximum value if no close is expected. */
    synchronized long getDelayNanos(long nowNanos) {
        long remainingNanos = expectedCloseNanos - nowNanos;
        return remainingNanos < -MAX_OVERDUE_NANOS ? Long.MAX_VALUE : Math.max(0, remainingNanos - LEAD_NANOS);
    }
}
