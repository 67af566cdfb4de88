package io.epochsink.coordinator.job.epoch;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.SourceTypes;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.CompletenessOrBuilder;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PendingSourceTime;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SourceCoverage;
import io.epochsink.sources.options.SourceSpecs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Derives the saved-through time and the source time of a checkpoint from its reports. See journal/saved-through.md. */
final class EpochTimes {
    /** Exceeds every time zone offset, because an event time column may hold local times. */
    private static final Duration MAX_TIME_LEAD = Duration.ofHours(15);

    private static final long NO_TIME = Long.MIN_VALUE;
    /** Bounds the size of a checkpoint. Beyond it, the source time advances in larger steps. */
    private static final int MAX_PENDING_TIME_COUNT = 8;

    private final JobState job;
    private final Checkpoint previous;
    private final Collection<Report> reports;
    private final long closedUnixMillis;
    private final long reportedUnixMillis;
    private final long inputDigest;

    /** {@code reports} has one report of each member, and all had arrived by {@code reportedUnixMillis}. */
    EpochTimes(
            JobState job,
            Checkpoint previous,
            Collection<Report> reports,
            long closedUnixMillis,
            long reportedUnixMillis) {
        this.job = job;
        this.reports = reports;
        this.closedUnixMillis = closedUnixMillis;
        this.reportedUnixMillis = reportedUnixMillis;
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

    /** Only a built-in source is known to list its slices again soon. */
    static boolean awaitsListing(JobSpec spec, Checkpoint checkpoint) {
        return SourceTypes.isBuiltIn(spec.getSource())
                && checkpoint.getCompleteness().getPendingSourceTimesCount() > 0;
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
            Completeness.Builder completeness = computeCompleteness();
            sourceMicros = advanceSourceTime(completeness);
            checkpoint.setCompleteness(completeness);
        } else {
            sourceMicros = Math.max(getPreviousSourceTime(), getReportedSourceTime());
        }
        if (sourceMicros != NO_TIME) {
            checkpoint.setSourceTimeMicros(sourceMicros);
        }
    }

    private Completeness.Builder computeCompleteness() {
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
        long listedMillis = getListedMillis(SourceCoverage::getListedUnixMs);
        if (listedMillis < coveredMillis) {
            result.clearSlowestSlice();
        }
        // The close limits the effect of a writer's clock that is ahead.
        long savedThroughMillis = Longs.min(coveredMillis, listedMillis, closedUnixMillis);
        if (discardFutureTime(getSavedThroughMicros(earlier)) != NO_TIME) {
            savedThroughMillis = Math.max(savedThroughMillis, earlier.getSavedThroughUnixMs());
        }
        return savedThroughMillis == NO_TIME ? result : result.setSavedThroughUnixMs(savedThroughMillis);
    }

    /** Returns the latest time at which the source had only the slices of this epoch. */
    private long getListedMillis(ToLongFunction<SourceCoverage> selectTime) {
        if (job.getSpec().getFixedSliceCount() > 0) {
            return Long.MAX_VALUE;
        }
        return reports.stream()
                .map(Report::getCoverage)
                .filter(SourceCoverage::hasListedUnixMs)
                .mapToLong(selectTime)
                .max()
                .orElse(NO_TIME);
    }

    /**
     * Returns the source time, and adds to {@code completeness} the reported times that stay pending. A slice that no
     * listing has found can have earlier events, as can an empty input, so a time counts only with a listing without
     * either that started after its report.
     */
    private long advanceSourceTime(Completeness.Builder completeness) {
        List<PendingSourceTime> pendingTimes = listPendingTimes();
        if (!completeness.hasSavedThroughUnixMs()) {
            completeness.addAllPendingSourceTimes(pendingTimes);
            // A time from epochs without end offsets stays, unless an update may have added input since.
            return Jobs.getSliceCount(job) == previous.getEndOffsetsCount() ? getPreviousSourceTime() : NO_TIME;
        }
        long savedThroughMicros = getSavedThroughMicros(completeness);
        long sourceMicros = getPreviousSourceTime();
        long withoutEmptyInputMillis =
                getListedMillis(coverage -> coverage.getListedUnixMs() - coverage.getEmptyInputAgeMs());
        if (completeness.getIsIdle() && job.getSpec().getAdvanceWhenIdle() && withoutEmptyInputMillis > 0) {
            long timeoutMillis = Integer.toUnsignedLong(job.getSpec().getIdleSliceTimeoutMs());
            long idleMicros = Math.min(savedThroughMicros, TimeUnit.MILLISECONDS.toMicros(withoutEmptyInputMillis));
            sourceMicros = Math.max(sourceMicros, idleMicros - TimeUnit.MILLISECONDS.toMicros(timeoutMillis));
        }
        // A slice whose time is unknown can be one that the listing has just found.
        boolean hasUnknownTime = !completeness.getIsIdle() && getReportedSourceTime() == NO_TIME;
        long listedMillis = hasUnknownTime ? NO_TIME : withoutEmptyInputMillis;
        for (PendingSourceTime time : pendingTimes) {
            if (listedMillis > time.getReportedUnixMs() + Limits.MAX_WRITER_CLOCK_LEAD.toMillis()) {
                sourceMicros = Math.max(sourceMicros, time.getSourceTimeMicros());
            } else if (time.getSourceTimeMicros() > sourceMicros) {
                completeness.addPendingSourceTimes(time);
            }
        }
        return Math.min(savedThroughMicros, sourceMicros);
    }

    /**
     * Returns the pending times of earlier epochs and the time of this one, in increasing order. None exceeds the time of
     * this epoch, which also covers the slices that were added since.
     */
    private List<PendingSourceTime> listPendingTimes() {
        long reportedMicros = getReportedSourceTime();
        List<PendingSourceTime> times = new ArrayList<>();
        long firstReportedMillis = reportedUnixMillis;
        for (PendingSourceTime time : previous.getCompleteness().getPendingSourceTimesList()) {
            // The clock can have stepped back, or be that of another node.
            long millis = Math.min(time.getReportedUnixMs(), reportedUnixMillis);
            if (reportedMicros == NO_TIME || time.getSourceTimeMicros() < reportedMicros) {
                times.add(time.toBuilder().setReportedUnixMs(millis).build());
            } else {
                firstReportedMillis = Math.min(firstReportedMillis, millis);
            }
        }
        if (reportedMicros != NO_TIME) {
            if (times.size() == MAX_PENDING_TIME_COUNT) {
                times.remove(times.size() - 1);
            }
            times.add(PendingSourceTime.newBuilder()
                    .setSourceTimeMicros(reportedMicros)
                    .setReportedUnixMs(firstReportedMillis)
                    .build());
        }
        return times;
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

    private static long getSavedThroughMicros(CompletenessOrBuilder completeness) {
        return completeness.hasSavedThroughUnixMs()
                ? TimeUnit.MILLISECONDS.toMicros(completeness.getSavedThroughUnixMs())
                : NO_TIME;
    }
}
