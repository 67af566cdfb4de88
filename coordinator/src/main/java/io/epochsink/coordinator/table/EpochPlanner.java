package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Proposer;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Compares a view of the table with each job's replicated state. A prepared epoch that the table holds is recorded as
 * committed, and one that follows the job's watermark goes into the next request, unless that is for a schema change or a table request.
 */
final class EpochPlanner implements DataPlanner {

    private final CommitContext context;
    private final Proposer proposer;
    private final CommitBatcher batcher;
    private final ChangeScheduler changes;
    private final FenceScheduler fences;
    private final EpochVerifier verifier;
    private final BackupScheduler backups;
    private final RequestPlanner requests;
    private final SchemaPlanner schemas;
    private final SuccessorCheck successors;
    private final RegistrationCheck registrationCheck;
    private final RolledBackTimes rolledBackTimes;
    private final BiConsumer<TableView, CommitPlan> planFence;
    private final BooleanSupplier isDraining;
    private final Map<Long, JobDeletion> deletionsById = new TreeMap<>();
    private List<JobState> jobStates = List.of();
    private Map<String, JobReconciler> reconcilers = Map.of();

    private Set<String> jobsWithEpochs = Set.of();
    private String deletionBlocker = "";

    /** The head on which the latest request with epochs was built. */
    private OptionalLong epochBaseSnapshotId = OptionalLong.empty();

    /** {@code planFence} adds what the table needs although no job does. */
    EpochPlanner(CommitContext context, BiConsumer<TableView, CommitPlan> planFence, BooleanSupplier isDraining) {
        this.context = context;
        this.planFence = planFence;
        this.isDraining = isDraining;
        changes = new ChangeScheduler(context);
        fences = new FenceScheduler(context.loop, context.alarm);
        verifier = new EpochVerifier(context, this::discardEpochs);
        backups = new BackupScheduler(context);
        requests = new RequestPlanner(context, changes);
        schemas = new SchemaPlanner(context, changes);
        successors = new SuccessorCheck(context);
        registrationCheck = new RegistrationCheck(context);
        rolledBackTimes = new RolledBackTimes(context.createPlannerContext(), context.store);
        batcher = new CommitBatcher(context.loop, context.alarm);
        proposer = new Proposer(context.environment.log(), context.loop, context.alarm);
    }

    void setJobs(List<JobState> jobs) {
        Map<String, JobReconciler> next = new LinkedHashMap<>();
        for (JobState job : jobs) {
            JobReconciler reconciler = reconcilers.get(job.getSpec().getName());
            if (reconciler == null || !reconciler.isSameJob(job)) {
                reconciler = new JobReconciler(context, successors, job);
            }
            reconciler.setJob(job);
            next.put(job.getSpec().getName(), reconciler);
        }
        reconcilers = next;
        jobStates = jobs;
        successors.setJobs(jobs);
        batcher.setJobs(jobs);
        verifier.setJobs(jobs);
        context.steps.retainPreparedEpochs(jobs);
    }

    void setDeletions(Map<Long, JobState> jobsById) {
        deletionsById.keySet().retainAll(jobsById.keySet());
        successors.setDeletedJobs(List.copyOf(jobsById.values()));
        new TreeMap<>(jobsById)
                .forEach((id, job) -> deletionsById.computeIfAbsent(id, unused -> new JobDeletion(context, id, job)));
    }

    void startDueUploads() {
        deletionsById.values().forEach(JobDeletion::startDueUpload);
    }

    void setRequests(List<TableRequest> pending) {
        requests.setRequests(pending);
    }

