package io.epochsink.coordinator.job.epoch;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.SourceTypes;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SourceCoverage;
import io.epochsink.sources.options.SourceSpecs;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/** Derives the saved-through time and the source time of a checkpoint from its reports. See journal/saved-through.md. */
final class EpochTimes {
    /** Exceeds every time zone offset, because an event time column may hold local times. */
    private static final Duration MAX_TIME_LEAD = Duration.ofHours(15);

    private static final long NO_TIME = Long.MIN_VALUE;

    private final JobState job;
    private final Checkpoint previous;
    private final Collection<Report> reports;
    private final long closedUnixMillis;
    private final long inputDigest;

    /** {@code reports} has one report of each member. */
    EpochTimes(JobState job, Checkpoint previous, Collection<Report> reports, long closedUnixMillis) {
        this.job = job;
        this.reports = reports;
        this.closedUnixMillis = closedUnixMillis;
        inputDigest = SourceSpecs.computeInputDigest(job.getSpec());
        boolean hasOtherInput = previous.hasCompleteness()
                ? previous.getCompleteness().getInputDigest() != inputDigest
                : Jobs.hasPreviousInputTimes(job, previous);
        this.previous = hasOtherInput
                ? previous.toBuilder()
                        .clearCompleteness()
                        .clearSourceTimeMicros()
                        .build()
                : previous;
    }

    static boolean awaitsSavedThroughTime(Checkpoint checkpoint) {
        return checkpoint.hasCompleteness() && !checkpoint.getCompleteness().hasSavedThroughUnixMs();
    }

    /** Returns whether a built-in source has sampled no end since {@code previous}, for longer than a healthy one takes. */
    static boolean isSamplingStalled(JobSpec spec, Checkpoint previous, PreparedEpoch epoch) {
        Completeness completeness = epoch.getCheckpoint().getCompleteness();
        return SourceTypes.isBuiltIn(spec.getSource())
                && completeness.hasSavedThroughUnixMs()
                && completeness.getSavedThroughUnixMs()
                        == previous.getCompleteness().getSavedThroughUnixMs()
                && epoch.getClosedAtUnixMs() - completeness.getSavedThroughUnixMs()
                        >= Limits.MAX_END_SAMPLE_AGE.toMillis();
    }

    void setTimes(Checkpoint.Builder checkpoint) {
        long sourceMicros;
        // A round can report before an application has supplied end offsets again. Both times then stay.
        if (previous.hasCompleteness() || reports.stream().anyMatch(Report::hasCoverage)) {
            checkpoint.setCompleteness(computeCompleteness());
            sourceMicros = computeLimitedSourceTime(checkpoint.getCompleteness());
        } else {
            sourceMicros = Math.max(getPreviousSourceTime(), getReportedSourceTime());
        }
        if (sourceMicros != NO_TIME) {
            checkpoint.setSourceTimeMicros(sourceMicros);
        }
    }

    private Completeness computeCompleteness() {
        Completeness earlier = previous.getCompleteness();
        Completeness.Builder result = Completeness.newBuilder()
                .setInputDigest(inputDigest)
                .setFirstCloseUnixMs(previous.hasCompleteness() ? earlier.getFirstCloseUnixMs() : closedUnixMillis)
                .setIsIdle(!job.getSpec().getEventTimeColumn().isEmpty()
                        && reports.stream().noneMatch(Report::hasSourceTimeMicros));
        long coveredMillis = Long.MAX_VALUE;
        for (Report report : reports) {
            SourceCoverage coverage = report.getCoverage();
            long millis = coverage.hasCoveredUnixMs() ? coverage.getCoveredUnixMs() : NO_TIME;
            if (report.getRangesCount() > 0 && millis < coveredMillis) {
                coveredMillis = millis;
                result.setSlowestSlice(
                        report.hasCoverage()
                                ? coverage.getSlowestSlice()
                                : report.getRanges(0).getSlice());
            }
            result.setRemainingOffsetCount(
                    LongMath.saturatedAdd(result.getRemainingOffsetCount(), coverage.getRemainingOffsetCount()));
        }
        long listedMillis = getListedMillis();
        if (listedMillis < coveredMillis) {
            result.clearSlowestSlice();
        }
        // The close limits the effect of a writer's clock that is ahead.
        long savedThroughMillis = Longs.min(coveredMillis, listedMillis, closedUnixMillis);
        if (discardFutureTime(getSavedThroughMicros(earlier)) != NO_TIME) {
            savedThroughMillis = Math.max(savedThroughMillis, earlier.getSavedThroughUnixMs());
        }
        return (savedThroughMillis == NO_TIME ? result : result.setSavedThroughUnixMs(savedThroughMillis)).build();
    }

