package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.TableRequests;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Alternates the changes that a table may refuse with its epochs, so that a change which fails or hangs delays them by one call.
 *
 * <p>A reply's status alone proves nothing, since a catalog also answers 403 while credentials are expired. A refusal is
 * certain once it has repeated, and the catalog has applied another request after each and has refused no other.
 */
final class ChangeScheduler {
    private static final int REFUSAL_THRESHOLD = 3;
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(100), Duration.ofSeconds(10));

    /** After this long, epochs race with the call of a change. */
    static final Duration EXCLUSIVE_TIMEOUT = Duration.ofSeconds(3);

    /** For how long a refused epoch or fence keeps the refusals of changes from counting. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(10);

    private static final class Attempts {
        int count;
        long retryNanos;
        String error = "";
        int refusalCount;

        /** The number of the last built request at a refusal, until the catalog has applied a later one. */
        @Nullable
        Long refusedRequestNumber;
    }

    /** The intent whose call is being built or in flight. */
    private record Call(CommitIntent intent, long baseSnapshotId, long startNanos) {}

    private final CommitContext context;
    private final Map<CommitIntent.Change, Attempts> attemptsByChange = new LinkedHashMap<>();
    private @Nullable Call call;
    private boolean wasLastCallAChange;
    private long outageEndNanos;

    ChangeScheduler(CommitContext context) {
        this.context = context;
        outageEndNanos = context.loop.getNanoTime();
    }

    /** Returns the content of the next request: one of {@code changes}, or {@code regular}, which is epochs or a fence. */
    Optional<CommitIntent> selectIntent(
            TableView view, List<CommitIntent.Change> changes, Optional<CommitIntent> regular) {
        attemptsByChange.keySet().retainAll(changes);
        attemptsByChange.values().forEach(attempts -> countRefusal(attempts, view));
        if (call != null && call.baseSnapshotId() == view.getHeadSnapshotId()) {
            if (!(call.intent() instanceof CommitIntent.Change) && regular.isPresent()) {
                return regular;
            }
            boolean delaysJob = regular.isPresent()
                    || (call.intent() instanceof CommitIntent.Request
                            && changes.stream().anyMatch(CommitIntent.SchemaUpdate.class::isInstance));
            if (changes.contains(call.intent())
                    && (!delaysJob || !context.alarm.checkOrArmTimeout(call.startNanos(), EXCLUSIVE_TIMEOUT))) {
                return Optional.of(call.intent());
            }
        }
        endCall();
        if (wasLastCallAChange && regular.isPresent()) {
            return regular;
        }
        boolean needsFence =
                attemptsByChange.values().stream().anyMatch(attempts -> attempts.refusedRequestNumber != null);
        return changes.stream()
                .filter(this::isDue)
                // The other changes fail until the snapshot is accepted, and one of many is always due again.
                .sorted(Comparator.comparing(change -> !isAcceptance(change)))
                .map(CommitIntent.class::cast)
                .findFirst()
                .or(() -> regular)
                .or(() -> needsFence ? Optional.of(new CommitIntent.Fence(Map.of())) : Optional.empty());
    }

    /** Returns the catalog's reply, if it is certain to refuse {@code change} again. */
    Optional<String> findRefusal(CommitIntent.Change change) {
        return Optional.ofNullable(attemptsByChange.get(change))
                .filter(attempts -> attempts.refusalCount >= REFUSAL_THRESHOLD)
                .map(attempts -> attempts.error);
    }

    void onCallStarted(TableView base, CommitIntent intent) {
        if (call == null || !call.intent().equals(intent)) {
            call = new Call(intent, base.getHeadSnapshotId(), context.loop.getNanoTime());
        }
        wasLastCallAChange = intent instanceof CommitIntent.Change;
        if (intent instanceof CommitIntent.Change change) {
            attemptsByChange.putIfAbsent(change, new Attempts());
        }
    }

    void onCallEnded(List<CommitIntent> intents, CallOutcome outcome) {
        if (call != null && intents.stream().anyMatch(call.intent().getClass()::isInstance)) {
            endCall();
        }
        if (!(outcome instanceof CallOutcome.Failed failed) || intents.size() != 1) {
            return;
        }
        if (intents.get(0) instanceof CommitIntent.Change change) {
            Optional.ofNullable(attemptsByChange.get(change)).ifPresent(attempts -> {
                attempts.error = failed.error();
                if (failed.isRefusal() && context.loop.getNanoTime() - outageEndNanos >= 0) {
                    attempts.refusedRequestNumber = context.builtRequests.getLastNumber();
                }
            });
        } else if (failed.isRefusal()
                && intents.get(0).movesMain()
                && intents.get(0).getSnapshotCount() == 1) {
            outageEndNanos = context.loop.getNanoTime() + OUTAGE_DURATION.toNanos();
            attemptsByChange.values().forEach(attempts -> {
                attempts.refusalCount = 0;
                attempts.refusedRequestNumber = null;
            });
        }
    }

    /** Names a change that was tried more than once; empty if there is none. */
    String describeDelay() {
        return attemptsByChange.entrySet().stream()
                .filter(entry -> entry.getValue().count > 1)
                .map(entry -> "Table %s has not applied the %s in %d attempts. %s"
                        .formatted(
                                context.table,
                                entry.getKey().describeChange(),
                                entry.getValue().count,
                                entry.getValue().error)
                        .strip())
                .findFirst()
                .orElse("");
    }

    private void countRefusal(Attempts attempts, TableView view) {
        if (attempts.refusedRequestNumber != null
                && context.builtRequests.hasHeadAfter(attempts.refusedRequestNumber, view)) {
            attempts.refusedRequestNumber = null;
            attempts.refusalCount++;
            context.alarm.wakeNow();
        }
    }

    static boolean isAcceptance(CommitIntent.Change change) {
        return change instanceof CommitIntent.Request request && TableRequests.isAcceptance(request.request());
    }

    private boolean isDue(CommitIntent.Change change) {
        Attempts attempts = attemptsByChange.get(change);
        return attempts == null
                || (attempts.refusedRequestNumber == null && context.alarm.checkOrArmDeadline(attempts.retryNanos));
    }

    private void endCall() {
        if (call != null && call.intent() instanceof CommitIntent.Change change) {
            // The records that a hung call has delayed need more than one request, and must not wait for its retry too.
            Duration drainTime = context.loop.getElapsed(call.startNanos()).compareTo(EXCLUSIVE_TIMEOUT) >= 0
                    ? EXCLUSIVE_TIMEOUT
                    : Duration.ZERO;
            Optional.ofNullable(attemptsByChange.get(change))
                    .ifPresent(attempts -> attempts.retryNanos = context.loop.getNanoTime()
                            + BACKOFF.getDelay(attempts.count++).plus(drainTime).toNanos());
        }
        call = null;
    }
}
