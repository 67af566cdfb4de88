package io.epochsink.coordinator.table;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.RequestOptions;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends, hedges and retries a table's commit calls.
 *
 * <p>Every request is pinned to a base, so of all requests on one base at most one is applied, however many are sent
 * and however late they arrive. An attempt therefore needs no outcome: it ends when a view shows another head.
 */
final class CallScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CallScheduler.class);
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    private static final Duration MAX_THROTTLE_DELAY = Duration.ofMinutes(1);
    /** After this long a call may have been lost, and another is sent beside it whatever the policy says. */
    private static final Duration LOST_CALL_TIMEOUT = Duration.ofSeconds(10);
    /** An older request is built again, which checks that its files still exist. */
    private static final Duration MAX_REQUEST_AGE = Duration.ofSeconds(5);

    /** Bounds how long the maintenance in a prebuilt request has been planned when the request is sent. */
    private static final Duration MAX_PREBUILD_AGE = Duration.ofSeconds(1);

    private static final Duration SLOW_ATTEMPT = Duration.ofSeconds(1);

    private record BuiltRequest(
            TableView base, List<CommitIntent> intents, BuildResult.Built result, long startNanos, long builtNanos) {}

    /** The build of one request, which starts when this is created. */
    private final class Build {
        final TableView base;
        final List<CommitIntent> intents;
        final CompletableFuture<BuildResult> result;
        final long startNanos = context.loop.getNanoTime();
        long endNanos;

        Build(TableView base, List<CommitIntent> intents) {
            this.base = base;
            this.intents = intents;
            result = new CompletableFuture<>();
            var options = new RequestOptions(
                    context.lostJobs.allowsTableTimes(base),
                    context.hasStateVersion5,
                    context.findDeletedDeadLetters.apply(base));
            context.loop.whenComplete(
                    context.store.buildRequest(base, intents, options),
                    built -> {
                        endNanos = context.loop.getNanoTime();
                        result.complete(built);
                    },
                    result::completeExceptionally);
        }
    }

    /** A build that started before the planner had its intent {@code expected}. */
    private record Prebuild(CommitIntent expected, Build build) {}

    /** A change whose build succeeded after {@code duration}, when it had been abandoned. */
    /** The calls on one base. */
    private static final class Attempt {
        final long baseSnapshotId;
        final long startNanos;

        /** The build whose request is sent next. */
        @Nullable
        Build build;

        int callsInFlight;
        int endedCount;

        /** The jobs that had an epoch when the latest request was composed. */
        int jobCount;

        /** Whether the last call was for a schema change or a table request. */
        boolean isLastCallAChange;

        long lastCallNanos;
        long retryNanos;
        /** The load that shows the result of the last call that ended. */
        long settlingLoadNumber;
        /** When a view showed another head. */
        long settledNanos;

        @Nullable
        BuiltRequest lastRequest;

        Attempt(long baseSnapshotId, long startNanos) {
            this.baseSnapshotId = baseSnapshotId;
            this.startNanos = startNanos;
            retryNanos = startNanos;
        }
    }

    private final CommitContext context;
    private final CallPolicy policy;
    private final CatalogScheduler scheduler;
    private final CatalogCapabilities capabilities;
    private final Consumer<BuildResult> onUnbuilt;
    private final Consumer<Throwable> onBuildFailed;
    private final BiConsumer<List<CommitIntent>, CallOutcome> onCallEnded;
    private @Nullable Attempt attempt;
    private @Nullable Prebuild prebuild;

    /** The duration of each abandoned build that has succeeded. Changes take turns, so there can be several. */
    private final Map<List<CommitIntent>, Duration> slowBuildDurations = CacheBuilder.newBuilder()
            .maximumSize(Limits.MAX_JOBS)
            .<List<CommitIntent>, Duration>build()
            .asMap();

    /** The last build that copies dead letters. Its store keeps the copies, so a build on another base waits for it. */
    private @Nullable CompletableFuture<BuildResult> publication;

    private long throttledUntilNanos;
    private String error = "";
    private boolean isBuildError;

    /** {@code onUnbuilt} receives the reason for which intents gave no request. */
    CallScheduler(
            CommitContext context,
            CatalogCapabilities capabilities,
            Consumer<BuildResult> onUnbuilt,
            Consumer<Throwable> onBuildFailed,
            BiConsumer<List<CommitIntent>, CallOutcome> onCallEnded) {
        this.context = context;
        this.onCallEnded = onCallEnded;
        this.capabilities = capabilities;
        this.onUnbuilt = onUnbuilt;
        this.onBuildFailed = onBuildFailed;
        scheduler = context.environment.catalogScheduler();
        policy = new CallPolicy(context.loop, context.environment.settings());
        throttledUntilNanos = context.loop.getNanoTime();
    }

    /** Ends the attempt if {@code view} shows that its base is no longer the head, and polls for that otherwise. */
    void observeView(TableView view) {
        Attempt current = attempt;
        if (current == null) {
            return;
        }
        if (current.baseSnapshotId != view.getHeadSnapshotId()) {
            current.settledNanos = context.loop.getNanoTime();
            attempt = null;
            error = "";
        } else if (current.callsInFlight > 0) {
            policy.findPollInterval().ifPresent(interval -> {
                if (context.alarm.checkOrArmTimeout(
                                current.startNanos, Comparators.max(interval, getExtraCallDelay(current)))
                        && requestPoll(current, interval)) {
                    policy.recordPoll();
                }
            });
        }
    }

    /** Returns whether no call on the current head is being built or in flight. */
    boolean isIdle() {
        return attempt == null || (attempt.build == null && attempt.callsInFlight == 0);
    }

    boolean isEager() {
        return policy.isEager();
    }

    void prebuildRequest(TableView view, CommitIntent expected, List<CommitIntent> intents) {
        prebuild = new Prebuild(expected, new Build(view, intents));
    }

    /**
     * Stops waiting for the build of a change that delays {@code planned}, since it may hang on the objects of one job.
     * If that build succeeds after all, the next one gets twice its duration, so that slow storage starves no change.
     */
    void abandonSlowChange(CommitIntent planned) {
        Attempt current = attempt;
        Build build = current == null ? null : current.build;
        if (current == null
                || build == null
                || build.intents.contains(planned)
                || build.intents.stream().noneMatch(CommitIntent.Change.class::isInstance)) {
            return;
        }
        Optional<Duration> lastDuration = Optional.ofNullable(slowBuildDurations.get(build.intents));
        if (context.alarm.checkOrArmTimeout(
                build.startNanos,
                lastDuration.map(duration -> duration.multipliedBy(2)).orElse(ChangeScheduler.EXCLUSIVE_TIMEOUT))) {
            current.build = null;
            slowBuildDurations.remove(build.intents);
        }
    }

    /** Sends the intents of {@code composer} on {@code view} and returns true, if a call is due and there are any. {@code jobCount} jobs have an epoch for it. */
    boolean sendIfDue(TableView view, int jobCount, Supplier<List<CommitIntent>> composer) {
        if (attempt == null || (isIdle() && attempt.endedCount == 0)) {
            attempt = new Attempt(view.getHeadSnapshotId(), context.loop.getNanoTime());
        }
        Attempt current = attempt;
        if (!isCallDue(current, jobCount)) {
            return false;
        }
        List<CommitIntent> intents = composer.get();
        if (intents.isEmpty()) {
            return false;
        }
        current.jobCount = jobCount;
        BuiltRequest last = current.lastRequest;
        // A commit to another branch takes the request's sequence number without moving the head.
        if (last != null
                && last.base().equals(view)
                && last.intents().equals(intents)
                && context.loop.getElapsed(last.builtNanos()).compareTo(MAX_REQUEST_AGE) < 0) {
            sendRequest(current, last);
        } else {
            buildRequest(current, view, intents);
        }
        return true;
    }

    void populateStatus(TableStatus.Builder status) {
        status.setCallsInFlight(policy.getCallsInFlight())
                .setRequestCount(policy.getCallCount())
                .setPolicy(policy.describePolicy())
                .setBlockedBy(error);
        if (attempt != null && attempt.build != null && attempt.callsInFlight == 0) {
            Duration elapsed = context.loop.getElapsed(attempt.build.startNanos);
            if (elapsed.compareTo(SLOW_ATTEMPT) >= 0) {
                status.setBlockedCause(TableSequencer.STORAGE_CAUSE)
                        .setBlockedBy("A commit request for table %s has waited %d ms for its files in object storage%s"
                                .formatted(context.table, elapsed.toMillis(), error.isEmpty() ? "" : ". " + error));
            }
        }
        if (isBuildError && !error.isEmpty()) {
            status.setBlockedCause(TableSequencer.STORAGE_CAUSE);
        }
        if (attempt != null && attempt.callsInFlight > 0) {
            Duration elapsed = context.loop.getElapsed(attempt.startNanos);
            if (elapsed.compareTo(SLOW_ATTEMPT) >= 0) {
                status.clearBlockedCause()
                        .setBlockedBy("The catalog has not committed to table %s for %d ms%s"
                                .formatted(context.table, elapsed.toMillis(), error.isEmpty() ? "" : ". " + error));
            }
        }
    }

    /** Prevents a request that is being built from being sent. */
    void close() {
        attempt = null;
    }

    private boolean requestPoll(Attempt current, Duration interval) {
        return policy.allowsDoubledCalls(current.jobCount)
                ? context.loader.requestOverlappingLoad(interval.dividedBy(2))
                : context.loader.requestPeriodicLoad(interval);
    }

    private boolean isCallDue(Attempt current, int jobCount) {
        return current.build == null
                && (publication == null || publication.isDone())
                && context.loader.hasLoaded(current.settlingLoadNumber)
                && context.alarm.checkOrArmDeadline(throttledUntilNanos)
                && context.alarm.checkOrArmDeadline(current.retryNanos)
                && (current.callsInFlight == 0
                        ? isCatalogFree() && scheduler.checkPermit(context.table, context.alarm)
                        : isHedgeDue(current, jobCount));
    }

    /** An extra call for a shared table serves many jobs. */
    private Duration getExtraCallDelay(Attempt current) {
        return current.jobCount > 1 ? Duration.ZERO : scheduler.getOptionalWorkDelay();
    }

    private boolean isCatalogFree() {
        return policy.findBlockingCall()
                .map(call -> context.alarm.checkOrArmTimeout(call.startNanos(), LOST_CALL_TIMEOUT))
                .orElse(true);
    }

    private boolean isHedgeDue(Attempt current, int jobCount) {
        if (current.isLastCallAChange && jobCount > 0) {
            // ChangeScheduler has already delayed these epochs for as long as a change may take.
            return true;
        }
        if (scheduler.isLimited()) {
            return context.alarm.checkOrArmTimeout(current.lastCallNanos, LOST_CALL_TIMEOUT);
        }
        Optional<Duration> delay = current.jobCount > 0 && jobCount > current.jobCount
                ? policy.findHedgeDelayForNewJobs(current.callsInFlight)
                : policy.findHedgeDelay(current.callsInFlight);
        return context.alarm.checkOrArmTimeout(
                current.lastCallNanos, Comparators.max(delay.orElse(LOST_CALL_TIMEOUT), getExtraCallDelay(current)));
    }

    private void buildRequest(Attempt current, TableView view, List<CommitIntent> intents) {
        Prebuild started = prebuild;
        prebuild = null;
        if (started != null
                && started.build().base.equals(view)
                && intents.contains(started.expected())
                && !started.build().result.isCompletedExceptionally()
                && context.loop.getElapsed(started.build().startNanos).compareTo(MAX_PREBUILD_AGE) < 0) {
            // The early build was for an epoch that was not prepared yet, so only a new build can refuse one.
            sendWhenBuilt(current, started.build(), unbuilt -> {});
        } else {
            sendWhenBuilt(current, new Build(view, intents), onUnbuilt);
        }
    }

    private void sendWhenBuilt(Attempt current, Build build, Consumer<BuildResult> unbuiltHandler) {
        current.build = build;
        if (build.intents.stream().anyMatch(CommitIntent.DeadLetters.class::isInstance)) {
            publication = build.result;
        }
        context.loop.whenComplete(
                build.result,
                result -> {
                    boolean isAbandoned = !endBuild(current, build);
                    if (!(result instanceof BuildResult.Built built)) {
                        unbuiltHandler.accept(result);
                        onCallEnded.accept(build.intents, new CallOutcome.Conflict());
                    } else if (isAbandoned) {
                        slowBuildDurations.put(build.intents, context.loop.getElapsed(build.startNanos));
                    } else if (attempt == current) {
                        context.builtRequests.recordRequest(built);
                        current.lastRequest =
                                new BuiltRequest(build.base, build.intents, built, build.startNanos, build.endNanos);
                        sendRequest(current, current.lastRequest);
                        if (current.callsInFlight == 1
                                && current.endedCount == 0
                                && policy.allowsDoubledCalls(current.jobCount)) {
                            sendRequest(current, current.lastRequest);
                        }
                    }
                    context.alarm.wakeNow();
                },
                failure -> {
                    recordError("Cannot build a commit request: " + failure.getMessage());
                    isBuildError = true;
                    onBuildFailed.accept(failure);
                    onCallEnded.accept(build.intents, new CallOutcome.Failed(error));
                    if (endBuild(current, build)) {
                        retryAfterLoad(current);
                    }
                });
    }

    /** Returns false if {@code build} was abandoned. */
    private static boolean endBuild(Attempt current, Build build) {
        if (current.build != build) {
            return false;
        }
        current.build = null;
        return true;
    }

    private void sendRequest(Attempt current, BuiltRequest request) {
        Runnable recordEnd = capabilities.recordCall(
                request.base(), request.intents(), request.result().snapshotId());
        CallPolicy.Call call = policy.startCall(current.callsInFlight > 0);
        scheduler.recordCall(context.table);
        current.lastCallNanos = call.startNanos();
        current.isLastCallAChange = request.intents().stream().anyMatch(CommitIntent.Change.class::isInstance);
        current.callsInFlight++;
        context.steps.recordCall(
                request.intents(),
                request.startNanos(),
                request.builtNanos(),
                request.result().uploadDuration());
        Consumer<CallOutcome> onOutcome = outcome -> {
            recordEnd.run();
            onCallEnded.accept(request.intents(), outcome);
            endCall(current, call, outcome);
        };
        context.loop.whenComplete(
                context.store.sendRequest(request.result().request()),
                onOutcome,
                failure -> onOutcome.accept(new CallOutcome.Failed(failure.toString())));
        context.alarm.wakeNow();
    }

    /** No outcome proves anything, so each leads to a load. A retry happens only if that shows the same head. */
    private void endCall(Attempt current, CallPolicy.Call call, CallOutcome outcome) {
        current.callsInFlight--;
        policy.endCall(call, outcome);
        scheduler.recordOutcome(context.table, outcome);
        context.environment
                .observer()
                .onCommitCallEnded(context.table, outcome, context.loop.getElapsed(call.startNanos()));
        if (outcome instanceof CallOutcome.Throttled throttled) {
            throttledUntilNanos = context.loop.getNanoTime()
                    + Comparators.min(throttled.retryAfter(), MAX_THROTTLE_DELAY)
                            .toNanos();
        }
        if (attempt != current) {
            if (current.endedCount++ == 0) {
                policy.recordEarlySettlement(context.loop.getElapsed(current.settledNanos));
            }
            context.alarm.wakeNow();
            return;
        }
        if (outcome instanceof CallOutcome.Throttled) {
            recordError("The catalog throttles commit calls or is unavailable (HTTP 429 or 503)");
        } else if (outcome instanceof CallOutcome.Failed failed) {
            recordError("A commit call failed: " + failed.error());
        }
        retryAfterLoad(current);
        if (outcome instanceof CallOutcome.Throttled && scheduler.limitsTable(context.table)) {
            current.retryNanos = context.loop.getNanoTime();
        }
    }

    /** A retry is built again, without the optional features that the catalog may have refused. */
    private void retryAfterLoad(Attempt current) {
        current.lastRequest = null;

        current.retryNanos = context.loop.getNanoTime()
                + BACKOFF.getDelay(current.endedCount++).toNanos();
        current.settlingLoadNumber = context.loader.requestLoad();
    }

    private void recordError(String message) {
        if (error.isEmpty()) {
            LOG.warn("Table {}: {}", context.table, message);
        }
        error = message;
        isBuildError = false;
    }
}
