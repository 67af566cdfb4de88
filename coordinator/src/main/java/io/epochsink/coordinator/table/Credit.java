package io.epochsink.coordinator.table;

import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Pays for optional calls with the evidence that they help.
 *
 * <p>Each call costs one unit, and each piece of evidence earns several. Where the calls help, the balance stays near
 * its limit. Where they do not, it runs out, and only probes with a growing interval remain to notice a change.
 */
final class Credit {
    /** In call latencies, because a probe that is queued in the catalog delays the next commit by one of those. */
    private static final int MIN_PROBE_INTERVAL = 8;

    private static final int MAX_PROBE_INTERVAL = 128;

    private final EventLoop loop;
    private final Supplier<Duration> callLatency;
    private final int reward;
    private final int limit;
    private int balance;
    private int probeInterval = MIN_PROBE_INTERVAL;
    private long lastSpentNanos;

    Credit(EventLoop loop, Supplier<Duration> callLatency, int initialBalance, int reward, int limit) {
        this.loop = loop;
        this.callLatency = callLatency;
        this.reward = reward;
        this.limit = limit;
        balance = initialBalance;
        lastSpentNanos = loop.getNanoTime();
    }

    /** Returns whether a call may be made that leaves at least {@code reserve}. Only a call without one can probe. */
    boolean isAvailable(int reserve) {
        return balance > reserve
                || (reserve == 0
                        && loop.getElapsed(lastSpentNanos)
                                        .compareTo(callLatency.get().multipliedBy(probeInterval))
                                >= 0);
    }

    boolean isExhausted() {
        return balance == 0;
    }

    void spend() {
        lastSpentNanos = loop.getNanoTime();
        if (balance > 0) {
            balance--;
        } else if (probeInterval < MAX_PROBE_INTERVAL) {
            probeInterval *= 2;
        }
    }

    void earn() {
        balance = Math.min(limit, balance + reward);
        probeInterval = MIN_PROBE_INTERVAL;
    }

    /** Empties the balance, and defers the next probe as far as possible. */
    void forfeit() {
        balance = 0;
        probeInterval = MAX_PROBE_INTERVAL;
        lastSpentNanos = loop.getNanoTime();
    }
}
