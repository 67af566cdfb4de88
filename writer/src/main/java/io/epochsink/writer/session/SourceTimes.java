package io.epochsink.writer.session;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.log.LogEpoch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The highest event time of each slice, up to some epoch. */
final class SourceTimes {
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

    void addEpoch(Map<Integer, Long> maxEventTimeMicros) {
        maxEventTimeMicros.forEach((slice, micros) -> microsBySlice.merge(slice, micros, Math::max));
    }

    /** Returns the value of {@code Report.source_time_micros}. */
    OptionalLong getMinimum(LogEpoch.Summary epoch) {
        return epoch.ranges().stream()
                .map(SliceRange::getSlice)
                .filter(slice -> !epoch.idleSlices().contains(slice))
                .mapToLong(slice -> microsBySlice.getOrDefault(slice, Long.MIN_VALUE))
                .min();
    }
}
