package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.coordinator.state.RepeatedInput;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.ChangeLayout;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CommitEpoch;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives, from one job's replicated state and a view of the table, what to record and what to commit next. */
final class JobReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(JobReconciler.class);

    /** For how long a refusal of schema changes holds, after which writers ask again. */
    private static final ExponentialBackoff REFUSAL_BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(15), Duration.ofMinutes(4));

    /** The plan of a job in its steady state, which no timer or call can change while its inputs stay the same. */
    private record SteadyPlan(JobState job, TableView view, CommitPlan plan) {}

    private final CommitContext context;
    private final SuccessorCheck successors;
    private final DecodingBaseline baseline;
    private JobState job;
    private TermVerifier termVerifier;
    private CommittedFileCheck fileCheck;
    private RequirementCheck requirementCheck;
    /** Whether the job has had no successor in a view that is known to be current. */
    private boolean isSuccessorRuledOut;

    private boolean awaitsSuccessorCheck;
    private @Nullable Adoption adoption;
    private @Nullable UnconfirmedRollback unconfirmedRollback;
    private @Nullable String failure;
    private @Nullable SteadyPlan steadyPlan;

    // When and after which epoch the layout got its schema_refusal, and how many refusals the job has had.
    private long refusalNanos;
    private long refusalEpoch;
    private int refusalCount;

    JobReconciler(CommitContext context, SuccessorCheck successors, JobState job) {
        this.successors = successors;
        this.context = context;
        termVerifier = new TermVerifier(context);
        fileCheck = new CommittedFileCheck(context, job.getSpec().getName());
        baseline = new DecodingBaseline(context, job);
        requirementCheck = new RequirementCheck(context, job.getSpec().getName(), baseline);
        this.job = job;
        refusalNanos = context.loop.getNanoTime();
    }

    /** Returns whether {@code next} is a state of this job, and not of one that was submitted under its name. */
    boolean isSameJob(JobState next) {
        return next.getUuid().equals(job.getUuid()) && next.getAdopted() == job.getAdopted();
    }

    void setJob(JobState next) {
        if (!next.getCommitted().equals(job.getCommitted())) {
            unconfirmedRollback = null;
        }
        if (Jobs.isFailed(job) && !Jobs.isFailed(next)) {
            termVerifier = new TermVerifier(context);
            fileCheck = new CommittedFileCheck(context, getName());
            requirementCheck = new RequirementCheck(context, getName(), baseline);
        }
        if (Jobs.isFailed(job) || Jobs.isFailed(next)) {
            // After a resume, everything is checked again.
            adoption = null;
            unconfirmedRollback = null;
            failure = null;
            isSuccessorRuledOut = false;
        }
        if (job.getLayout().getSchemaRefusal().isEmpty()
                && !next.getLayout().getSchemaRefusal().isEmpty()) {
            refusalNanos = context.loop.getNanoTime();
            refusalEpoch = Jobs.getLastPrepared(next).getEpoch();
            refusalCount++;
        }
        job = next;
        termVerifier.setJob(job);
        if (adoption != null && adoption.isFinished(job)) {
            adoption = null;
        }
    }

    void discardPreparedEpochs(List<PreparedEpoch> checked, String reason) {
        if (adoption == null && job.getPreparedList().containsAll(checked)) {
            LOG.warn("Job {}: {}; its epoch is staged again", getName(), reason);
            adoption = new Adoption(context, job);
        }
    }

    void failJob(String reason) {
        failure = reason;
    }

    String getFileCheckError() {
        return fileCheck.getError();
    }

    String describeDelay() {
        if (unconfirmedRollback != null) {
            return unconfirmedRollback.describeDelay();
        }
        if (!fileCheck.getError().isEmpty()) {
            return fileCheck.getError();
        }
        if (awaitsSuccessorCheck) {
            return successors.getError();
        }
        return adoption == null || adoption.getError().isEmpty() ? requirementCheck.getError() : adoption.getError();
    }

    /** It runs for every job of the table whenever one of them changes. */
    void reconcileJob(TableView view, CommitPlan tablePlan) {
        if (steadyPlan != null
                && steadyPlan.view().equals(view)
                && steadyPlan.job().equals(job)
                && isSteady()) {
            tablePlan.addPlan(steadyPlan.plan());
            return;
        }
        CommitPlan plan = new CommitPlan();
        planJob(view, plan);
        steadyPlan = isSteady() && plan.hasOnlyEpochs() ? new SteadyPlan(job, view, plan) : null;
        tablePlan.addPlan(plan);
    }

    private boolean isSteady() {
        return adoption == null
                && unconfirmedRollback == null
                && failure == null
                && !fileCheck.isPending()
                && !baseline.isPending()
                && !awaitsSuccessorCheck
                && Jobs.isVerified(job)
                && job.getLayout().getSchemaRefusal().isEmpty();
    }

    private void planJob(TableView view, CommitPlan plan) {
        try {
            planNextStep(view, plan);
        } catch (InvalidJobException invalid) {
            failure = String.valueOf(invalid.getMessage());
        }
        if (failure != null && !Jobs.isFailed(job)) {
            addUpdate(plan, JobUpdate.newBuilder().setFailJob(failure));
        }
    }

    /** Returns {@code next} as the content of a request on {@code view}, if it follows the job's watermark there. */
    Optional<CommitIntent.JobEpochs> predictEpochs(TableView view, PreparedEpoch next) {
        try {
            return view.findWatermark(getName())
                    .filter(watermark -> watermark.digest().equals(next.getPreviousDigest()))
                    .map(watermark -> new CommitIntent.JobEpochs(getName(), job.getUuid(), List.of(next)));
        } catch (InvalidJobException unreadableWatermark) {
            return Optional.empty();
        }
    }

    private void planNextStep(TableView view, CommitPlan plan) {
        awaitsSuccessorCheck = false;
        Comparison comparison = Comparison.compare(job, view);
        if (comparison instanceof Comparison.Consistent consistent) {
            // The step ends with the view, not with the check that follows it.
            var unused = context.steps.recordApplied(consistent.inTable());
            if (fileCheck.checkEpochs(job, view, consistent.inTable().getEpoch())) {
                recordCommit(consistent.inTable(), consistent.countLostRows(job, view), plan);
            }
            if (consistent.inTable().getEpoch() <= job.getPreviousInputEpoch()
                    && InputChanges.isResetPending(job, view)) {
                plan.addLocalRequest(InputChanges.createResetRequest(job, view));
            }
        } else if (comparison instanceof Comparison.TableBehind behind) {
            plan.setRollback(behind.reason());
        }
        if (Jobs.isVerified(job) || Jobs.isFailed(job)) {
            baseline.startDueUpload(view);
        }
        if (Jobs.isFailed(job) || failure != null) {
            return;
        }
        if (comparison instanceof Comparison.TableBehind behind) {
            confirmRollback(behind);
        } else {
            unconfirmedRollback = null;
            awaitsSuccessorCheck = !checkSuccessors(view) || !successors.checkUnknownEpochs(job, view);
            if (!awaitsSuccessorCheck) {
                planProgress(view, comparison, plan);
            }
        }
    }

    /** It precedes the job's prepared epochs, the verification of its term, and the fence that ends its retirement. */
    private boolean checkSuccessors(TableView view) {
        if (isSuccessorRuledOut
                || !RepeatedInput.hasComparableSlices(job.getSpec())
                || (job.getAdopted() && context.environment.isJobCurrent().test(getName()))) {
            return true;
        }
        boolean mayContinue = successors.checkJob(job, view);
        isSuccessorRuledOut = mayContinue && job.getAdopted() && context.builtRequests.hasHeadAfter(0, view);
        return mayContinue;
    }

    private void recordCommit(Checkpoint inTable, long lostRowCount, CommitPlan plan) {
        if (inTable.getEpoch() > job.getCommitted().getEpoch()) {
            CommitEpoch.Builder commit = CommitEpoch.newBuilder()
                    .setEpoch(inTable.getEpoch())
                    .setDigest(inTable.getDigest())
                    .setLostRowCount(lostRowCount);
            context.steps.recordApplied(inTable).ifPresent(commit::setSteps);
            addUpdate(plan, JobUpdate.newBuilder().setCommitEpoch(commit));
        }
    }

    private void confirmRollback(Comparison.TableBehind behind) {
        if (unconfirmedRollback == null) {
            unconfirmedRollback = new UnconfirmedRollback(context);
            context.loader.requestLoad();
        }
        unconfirmedRollback.recordView(behind);
        if (unconfirmedRollback.isConfirmed()) {
            failure = behind.reason();
        }
    }

    private void planProgress(TableView view, Comparison comparison, CommitPlan plan) {
        if (!job.getAdopted() || !Jobs.isVerified(job)) {
            requirementCheck.startDueRead(job, view);
        }
        if (adoption == null && comparison instanceof Comparison.Consistent consistent) {
            if (awaitsDeadLetterTable()) {
                return;
            }
            if (successors.hasOverlapInLostEpochs(job, consistent.inTable(), view)) {
                adoption = new Adoption(context, job, /* movesStartOffsets= */ true);
                context.alarm.wakeNow();
                return;
            }
            planEpochs(view, consistent.remaining(), plan);
            // Otherwise writers would be aligned with the layout that the adoption replaces.
            if (adoption == null) {
                verifyTerm(view, plan);
            }
            return;
        }
        if (adoption == null) {
            adoption = new Adoption(context, job);
        }
        // The record of an adoption would also report the table's epochs as saved.
        adoption.advanceState(job, view)
                .filter(update -> !(comparison instanceof Comparison.Consistent && fileCheck.isPending()))
                .filter(update -> !update.hasAdoptWatermark()
                        || requirementCheck.checkJob(
                                job,
                                view,
                                new JobPosition(
                                        update.getAdoptWatermark().getCheckpoint(),
                                        update.getAdoptWatermark().getSlicesList())))
                .ifPresent(update -> addUpdate(plan, update));
        adoption.findSettingsRequest().ifPresent(plan::addLocalRequest);
        if (adoption.needsFence()) {
            plan.requireFence();

            if (adoption.needsRegistration(view)) {
                if (job.getAdopted()) {
                    plan.addNewJob(getName(), job.getUuid());
                } else {
                    plan.addSubmittedJob(getName(), job.getUuid());
                }
            }
        }
    }

    /** An update links the dead-letter table before it starts a term, so a view from before that term lacks the link. */
    private boolean awaitsDeadLetterTable() {
        return job.getSpec().getBadRecordPolicy() == BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER
                && job.getLayout().getDeadLetterDataLocation().isEmpty()
                && !Jobs.isVerified(job)
                && !termVerifier.hasLoadedInTerm();
    }

    private void verifyTerm(TableView view, CommitPlan plan) {
        if (Jobs.isVerified(job) || !termVerifier.hasLoadedInTerm()) {
            return;
        }
        if (termVerifier.checkFenceNeeded(getName(), view)) {
            plan.requireFence();
        } else if (requirementCheck.checkJob(job, view, new JobPosition(job.getCommitted(), job.getSlicesList()))) {
            addUpdate(plan, JobUpdate.newBuilder().setVerifyTerm(job.getOwner().getTerm()));
        }
    }

    private void planEpochs(TableView view, List<PreparedEpoch> remaining, CommitPlan plan) {
        TableLayout layout = addValidRefusal(context.getLayout(view, job));
        if (canKeepSchema(view, layout, remaining)) {
            layout = job.getLayout();
        }

        if (invalidatesStagedEpochs(layout)) {
            adoption = new Adoption(context, job);
            context.alarm.wakeNow();
            return;
        }
        if (!layout.equals(job.getLayout())) {
            ChangeLayout.Builder change =
                    ChangeLayout.newBuilder().setExpected(job.getLayout()).setLayout(layout);
            addUpdate(plan, JobUpdate.newBuilder().setChangeLayout(change));
        }
        Jobs.findSchemaRequest(job)
                .ifPresent(request -> plan.addSchemaChange(new CommitIntent.JobSchema(getName(), request)));
        if (!remaining.isEmpty()) {
            int epochCount = Math.min(remaining.size(), job.getSpec().getMaxSnapshotsPerRequest());
            plan.addEpochs(new CommitIntent.JobEpochs(getName(), job.getUuid(), remaining.subList(0, epochCount)));
        }
    }

    /** Returns whether {@code layout} only adds columns for which no unsaved record has a value, so that the job needs no round. */
    private boolean canKeepSchema(TableView view, TableLayout layout, List<PreparedEpoch> remaining) {
        TableLayout current = job.getLayout();
        if (layout.getSchemaJson().equals(current.getSchemaJson())
                || !Jobs.isRunnable(job)
                // An application encodes typed rows by its layout, so no epoch can show that it needs a new column.
                || job.getSpec().getSource().getType().equals("application")
                || Jobs.findSchemaRequest(job).isPresent()
                // An update starts a term, and its mappings may name the new columns.
                || !Jobs.isVerified(job)
                || !layout.toBuilder()
                        .setSchemaJson(current.getSchemaJson())
                        .build()
                        .equals(current)) {
            return false;
        }
        return view.findAddedNames(current.getSchemaJson())
                .filter(names -> remaining.stream().allMatch(epoch -> isUnaffected(epoch, names)))
                .isPresent();
    }

    private static boolean isUnaffected(PreparedEpoch epoch, Set<String> addedNames) {
        return epoch.getListsUnmatchedKeys()
                && epoch.getUnmatchedKeysList().stream()
                        .noneMatch(key -> addedNames.contains(key.toLowerCase(Locale.ROOT)));
    }

    /** A refusal holds at least until the job has saved the records that caused it. */
    private TableLayout addValidRefusal(TableLayout layout) {
        String refusal = job.getLayout().getSchemaRefusal();
        boolean hasExpired = !refusal.isEmpty()
                && job.getCommitted().getEpoch() > refusalEpoch
                && context.alarm.checkOrArmTimeout(
                        refusalNanos, REFUSAL_BACKOFF.getDelay(Math.max(0, refusalCount - 1)));
        return hasExpired
                ? layout
                : layout.toBuilder()
                        .setSchemaRefusal(refusal)
                        .addAllRefusedSchemaJsons(job.getLayout().getRefusedSchemaJsonsList())
                        .build();
    }

    /**
     * An unsaved epoch may hold records that were sent after a schema change, or a source time from before a reset or a retirement.
     * Only an adoption records these changes, and it discards those epochs. So every prepared epoch has the schema of
     * the job's layout, and its request asserts the schema with which that was compared.
     */
    private boolean invalidatesStagedEpochs(TableLayout layout) {
        return !layout.getSchemaJson().equals(job.getLayout().getSchemaJson())
                // Another client may remove a former spec that no snapshot uses, and give its id to a new one.
                || !layout.getPartitionSpecJson().equals(job.getLayout().getPartitionSpecJson())
                || !layout.getFieldIdentities().equals(job.getLayout().getFieldIdentities())
                || layout.getSourceTimeGeneration() != job.getLayout().getSourceTimeGeneration();
    }

    private void addUpdate(CommitPlan plan, JobUpdate.Builder update) {
        // Both follow from checks of the job's spec, which an update can replace before the record is applied.
        if (update.hasFailJob() || update.hasAdoptWatermark()) {
            update.setExpectedCommandDigest(job.getCommandDigest());
        }
        plan.addUpdate(update.setJob(getName()).setJobUuid(job.getUuid()).build());
    }

    private String getName() {
        return job.getSpec().getName();
    }
}
