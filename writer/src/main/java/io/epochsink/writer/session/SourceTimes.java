package io.epochsink.writer.session;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.staging.SliceEventTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The event time and any unconfirmed jump of each slice, up to some epoch. */
final class SourceTimes {
    /** The values are never modified, so copies share them. */
    private final Map<Integer, SliceEventTime> timesBySlice = new HashMap<>();

    /** Returns a copy that holds only {@code slices}. */
    SourceTimes copySlices(List<Integer> slices) {
        SourceTimes copy = new SourceTimes();
        copy.addEpoch(slices, timesBySlice);
        return copy;
    }

    void addEpoch(List<Integer> slices, Map<Integer, SliceEventTime> eventTimes) {
        for (Integer slice : slices) {
            SliceEventTime time = eventTimes.get(slice);
            if (time != null) {
                timesBySlice.merge(slice, time, SliceEventTime::appendEpoch);
            }
        }
    }

    /** Returns the value of {@code Report.source_time_micros}. */
    OptionalLong getMinimum(LogEpoch.Summary epoch) {
        return epoch.ranges().stream()
                .map(SliceRange::getSlice)
                .filter(slice -> !epoch.idleSlices().contains(slice))
                .map(timesBySlice::get)
                .mapToLong(time -> time == null ? Long.MIN_VALUE : time.getMicros())
                .min();
    }
}
