package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Proposer;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.TableView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a view of the table with each job's replicated state. A prepared epoch that the table holds is recorded as
 * committed, and one that follows the job's watermark goes into the next request.
 */
final class EpochPlanner implements DataPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(EpochPlanner.class);

    private final CommitContext context;
    private final Proposer proposer;
    private final CommitBatcher batcher;
    private final Predicate<TableView> needsFence;
    private Map<String, JobReconciler> reconcilers = Map.of();

    private String deletionBlocker = "";
    private String jobError = "";

    /** {@code needsFence} says whether {@code main} must move although no job needs that. */
    EpochPlanner(CommitContext context, Predicate<TableView> needsFence) {
        this.context = context;
        this.needsFence = needsFence;
        batcher = new CommitBatcher(context.loop, context.alarm);
        proposer = new Proposer(context.environment.log(), context.loop, context.alarm);
    }

    void setJobs(List<JobState> jobs) {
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
        batcher.setJobs(jobs);
    }

    @Override
    public Optional<CommitIntent> planIntent(TableView view) {
        CommitPlan plan = new CommitPlan();
        String previousError = jobError;
        jobError = "";
        reconcilers.forEach((job, reconciler) -> {
            try {
                reconciler.reconcile(view, plan);
            } catch (RuntimeException error) {
                // One job's state must not stop the other jobs of the table. The next view tries the job again.
                if (previousError.isEmpty()) {
                    LOG.error("Job {}: cannot compare its state with table {}", job, context.table, error);
                }
                jobError = "Cannot compare job %s with table %s: %s".formatted(job, context.table, error);
            }
        });
        if (!plan.getUpdates().isEmpty()) {
            proposer.propose(context.createRecord(plan.getUpdates()));
        }
        if (needsFence.test(view)) {
            plan.requireFence();
        }
        deletionBlocker = jobError.isEmpty() ? plan.getRollback() : jobError;
        batcher.setReadyJobs(plan.getJobsWithEpochs());
        return plan.findIntent();
    }

    /** Returns the intent that {@link #planIntent} will return for {@code view} if the only job prepares {@code next}. */
    Optional<CommitIntent> predictIntent(TableView view, PreparedEpoch next) {
        if (reconcilers.size() != 1) {
            return Optional.empty();
        }
        return reconcilers
                .values()
                .iterator()
                .next()
                .predictEpochs(view, next)
                .map(job -> new CommitIntent.Epochs(List.of(job)));
    }

    @Override
    public String getDeletionBlocker() {
        return reconcilers.isEmpty() ? "The table has no job" : deletionBlocker;
    }

    @Override
    public boolean checkCommitDue(long lastCommitNanos) {
        return batcher.checkCommitDue(lastCommitNanos);
    }

    /** The job leaves the request, so that it does not hold up the others. */
    @Override
    public void onUnbuilt(BuildResult result) {
        if (result instanceof BuildResult.MissingFile missing && reconcilers.containsKey(missing.job())) {
            reconcilers.get(missing.job()).discardPreparedEpochs(missing.location());
        } else if (result instanceof BuildResult.Uncommittable refused && reconcilers.containsKey(refused.job())) {
            reconcilers.get(refused.job()).failJob(refused.reason());
        }
    }

    @Override
    public String describeDelay() {
        return reconcilers.values().stream()
                .map(JobReconciler::describeDelay)
                .filter(delay -> !delay.isEmpty())
                .findFirst()
                .orElse(jobError);
    }
}
