package io.epochsink.table.maintenance;

import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.function.Consumer;

/** Suspends an optional form of request that a catalog may not support. */
final class Suspension {
    /** For a form without which the table loses history or its metadata grows. */
    static final ExponentialBackoff CONSTANT = new ExponentialBackoff(Duration.ofMinutes(1), Duration.ofMinutes(1));
    /** For a form that only saves calls, since each attempt costs one. */
    static final ExponentialBackoff DOUBLING = new ExponentialBackoff(Duration.ofMinutes(1), Duration.ofMinutes(1_024));

    /** A form that was accepted for this long is supported, so unrelated errors do not add up to a long suspension. */
    private static final Duration RESET_INTERVAL = Duration.ofMinutes(10);

    private final ExponentialBackoff backoff;
    private final Consumer<Duration> onStart;
    private long endNanos = System.nanoTime();
    private int refusalCount;

    /** {@code onStart} receives the duration of each suspension. */
    Suspension(ExponentialBackoff backoff, Consumer<Duration> onStart) {
        this.backoff = backoff;
        this.onStart = onStart;
    }

    synchronized boolean isActive() {
        return System.nanoTime() - endNanos < 0;
    }

    synchronized void recordRefusal() {
        if (!isActive()) {
            if (System.nanoTime() - endNanos > RESET_INTERVAL.toNanos()) {
                refusalCount = 0;
            }
            Duration duration = backoff.getDelay(refusalCount++);
            endNanos = System.nanoTime() + duration.toNanos();
            onStart.accept(duration);
        }
    }
}
