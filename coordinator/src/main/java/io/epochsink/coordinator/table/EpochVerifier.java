package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.Locations;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.StagedFileAge;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an old or retried epoch out of a request until its staged files are known to exist, and has an expired one staged again.
 *
 * <p>After an outage every job needs the check. Each is committed soon after its own has ended, so no job waits long
 * for another's files. A result serves the calls up to the first that ends, so the request that ends an outage has a check of its own.
 */
final class EpochVerifier {
    private static final int MAX_CONCURRENT_CHECKS = 128;
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(100), Duration.ofSeconds(1));

    /** How long a request waits for all its checks, before it goes without the jobs whose checks are slow. */
    private static final Duration BATCH_TIMEOUT = Duration.ofMillis(500);

    private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(5);

    private final class Check {
        final CallSlot calls;
        final long startNanos = context.loop.getNanoTime();

        @Nullable
        Long passedNanos;

        Check(String job) {
            calls = new CallSlot(context.createPlannerContext(), "check the staged files of job " + job, BACKOFF);
        }
    }

    private record Expiry(PreparedEpoch epoch, long nanos) {}

    private final CommitContext context;
    /** Takes epochs that must be staged again, and the reason. */
    private final BiConsumer<CommitIntent.JobEpochs, String> onUnusableEpochs;

    private final Map<String, Expiry> expiriesByJobUuid = new HashMap<>();
    private final Map<CommitIntent.JobEpochs, Check> checks = new LinkedHashMap<>();

    /** The epochs whose call has failed. They are checked whatever their age. */
    private final Set<CommitIntent.JobEpochs> retriedJobs = new HashSet<>();

    /** Their files are checked whatever their age, because they vanish if a lost mount returns. */
    private Set<String> fileSystemJobs = Set.of();

    private List<JobState> jobStates = List.of();

    EpochVerifier(CommitContext context, BiConsumer<CommitIntent.JobEpochs, String> onUnusableEpochs) {
        this.context = context;
        this.onUnusableEpochs = onUnusableEpochs;
    }

    void setJobs(List<JobState> jobs) {
        jobStates = jobs;
        fileSystemJobs = jobs.stream()
                .filter(job -> Locations.isOnFileSystem(job.getLayout().getDataLocation()))
                .map(job -> job.getSpec().getName())
                .collect(Collectors.toSet());
    }

    /** Starts the checks that {@code jobs} need, and returns those that a request may hold now. If none, the alarm runs again. */
    List<CommitIntent.JobEpochs> selectVerified(TableView base, List<CommitIntent.JobEpochs> jobs) {
        if (!checks.isEmpty() || !retriedJobs.isEmpty()) {
            Set<CommitIntent.JobEpochs> current = new HashSet<>(jobs);
            checks.keySet().retainAll(current);
            retriedJobs.retainAll(current);
        }
        long inFlightCount = checks.values().stream()
                .filter(check -> check.calls.isInFlight())
                .count();
        checks.values()
                .removeIf(check -> check.passedNanos != null
                        && context.loop.getElapsed(check.passedNanos).compareTo(MAX_RESULT_AGE) >= 0);
        List<CommitIntent.JobEpochs> verified = new ArrayList<>();
        boolean isBatchComplete = true;
        for (CommitIntent.JobEpochs job : jobs) {
            if (checkExpired(job)) {
                onUnusableEpochs.accept(job, "staged files are older than " + StagedFileAge.MAX_UNCOMMITTED_AGE);
                context.alarm.wakeNow();
                continue;
            }
            Check check = (!retriedJobs.isEmpty() && retriedJobs.contains(job))
                            || fileSystemJobs.contains(job.job())
                            || job.epochs().stream()
                                    .anyMatch(epoch -> StagedFileAge.needsCheck(
                                            epoch.getClosedAtUnixMs(), context.loop.getUnixMillis()))
                    ? checks.computeIfAbsent(job, unused -> new Check(job.job()))
                    : null;
            if (check == null || check.passedNanos != null) {
                verified.add(job);
            } else {
                if (inFlightCount < MAX_CONCURRENT_CHECKS && check.calls.isFree()) {
                    startCheck(base, job, check);
                    inFlightCount++;
                }
                isBatchComplete &= context.alarm.checkOrArmTimeout(check.startNanos, BATCH_TIMEOUT);
            }
        }
        return isBatchComplete ? verified : List.of();
    }

    void onCallEnded(List<CommitIntent> intents, CallOutcome outcome) {
        for (CommitIntent intent : intents) {
            if (intent instanceof CommitIntent.Epochs epochs) {
                if (outcome instanceof CallOutcome.Failed || outcome instanceof CallOutcome.Throttled) {
                    retriedJobs.addAll(epochs.jobs());
                }
                if (!checks.isEmpty()) {
                    epochs.jobs()
                            .forEach(job -> checks.computeIfPresent(
                                    job, (key, check) -> check.passedNanos == null ? check : null));
                }
            }
        }
    }

    /** Returns why the check of one of {@code jobs} fails; empty if none does. */
    String getError(Set<String> jobs) {
        return checks.entrySet().stream()
                .filter(check -> jobs.contains(check.getKey().job()))
                .map(check -> check.getValue().calls.getError())
                .filter(error -> !error.isEmpty())
                .findFirst()
                .orElse("");
    }

    /**
     * One epoch of a job expires in each {@code MAX_UNCOMMITTED_AGE} at most, so that a wrong clock cannot keep it from saving.
     * None does without a running round, since its files may then be the only copy of its records.
     */
    private boolean checkExpired(CommitIntent.JobEpochs job) {
        PreparedEpoch first = job.epochs().get(0);
        if (!StagedFileAge.isExpired(first.getClosedAtUnixMs(), context.loop.getUnixMillis())
                || jobStates.stream()
                        .noneMatch(state -> state.getUuid().equals(job.jobUuid())
                                && state.getRoundStatus() == RoundStatus.ROUND_STATUS_ASSIGNED)) {
            return false;
        }
        expiriesByJobUuid
                .values()
                .removeIf(expiry ->
                        context.loop.getElapsed(expiry.nanos()).compareTo(StagedFileAge.MAX_UNCOMMITTED_AGE) >= 0);
        return expiriesByJobUuid
                .computeIfAbsent(job.jobUuid(), unused -> new Expiry(first, context.loop.getNanoTime()))
                .epoch()
                .equals(first);
    }

    private void startCheck(TableView base, CommitIntent.JobEpochs job, Check check) {
        check.calls.startCall(
                context.store.findMissingFile(base, job),
                missing -> missing.ifPresentOrElse(
                        location -> onUnusableEpochs.accept(job, "staged file %s is missing".formatted(location)),
                        () -> check.passedNanos = context.loop.getNanoTime()));
    }
}
