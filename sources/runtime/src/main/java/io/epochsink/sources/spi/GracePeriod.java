package io.epochsink.sources.spi;

import java.time.Duration;

/** Tells a persistent fault from a transient one by how long it has been observed without interruption. */
public final class GracePeriod {
    private final long durationNanos;
    private boolean isRunning;
    private long startNanos;

    public GracePeriod(Duration duration) {
        this.durationNanos = duration.toNanos();
    }

    /** Records an observation of the fault, and returns whether it has lasted for the whole period. */
    public boolean recordFault() {
        long nowNanos = System.nanoTime();
        if (!isRunning) {
            isRunning = true;
            startNanos = nowNanos;
        }
        return nowNanos - startNanos >= durationNanos;
    }

    public void reset() {
        isRunning = false;
    }
}
