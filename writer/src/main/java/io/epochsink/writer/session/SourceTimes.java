package io.epochsink.writer.session;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.staging.EventTimeTracker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The highest event time of each slice, up to some epoch. */
final class SourceTimes {
    private static final long MAX_SPIKE_MICROS = TimeUnit.MICROSECONDS.convert(EventTimeTracker.MAX_SPIKE);

    private final Map<Integer, Long> microsBySlice = new HashMap<>();

    /** Returns a copy that holds only {@code slices}. */
    SourceTimes copySlices(List<Integer> slices) {
        SourceTimes copy = new SourceTimes();
        for (Integer slice : slices) {
            Long micros = microsBySlice.get(slice);
            if (micros != null) {
                copy.microsBySlice.put(slice, micros);
            }
        }
        return copy;
    }

    void addEpoch(List<Integer> slices, Map<Integer, Long> maxEventTimeMicros) {
        for (Integer slice : slices) {
            Long micros = maxEventTimeMicros.get(slice);
            if (micros != null) {
                microsBySlice.merge(slice, micros, SourceTimes::mergeTimes);
            }
        }
    }

    /** Returns the value of {@code Report.source_time_micros}. */
    OptionalLong getMinimum(LogEpoch.Summary epoch) {
        return epoch.ranges().stream()
                .map(SliceRange::getSlice)
                .filter(slice -> !epoch.idleSlices().contains(slice))
                .mapToLong(slice -> microsBySlice.getOrDefault(slice, Long.MIN_VALUE))
                .min();
    }

    /** A much lower time replaces the previous one, which may have been a spike at the end of its epoch. */
    private static long mergeTimes(long previousMicros, long micros) {
        return micros < previousMicros - MAX_SPIKE_MICROS ? micros : Math.max(previousMicros, micros);
    }
}
