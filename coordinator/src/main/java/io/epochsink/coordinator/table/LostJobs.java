package io.epochsink.coordinator.table;

import static java.util.Objects.requireNonNull;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.coordinator.table.plan.PlannerContext;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.JobRecords;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link LostEpochs}, for the jobs that the cluster's state lacks too. It reads the table's job records once in each term,
 * and after each restore or retirement. Requests wait for that, and omit the table's times only if the store refuses the records or one is damaged.
 */
final class LostJobs {
    /** The next epoch of a busy table adds the omitted times, and a fence would delay it. */
    private static final Duration FENCE_DELAY = Duration.ofSeconds(3);

    /** After this time, a permanent error of the read no longer delays the table's jobs, and the status shows a slow read. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    /** The table's commits wait for the first retry after an outage. */
    private static final ExponentialBackoff READ_BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(200), Duration.ofMillis(1_600));

    private final PlannerContext context;
    private final TableStore store;
    private final CallSlot readCalls;
    /** A read derives the records that the migration stores, so it waits for none of those uploads. */
    private final CallSlot migrationCalls;

    private @Nullable TableView lastView;
    private @Nullable JobRecords records;
    /** The result of {@code records} for {@code lastView}. */
    private @Nullable Map<String, String> uuidsByLostJob;

    private long invalidationCount;
    /** Since when {@code records} has been missing; null while it is present. */
    private @Nullable Long readStartNanos;

    private long readEndNanos;
    private boolean isMigrated;
    private boolean isEnabled;

    LostJobs(PlannerContext context, TableStore store) {
        this.context = context;
        this.store = store;
        readCalls = new CallSlot(
                context,
                "read the job records, without which the table has no source time and no saved-through time",
                READ_BACKOFF);
        migrationCalls = new CallSlot(context, "store the records of the table's earlier jobs");
    }

    void startDueRead(TableView view, boolean migrates) {
        isEnabled = true;
        observeView(view);
        if (view.findVersion().isEmpty()) {
            return;
        }
        if (records == null && readStartNanos == null) {
            readStartNanos = context.loop().getNanoTime();
        }
        if (records == null) {
            startRead(readCalls, view, /* migrates= */ false);
        } else if (migrates && !isMigrated) {
            startRead(migrationCalls, view, /* migrates= */ true);
        }
    }

    private void startRead(CallSlot calls, TableView view, boolean migrates) {
        if (calls.isFree()) {
            long startCount = invalidationCount;
            calls.startCall(store.readJobRecords(view, migrates), result -> {
                if (startCount == invalidationCount && result.coversView(requireNonNull(lastView))) {
                    records = result;
                    readStartNanos = null;
                    uuidsByLostJob = null;
                    isMigrated = migrates;
                    readEndNanos = context.loop().getNanoTime();
                }
            });
        }
    }

    /** Returns whether requests wait for the records, without which their snapshots would lack the table's times. */
    boolean delaysRequests() {
        return readStartNanos != null
                && !(readCalls.hasPermanentError() && context.alarm().checkOrArmTimeout(readStartNanos, READ_TIMEOUT));
    }

    /** Returns whether {@code view} is proven to count every job in its times. A dead-letter table reads no records. */
    boolean allowsTableTimes(TableView view) {
        return !isEnabled || findLostJobs(view).filter(Map::isEmpty).isPresent();
    }

    /** Gives each lost job a watermark, which names it in the status and lets an operator retire it; or commits the omitted times. */
    void planFence(TableView view, boolean hasJobs, CommitPlan plan) {
        findLostJobs(view).ifPresent(lostJobs -> {
            if (!plan.getJobsWithEpochs().isEmpty()) {
                lostJobs.forEach(plan::addLostJob);
            } else if (lostJobs.isEmpty()
                    && view.lacksTableTimes()
                    && !view.getVersion().awaitsRollbackRepair()
                    && (!hasJobs || context.alarm().checkOrArmTimeout(readEndNanos, FENCE_DELAY))) {
                plan.requireFence();
            }
        });
    }

    /** Returns whether a read or migration is in flight, and the one before it has not failed. */
    boolean isReading() {
        return (readCalls.isInFlight() || migrationCalls.isInFlight())
                && getError().isEmpty();
    }

    String describeDelay() {
        boolean isSlow = readStartNanos != null
                && readCalls.isInFlight()
                && context.loop().getElapsed(readStartNanos).compareTo(READ_TIMEOUT) >= 0;
        return isSlow && getError().isEmpty()
                ? "Commits to table %s wait until its job records are read".formatted(context.table())
                : getError();
    }

    private String getError() {
        return readCalls.getError().isEmpty() ? migrationCalls.getError() : readCalls.getError();
    }

    private Optional<Map<String, String>> findLostJobs(TableView view) {
        observeView(view);
        if (records == null || view.findVersion().isEmpty()) {
            return Optional.empty();
        }
        if (uuidsByLostJob == null) {
            uuidsByLostJob = records.listLostJobs(view);
        }
        return Optional.of(uuidsByLostJob);
    }

    private void observeView(TableView view) {
        if (view.equals(lastView) || view.findVersion().isEmpty()) {
            return;
        }
        if (lastView != null
                && (view.isOlderThan(lastView)
                        || !view.getVersion()
                                .locations()
                                .equals(lastView.getVersion().locations()))) {
            invalidationCount++;
            records = null;
        }
        if (records != null && !records.coversView(view)) {
            records = null;
        }
        lastView = view;
        uuidsByLostJob = null;
    }
}
