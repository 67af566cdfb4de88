package io.epochsink.table.maintenance;

import java.time.Duration;
import java.util.function.Consumer;

/** Suspends an optional form of request that a catalog may not support, for twice as long after each refusal. */
final class Suspension {
    private static final Duration FIRST_DURATION = Duration.ofMinutes(1);
    private static final int MAX_DOUBLINGS = 10;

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
            Duration duration = FIRST_DURATION.multipliedBy(1L << Math.min(refusalCount++, MAX_DOUBLINGS));
            endNanos = System.nanoTime() + duration.toNanos();
            onStart.accept(duration);
        }
    }
}
