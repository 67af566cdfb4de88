package io.epochsink.coordinator.table;

import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.TokenBucket;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A token bucket that limits hedges or polls.
 *
 * <p>Each call takes one token, and each observation that a call helped adds several. Where the calls help, the bucket
 * stays nearly full. Where they do not, it empties, and only probes with exponential backoff remain to detect a change.
 */
final class CallBudget {
    // The range of probe intervals once a call has helped.
    private static final int MIN_PROBE_INTERVAL = 8;
    private static final int MAX_PROBE_INTERVAL = 128;

    /**
     * Probe intervals are in call latencies, because a probe that the catalog queues delays the next commit by one.
     *
     * @param initialProbeInterval applies until a call has helped, and so does {@code maxProbeInterval}
     */
    record Settings(
            int initialTokens, int tokensPerSuccess, int maxTokens, int initialProbeInterval, int maxProbeInterval) {}

    private final EventLoop loop;
    private final Supplier<Duration> callLatency;
    private final Settings settings;
    private final TokenBucket bucket;
    private int probeInterval;
    private int maxProbeInterval;
    private long lastCallNanos;

    CallBudget(EventLoop loop, Supplier<Duration> callLatency, Settings settings) {
        this.loop = loop;
        this.callLatency = callLatency;
        this.settings = settings;
        bucket = new TokenBucket(settings.maxTokens(), settings.initialTokens());
        probeInterval = settings.initialProbeInterval();
        maxProbeInterval = settings.maxProbeInterval();
        lastCallNanos = loop.getNanoTime();
    }

    /** Returns whether a call may be made that leaves {@code reservedTokens}. Only a call that reserves none can probe. */
    boolean isAvailable(int reservedTokens) {
        return bucket.getTokenCount() > reservedTokens
                || (reservedTokens == 0
                        && loop.getElapsed(lastCallNanos)
                                        .compareTo(callLatency.get().multipliedBy(probeInterval))
                                >= 0);
    }

    boolean isExhausted() {
        return bucket.getTokenCount() == 0;
    }

    void acquireToken() {
        lastCallNanos = loop.getNanoTime();
        if (!bucket.tryAcquireTokens(1)) {
            probeInterval = Math.min(2 * probeInterval, maxProbeInterval);
        }
    }

    void addTokens() {
        bucket.addTokens(settings.tokensPerSuccess());
        probeInterval = MIN_PROBE_INTERVAL;
        maxProbeInterval = MAX_PROBE_INTERVAL;
    }

    /** Empties the bucket and defers the next probe, because the catalog throttles. */
    void clearTokens() {
        bucket.clearTokens();
        probeInterval = Math.max(probeInterval, MAX_PROBE_INTERVAL);
        lastCallNanos = loop.getNanoTime();
    }
}
