package io.epochsink.writer.staging;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the highest plausible event time of each slice in one epoch, for the source-time watermark.
 *
 * <p>A time is implausible if it is in the future, or if it is a spike: more than {@link #MAX_SPIKE} after both the
 * earlier records of its slice and the next two. Such a time is ignored rather than clamped, because a clamp would move
 * the watermark of a backfill to the present. See journal/source-time.md.
 */
public final class EventTimeTracker {
    public static final Duration MAX_SPIKE = Duration.ofHours(1);

    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);
    private static final Duration MAX_ZONE_OFFSET = Duration.ofHours(14);
    private static final long MAX_SPIKE_MICROS = TimeUnit.MICROSECONDS.convert(MAX_SPIKE);
    private static final int REFUTING_RECORD_COUNT = 2;

    private final long limitMicros;
    private final Map<Integer, SliceTimes> timesBySlice = new HashMap<>();
    private SliceTimes lastTimes = new SliceTimes();
    private int lastSlice = -1;

    /** If {@code hasZone} is false, event times are local times, which can be ahead of UTC. */
    EventTimeTracker(Instant now, boolean hasZone) {
        Instant limit = now.plus(MAX_CLOCK_SKEW).plus(hasZone ? Duration.ZERO : MAX_ZONE_OFFSET);
        limitMicros = ChronoUnit.MICROS.between(Instant.EPOCH, limit);
    }

    /** Takes the records of each slice in offset order. */
    void addEventTime(int slice, long micros) {
        if (micros > limitMicros) {
            return;
        }
        if (slice != lastSlice) {
            lastTimes = timesBySlice.computeIfAbsent(slice, unused -> new SliceTimes());
            lastSlice = slice;
        }
        lastTimes.addTime(micros);
    }

    /** Returns the times in microseconds, by slice. A slice without a plausible time is absent. */
    Map<Integer, Long> getMaxEventTimes() {
        Map<Integer, Long> microsBySlice = new HashMap<>();
        timesBySlice.forEach(
                (slice, times) -> microsBySlice.put(slice, Math.max(times.confirmedMicros, times.jumpMicros)));
        return microsBySlice;
    }

    private static final class SliceTimes {
        long confirmedMicros = Long.MIN_VALUE;
        /** A time far after {@link #confirmedMicros}, which counts unless the next records refute it. */
        long jumpMicros = Long.MIN_VALUE;

        int refutingCount;

        void addTime(long micros) {
            if (jumpMicros > confirmedMicros) {
                if (micros + MAX_SPIKE_MICROS >= jumpMicros) {
                    confirmedMicros = jumpMicros;
                } else if (++refutingCount == REFUTING_RECORD_COUNT) {
                    jumpMicros = Long.MIN_VALUE;
                }
            }
            if (micros > jumpMicros && micros > confirmedMicros + MAX_SPIKE_MICROS) {
                jumpMicros = micros;
                refutingCount = 0;
            } else {
                confirmedMicros = Math.max(confirmedMicros, micros);
            }
        }
    }
}