    @Override
    public Optional<CommitIntent> planIntent(TableView view) {
        CommitPlan plan = new CommitPlan();
        reconcilers.values().forEach(reconciler -> reconciler.reconcileJob(view, plan));
        backups.updateBackups(view, jobStates);
        planFence.accept(view, plan);
        // No requirement can assert a property, so only a new head keeps a request in flight from adding its rows.
        if (epochBaseSnapshotId.equals(OptionalLong.of(view.getHeadSnapshotId()))
                && view.findVersion()
                        .filter(version -> TableVersion.isUpsertEnabled(version.properties()))
                        .isPresent()) {
            plan.requireFence();
        }
        rolledBackTimes.startDueRemoval(view);
        context.lostJobs.startDueRead(view, context.hasStateVersion5);
        context.lostJobs.planFence(view, !jobStates.isEmpty(), plan);
        // A committer without jobs ends with its last request or deletion, so no later commit would add the omitted
        // times.
        if (jobStates.isEmpty() && context.lostJobs.isReading()) {
            return Optional.empty();
        }
        deletionsById
                .values()
                .forEach(deletion -> deletion.planDeletion(view, reconcilers.containsKey(deletion.getJobName()), plan));
        Map<String, String> registrations = new LostEpochs(jobStates, view).listRegistrations(plan);
        registrations.forEach(plan::addNewJob);
        List<CommitIntent.Change> waiting =
                new ArrayList<>(requests.planChanges(view, reconcilers.keySet(), plan.getLocalRequests()));
        waiting.addAll(schemas.planChanges(view, jobStates, plan));
        List<JobUpdate> updates = plan.getUpdates().stream()
                .filter(update -> context.directories.isComplete() || !setsLayout(update))
                .toList();
        if (!updates.isEmpty()) {
            proposer.proposeRecord(context.createRecord(updates));
        }
        fences.deferFenceIfDue(view, plan);
        deletionBlocker = plan.getRollback();
        jobsWithEpochs = plan.getJobsWithEpochs();
        batcher.setReadyJobs(jobsWithEpochs);
        return changes.selectIntent(
                view, waiting, registrationCheck.checkTerm(registrations) ? plan.findIntent() : Optional.empty());
    }

    /** A committer that exists only for a request must not apply default settings that the request is about to replace. */
    @Override
    public boolean allowsMaintenance() {
        return !jobStates.isEmpty() || isDraining.getAsBoolean();
    }

    @Override
    public Optional<CommitIntent> startCall(TableView base, CommitIntent planned) {
        CommitIntent intent = planned instanceof CommitIntent.Epochs epochs
                ? new CommitIntent.Epochs(verifier.selectVerified(base, epochs.jobs()))
                : planned;
        if (intent.getSnapshotCount() == 0) {
            return Optional.empty();
        }
        if (intent instanceof CommitIntent.Epochs) {
            epochBaseSnapshotId = OptionalLong.of(base.getHeadSnapshotId());
        }
        fences.onCallStarted(base, intent);
        changes.onCallStarted(base, intent);
        return Optional.of(intent);
    }

    @Override
    public void onCallEnded(List<CommitIntent> intents, CallOutcome outcome) {
        changes.onCallEnded(intents, outcome);
        verifier.onCallEnded(intents, outcome);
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
    public boolean checkCommitDue(boolean isEager) {
        return batcher.checkCommitDue(isEager);
    }

    @Override
    public void onCommitStarted() {
        batcher.recordCommit();
    }

    void failJob(String job, String reason) {
        Optional.ofNullable(reconcilers.get(job)).ifPresent(reconciler -> reconciler.failJob(reason));
    }

    /** The job leaves the request, so that it does not hold up the others. */
    @Override
    public void onUnbuilt(BuildResult result) {
        if (result instanceof BuildResult.Uncommittable refused) {
            failJob(refused.job(), refused.reason());
        } else if (result instanceof BuildResult.InvalidSchema invalid) {
            schemas.refuseChange(invalid.change(), invalid.reason());
        }
    }

    @Override
    public String describeDelay() {
        return Stream.concat(
                        reconcilers.values().stream().map(JobReconciler::describeDelay),
                        Stream.of(
                                verifier.getError(jobsWithEpochs),
                                requests.describeDelay(),
                                changes.describeDelay(),
                                schemas.describeDelay(),
                                getJobRecordError()))
                .filter(delay -> !delay.isEmpty())
                .findFirst()
                .orElse("");
    }

    @Override
    public boolean isDelayedByStorage() {
        String delay = describeDelay();
        return !delay.isEmpty()
                && (delay.equals(verifier.getError(jobsWithEpochs))
                        || delay.equals(getJobRecordError())
                        || reconcilers.values().stream()
                                .anyMatch(reconciler -> delay.equals(reconciler.getFileCheckError())));
    }

    private String getJobRecordError() {
        return deletionsById.values().stream()
                .map(JobDeletion::getError)
                .filter(error -> !error.isEmpty())
                .findFirst()
                .orElse(context.lostJobs.describeDelay());
    }

    private static boolean setsLayout(JobUpdate update) {
        return update.hasChangeLayout() || update.hasAdoptWatermark();
    }

    private void discardEpochs(CommitIntent.JobEpochs job, String reason) {
        Optional.ofNullable(reconcilers.get(job.job()))
                .ifPresent(reconciler -> reconciler.discardPreparedEpochs(job.epochs(), reason));
    }
}
