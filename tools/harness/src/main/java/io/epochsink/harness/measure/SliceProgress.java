package io.epochsink.harness.measure;

import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.WriterEvent;
import java.util.ArrayList;
import java.util.List;

/** When the events of each slice of a job were first reported saved to a writer. An Align is no such report. */
public final class SliceProgress {
    private final List<List<Step>> stepsBySlice = new ArrayList<>();

    /** At {@code timeMicros}, the events from {@code startOffset} up to {@code endOffset} became saved. */
    record Step(long timeMicros, long startOffset, long endOffset) {}

    public SliceProgress(int sliceCount) {
        for (int slice = 0; slice < sliceCount; slice++) {
            stepsBySlice.add(new ArrayList<>());
        }
    }

    /** Events that were never saved count as saved at {@code endMicros}. */
    SliceProgress(JobHistory job, long endMicros) {
        this(job.getLoad().getSliceCount());
        for (WriterEvent event : job.getEvents()) {
            if (event instanceof WriterEvent.Saved saved) {
                addSteps(saved.timeMicros(), saved.slices(), saved.endOffsets());
            }
        }
        for (int slice = 0; slice < stepsBySlice.size(); slice++) {
            addStep(endMicros, slice, job.getLoad().countEvents(slice));
        }
    }

    List<Step> getSteps(int slice) {
        return stepsBySlice.get(slice);
    }

    private void addSteps(long timeMicros, int[] slices, long[] endOffsets) {
        for (int index = 0; index < slices.length; index++) {
            addStep(timeMicros, slices[index], endOffsets[index]);
        }
    }

    /** Steps of one slice must be added in order of time. */
    public void addStep(long timeMicros, int slice, long endOffset) {
        List<Step> steps = stepsBySlice.get(slice);
        long savedOffset = steps.isEmpty() ? 0 : steps.get(steps.size() - 1).endOffset();
        if (endOffset > savedOffset) {
            steps.add(new Step(timeMicros, savedOffset, endOffset));
        }
    }
}
