package io.epochsink.writer.staging;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;

/**
 * Collects the event times of each slice in one epoch, for the source-time watermark.
 *
 * <p>A time in the future is ignored rather than clamped, because a clamp would move the watermark of a backfill to the
 * present. See journal/source-time.md.
 */
final class EventTimeTracker {
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);
    private static final Duration MAX_ZONE_OFFSET = Duration.ofHours(14);

    private final long limitMicros;
    private final Map<Integer, SliceEventTime> timesBySlice;
    private SliceEventTime lastTimes = new SliceEventTime();
    private int lastSlice = -1;

    /**
     * Creates a tracker that extends {@code timesBySlice}. A slice that has only times in the future gets no entry.
     *
     * @param hasZone false if event times are local times, which can be ahead of UTC
     */
    EventTimeTracker(Instant now, boolean hasZone, Map<Integer, SliceEventTime> timesBySlice) {
        this.timesBySlice = timesBySlice;
        Instant limit = now.plus(MAX_CLOCK_SKEW).plus(hasZone ? Duration.ZERO : MAX_ZONE_OFFSET);
        limitMicros = ChronoUnit.MICROS.between(Instant.EPOCH, limit);
    }

    /** Takes the records of each slice in offset order. */
    void addEventTime(int slice, long micros) {
        if (micros > limitMicros) {
            return;
        }
        if (slice != lastSlice) {
            lastTimes = timesBySlice.computeIfAbsent(slice, unused -> new SliceEventTime());
            lastSlice = slice;
        }
        lastTimes.addTime(micros);
    }
}
