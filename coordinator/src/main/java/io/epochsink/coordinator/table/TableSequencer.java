package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.TableJobs;
import io.epochsink.coordinator.table.plan.TableMaintenance;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes every change to one table, for one term.
 *
 * <p>Planners derive intents from the latest view. The sequencer puts them into one request that is pinned to that view,
 * and the planners learn its result from later views alone. So a new sequencer settles its predecessor's unknown outcomes
 * in the same way as its own, and two that run at once cannot apply an intent twice.
 */
final class TableSequencer {
    /** A value of {@code TableStatus.blocked_cause}. */
    static final String STORAGE_CAUSE = "object_storage";

    /** Maintenance uses the gaps between epochs. A table without gaps gives it one call after this long. */
    private static final Duration MAX_MAINTENANCE_DELAY = Duration.ofSeconds(10);

    /** While the catalog throttles, a maintenance call takes the permit of an epoch. */
    private static final Duration MAX_THROTTLED_MAINTENANCE_DELAY = Duration.ofMinutes(1);

    /** Later than this after a commit, a maintenance call would probably delay the next epoch. */
    private static final Duration MAINTENANCE_GAP = Duration.ofMillis(50);

    private static final Duration PAUSE_LOAD_INTERVAL = Duration.ofMillis(100);

    /** A sequencer that cannot read the table would not notice a rollback, or that deletion was turned off. */
    private static final Duration MAX_VIEW_AGE_FOR_DELETION = Duration.ofSeconds(10);

    private final CommitContext context;
    private final DataPlanner planner;
    private final CatalogCapabilities capabilities;
    private final TableMaintenance maintenance;
    private final RequestComposer composer;
    private final CallScheduler calls;

    private long headSnapshotId;
    private long headChangeNanos;
    private long maintenanceNanos;
    private @Nullable TableView plannedView;
    private long plannedNanos;

    /** {@code allowsChaining} can forbid, in addition to the table's own settings, that maintenance shares a request. */
    TableSequencer(CommitContext context, DataPlanner planner, TableJobs jobs, BooleanSupplier allowsChaining) {
        this.context = context;
        this.planner = planner;
        capabilities = new CatalogCapabilities(context.table, context.loop);
        maintenance = new TableMaintenance(context.createPlannerContext(), jobs);
        composer = new RequestComposer(
                context.loop, capabilities, maintenance, () -> chainsSnapshots() && allowsChaining.getAsBoolean());
        calls = new CallScheduler(context, capabilities, this::onUnbuilt, planner::onBuildFailed, planner::onCallEnded);
        headChangeNanos = context.loop.getNanoTime();
        maintenanceNanos = headChangeNanos;
    }

    void advanceState() {
        TableView view = context.loader.getView();
        if (view != null) {
            context.directories.advanceState(view);
            sendNextRequest(view, planIntents(view));
        }
    }

    /** Builds the request for an intent that the planner is expected to have soon. It is sent only if that happens. */
    void prebuildRequest(TableView view, CommitIntent expected) {
        context.directories.advanceState(view);
        if (context.directories.isComplete() && context.lostJobs.allowsTableTimes(view)) {
            calls.prebuildRequest(view, expected, composer.composeDataRequest(view, expected));
        }
    }

    /** Starts the load that a planner has requested, or that is due to notice changes by other clients. */
    void startDueLoad() {
        context.loader.requestPeriodicLoad(context.environment.settings().idleLoadInterval());
        context.loader.startRequestedLoad();
    }

    boolean chainsSnapshots() {
        return maintenance.getSettings().rewrites().chainsSnapshots();
    }

    long getAppliedRequestCount() {
        return capabilities.getAppliedRequestCount();
    }

    TableStatus.Builder getStatus() {
        TableStatus.Builder status =
                TableStatus.newBuilder().setTable(context.table).setTerm(context.term);
        calls.populateStatus(status);
        capabilities.populateStatus(status);
        maintenance.populateStatus(
                status,
                capabilities.isRefused(CatalogCapabilities.Feature.SNAPSHOT_REMOVAL)
                        ? "The catalog refuses to remove snapshots"
                        : "");
        String pause = maintenance.isExternalCommitWaiting()
                ? "Commits to table %s pause until another client's commit has landed".formatted(context.table)
                : "";
        record Delay(String description, String cause) {}
        boolean awaitsStorage = context.store.isCatalogDelayedByStorage();
        Stream.of(
                        new Delay(status.getBlockedBy(), awaitsStorage ? STORAGE_CAUSE : status.getBlockedCause()),
                        new Delay(context.loader.describeDelay(), awaitsStorage ? STORAGE_CAUSE : ""),
                        new Delay(context.directories.getError(), STORAGE_CAUSE),
                        new Delay(pause, ""),
                        new Delay(planner.describeDelay(), planner.isDelayedByStorage() ? STORAGE_CAUSE : ""))
                .filter(delay -> !delay.description().isEmpty())
                .findFirst()
                .ifPresent(delay -> status.setBlockedBy(delay.description()).setBlockedCause(delay.cause()));
        // The commit calls of an embedded catalog read the same file as its loads.
        return context.loader.hasStorageError() ? status.setBlockedCause(STORAGE_CAUSE) : status;
    }

