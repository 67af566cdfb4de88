package io.epochsink.storage;

import io.epochsink.runtime.TokenBucket;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Decides when a slow PUT gets a duplicate. The delay follows a quantile of recent latencies, and a token bucket bounds
 * the extra request rate even when every request is slow. See journal/upload-hedging.md.
 */
final class HedgePolicy {
    /** Below this, latency is mostly this process's own queueing, which a duplicate would increase. */
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    private static final int WINDOW_SIZE = 256;
    private static final int SAMPLES_PER_UPDATE = 16;
    private static final double MAX_TOKENS = 32;

    private final double quantile;
    private final double maxExtraRatio;
    private final long[] latencyNanos = new long[WINDOW_SIZE];
    private long sampleCount;
    private OptionalLong delayNanos = OptionalLong.empty();
    private final TokenBucket bucket = new TokenBucket(MAX_TOKENS, 0);

    HedgePolicy(double quantile, double maxExtraRatio) {
        this.quantile = quantile;
        this.maxExtraRatio = maxExtraRatio;
    }

    static HedgePolicy createDefault() {
        return new HedgePolicy(0.9, 0.15);
    }

    /** Counts an upload toward the budget, and returns its hedge delay unless there are too few samples yet. */
    synchronized OptionalLong registerUpload() {
        bucket.addTokens(maxExtraRatio);
        return delayNanos;
    }

    synchronized boolean tryAcquireHedge() {
        return bucket.tryAcquireTokens(1);
    }

    /** Takes the latency of every request, also of one that lost its race, so that hedging does not bias the window. */
    synchronized void recordLatency(long nanos) {
        latencyNanos[(int) (sampleCount++ % WINDOW_SIZE)] = nanos;
        if (sampleCount % SAMPLES_PER_UPDATE == 0) {
            long[] sorted = Arrays.copyOf(latencyNanos, (int) Math.min(sampleCount, WINDOW_SIZE));
            Arrays.sort(sorted);
            delayNanos = OptionalLong.of(Math.max(MIN_DELAY_NANOS, sorted[(int) (quantile * sorted.length)]));
        }
    }

    /** A store that fails or throttles gets no extra requests until successful uploads have refilled the budget. */
    synchronized void recordFailure() {
        bucket.clearTokens();
    }
}
