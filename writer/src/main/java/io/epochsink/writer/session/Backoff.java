package io.epochsink.writer.session;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Delays that double up to a limit, each drawn between half and all of its nominal value. */
final class Backoff {
    private final Duration initialDelay;
    private final Duration maxDelay;
    private final RandomGenerator random;
    private long nominalNanos;

    Backoff(Duration initialDelay, Duration maxDelay, RandomGenerator random) {
        this.initialDelay = initialDelay;
        this.maxDelay = maxDelay;
        this.random = random;
        nominalNanos = initialDelay.toNanos();
    }

    Duration nextDelay() {
        Duration delay = Duration.ofNanos(random.nextLong(nominalNanos / 2, nominalNanos + 1));
        nominalNanos = Math.min(2 * nominalNanos, maxDelay.toNanos());
        return delay;
    }

    void reset() {
        nominalNanos = initialDelay.toNanos();
    }
}
