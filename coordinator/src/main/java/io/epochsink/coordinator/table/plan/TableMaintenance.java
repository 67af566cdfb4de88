package io.epochsink.coordinator.table.plan;

import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.runtime.GuardedEventLoop;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.MaintenanceSettings.Task;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The planners of one table's maintenance. They contribute intents to the sequencer's requests, and send none. */
public final class TableMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(TableMaintenance.class);

    private static final Duration RESTART_DELAY = Duration.ofSeconds(10);

    /** The state of the planners, which holds for one table UUID. */
    private record Planners(
            RewriteScheduler rewrites,
            RewriteVerifier lastRewrite,
            HistoryGuard history,
            ReferenceRestorer references,
            LostReferenceRecorder lostReferences,
            ExternalCommitWatcher externalCommits,
            OrphanRemover orphans,
            LedgerTrimmer ledger,
            RewriteLeases leases,
            FileOwnership ownership,
            FilePrefixes prefixes) {
        static Planners create(PlannerContext context, TableJobs jobs) {
            RewriteLeases leases = new RewriteLeases(context.loop());
            FileOwnership ownership = new FileOwnership(context, jobs);
            FilePrefixes prefixes = new FilePrefixes(context);
            LostReferenceRecorder lostReferences = new LostReferenceRecorder(context);
            return new Planners(
                    new RewriteScheduler(context, leases),
                    new RewriteVerifier(context, leases),
                    new HistoryGuard(),
                    new ReferenceRestorer(context, lostReferences),
                    lostReferences,
                    new ExternalCommitWatcher(context),
                    new OrphanRemover(context, jobs, ownership, prefixes, leases),
                    new LedgerTrimmer(context),
                    leases,
                    ownership,
                    prefixes);
        }
    }

    private final PlannerContext context;
    /** Runs the planners and their callbacks, so that an exception of theirs does not end the committer's term. */
    private final GuardedEventLoop plannerLoop;

    private final TableJobs jobs;
    private Planners planners;
    private @Nullable TableView latestView;
    private @Nullable ViewStatus viewStatus;

    private long lastCommitNanos;
    private boolean needsCommit;
    private MaintenanceSettings settings = MaintenanceSettings.DISABLED;
    private String settingsError = "";
    private String deletionBlocker = "";
    private String plannerError = "";
    private long plannerErrorNanos;

    public TableMaintenance(PlannerContext context, TableJobs jobs) {
        this.jobs = jobs;
        plannerLoop = new GuardedEventLoop(context.loop(), this::restartPlanners);
        this.context = new PlannerContext(context.table(), plannerLoop, context.alarm(), context.store());
        planners = Planners.create(this.context, jobs);
    }

    /**
     * Starts the operations that are due. An exception of a planner restarts the planners, and does not stop ingestion.
     *
     * @param blocker why no file may be deleted now, for a reason that {@code view} does not show; empty if none
     */
    public void advanceState(TableView view, String blocker) {
        if (!plannerError.isEmpty() && !context.alarm().checkOrArmTimeout(plannerErrorNanos, RESTART_DELAY)) {
            return;
        }
        plannerError = "";
        if (view.findVersion().isPresent()) {
            plannerLoop.runGuarded(() -> {
                acceptView(view);
                advancePlanners(view, blocker);
            });
        }
    }

    public MaintenanceSettings getSettings() {
        return settings;
    }

    /** Returns whether another client keeps losing to our commits, so that none should start now. */
    public boolean isExternalCommitWaiting() {
        return planners.externalCommits().isPausing();
    }

    /** Returns the intents that add snapshots to {@code base}, the most urgent first. */
    public List<CommitIntent> planSnapshots(TableView base) {
        List<CommitIntent> intents = new ArrayList<>();
        if (isPlannable(base)) {
            RewriteVerifier lastRewrite = planners.lastRewrite();
            (lastRewrite.isVerified()
                            ? planners.rewrites().findIntent(settings.rewrites())
                            : lastRewrite.findReversal())
                    .ifPresent(intents::add);
            intents.addAll(planners.references().listIntents(base.getVersion()));
            // Without the tag, another client's expiry of the reversed snapshot deletes the inputs, as files that it
            // removed.
            if (planners.history().needsTag()
                    || (lastRewrite.hasMissingOutput()
                            && !base.getVersion().references().containsKey(CommitIntent.GuardTag.TAG))) {
                intents.add(new CommitIntent.GuardTag());
            }
        }
        return intents;
    }

    /** The expiry is planned by the retention in {@code base}, so it waits while that is being restored. */
    public Optional<CommitIntent> planExpiry(TableView base) {
        return isPlannable(base) && planRetention(base).isEmpty()
                ? planners.history()
                        .findExpiry()
                        .flatMap(expiry ->
                                planners.lastRewrite().restrictExpiry(base.getVersion(), (CommitIntent.Expiry) expiry))
                : Optional.empty();
    }

    /** Returns the retention of {@code main} that the next request on {@code base} should restore. */
    public Optional<CommitIntent> planRetention(TableView base) {
        return isPlannable(base) ? planners.references().findRetentionIntent(base.getVersion()) : Optional.empty();
    }

    /** Returns the lost tags and branches that the next request on {@code base} should record. */
    public Optional<CommitIntent> planReferenceLoss(TableView base) {
        return isPlannable(base) ? planners.lostReferences().findIntent(base.getVersion()) : Optional.empty();
    }

    /** Returns the changes of table properties that the next request on {@code base} should hold. */
    public Optional<CommitIntent> planProperties(TableView base) {
        if (!isPlannable(base)) {
            return Optional.empty();
        }
        TableVersion version = base.getVersion();
        Map<String, String> changes = new TreeMap<>(planners.ownership().planProperties(version));
        changes.putAll(planners.leases().planProperties(version));
        changes.putAll(planners.orphans().planProperties(version));
        changes.putAll(MarkedSnapshots.recordRestoration(version));
        changes.putAll(planners.references().planProperties(version));
        changes.putAll(Erasures.planProperties(version, settings.expiry()));
        changes.entrySet().removeIf(version.properties().entrySet()::contains);
        return changes.isEmpty() ? Optional.empty() : Optional.of(new CommitIntent.Properties(changes));
    }

    /** Returns whether the deletion of files, the retention of {@code main} or a lost reference waits for a commit, even an empty one. */
    public boolean needsCommit(TableView base) {
        return isPlannable(base)
                && (needsCommit
                        || planRetention(base).isPresent()
                        || planReferenceLoss(base).isPresent());
    }

    public void recordFailedRestoration(BuildResult.Unrestorable reference) {
        planners.references().recordFailure(reference);
    }

    /** {@code expiryBlocker} says why the catalog removes no snapshot; it is empty if it does. */
    public void populateStatus(TableStatus.Builder status, String expiryBlocker) {
        TableView view = latestView;
        if (view == null) {
            return;
        }
        planners.rewrites().populateStatus(status);
        status.setDeletedFileCount(planners.orphans().getDeletedFileCount());
        if (viewStatus == null || !viewStatus.view().equals(view)) {
            viewStatus = ViewStatus.computeStatus(view);
        }
        status.mergeFrom(viewStatus.fields());
        TaskReport report = new TaskReport(status, viewStatus, settingsError.isEmpty() ? plannerError : settingsError);
        String lossError = planners.lostReferences().getError();
        report.addTask(
                Task.EXPIRY,
                expiryBlocker,
                lossError.isEmpty() ? planners.references().getError() : lossError);
        String rewriteError = planners.lastRewrite().getError();
        report.addTask(
                Task.COMPACTION,
                "",
                rewriteError.isEmpty() ? planners.rewrites().getError() : rewriteError);
        String blocker = deletionBlocker.isEmpty() ? planners.orphans().getBlocker() : deletionBlocker;
        report.addTask(Task.ORPHAN_REMOVAL, blocker, planners.orphans().getError());
        report.addTask(Task.LEDGER_TRIMMING, blocker, planners.ledger().getError());
    }

    private void restartPlanners(Throwable error) {
        LOG.error("Table {}: maintenance restarts after an unexpected exception", context.table(), error);
        plannerError = "Maintenance restarts after " + error;
        plannerErrorNanos = context.loop().getNanoTime();
        planners = Planners.create(context, jobs);
        context.alarm().wakeNow();
    }

    private boolean isPlannable(TableView base) {
        return plannerError.isEmpty() && base.equals(latestView);
    }

    /** The loader discards stale views, so an earlier version is that of a restored table. */
    private void acceptView(TableView view) {
        TableVersion version = view.getVersion();
        TableVersion previous = latestView == null ? version : latestView.getVersion();
        if (!version.uuid().equals(previous.uuid())
                || version.lastSequenceNumber().isBefore(previous.lastSequenceNumber())
                // The outputs of a rewrite have the schema of its plan, and a schema change adds no snapshot.
                || (latestView != null && !view.equals(latestView) && view.revertsSchemaOf(latestView))) {
            planners = Planners.create(context, jobs);
        }
        if (latestView == null || !version.lastSequenceNumber().equals(previous.lastSequenceNumber())) {
            lastCommitNanos = context.loop().getNanoTime();
        }
        if (!view.equals(latestView)) {
            settings = parseSettings(version);
        }
        latestView = view;
    }

    private void advancePlanners(TableView view, String blocker) {
        planners.history().planExpiry(view, settings.expiry(), context.loop().getUnixMillis());
        planners.lastRewrite().advanceState(view, settings.rewrites());
        planners.rewrites().advanceState(view, settings.rewrites());
        planners.externalCommits().advanceState(view, settings.maxPause());
        planners.references().advanceState(view.getVersion(), settings);
        planners.lostReferences().advanceState(view, settings);
        planners.ownership().advanceState(view);
        TableVersion version = view.getVersion();
        Optional<String> ownerBlocker = planners.ownership().findBlocker(version);
        planners.prefixes().advanceState(view, settings.cleanup().getPassInterval(), ownerBlocker.isEmpty());
        String damage = blocker.isEmpty() ? findDeletionBlocker(version).orElse("") : blocker;
        // A new term has learned nothing yet. Our requests never expire their base, so they leave two snapshots.
        boolean showsHistory =
                version.snapshots().size() > 1 || version.lastSequenceNumber().value() == 0;
        boolean hidesHistory = !showsHistory && version.lastSequenceNumber().value() > 1;
        deletionBlocker = hidesHistory && damage.isEmpty()
                ? "The catalog does not return earlier snapshots, or another client has expired them all. Until it returns two, the files that it may retain are unknown"
                : damage;
        if (hidesHistory && damage.isEmpty() && ownerBlocker.isEmpty()) {
            planners.orphans().advanceDeadLetterRemoval(view, settings.cleanup());
        }
        boolean mayDelete = showsHistory && deletionBlocker.isEmpty();
        if (planners.ownership().isCopy(version)) {
            planners.orphans().advanceCopy(view, settings.cleanup());
        }
        if (mayDelete) {
            deletionBlocker = ownerBlocker.orElse("");
        }
        if (mayDelete && ownerBlocker.isEmpty() && planners.lastRewrite().isVerified()) {
            planners.orphans().advanceState(view, settings.cleanup());
            if (planners.orphans().getBlocker().isEmpty()) {
                planners.ledger()
                        .advanceState(
                                version,
                                settings.cleanup(),
                                jobs.retainedEpochs(),
                                planners.orphans().getMarkedEpochs());
            }
            planners.leases()
                    .planRevocation(version, settings, planners.rewrites().getLowestLease());
        }
        // A catalog may refuse the expiry or hide the history for ever, so those cause at most one commit in a pass
        // interval.
        boolean isQuiet = context.loop()
                        .getElapsed(lastCommitNanos)
                        .compareTo(settings.cleanup().getPassInterval())
                >= 0;
        needsCommit = damage.isEmpty()
                && settings.cleanup().removesOrphans()
                && (!planners.leases().planProperties(version).isEmpty()
                        || planners.orphans().needsCommit(version)
                        || (isQuiet && (!showsHistory || planners.history().isErasureDue())));
    }

    /** The watermarks of deleted jobs count too: to undo a rollback, the operator needs every file. */
    private Optional<String> findDeletionBlocker(TableVersion version) {
        return version.watermarks().entrySet().stream()
                .filter(job -> job.getValue().isRolledBack())
                .map(job -> "The table was rolled back, and lacks epochs of job " + job.getKey())
                .findFirst()
                .or(() -> version.watermarkErrors().values().stream().findFirst())
                .or(() -> planners.references()
                        .findRemovedName()
                        .map("The tag or branch %s is not restored yet"::formatted))
                .or(() -> Optional.of(planners.lastRewrite().getError()).filter(error -> !error.isEmpty()));
    }

    /** A mistyped setting may have been meant to retain or protect something, so it stops maintenance, not ingestion. */
    private MaintenanceSettings parseSettings(TableVersion version) {
        try {
            MaintenanceSettings parsed = MaintenanceSettings.parseProperties(version.properties());
            settingsError = "";
            return parsed;
        } catch (InvalidJobException e) {
            if (!settingsError.equals(e.getMessage())) {
                settingsError = String.valueOf(e.getMessage());
                LOG.warn("Table {}: maintenance is suspended. {}", context.table(), settingsError);
            }
            return MaintenanceSettings.DISABLED;
        }
    }
}
