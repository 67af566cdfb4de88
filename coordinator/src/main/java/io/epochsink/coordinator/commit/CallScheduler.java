package io.epochsink.coordinator.commit;

import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitBatch;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to call the catalog.
 *
 * <p>Every request is pinned to a base, so of all requests on one base at most one is applied, however many are sent
 * and however late they arrive. An attempt therefore needs no outcome: it ends when a view shows another head.
 */
final class CallScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CallScheduler.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_THROTTLE_DELAY = Duration.ofMinutes(1);
    /** After this long a call may have been lost, and another is sent beside it. */
    private static final Duration LOST_CALL_TIMEOUT = Duration.ofSeconds(10);

    /** The calls on one base. */
    private static final class Attempt {
        final long baseSnapshotId;
        final long startNanos;
        boolean building;
        int callsInFlight;
        int failureCount;
        long lastCallNanos;
        long retryNanos;
        /** The load that shows the result of the last call that ended. */
        long settlingLoadNumber;

        Attempt(long baseSnapshotId, long startNanos) {
            this.baseSnapshotId = baseSnapshotId;
            this.startNanos = startNanos;
            retryNanos = startNanos;
        }
    }

    private final CommitContext context;
    private final Consumer<BuildResult> onUnbuilt;
    private @Nullable Attempt attempt;
    private long earliestCallNanos;
    private int callsInFlight;
    private long requestCount;
    private String error = "";
    private boolean closed;

    /** {@code onUnbuilt} receives the reason for which a batch gave no request. */
    CallScheduler(CommitContext context, Consumer<BuildResult> onUnbuilt) {
        this.context = context;
        this.onUnbuilt = onUnbuilt;
        earliestCallNanos = context.loop.getNanoTime();
    }

    /** Ends the attempt if {@code view} shows that its base is no longer the head. */
    void observeView(TableView view) {
        if (attempt != null && attempt.baseSnapshotId != view.getHeadSnapshotId()) {
            attempt = null;
            error = "";
        }
    }

    /** Returns whether no request on the current head can still be applied, as far as this committer knows. */
    boolean isIdle() {
        return attempt == null || (!attempt.building && attempt.callsInFlight == 0);
    }

    /** Sends {@code batch} on {@code view} and returns true, if a call is due. */
    boolean sendIfDue(TableView view, CommitBatch batch) {
        if (attempt == null) {
            attempt = new Attempt(view.getHeadSnapshotId(), context.loop.getNanoTime());
        }
        Attempt current = attempt;
        if (current.building
                || !context.loader.hasLoaded(current.settlingLoadNumber)
                || !context.alarm.checkDeadline(earliestCallNanos)
                || !context.alarm.checkDeadline(current.retryNanos)
                || (current.callsInFlight > 0
                        && !context.alarm.checkTimeout(current.lastCallNanos, LOST_CALL_TIMEOUT))) {
            return false;
        }
        current.building = true;
        context.loop.whenComplete(
                context.store.buildRequest(view, batch),
                result -> {
                    current.building = false;
                    if (!(result instanceof BuildResult.Built built)) {
                        onUnbuilt.accept(result);
                    } else if (attempt == current && !closed) {
                        sendRequest(current, built.request());
                    }
                    context.alarm.wakeNow();
                },
                failure -> {
                    current.building = false;
                    recordError("Cannot build a commit request: " + failure.getMessage());
                    retryAfterLoad(current, Duration.ZERO);
                });
        return true;
    }

    void describe(TableStatus.Builder status) {
        status.setCallsInFlight(callsInFlight).setRequestCount(requestCount).setPolicy("one call at a time");
        if (attempt != null && attempt.callsInFlight > 0) {
            long elapsedMillis = context.loop.getElapsed(attempt.startNanos).toMillis();
            if (elapsedMillis >= 1_000) {
                status.setBlockedBy("The catalog has not committed to table %s for %d ms%s"
                        .formatted(context.table, elapsedMillis, error.isEmpty() ? "" : ". " + error));
                return;
            }
        }
        status.setBlockedBy(error);
    }

    void close() {
        closed = true;
    }

    private void sendRequest(Attempt current, CommitRequest request) {
        long startNanos = context.loop.getNanoTime();
        current.lastCallNanos = startNanos;
        current.callsInFlight++;
        callsInFlight++;
        requestCount++;
        Consumer<CallOutcome> onOutcome = outcome -> {
            current.callsInFlight--;
            callsInFlight--;
            context.environment
                    .observer()
                    .onCommitCallEnded(context.table, outcome, context.loop.getElapsed(startNanos));
            if (attempt == current) {
                settleCall(current, outcome);
            }
        };
        context.loop.whenComplete(
                context.store.sendRequest(request),
                onOutcome,
                failure -> onOutcome.accept(new CallOutcome.Failed(failure.toString())));
    }

    /** No outcome proves anything, so each leads to a load. The retry happens only if that shows the same head. */
    private void settleCall(Attempt current, CallOutcome outcome) {
        if (outcome instanceof CallOutcome.Throttled throttled) {
            recordError("The catalog throttles commit calls");
            retryAfterLoad(current, min(throttled.retryAfter(), MAX_THROTTLE_DELAY));
        } else if (outcome instanceof CallOutcome.Failed failed) {
            recordError("A commit call failed: " + failed.error());
            retryAfterLoad(current, Duration.ZERO);
        } else {
            retryAfterLoad(current, Duration.ZERO);
        }
    }

    private void retryAfterLoad(Attempt current, Duration throttleDelay) {
        Duration backoff =
                min(MIN_RETRY_DELAY.multipliedBy(1L << Math.min(current.failureCount++, 10)), MAX_RETRY_DELAY);
        current.retryNanos = context.loop.getNanoTime() + backoff.toNanos();
        earliestCallNanos = context.loop.getNanoTime() + throttleDelay.toNanos();
        current.settlingLoadNumber = context.loader.requestLoad();
    }

    private void recordError(String message) {
        if (error.isEmpty()) {
            LOG.warn("Table {}: {}", context.table, message);
        }
        error = message;
    }

    private static Duration min(Duration first, Duration second) {
        return first.compareTo(second) <= 0 ? first : second;
    }
}
