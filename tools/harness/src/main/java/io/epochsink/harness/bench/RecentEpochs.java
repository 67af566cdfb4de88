package io.epochsink.harness.bench;

import io.epochsink.harness.measure.EpochSteps.Sample;
import io.epochsink.harness.measure.EpochSteps.Step;
import io.epochsink.protocol.v1.EpochTimeline;
import java.util.List;
import java.util.stream.Stream;

/** Figures of the last epochs of a run, from the jobs' status. No check uses them. */
public record RecentEpochs(double inlineBytesPerSecond, List<Sample> stepSamples) {
    static RecentEpochs fromTimelines(List<List<EpochTimeline>> timelinesByJob) {
        return new RecentEpochs(
                timelinesByJob.stream()
                        .mapToDouble(RecentEpochs::computeInlineBytesPerSecond)
                        .sum(),
                timelinesByJob.stream()
                        .flatMap(List::stream)
                        .flatMap(RecentEpochs::streamSamples)
                        .toList());
    }

    private static double computeInlineBytesPerSecond(List<EpochTimeline> epochs) {
        if (epochs.size() < 2) {
            return 0;
        }
        long elapsedMillis = epochs.get(epochs.size() - 1).getScheduledCloseUnixMs()
                - epochs.get(0).getScheduledCloseUnixMs();
        return epochs.stream().skip(1).mapToLong(EpochTimeline::getInlineBytes).sum()
                * 1e3
                / Math.max(1, elapsedMillis);
    }

    private static Stream<Sample> streamSamples(EpochTimeline epoch) {
        long closeMicros = epoch.getScheduledCloseUnixMs() * 1_000;
        return Stream.of(
                        new Sample(Step.LAST_REPORT_RECEIVED, closeMicros, epoch.getReportedMicros()),
                        new Sample(Step.METADATA_STORED, closeMicros, epoch.getWrittenMicros()),
                        new Sample(Step.PREPARED, closeMicros, epoch.getPreparedMicros()),
                        new Sample(Step.REQUEST_STARTED, closeMicros, epoch.getRequestStartedMicros()),
                        new Sample(Step.REQUEST_BUILT, closeMicros, epoch.getRequestBuiltMicros()),
                        new Sample(Step.LIST_STORED, closeMicros, epoch.getListStoredMicros()),
                        new Sample(Step.CALL_SENT, closeMicros, epoch.getCallSentMicros()),
                        new Sample(Step.SEEN_APPLIED, closeMicros, epoch.getSeenAppliedMicros()),
                        new Sample(Step.COMMITTED, closeMicros, epoch.getSavedMicros()))
                .filter(sample -> sample.elapsedMicros() != 0);
    }
}
