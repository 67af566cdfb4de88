package io.epochsink.writer.session;

import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Delays that double up to a limit, each drawn between half and all of its nominal value. */
final class Backoff {
    private final ExponentialBackoff nominalDelays;
    private final RandomGenerator random;
    private int retryIndex;

    Backoff(Duration initialDelay, Duration maxDelay, RandomGenerator random) {
        nominalDelays = new ExponentialBackoff(initialDelay, maxDelay);
        this.random = random;
    }

    Duration nextDelay() {
        long nominalNanos = nominalDelays.getDelay(retryIndex++).toNanos();
        return Duration.ofNanos(random.nextLong(nominalNanos / 2, nominalNanos + 1));
    }

    void reset() {
        retryIndex = 0;
    }
}
