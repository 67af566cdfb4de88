package io.epochsink.sources.kafka;

import java.time.Duration;

/**
 * Times the fetches from one broker. A fetch costs the client and the broker time for each partition, and records are saved
 * only once per epoch. So fetches are rare and large, except just before a close. See journal/kafka-fetch-client.md.
 */
final class FetchPacer {
    static final Duration MAX_INTERVAL = Duration.ofMillis(200);
    static final Duration INTERVAL_BEFORE_CLOSE = Duration.ofMillis(25);

    private static final int TARGET_BYTES = 2 << 20;

    private final int targetBytes;
    private long sendNanos;
    private long previousSendNanos;
    private long intervalNanos;

    FetchPacer(int maxResponseBytes, long nowNanos) {
        targetBytes = Math.min(TARGET_BYTES, maxResponseBytes / 2);
        sendNanos = nowNanos;
    }

    /** Returns the time until the next fetch, which is not positive if it is due. */
    long getDelayNanos(long nowNanos, boolean isCloseNear) {
        return sendNanos
                + (isCloseNear ? Math.min(intervalNanos, INTERVAL_BEFORE_CLOSE.toNanos()) : intervalNanos)
                - nowNanos;
    }

    void recordRequest(long nowNanos) {
        previousSendNanos = sendNanos;
        sendNanos = nowNanos;
        intervalNanos = MAX_INTERVAL.toNanos();
    }

    /** Shortens the interval to the time in which the target size accumulates at the rate of this response. */
    void recordResponse(long recordBytes) {
        if (recordBytes >= 3L * targetBytes / 2) {
            requestFetch();
        } else if (recordBytes > 0) {
            intervalNanos = Math.min(
                    intervalNanos, (long) ((double) (sendNanos - previousSendNanos) * targetBytes / recordBytes));
        }
    }

    /** Makes the next fetch due now. */
    void requestFetch() {
        intervalNanos = 0;
    }
}
