package io.epochsink.runtime;

import java.time.Duration;

/** Estimates the share of the last few seconds in which a thread could not run, from the delays of its periodic timer. */
public final class PauseMeter {
    /** Shorter delays are those of a busy machine or a minor garbage collection. */
    private static final Duration MIN_PAUSE = Duration.ofMillis(50);

    private static final Duration SMOOTHING_PERIOD = Duration.ofSeconds(2);

    /** One long pause is for the failure detectors, so it counts as no more than this. */
    private static final Duration MAX_SAMPLE_PERIOD = Duration.ofSeconds(1);

    private final Duration interval;
    private volatile float pausedFraction;

    public PauseMeter(Duration interval) {
        this.interval = interval;
    }

    /** Takes the time between two runs of a timer that was set to the interval. One thread calls it. */
    public void recordTick(Duration elapsed) {
        Duration delay = elapsed.minus(interval);
        float sample = delay.compareTo(MIN_PAUSE) < 0 ? 0 : (float) delay.toNanos() / elapsed.toNanos();
        float weight = (float) Math.max(0, Math.min(elapsed.toNanos(), MAX_SAMPLE_PERIOD.toNanos()))
                / SMOOTHING_PERIOD.toNanos();
        float previous = pausedFraction;
        pausedFraction = previous + weight * (sample - previous);
    }

    /** Returns a value from 0 to 1. */
    public float getPausedFraction() {
        return pausedFraction;
    }
}
