package io.epochsink.coordinator.table;

import static java.util.Objects.requireNonNull;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.DeletingJobs;
import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.coordinator.state.Proposer;
import io.epochsink.coordinator.state.StoreProbes;
import io.epochsink.coordinator.state.TableRequests;
import io.epochsink.coordinator.table.plan.RetainedEpochs;
import io.epochsink.coordinator.table.plan.TableJobs;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.FinishDrain;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.runtime.Alarm;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The owner of one table for one term: a sequencer for the table, and one for its dead-letter table. */
public final class TableCommitter {
    /** Dead letters are not on the path to "saved", so their commits get no extra calls. */
    private static final CommitSettings DEAD_LETTER_SETTINGS =
            new CommitSettings(HedgingMode.OFF, false, Duration.ofSeconds(5));

    /**
     * The duty to publish the dead letters of deleted jobs. Their last request may be in flight, and a load may be stale,
     * so the watermarks are final only once more than {@code appliedRequestCount} of our requests were applied.
     */
    private record Drain(long id, long appliedRequestCount) {}

    private record DeadLetters(DeadLetterPlanner planner, TableSequencer sequencer, DeletedDeadLetters deleted) {}

    private final CommitContext context;
    private final EpochPlanner epochs;
    private final TableSequencer sequencer;
    private final Proposer drainProposer;
    private final ClusterRecordCheck clusterRecord;
    private final DeadLetterProbe deadLetterProbe;

    /** Null until a watermark of the table has, or has had, a dead letter, or the probe finds snapshots. */
    private @Nullable DeadLetters deadLetters;

    private @Nullable Drain drain;
    private List<JobState> jobStates = List.of();
    private String clusterUuid = "";

    public TableCommitter(CommitEnvironment environment, String table, long term) {
        context = new CommitContext(environment, table, term, new Alarm(environment.loop(), this::advanceState));
        epochs = new EpochPlanner(context, this::planFence, () -> drain != null);
        sequencer = new TableSequencer(
                context, epochs, describeJobs(this::getFirstNeededEpoch, (job, watermark) -> false), () -> true);
        deadLetterProbe = new DeadLetterProbe(context);
        clusterRecord = new ClusterRecordCheck(context);
        drainProposer = new Proposer(environment.log(), context.loop, context.alarm);
    }

    public long getTerm() {
        return context.term;
    }

    /** Takes the replicated state of every job that writes to the table. */
    public void onJobStates(List<JobState> jobs) {
        epochs.setJobs(jobs);
        jobStates = jobs;
        context.alarm.wakeNow();
    }

    /** Takes the table's requests and its entry in {@code dead_letter_drains}. */
    public void onClusterState(ClusterState state) {
        clusterUuid = state.getClusterUuid();
        clusterRecord.setState(state, jobStates);
        context.hasStateVersion5 = FormatVersions.hasVersion(state, 5);
        context.hasStateVersion6 = FormatVersions.hasVersion(state, 6);
        context.mayHaveOtherCatalog = StoreProbes.mayHaveOtherCatalog(
                state,
                state.getTablesOrDefault(context.table, Ownership.getDefaultInstance())
                        .getNodeId());
        epochs.setRequests(TableRequests.listPending(state, context.table));
        epochs.setDeletions(DeletingJobs.listDeletions(state, context.table));
        long drainId = state.getDeadLetterDrainsOrDefault(context.table, 0);
        if (drainId == 0) {
            drain = null;
        } else if (drain == null || drain.id() != drainId) {
            drain = new Drain(drainId, sequencer.getAppliedRequestCount());
            if (deadLetters != null) {
                deadLetters.planner().reloadTable();
            }
            context.alarm.wakeNow();
        }
    }

    /** Takes an epoch that is not prepared yet, and stores its manifest list in parallel with the epoch's other files. */
    public void onEpochEncoded(PreparedEpoch epoch) {
        TableView view = context.loader.getView();
        if (view != null) {
            epochs.predictIntent(view, epoch).ifPresent(intent -> sequencer.prebuildRequest(view, intent));
        }
    }

    public TableStatus.Builder getStatus() {
        TableStatus.Builder status = sequencer.getStatus();
        clusterRecord.populateStatus(status);
        TableView view = context.loader.getView();
        if (view != null) {
            new LostEpochs(jobStates, view).populateStatus(status);
        }
        if (deadLetters != null) {
            status.setUnpublishedDeadLetterCount(deadLetters.planner().countUnpublished())
                    .setDeadLetterTable(deadLetters.sequencer().getStatus());
            deadLetters.deleted().populateStatus(status);
        }
        return status;
    }

    /** Ends the term. A request in flight may still be applied, and the next committer then records it. */
    public void close() {
        context.alarm.close();
        listSequencers().forEach(TableSequencer::close);
    }

    private void advanceState() {
        if (!clusterRecord.checkRecord()) {
            sequencer.startDueLoad();
            return;
        }
        if (deadLetters == null && !ownsDeadLetterTable() && (hasDeadLetters() || deadLetterProbe.pollSnapshots())) {
            deadLetters = openDeadLetterTable();
            context.findDeletedDeadLetters = deadLetters.deleted()::findCounts;
        }

        listSequencers().forEach(TableSequencer::advanceState);
        epochs.startDueUploads();
        if (deadLetters != null) {
            deadLetters.deleted().startDueScan();
        }
        finishDrain();
        listSequencers().forEach(TableSequencer::startDueLoad);
    }

