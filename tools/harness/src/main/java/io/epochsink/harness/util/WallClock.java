package io.epochsink.harness.util;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/** Unix time in microseconds, which all histories use, and waiting. */
public final class WallClock {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private WallClock() {}

    public static long getMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    public static long toMicros(Duration duration) {
        return duration.toNanos() / 1_000;
    }

    /** Throws {@link CancellationException} if the thread is interrupted. */
    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(Math.max(0, duration.toMillis()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted while sleeping for " + duration);
        }
    }

    public static void sleepUntil(long unixMicros) {
        sleepFor(Duration.of(unixMicros - getMicros(), ChronoUnit.MICROS));
    }

    /** Returns whether {@code condition} held within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        return waitUntil(timeout, POLL_INTERVAL, condition);
    }

    public static boolean waitUntil(Duration timeout, Duration pollInterval, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            sleepFor(pollInterval);
        }
        return true;
    }
}
