package io.epochsink.harness.measure;

import io.epochsink.harness.history.InjectedFault;
import io.epochsink.harness.load.JobLoad;
import java.util.List;

/** For one job, the longest times for which a slice with waiting events saved none. */
public final class Stalls {
    /** A restarted process rejoins within this time, and the round that it causes belongs to its fault. */
    private static final long WINDOW_AFTER_FAULT_MICROS = 3_000_000;

    private final List<InjectedFault> faults;
    private final RunTimes times;
    private final long[] stallMicros;
    private final long[] catchUpMicros;
    private long maxStallMicros;

    public Stalls(JobLoad load, SliceProgress progress, List<InjectedFault> faults, RunTimes times) {
        this.faults = faults;
        this.times = times;
        this.stallMicros = new long[faults.size()];
        this.catchUpMicros = new long[faults.size()];
        for (int slice = 0; slice < load.getSliceCount(); slice++) {
            long previousMicros = 0;
            for (SliceProgress.Step step : progress.getSteps(slice)) {
                long arrivalMicros = load.model().getScheduledMicros(slice, step.startOffset());
                addWait(arrivalMicros, Math.max(previousMicros, arrivalMicros), step.timeMicros());
                previousMicros = step.timeMicros();
            }
        }
    }

    public long getStallMicros(int faultIndex) {
        return stallMicros[faultIndex];
    }

    /** Returns the time from the end of the fault until every event that had arrived by then was saved. */
    public long getCatchUpMicros(int faultIndex) {
        return catchUpMicros[faultIndex];
    }

    long getMaxStallMicros() {
        return maxStallMicros;
    }

    private void addWait(long oldestArrivalMicros, long startMicros, long savedMicros) {
        if (times.isMeasured(startMicros)) {
            maxStallMicros = Math.max(maxStallMicros, savedMicros - startMicros);
        }
        for (int index = 0; index < faults.size(); index++) {
            InjectedFault fault = faults.get(index);
            if (savedMicros >= fault.startMicros() && startMicros <= fault.endMicros() + WINDOW_AFTER_FAULT_MICROS) {
                stallMicros[index] = Math.max(stallMicros[index], savedMicros - startMicros);
            }
            if (oldestArrivalMicros <= fault.endMicros()) {
                catchUpMicros[index] = Math.max(catchUpMicros[index], savedMicros - fault.endMicros());
            }
        }
    }
}
