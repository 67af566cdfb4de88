package io.epochsink.coordinator.job.context;

import com.google.common.collect.EvictingQueue;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.EpochTimeline;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalSummary;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundSummary;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a job's rounds, refusals and saved epochs, passes them to the observer, and keeps the recent ones. */
public final class JobHistory {
    private static final Logger LOG = LoggerFactory.getLogger(JobHistory.class);
    /** A storm of thousands of refusals must not make logging the bottleneck of the round. */
    private static final int MAX_REFUSAL_LINES_PER_SECOND = 10;

    private static final long LATE_PREPARE_MICROS = 1_000_000;

    private final String job;
    private final EventLoop loop;
    private final JobObserver observer;
    private final Queue<RoundSummary.Builder> rounds = EvictingQueue.create(20);
    private final Queue<RefusalSummary> refusals = EvictingQueue.create(20);
    private final Queue<EpochTimeline> epochs = EvictingQueue.create(120);
    private Map<String, String> processesByWriterId = Map.of();
    private long refusalSecondNanos;
    private int refusalCountInSecond;
    private long lastSavedCloseNanos;
    /** Every record that a writer had read by this time is saved. */
    private long caughtUpNanos;

    /** Whether {@link #lastSavedCloseNanos} lacks the idle probes of an earlier owner, which are not replicated. */
    private boolean mayLackIdleProbes;

    JobHistory(JobState state, EventLoop loop, JobObserver observer) {
        job = state.getSpec().getName();
        this.loop = loop;
        this.observer = observer;
        refusalSecondNanos = loop.getNanoTime();
        long nowMillis = loop.getUnixMillis();
        long ageMillis = Math.max(0, nowMillis - estimateSavedCloseMillis(state).orElse(nowMillis));
        lastSavedCloseNanos = loop.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
        caughtUpNanos = lastSavedCloseNanos;
        mayLackIdleProbes = state.getSpec().getIdleEpochIntervalMs() > 0 && state.getPreparedCount() == 0;
    }

    /** Lets a stall that began on an earlier owner keep its duration. */
    public static OptionalLong estimateSavedCloseMillis(JobState state) {
        if (state.getPreparedCount() > 0) {
            return OptionalLong.of(
                    state.getPrepared(0).getClosedAtUnixMs() - state.getSpec().getEpochIntervalMs());
        }
        Completeness completeness = state.getCommitted().getCompleteness();
        long millis = Math.max(completeness.getSavedThroughUnixMs(), state.getUnsavedSinceUnixMs());
        return completeness.hasSavedThroughUnixMs() || millis > 0 ? OptionalLong.of(millis) : OptionalLong.empty();
    }

    /** Returns the round's entry, which its alignment completes and passes to {@link #recordAlignment}. */
    public RoundSummary.Builder recordOpening(RoundId round, String reason) {
        LOG.info("Job {}: round {} of term {} opens: {}", job, round.getNumber(), round.getTerm(), reason);
        RoundSummary.Builder summary =
                RoundSummary.newBuilder().setRound(round).setReason(reason).setOpenedUnixMs(loop.getUnixMillis());
        rounds.add(summary);
        observer.onRoundOpened(job);
        return summary;
    }

    /** Returns the description of the process of a member of this owner's last aligned round. */
    public Optional<String> findProcess(String writerId) {
        return Optional.ofNullable(processesByWriterId.get(writerId));
    }

    public void recordAlignment(RoundSummary.Builder summary, Map<String, String> processesByWriterId) {
        this.processesByWriterId = processesByWriterId;
        summary.setAlignedUnixMs(loop.getUnixMillis());
        LOG.info(
                "Job {}: round {} aligned {} writers at epoch {}, {} ms after it opened and {} ms after the last Join;"
                        + " {} slices moved",
                job,
                summary.getRound().getNumber(),
                summary.getMemberCount(),
                summary.getResumeEpoch(),
                summary.getAlignedUnixMs() - summary.getOpenedUnixMs(),
                summary.getAlignedUnixMs() - summary.getLastJoinUnixMs(),
                summary.getMovedSliceCount());
        observer.onRoundAligned(job, summary.build());
    }