    void close() {
        calls.close();
        context.store.close();
    }

    private Optional<CommitIntent> planIntents(TableView view) {
        calls.observeView(view);
        view.findVersion().ifPresent(capabilities::observeVersion);
        if (view.getHeadSnapshotId() != headSnapshotId) {
            headSnapshotId = view.getHeadSnapshotId();
            headChangeNanos = context.loop.getNanoTime();
        }
        Optional<CommitIntent> data = planner.planIntent(view);
        if (!context.directories.isComplete()) {
            // A change of table properties may be what makes the ledger writable again.
            return data.filter(CommitIntent.Change.class::isInstance);
        }
        if (planner.allowsMaintenance() && isPlanningDue(view)) {
            plannedView = view;
            plannedNanos = context.loop.getNanoTime();
            maintenance.advanceState(view, getDeletionBlocker());
        }
        return data;
    }

    /** An epoch wakes the sequencer many times. With many tables, planning at each would take a third of the event loop. */
    private boolean isPlanningDue(TableView view) {
        return !view.equals(plannedView)
                || context.alarm.checkOrArmTimeout(
                        plannedNanos, context.environment.catalogScheduler().getOptionalWorkDelay());
    }

    private String getDeletionBlocker() {
        if (context.loader.getViewAge().compareTo(MAX_VIEW_AGE_FOR_DELETION) > 0) {
            return "The catalog has not returned the table for more than %d s"
                    .formatted(MAX_VIEW_AGE_FOR_DELETION.toSeconds());
        }
        return planner.getDeletionBlocker();
    }

    private void sendNextRequest(TableView view, Optional<CommitIntent> data) {
        if (context.lostJobs.delaysRequests()) {
            return;
        }
        data.ifPresent(calls::abandonSlowChange);
        if (maintenance.isExternalCommitWaiting()) {
            context.loader.requestPeriodicLoad(PAUSE_LOAD_INTERVAL);
        } else if (isMaintenanceGap(data.isEmpty()) && composer.needsMaintenanceRequest(view)) {
            if (calls.sendIfDue(view, 0, () -> composer.composeMaintenanceRequest(view))) {
                maintenanceNanos = context.loop.getNanoTime();
            }
        } else {
            data.ifPresent(planned -> sendData(
                    view,
                    planned instanceof CommitIntent.Epochs epochs
                            ? epochs.jobs().size()
                            : 0,
                    () -> planner.startCall(view, planned)
                            .map(intent -> intent instanceof CommitIntent.Change
                                    ? List.of(intent)
                                    : composer.composeDataRequest(view, intent))
                            .orElse(List.of())));
        }
    }

    private void sendData(TableView view, int jobCount, Supplier<List<CommitIntent>> intents) {
        if (!calls.isIdle()) {
            calls.sendIfDue(view, jobCount, intents);
        } else if (planner.checkCommitDue(calls.isEager()) && calls.sendIfDue(view, jobCount, intents)) {
            planner.onCommitStarted();
        }
    }

    private boolean isMaintenanceGap(boolean hasNoData) {
        Duration sinceMaintenance = context.loop.getElapsed(maintenanceNanos);
        if (context.environment.catalogScheduler().isLimited()) {
            return calls.isIdle()
                    && sinceMaintenance.compareTo(MAX_THROTTLED_MAINTENANCE_DELAY) >= 0
                    && (composer.hasOmittedIntent()
                            || context.loop.getElapsed(headChangeNanos).compareTo(MAX_THROTTLED_MAINTENANCE_DELAY)
                                    >= 0);
        }
        return calls.isIdle()
                && (sinceMaintenance.compareTo(MAX_MAINTENANCE_DELAY) >= 0
                        || (hasNoData
                                && sinceMaintenance.compareTo(MAINTENANCE_GAP) > 0
                                && context.loop.getElapsed(headChangeNanos).compareTo(MAINTENANCE_GAP) <= 0));
    }

    private void onUnbuilt(BuildResult result) {
        if (result instanceof BuildResult.Unrestorable reference) {
            maintenance.recordFailedRestoration(reference);
        } else {
            planner.onUnbuilt(result);
        }
    }
}
