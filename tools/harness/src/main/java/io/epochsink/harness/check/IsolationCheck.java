package io.epochsink.harness.check;

import io.epochsink.harness.history.InjectedFault;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.List;

/** P9: the events of every slice are committed in time, whatever the noisy job and its slice 0 do. */
public final class IsolationCheck {
    private IsolationCheck() {}

    /** {@code faults} excuse the noisy job until they end, and no other job. A {@code maxEventAge} of zero is no limit. */
    public static List<Violation> checkEventAges(RunHistory history, List<InjectedFault> faults, Duration maxEventAge) {
        if (maxEventAge.isZero()) {
            return List.of();
        }
        var violations = new Violations();
        for (JobHistory job : history.jobs()) {
            boolean isNoisy = job.getLoad().name().equals(JobLoad.NOISY_JOB);
            for (CommittedEpoch epoch : job.getEpochs()) {
                long[] startOffsets = job.getEndOffsets(epoch.epoch() - 1);
                for (int slice = isNoisy ? 1 : 0; slice < startOffsets.length; slice++) {
                    long waitMicros = computeWaitMicros(
                            job.getAvailableMicros(slice, startOffsets[slice]),
                            epoch.call().appliedMicros(),
                            isNoisy ? faults : List.of());
                    if (waitMicros > WallClock.toMicros(maxEventAge)) {
                        violations.addViolation(
                                Violation.Promise.P9,
                                job.getLoad().name(),
                                "at the commit of epoch %d, offset %d of slice %d had been waiting for %d ms; max_event_age is %d ms",
                                epoch.epoch(),
                                startOffsets[slice],
                                slice,
                                waitMicros / 1_000,
                                maxEventAge.toMillis());
                        break;
                    }
                }
            }
        }
        return violations.toList();
    }

    private static long computeWaitMicros(long availableMicros, long appliedMicros, List<InjectedFault> faults) {
        return appliedMicros
                - faults.stream()
                        .filter(fault -> fault.startMicros() < appliedMicros)
                        .mapToLong(InjectedFault::endMicros)
                        .reduce(availableMicros, Math::max);
    }
}
