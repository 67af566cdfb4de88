package io.epochsink.harness.check;

import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.WriterEvent;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.scenario.Scenario;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The end offsets of a job's source over time. A producer delivers an event later than it is scheduled. */
final class SourceOffsets {
    private final JobLoad load;
    private final TreeMap<Long, WriterEvent.SourceEnds> endsByMicros = new TreeMap<>();

    SourceOffsets(JobHistory job) {
        this.load = job.getLoad();
        job.getEvents(WriterEvent.SourceEnds.class).forEach(ends -> endsByMicros.put(ends.timeMicros(), ends));
    }

    /** Returns, by slice, how many events the source is known to have had at {@code unixMicros}. */
    long[] getEndOffsets(long unixMicros) {
        long[] offsets = new long[load.getSliceCount()];
        Map.Entry<Long, WriterEvent.SourceEnds> entry = endsByMicros.floorEntry(unixMicros);
        if (load.source() == Scenario.Source.GENERATOR) {
            Arrays.setAll(offsets, slice -> load.model().countDueEvents(slice, unixMicros));
        } else if (entry != null) {
            WriterEvent.SourceEnds ends = entry.getValue();
            for (int index = 0; index < ends.slices().length; index++) {
                offsets[ends.slices()[index]] = ends.offsets()[index];
            }
        }
        return offsets;
    }
}
