package io.epochsink.runtime;

/** An exponential moving average of the events per second, with a time constant of one second. Not thread-safe. */
public final class EventRate {
    private double eventsPerSecond;
    private long lastEventNanos;

    public void recordEvent(long nowNanos) {
        eventsPerSecond = getEventsPerSecond(nowNanos) + 1;
        lastEventNanos = nowNanos;
    }

    public double getEventsPerSecond(long nowNanos) {
        // StrictMath gives a simulation the same result on every platform.
        return eventsPerSecond == 0 ? 0 : eventsPerSecond * StrictMath.exp((lastEventNanos - nowNanos) / 1e9);
    }
}
