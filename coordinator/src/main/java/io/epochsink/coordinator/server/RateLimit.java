package io.epochsink.coordinator.server;

import io.epochsink.runtime.TokenBucket;
import java.time.Duration;

/** A rate limit that allows bursts. Not thread-safe. */
final class RateLimit {
    private final double tokensPerNano;
    private final TokenBucket bucket;
    private long refillNanos;

    /** Creates a full bucket that holds the tokens of {@code burstDuration}. */
    RateLimit(int tokensPerSecond, Duration burstDuration, long nowNanos) {
        tokensPerNano = tokensPerSecond / 1e9;
        double capacity = tokensPerNano * (double) burstDuration.toNanos();
        bucket = new TokenBucket(capacity, capacity);
        refillNanos = nowNanos;
    }

    boolean tryAcquire(long count, long nowNanos) {
        bucket.addTokens((double) (nowNanos - refillNanos) * tokensPerNano);
        refillNanos = nowNanos;
        return bucket.tryAcquireTokens((double) count);
    }
}
