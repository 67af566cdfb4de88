package io.epochsink.coordinator.job.epoch;

import com.google.common.collect.Comparators;
import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.EpochTimeline;
import io.epochsink.protocol.v1.JobStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Names the cause when records wait although no single step is overdue (P10). A job is caught up only by a saved epoch that
 * no limit has shortened, or by an idle probe that finds no record.
 */
public final class DelayMonitor {
    /** A status can be reused for this long, so it names a delay this much before the limit. */
    public static final Duration MAX_STATUS_AGE = Duration.ofSeconds(1);

    private static final Duration MAX_DELAY = Duration.ofSeconds(10);
    /** With a longer epoch interval, records may wait for that interval and this long. */
    private static final Duration MAX_SAVE_TIME = Duration.ofSeconds(5);

    private final JobContext context;
    private final long startNanos;
    private final boolean hasEarlierTerm;
    private long caughtUpNanos;
    private EpochLimits savedLimits = new EpochLimits();
    private boolean isIdle;
    /** Whether the job has run in an earlier term, and this term has not caught up yet. */
    private boolean hasUnknownDelay;

    private int roundCount;
    private String roundReason = "";

    DelayMonitor(JobContext context) {
        this.context = context;
        startNanos = context.loop.getNanoTime();
        caughtUpNanos = startNanos;
        hasEarlierTerm = context.getJob().getRound().getNumber() > 0;
        hasUnknownDelay = hasEarlierTerm;
    }

    public void recordRound(String reason) {
        roundCount++;
        roundReason = reason;
    }

    void recordSavedEpoch(PendingEpoch epoch) {
        savedLimits = epoch.limits;
        roundCount = 0;
        isIdle = false;
        if (savedLimits.isEmpty()) {
            caughtUpNanos = epoch.closedNanos;
            hasUnknownDelay = false;
        }
    }

    void recordIdleUntil(long nanos) {
        caughtUpNanos = nanos;
        isIdle = true;
    }

    /** {@code status} has its recent epochs, its source lag, and the blockers of the present phase. */
    public void populateStatus(JobStatus.Builder status) {
        Duration maxDelay = Comparators.max(
                        MAX_DELAY,
                        MAX_SAVE_TIME.plusMillis(context.getJob().getSpec().getEpochIntervalMs()))
                .minus(MAX_STATUS_AGE);
        Duration delay = context.loop.getElapsed(caughtUpNanos);
        if (delay.compareTo(maxDelay) >= 0) {
            if (roundCount > 1) {
                Blockers.appendBlocker(
                        status,
                        BlockerCause.ROUNDS.createBlocker(
                                "%d rounds have opened since the last saved epoch, the latest because %s"
                                        .formatted(roundCount, roundReason)));
            }
            savedLimits.populateStatus(status, delay);
            if (status.getBlockersCount() == 0) {
                Blockers.appendBlocker(
                        status,
                        describeSlowStep(status, "Records have waited for %d s, ".formatted(delay.toSeconds())));
            }
        } else if (status.getBlockersCount() == 0 && !isIdle) {
            findSourceDelay(status, maxDelay)
                    .map(text -> status.getSlowestSlice().isEmpty()
                            ? text
                            : text + "; the slowest slice is " + status.getSlowestSlice())
                    .ifPresent(text -> Blockers.appendBlocker(status, BlockerCause.SOURCE.createBlocker(text)));
        }
    }

    /** The source lag is replicated, so it also covers the time before this term. */
    private Optional<String> findSourceDelay(JobStatus.Builder status, Duration maxDelay) {
        if (status.getSourceLagMs() >= maxDelay.toMillis()) {
            return Optional.of("The job is %d s behind its source".formatted(status.getSourceLagMs() / 1_000));
        }
        if (hasUnknownDelay && !status.hasSavedThroughUnixMs()) {
            return Optional.of("The job has not caught up since this node took it");
        }
        // Without a saved-through time, the lag counts from the first close, which follows the discovery of slices.
        // An undiscovered slice can also have waited since an earlier term.
        boolean isSampleOverdue = status.hasSourceLagMs()
                && (hasEarlierTerm || context.loop.getElapsed(startNanos).compareTo(maxDelay) >= 0);
        long remainingOffsetCount =
                context.getJob().getCommitted().getCompleteness().getRemainingOffsetCount();
        // The age of the records that an input had when it was added is unknown.
        return !status.hasSavedThroughUnixMs() && (remainingOffsetCount > 0 || isSampleOverdue)
                ? Optional.of("The job has not caught up with its source yet")
                : Optional.empty();
    }

    private Blocker describeSlowStep(JobStatus.Builder status, String prefix) {
        if (roundCount > 0 || status.getRecentEpochsCount() == 0) {
            return BlockerCause.ROUNDS.createBlocker(prefix + "after a round that opened because " + roundReason);
        }
        EpochTimeline epoch = status.getRecentEpochs(status.getRecentEpochsCount() - 1);
        record Step(BlockerCause cause, String name, long micros) {}
        Step slowest = Collections.max(
                List.of(
                        new Step(
                                BlockerCause.MISSING_REPORTS,
                                "reports",
                                epoch.getReportedMicros() - epoch.getClosedMicros()),
                        new Step(
                                BlockerCause.OBJECT_STORAGE,
                                "manifest",
                                epoch.getWrittenMicros() - epoch.getReportedMicros()),
                        new Step(
                                BlockerCause.REPLICATED_LOG,
                                "PREPARED record",
                                epoch.getPreparedMicros() - epoch.getWrittenMicros()),
                        new Step(BlockerCause.CATALOG, "commit", epoch.getSavedMicros() - epoch.getPreparedMicros())),
                Comparator.comparingLong(Step::micros));
        return slowest.cause()
                .createBlocker(prefix
                        + "and the %s of epoch %d took %d ms"
                                .formatted(slowest.name(), epoch.getEpoch(), slowest.micros() / 1_000));
    }
}
