package io.epochsink.writer.session;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.WriterAssignment;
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

    /** Returns a copy that holds the slices of {@code assignment}, including those that another writer has begun. */
    SourceTimes copyForRound(Align align, WriterAssignment assignment) {
        SourceTimes copy = copySlices(assignment.getSlicesList());
        for (int index = 0; index < assignment.getSlicesCount(); index++) {
            int slice = assignment.getSlices(index);
            long startOffset =
                    slice < align.getSlicesCount() ? align.getSlices(slice).getStartOffset() : 0;
            if (assignment.getResumeOffsets(index) > startOffset) {
                copy.timesBySlice.putIfAbsent(slice, SliceEventTime.createResumed());
            }
        }
        return copy;
    }

    /** Returns the state after a reset of the source time, in which each of these slices counts as new. */
    SourceTimes createReset() {
        SourceTimes reset = new SourceTimes();
        timesBySlice.keySet().forEach(slice -> reset.timesBySlice.put(slice, new SliceEventTime()));
        return reset;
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
