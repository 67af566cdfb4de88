package io.epochsink.table.maintenance;

import io.epochsink.protocol.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.function.Consumer;

/** Suspends an optional form of request that a catalog may not support, for twice as long after each refusal. */
final class Suspension {
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMinutes(1), Duration.ofMinutes(1_024));

    private final Consumer<Duration> onStart;
    private long endNanos = System.nanoTime();
    private int refusalCount;

    /** {@code onStart} receives the duration of each suspension. */
    Suspension(Consumer<Duration> onStart) {
        this.onStart = onStart;
    }

    synchronized boolean isActive() {
        return System.nanoTime() - endNanos < 0;
    }

    synchronized void recordRefusal() {
        if (!isActive()) {
            Duration duration = BACKOFF.getDelay(refusalCount++);
            endNanos = System.nanoTime() + duration.toNanos();
            onStart.accept(duration);
        }
    }
}
