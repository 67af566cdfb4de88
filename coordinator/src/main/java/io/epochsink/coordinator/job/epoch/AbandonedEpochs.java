package io.epochsink.coordinator.job.epoch;

import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores which ledger entries after the last prepared epoch can never be prepared. Without that record, the audit cannot tell
 * them from entries whose commit a restore of the catalog has removed. See journal/bug-paused-job-is-not-verified.md.
 */
public final class AbandonedEpochs {
    private static final Logger LOG = LoggerFactory.getLogger(AbandonedEpochs.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
    private static final int MAX_ATTEMPT_COUNT = 1_000;

    private final JobContext context;
    /** The close time, in Unix milliseconds, of each round's attempt at {@link #epoch} whose write has started. */
    private final Map<RoundId, Long> closeTimesByRound = new LinkedHashMap<>();

    /** The previous owner's last round, and the epoch that it may have stored. */
    private final RoundId previousRound;

    private final long previousEpoch;
    private boolean needsPreviousAttempts;
    private long nodeStartUnixMillis;
    private long epoch;
    private List<Long> storedCloseTimes = List.of();
    private boolean isInFlight;
    private long retryNanos;

    AbandonedEpochs(JobContext context) {
        this.context = context;
        retryNanos = context.loop.getNanoTime();
        previousRound = context.getJob().getRound();
        previousEpoch = Jobs.getLastPrepared(context.getJob()).getEpoch() + 1;
    }

    /**
     * Also records the previous owner's attempts that closed after {@code startUnixMillis}, the start of this node. An earlier
     * one can have been saved after the backup from which the replicated state was restored.
     */
    public void includePreviousOwner(long startUnixMillis) {
        nodeStartUnixMillis = startUnixMillis;
        needsPreviousAttempts = previousRound.getNumber() > 0
                && previousRound.getTerm() < context.getJob().getOwner().getTerm();
        if (needsPreviousAttempts) {
            startDueUpload();
        }
    }

    void recordAttempt(RoundId round, long attemptedEpoch, long closedAtUnixMillis) {
        if (attemptedEpoch != epoch) {
            epoch = attemptedEpoch;
            closeTimesByRound.clear();
        }
        if (closeTimesByRound.size() < MAX_ATTEMPT_COUNT) {
            closeTimesByRound.put(round, closedAtUnixMillis);
        }
    }

    /** The replicated log prepares an epoch only while its round is assigned, so the end of a round in the state is the proof. */
    public void startDueUpload() {
        JobState job = context.getJob();
        needsPreviousAttempts &= Jobs.getLastPrepared(job).getEpoch() + 1 == previousEpoch;
        if (needsPreviousAttempts && !Jobs.isRunnable(job)) {
            startDueListing(job);
            return;
        }
        if (Jobs.getLastPrepared(job).getEpoch() >= epoch) {
            closeTimesByRound.clear();
            return;
        }
        List<Long> closeTimes = closeTimesByRound.entrySet().stream()
                .filter(attempt -> !Jobs.isInRound(job, attempt.getKey(), RoundStatus.ROUND_STATUS_ASSIGNED))
                .map(Map.Entry::getValue)
                .toList();
        if (closeTimes.isEmpty()
                || closeTimes.equals(storedCloseTimes)
                || isInFlight
                || !context.alarm.checkOrArmDeadline(retryNanos)) {
            return;
        }
        isInFlight = true;
        context.loop.whenComplete(
                context.environment.warehouse().recordAbandonedEpoch(job, epoch, closeTimes),
                unused -> {
                    storedCloseTimes = closeTimes;
                    finishCall(Duration.ZERO);
                },
                error -> {
                    LOG.debug("Job {}: cannot record an abandoned epoch: {}", context.name, error.toString());
                    finishCall(RETRY_DELAY);
                });
    }

    /** A job that runs needs none, because its next epoch supersedes those attempts. */
    private void startDueListing(JobState job) {
        if (isInFlight || !context.alarm.checkOrArmDeadline(retryNanos)) {
            return;
        }
        isInFlight = true;
        context.loop.whenComplete(
                context.environment.warehouse().listCloseTimes(job, previousRound, previousEpoch),
                closeTimes -> {
                    closeTimes.stream()
                            .filter(closeTime -> closeTime > nodeStartUnixMillis && epoch <= previousEpoch)
                            .forEach(closeTime -> recordAttempt(previousRound, previousEpoch, closeTime));
                    needsPreviousAttempts = false;
                    finishCall(Duration.ZERO);
                },
                error -> {
                    LOG.debug(
                            "Job {}: cannot list the attempts at epoch {}: {}",
                            context.name,
                            previousEpoch,
                            error.toString());
                    finishCall(RETRY_DELAY);
                });
    }

    private void finishCall(Duration delay) {
        isInFlight = false;
        retryNanos = context.loop.getNanoTime() + delay.toNanos();
        context.alarm.wakeNow();
    }
}
