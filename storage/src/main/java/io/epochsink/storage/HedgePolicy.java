package io.epochsink.storage;

import io.epochsink.runtime.TokenBucket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a slow PUT gets a duplicate. The delay follows a quantile of recent latencies, and a token bucket bounds
 * the extra request rate even when every request is slow. See journal/upload-hedging.md.
 */
final class HedgePolicy {
    /** Below this, latency is mostly this process's own queueing, which a duplicate would increase. */
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    /** On a store whose tail is shorter, extra requests gain nothing. */
    private static final long MIN_TAIL_NANOS = Duration.ofMillis(25).toNanos();

    /** Latency grows with size, so each class has its own samples. A larger object is neither sampled nor hedged. */
    private static final int[] SIZE_CLASS_MAX_BYTES = {1 << 20, 4 << 20};

    private static final int WINDOW_SIZE = 256;
    private static final int SAMPLES_PER_UPDATE = 16;
    private static final double MAX_TOKENS = 32;
    /** After a failure, extra requests resume once this many requests have succeeded. */
    private static final int RECOVERY_REQUEST_COUNT = 64;

    /** The time from a request to its first duplicate, and from that to the second. */
    record Delays(long firstNanos, long secondNanos) {}

    private static final class LatencyWindow {
        final long[] latencyNanos = new long[WINDOW_SIZE];
        long sampleCount;
        long[] sortedNanos = {};

        void addSample(long nanos) {
            latencyNanos[(int) (sampleCount++ % WINDOW_SIZE)] = nanos;
            if (sampleCount % SAMPLES_PER_UPDATE == 0) {
                sortedNanos = Arrays.copyOf(latencyNanos, (int) Math.min(sampleCount, WINDOW_SIZE));
                Arrays.sort(sortedNanos);
            }
        }

        long getQuantileNanos(double quantile) {
            return quantile <= 0 ? 0 : sortedNanos[(int) (quantile * sortedNanos.length)];
        }
    }

    private final double quantile;
    private final double maxExtraRatio;
    private final NavigableMap<Integer, LatencyWindow> windowsByMaxBytes = new TreeMap<>();
    private final TokenBucket bucket = new TokenBucket(MAX_TOKENS, 0);
    private int remainingRecoveryCount;
    private OptionalLong lastRecoverySuccessNanos = OptionalLong.empty();

    HedgePolicy(double quantile, double maxExtraRatio) {
        this.quantile = quantile;
        this.maxExtraRatio = maxExtraRatio;
        for (int maxBytes : SIZE_CLASS_MAX_BYTES) {
            windowsByMaxBytes.put(maxBytes, new LatencyWindow());
        }
    }

    static HedgePolicy createDefault() {
        return new HedgePolicy(0.9, 0.15);
    }

    /**
     * Counts an upload toward the budget, and returns its hedge delays unless there are too few samples yet.
     *
     * @param extraRequestRatio lowers the quantile of the first delay, and raises the budget, by this much
     */
    synchronized Optional<Delays> registerUpload(int sizeBytes, double extraRequestRatio) {
        LatencyWindow window = findWindow(sizeBytes);
        if (window == null) {
            return Optional.empty();
        }
        bucket.addTokens(maxExtraRatio);
        if (window.sortedNanos.length == 0) {
            return Optional.empty();
        }
        long tailNanos = window.getQuantileNanos(quantile);
        long delayNanos = Math.max(MIN_DELAY_NANOS, tailNanos);
        if (extraRequestRatio > 0 && tailNanos >= MIN_TAIL_NANOS && remainingRecoveryCount == 0) {
            bucket.addTokens(Math.min(quantile, extraRequestRatio));
            return Optional.of(new Delays(window.getQuantileNanos(quantile - extraRequestRatio), delayNanos));
        }
        return Optional.of(new Delays(delayNanos, delayNanos));
    }

    synchronized boolean tryAcquireHedge() {
        return bucket.tryAcquireTokens(1);
    }

    /** Takes the latency of every request, also of one that lost its race, so that hedging does not bias the window. */
    synchronized void recordLatency(int sizeBytes, long nanos) {
        if (remainingRecoveryCount > 0) {
            remainingRecoveryCount--;
            lastRecoverySuccessNanos = OptionalLong.of(System.nanoTime());
        }
        LatencyWindow window = findWindow(sizeBytes);
        if (window != null) {
            window.addSample(nanos);
        }
    }

    /** A store that fails or throttles gets no extra requests until successful uploads have refilled the budget. */
    synchronized void recordFailure() {
        bucket.clearTokens();
        remainingRecoveryCount = RECOVERY_REQUEST_COUNT;
    }

    /** Returns whether a request has succeeded within the last {@code period}, and shortly after another had failed. */
    synchronized boolean hasSucceededAfterFailure(Duration period) {
        return lastRecoverySuccessNanos.stream().anyMatch(nanos -> System.nanoTime() - nanos < period.toNanos());
    }

    private @Nullable LatencyWindow findWindow(int sizeBytes) {
        Map.Entry<Integer, LatencyWindow> entry = windowsByMaxBytes.ceilingEntry(sizeBytes);
        return entry == null ? null : entry.getValue();
    }
}
