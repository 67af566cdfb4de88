package io.epochsink.harness.measure;

import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.WriterEvent;
import io.epochsink.harness.measure.EpochSteps.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Close to saved, and the part of it that is spent outside the catalog call. */
final class EpochLatencies {
    private final List<Sample> samples = new ArrayList<>();
    private final List<EpochSteps.Sample> stepSamples = new ArrayList<>();

    /** Both parts of the overhead are -1 if a call was in flight at the close. */
    private record Sample(long closeMicros, long totalMicros, long beforeCallMicros, long afterCallMicros) {}

    EpochLatencies(JobHistory job, RunTimes times) {
        NavigableMap<Long, Long> savedMicros = computeSavedTimes(job);
        NavigableMap<Long, Long> busyUntilMicros = computeBusyTimes(job.getCalls());
        Map<Long, Long> firstRequestMicros = computeFirstRequestTimes(job);
        for (CommittedEpoch epoch : job.getEpochs()) {
            long closeMicros = epoch.reports().stream()
                            .mapToLong(WriterEvent.Report::scheduledCloseMillis)
                            .filter(millis -> millis > 0)
                            .min()
                            .orElse(0)
                    * 1_000;
            if (!times.isMeasured(closeMicros)) {
                continue;
            }
            Map.Entry<Long, Long> saved = savedMicros.ceilingEntry(epoch.epoch());
            long savedAtMicros = saved == null ? times.endMicros() : saved.getValue();
            Map.Entry<Long, Long> busy = busyUntilMicros.floorEntry(closeMicros);
            boolean foundIdle = busy == null || busy.getValue() <= closeMicros;
            long requestMicros =
                    firstRequestMicros.getOrDefault(epoch.epoch(), epoch.call().receivedMicros());
            long lastReportMicros = epoch.reports().stream()
                    .mapToLong(WriterEvent::timeMicros)
                    .max()
                    .orElse(closeMicros);
            Map.of(
                            Step.LAST_REPORT_SENT,
                            lastReportMicros,
                            Step.FIRST_CALL_RECEIVED,
                            requestMicros,
                            Step.APPLIED,
                            epoch.call().appliedMicros(),
                            Step.LAST_WRITER_NOTIFIED,
                            savedAtMicros)
                    .forEach((step, micros) ->
                            stepSamples.add(new EpochSteps.Sample(step, closeMicros, micros - closeMicros)));
            samples.add(new Sample(
                    closeMicros,
                    Math.max(0, savedAtMicros - closeMicros),
                    foundIdle ? Math.max(0, requestMicros - closeMicros) : -1,
                    foundIdle ? Math.max(0, savedAtMicros - epoch.call().repliedMicros()) : -1));
        }
    }

    void recordSteps(EpochSteps steps) {
        stepSamples.forEach(steps::addSample);
    }

    void recordCloseToSaved(Histogram histogram) {
        samples.forEach(sample -> histogram.recordValue(sample.totalMicros()));
    }

    void recordOverheadBeforeCall(Histogram histogram) {
        samples.stream()
                .filter(sample -> sample.beforeCallMicros() >= 0)
                .forEach(sample -> histogram.recordValue(sample.beforeCallMicros()));
    }

    /** Records the overhead of the epochs that closed from {@code startMicros} up to {@code endMicros}. */
    void recordOverhead(Histogram histogram, long startMicros, long endMicros) {
        for (Sample sample : samples) {
            if (sample.beforeCallMicros() >= 0
                    && sample.closeMicros() >= startMicros
                    && sample.closeMicros() <= endMicros) {
                histogram.recordValue(sample.beforeCallMicros() + sample.afterCallMicros());
            }
        }
    }

    /** Returns by epoch when its last writer was told that it is saved, or a later round resumed after it if sooner. */
    private static NavigableMap<Long, Long> computeSavedTimes(JobHistory job) {
        NavigableMap<Long, Long> savedMicros = new TreeMap<>();
        long resumeEpoch = 0;
        for (WriterEvent event : job.getEvents()) {
            if (event instanceof WriterEvent.Saved saved && saved.epoch() >= resumeEpoch) {
                savedMicros.put(saved.epoch(), saved.timeMicros());
            } else if (event instanceof WriterEvent.Align align) {
                resumeEpoch = Math.max(resumeEpoch, align.resumeEpoch());
                savedMicros.putIfAbsent(align.resumeEpoch() - 1, align.timeMicros());
            }
        }
        return savedMicros;
    }

    /** Maps the receipt of each call to the last reply to any call received by then. */
    private static NavigableMap<Long, Long> computeBusyTimes(List<CommitCall> calls) {
        NavigableMap<Long, Long> busyUntilMicros = new TreeMap<>();
        long lastReplyMicros = 0;
        for (CommitCall call : calls) {
            if (call.repliedMicros() != CommitCall.NEVER) {
                lastReplyMicros = Math.max(lastReplyMicros, call.repliedMicros());
            }
            busyUntilMicros.put(call.receivedMicros(), lastReplyMicros);
        }
        return busyUntilMicros;
    }

    private static Map<Long, Long> computeFirstRequestTimes(JobHistory job) {
        Map<Long, Long> firstRequestMicros = new HashMap<>();
        for (CommitCall call : job.getCalls()) {
            for (CommitCall.Snapshot snapshot : call.snapshots()) {
                snapshot.findEpoch(job.getLoad().name())
                        .ifPresent(epoch -> firstRequestMicros.putIfAbsent(epoch, call.receivedMicros()));
            }
        }
        return firstRequestMicros;
    }
}