    void recordRefusal(Refusal refusal) {
        String code = refusal.getCode().name().replace("REFUSAL_CODE_", "").toLowerCase(Locale.ROOT);
        refusals.add(RefusalSummary.newBuilder()
                .setUnixMs(loop.getUnixMillis())
                .setWriterId(refusal.getWriterId())
                .setCode(code)
                .setReason(refusal.getReason())
                .build());
        observer.onRefusal(job, refusal.getCode());
        if (loop.getElapsed(refusalSecondNanos).toSeconds() > 0) {
            refusalSecondNanos = loop.getNanoTime();
            refusalCountInSecond = 0;
        }
        refusalCountInSecond++;
        if (refusalCountInSecond <= MAX_REFUSAL_LINES_PER_SECOND) {
            LOG.info("Job {}: refused writer {} ({}): {}", job, refusal.getWriterId(), code, refusal.getReason());
        } else if (refusalCountInSecond == MAX_REFUSAL_LINES_PER_SECOND + 1) {
            LOG.info("Job {}: further refusals in this second are counted in the metrics only", job);
        }
    }

    /** Records that no member had an unsaved record at {@code nanos}. */
    public void recordIdleUntil(long nanos) {
        lastSavedCloseNanos = nanos;
        caughtUpNanos = nanos;
    }

    /**
     * Takes a saved epoch. If a limit has shortened it, records from before its close can remain in the writers' logs, and only
     * the saved-through time of {@code completeness} bounds their age.
     */
    public void recordSavedRecords(long closedNanos, boolean isShortened, Completeness completeness) {
        if (!isShortened) {
            caughtUpNanos = closedNanos;
        } else if (completeness.hasSavedThroughUnixMs()) {
            long ageMillis = Math.max(0, loop.getUnixMillis() - completeness.getSavedThroughUnixMs());
            long savedThroughNanos = loop.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
            caughtUpNanos = savedThroughNanos - caughtUpNanos > 0 ? savedThroughNanos : caughtUpNanos;
        }
    }

    public void recordSavedEpoch(EpochTimeline.Builder epoch, long closedNanos, String lastReporter) {
        if (mayLackIdleProbes && epoch.getRowCount() == 0) {
            lastSavedCloseNanos = closedNanos;
        }
        mayLackIdleProbes = false;
        EpochTimeline timeline = epoch.setFreshnessMs(
                        loop.getElapsed(lastSavedCloseNanos).toMillis())
                .build();
        lastSavedCloseNanos = closedNanos;
        epochs.add(timeline);
        if (timeline.getPreparedMicros() - timeline.getClosedMicros() >= LATE_PREPARE_MICROS) {
            LOG.info(
                    "Job {}: epoch {} was late. Its last report, from {}, took {} ms, its metadata {} ms more, and the log {} ms",
                    job,
                    epoch.getEpoch(),
                    lastReporter,
                    (timeline.getReportedMicros() - timeline.getClosedMicros()) / 1_000,
                    (timeline.getWrittenMicros() - timeline.getReportedMicros()) / 1_000,
                    (timeline.getPreparedMicros() - timeline.getWrittenMicros()) / 1_000);
        }
        observer.onEpochSaved(job, timeline);
    }

    public void populateStatus(JobStatus.Builder status) {
        status.setFreshnessMs(getFreshness().toMillis())
                .addAllRecentRefusals(refusals)
                .addAllRecentEpochs(epochs);
        rounds.forEach(status::addRecentRounds);
    }

    public long getUnsavedSinceUnixMillis() {
        return loop.getUnixMillis() - getFreshness().toMillis();
    }

    private Duration getFreshness() {
        return loop.getElapsed(caughtUpNanos);
    }
}