    /** Returns the latest time at which the source had only the slices of this epoch. */
    private long getListedMillis() {
        if (job.getSpec().getFixedSliceCount() > 0) {
            return Long.MAX_VALUE;
        }
        return reports.stream()
                .map(Report::getCoverage)
                .filter(SourceCoverage::hasListedUnixMs)
                .mapToLong(SourceCoverage::getListedUnixMs)
                .max()
                .orElse(NO_TIME);
    }

    private long computeLimitedSourceTime(Completeness completeness) {
        if (!completeness.hasSavedThroughUnixMs()) {
            // A time from epochs without end offsets stays, unless an update may have added input since.
            return Jobs.getSliceCount(job) == previous.getEndOffsetsCount() ? getPreviousSourceTime() : NO_TIME;
        }
        long savedThroughMicros = getSavedThroughMicros(completeness);
        long candidateMicros = completeness.getIsIdle() && job.getSpec().getAdvanceWhenIdle()
                ? savedThroughMicros
                        - TimeUnit.MILLISECONDS.toMicros(
                                Integer.toUnsignedLong(job.getSpec().getIdleSliceTimeoutMs()))
                : computeListedSourceTime();
        return Math.min(savedThroughMicros, Math.max(getPreviousSourceTime(), candidateMicros));
    }

    /**
     * Returns the reported source time as of the last listing. A slice that has appeared since can have earlier events,
     * and the saved-through time does not limit event times that trail the clock.
     */
    private long computeListedSourceTime() {
        long reportedMicros = getReportedSourceTime();
        if (reportedMicros == NO_TIME || reports.stream().noneMatch(Report::hasCoverage)) {
            return reportedMicros;
        }
        long listedMillis = Math.min(getListedMillis(), closedUnixMillis);
        if (listedMillis < 0) {
            return NO_TIME;
        }
        long coveredMillis = reports.stream()
                .filter(report -> report.getCoverage().hasCoveredUnixMs())
                .mapToLong(report -> report.getCoverage().getCoveredUnixMs())
                .reduce(closedUnixMillis, Math::min);
        long unlistedMillis = LongMath.saturatedSubtract(coveredMillis, listedMillis);
        return unlistedMillis < Limits.MAX_END_SAMPLE_AGE.toMillis()
                ? reportedMicros
                : LongMath.saturatedSubtract(reportedMicros, TimeUnit.MILLISECONDS.toMicros(unlistedMillis));
    }

    private long getPreviousSourceTime() {
        return previous.hasSourceTimeMicros() ? discardFutureTime(previous.getSourceTimeMicros()) : NO_TIME;
    }

    private long getReportedSourceTime() {
        return discardFutureTime(reports.stream()
                .filter(Report::hasSourceTimeMicros)
                .mapToLong(Report::getSourceTimeMicros)
                .min()
                .orElse(NO_TIME));
    }

    /** Neither time moves back, except from the future, where version 0.1.0 or a wrong clock can have put it. */
    private long discardFutureTime(long micros) {
        return micros <= TimeUnit.MILLISECONDS.toMicros(closedUnixMillis + MAX_TIME_LEAD.toMillis()) ? micros : NO_TIME;
    }

    private static long getSavedThroughMicros(Completeness completeness) {
        return completeness.hasSavedThroughUnixMs()
                ? TimeUnit.MILLISECONDS.toMicros(completeness.getSavedThroughUnixMs())
                : NO_TIME;
    }
}