    private boolean hasDeadLetters() {
        return !RemovedJobs.listWatermarks(context).isEmpty()
                || DeadLetterPlanner.getWatermarks(context).values().stream()
                        .anyMatch(watermark -> watermark.deadLetterCount() > 0);
    }

    /** An operator's request for a dead-letter table starts a committer for it. Its watermarks count dead letters too. */
    private boolean ownsDeadLetterTable() {
        return jobStates.isEmpty()
                && drain == null
                && Optional.ofNullable(context.loader.getView())
                        .flatMap(TableView::findVersion)
                        .filter(version -> !version.properties().containsKey(TableVersion.DEAD_LETTER_PROPERTY))
                        .isPresent();
    }

    private List<TableSequencer> listSequencers() {
        return deadLetters == null ? List.of(sequencer) : List.of(sequencer, deadLetters.sequencer());
    }

    private DeadLetters openDeadLetterTable() {
        CommitEnvironment environment = new CommitEnvironment(
                context.loop,
                context.environment.log(),
                context.environment.warehouse(),
                DEAD_LETTER_SETTINGS,
                new CommitObserver() {});
        CommitContext deadLetterContext =
                new CommitContext(environment, context.store.getDeadLetterTableName(), context.term, context.alarm);
        DeadLetterPlanner planner = new DeadLetterPlanner(context, epochs, deadLetterContext);
        // The ledger belongs to the main table, whose sequencer trims it.
        return new DeadLetters(
                planner,
                new TableSequencer(
                        deadLetterContext,
                        planner,
                        describeJobs((job, watermark) -> 0, planner::isPublished),
                        sequencer::chainsSnapshots),
                new DeletedDeadLetters(context, deadLetterContext, planner));
    }

    /** A job gets a watermark in the dead-letter table only with its first published dead letter. */
    private TableJobs describeJobs(RetainedEpochs retainedEpochs, BiPredicate<String, Watermark> isPublished) {
        return new TableJobs(
                () -> clusterUuid,
                () -> getProgress(isPublished),
                retainedEpochs,
                () -> deadLetters == null
                        ? Duration.ZERO
                        : deadLetters.planner().getHistoryRetention());
    }

    private Map<String, TableJobs.Progress> getProgress(BiPredicate<String, Watermark> isPublished) {
        Map<String, TableJobs.Progress> progressByUuid = new HashMap<>();
        jobStates.forEach(job -> progressByUuid.put(job.getUuid(), new TableJobs.Progress(0, 0, false)));
        if (deadLetters != null) {
            // Orphan removal keeps the ledger and the staged files of each job in the result.
            deadLetters
                    .planner()
                    .listUnpublishedRemovedJobs()
                    .forEach(removed ->
                            progressByUuid.put(removed.jobUuid(), new TableJobs.Progress(removed.epoch(), 0, false)));
        }
        DeadLetterPlanner.getWatermarks(context)
                .forEach((job, watermark) -> progressByUuid.put(
                        watermark.jobUuid(),
                        new TableJobs.Progress(
                                watermark.epoch(),
                                getFirstNeededEpoch(job, watermark),
                                isPublished.test(job, watermark),
                                requireNonNull(context.loader.getView()).isClosed(job))));
        return progressByUuid;
    }

    private long getFirstNeededEpoch(String job, Watermark watermark) {
        if (watermark.deadLetterCount() == 0) {
            return watermark.epoch();
        }
        return deadLetters == null ? 0 : deadLetters.planner().getFirstNeededEpoch(job, watermark);
    }

    private void planFence(TableView view, CommitPlan plan) {
        if (needsFenceForDrain(view) || needsFenceForDeletedDeadLetters(view)) {
            plan.requireFence();
        }
        if (deadLetters != null) {
            deadLetters.planner().findMissingLink().ifPresent(plan::addLocalRequest);
        }
    }

    private boolean needsFenceForDrain(TableView view) {
        return drain != null
                && drain.appliedRequestCount() == sequencer.getAppliedRequestCount()
                && hasIntactWatermarks(view);
    }

    /** While the jobs are paused, no epoch corrects the head's count of open dead letters. Only a finished scan can raise it. */
    private boolean needsFenceForDeletedDeadLetters(TableView view) {
        if (deadLetters == null || !hasIntactWatermarks(view)) {
            return false;
        }
        Map<String, Long> deletedCounts = deadLetters.deleted().findCounts(view);
        long surplusCount = view.countSurplusOpenDeadLetters(deletedCounts);
        return surplusCount > 0
                ? !deletedCounts.isEmpty()
                : surplusCount < 0 && deadLetters.deleted().isUpToDate(view);
    }

    /** A table that was rolled back is left as it is, because a commit could race with the operator's repair. */
    private static boolean hasIntactWatermarks(TableView view) {
        return view.findVersion()
                .map(version -> version.watermarks().values())
                .filter(watermarks ->
                        !watermarks.isEmpty() && watermarks.stream().noneMatch(Watermark::isRolledBack))
                .isPresent();
    }

    private void finishDrain() {
        TableView view = context.loader.getView();
        if (drain != null
                && view != null
                && !needsFenceForDrain(view)
                && (deadLetters == null || deadLetters.planner().isComplete())) {
            drainProposer.proposeRecord(ClusterTransitions.newRecord()
                    .setFinishDrain(
                            FinishDrain.newBuilder().setTable(context.table).setDrainId(drain.id()))
                    .build());
        }
    }
}
