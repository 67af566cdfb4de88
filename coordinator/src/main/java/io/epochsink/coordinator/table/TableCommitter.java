package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Proposer;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitBatch;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The committer of one table for one term.
 *
 * <p>It compares the latest view of the table with each job's replicated state. A prepared epoch that the table holds
 * is recorded as committed, and one that follows the job's watermark goes into the next request. Nothing else is
 * remembered about a request, so a new committer settles its predecessor's unknown outcomes in the same way as its
 * own.
 */
public final class TableCommitter {
    /** Maintenance uses the gaps between epochs. A table without gaps gives it one call after this long. */
    private static final Duration MAX_MAINTENANCE_DELAY = Duration.ofSeconds(10);
    /** Later than this after a commit, a maintenance call would probably delay the next epoch. */
    private static final Duration MAINTENANCE_GAP = Duration.ofMillis(50);

    /**
     * Jobs on a shared table close their epochs at different times. Committing each at once would add a snapshot per
     * job and epoch, and leave other clients no time in which to commit.
     */
    private static final int MAX_COMMITS_PER_INTERVAL = 2;

    private static final Duration MAX_SPACED_INTERVAL = Duration.ofSeconds(2);

    private static final Duration PAUSE_LOAD_INTERVAL = Duration.ofMillis(100);

    private final CommitContext context;
    private final CallScheduler calls;
    private final Proposer proposer;
    private Map<String, JobReconciler> reconcilers = Map.of();
    private boolean paused;
    private long headSnapshotId;
    private long headChangeNanos;
    private long maintenanceNanos;
    /** When the latest commit of epochs or of a fence started. */
    private long batchNanos;

    private Duration minBatchInterval = Duration.ZERO;

    public TableCommitter(CommitEnvironment environment, String table, long term) {
        context = new CommitContext(environment, table, term, this::advance);
        calls = new CallScheduler(context, this::onUnbuilt);
        proposer = new Proposer(environment.log(), context.loop, context.alarm);
        headChangeNanos = context.loop.getNanoTime();
        maintenanceNanos = headChangeNanos;
        batchNanos = headChangeNanos;
    }

    public long getTerm() {
        return context.term;
    }

    /** Takes the replicated state of every job that writes to the table. */
    public void onJobStates(List<JobState> jobs) {
        Map<String, JobReconciler> next = new LinkedHashMap<>();
        for (JobState job : jobs) {
            JobReconciler reconciler = reconcilers.get(job.getSpec().getName());
            if (reconciler == null || !reconciler.isSameJob(job)) {
                reconciler = new JobReconciler(context, job);
            }
            reconciler.setJob(job);
            next.put(job.getSpec().getName(), reconciler);
        }
        reconcilers = next;
        int shortestIntervalMillis = jobs.stream()
                .mapToInt(job -> job.getSpec().getEpochIntervalMs())
                .min()
                .orElse(0);
        minBatchInterval = jobs.size() == 1
                ? Duration.ZERO
                : Duration.ofMillis(Math.min(shortestIntervalMillis, MAX_SPACED_INTERVAL.toMillis()))
                        .dividedBy(MAX_COMMITS_PER_INTERVAL);
        context.alarm.wakeNow();
    }

    public TableStatus.Builder getStatus() {
        TableStatus.Builder status =
                TableStatus.newBuilder().setTable(context.table).setTerm(context.term);
        calls.describe(status);
        if (status.getBlockedBy().isEmpty()) {
            status.setBlockedBy(context.loader.describeDelay());
        }
        if (paused && status.getBlockedBy().isEmpty()) {
            status.setBlockedBy(
                    "Commits to table %s pause until another client's commit has landed".formatted(context.table));
        }
        for (JobReconciler reconciler : reconcilers.values()) {
            if (status.getBlockedBy().isEmpty()) {
                status.setBlockedBy(reconciler.describeDelay());
            }
        }
        return status;
    }

    /** Ends the term. A request in flight may still be applied, and the next committer then records it. */
    public void close() {
        context.alarm.close();
        calls.close();
        context.store.close();
    }

    private void advance() {
        TableView view = context.loader.getView();
        if (view != null) {
            reconcile(view);
        }
        context.loader.requestPeriodicLoad(context.environment.settings().idleLoadInterval());
        context.loader.startRequestedLoad();
    }

    private void reconcile(TableView view) {
        calls.observeView(view);
        if (view.getHeadSnapshotId() != headSnapshotId) {
            headSnapshotId = view.getHeadSnapshotId();
            headChangeNanos = context.loop.getNanoTime();
        }
        CommitPlan plan = new CommitPlan();
        reconcilers.values().forEach(reconciler -> reconciler.reconcile(view, plan));
        if (!plan.getUpdates().isEmpty()) {
            proposer.propose(context.createRecord(plan.getUpdates()));
        }
        Optional<CommitBatch> batch = plan.findBatch();
        paused = context.store.isExternalCommitWaiting();
        if (paused) {
            context.loader.requestPeriodicLoad(PAUSE_LOAD_INTERVAL);
        } else if (isMaintenanceDue(batch.isEmpty())) {
            if (calls.sendIfDue(view, new CommitBatch.Maintenance())) {
                maintenanceNanos = context.loop.getNanoTime();
            }
        } else {
            batch.ifPresent(content -> sendBatch(view, content));
        }
    }

    private void sendBatch(TableView view, CommitBatch batch) {
        if (!calls.isIdle()) {
            calls.sendIfDue(view, batch);
        } else if (context.alarm.checkTimeout(batchNanos, minBatchInterval) && calls.sendIfDue(view, batch)) {
            batchNanos = context.loop.getNanoTime();
        }
    }

    private boolean isMaintenanceDue(boolean noEpochIsReady) {
        if (!calls.isIdle() || !context.store.hasPendingMaintenance()) {
            return false;
        }
        Duration sinceMaintenance = context.loop.getElapsed(maintenanceNanos);
        return sinceMaintenance.compareTo(MAX_MAINTENANCE_DELAY) >= 0
                || (noEpochIsReady
                        && sinceMaintenance.compareTo(MAINTENANCE_GAP) > 0
                        && context.loop.getElapsed(headChangeNanos).compareTo(MAINTENANCE_GAP) <= 0);
    }

    /** The job leaves the request, so that it does not hold up the others. */
    private void onUnbuilt(BuildResult result) {
        if (result instanceof BuildResult.MissingFile missing && reconcilers.containsKey(missing.job())) {
            reconcilers.get(missing.job()).discardPreparedEpochs(missing.location());
        } else if (result instanceof BuildResult.Uncommittable refused && reconcilers.containsKey(refused.job())) {
            reconcilers.get(refused.job()).failJob(refused.reason());
        }
    }
}
