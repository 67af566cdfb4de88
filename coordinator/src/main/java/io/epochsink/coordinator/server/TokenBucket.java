package io.epochsink.coordinator.server;

import java.time.Duration;

/** A rate limit that allows bursts. Not thread-safe. */
final class TokenBucket {
    private final double tokensPerNano;
    private final double capacity;
    private double tokenCount;
    private long refillNanos;

    /** Creates a full bucket that holds the tokens of {@code burstDuration}. */
    TokenBucket(int tokensPerSecond, Duration burstDuration, long nowNanos) {
        tokensPerNano = tokensPerSecond / 1e9;
        capacity = tokensPerNano * (double) burstDuration.toNanos();
        tokenCount = capacity;
        refillNanos = nowNanos;
    }

    boolean tryAcquire(long count, long nowNanos) {
        tokenCount = Math.min(capacity, tokenCount + (double) (nowNanos - refillNanos) * tokensPerNano);
        refillNanos = nowNanos;
        if (tokenCount < (double) count) {
            return false;
        }
        tokenCount -= (double) count;
        return true;
    }
}
