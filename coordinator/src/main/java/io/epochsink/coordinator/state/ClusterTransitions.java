package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.RejectedRecordException.require;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CommitterRecord;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.DrainNode;
import io.epochsink.protocol.v1.ExpireNode;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NoOperation;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.RegisterNode;
import io.epochsink.protocol.v1.ReplaceSpec;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.SetNodeSpeed;
import io.epochsink.protocol.v1.SetProcessCount;
import io.epochsink.protocol.v1.SetStoreAccess;
import io.epochsink.protocol.v1.SubmitJob;
import io.epochsink.protocol.v1.TakeJob;
import io.epochsink.protocol.v1.VoterConfiguration;
import java.util.Optional;

/** Applies log records to the cluster state. Terms are compared here, once, before a record reaches its job. */
public final class ClusterTransitions {
    /** An empty state of the latest format. */
    public static final ClusterState INITIAL_STATE =
            ClusterState.newBuilder().setFormatVersion(FormatVersions.LATEST).build();

    public static final LogRecord NO_OPERATION =
            newRecord().setNoOperation(NoOperation.getDefaultInstance()).build();

    private static final String JOB_CHANGED_REASON = "A command has changed the job since the record was created";

    private ClusterTransitions() {}

    /** Returns a builder for a record. The version of the state, not of the record, determines its effect. */
    public static LogRecord.Builder newRecord() {
        return LogRecord.newBuilder().setFormatVersion(1);
    }

    /**
     * Applies one record.
     *
     * @throws IllegalArgumentException if the record has a later format, because skipping it would make this node's
     *     state differ from that of the nodes that understand it
     */
    public static Transition applyRecord(ClusterState state, LogRecord record) {
        if (Integer.compareUnsigned(record.getFormatVersion(), FormatVersions.LATEST) > 0) {
            throw new IllegalArgumentException(
                    "Cannot apply a log record with format_version %s: the highest known is %d"
                            .formatted(Integer.toUnsignedString(record.getFormatVersion()), FormatVersions.LATEST));
        }
        int version = Math.max(state.getFormatVersion(), record.getFormatVersion());
        LogRecord interpreted =
                version < FormatVersions.LATEST ? VersionedFields.removeLaterFields(record, version) : record;
        try {
            ClusterState next = CatalogIds.updateId(
                    interpreted.hasCommand() ? applyCommand(state, interpreted) : applyBody(state, interpreted));
            if (version >= 2) {
                StateInvariants.checkTransition(state, next);
            }
            return new Transition(next, ApplyResult.getDefaultInstance());
        } catch (RejectedRecordException rejection) {
            return new Transition(
                    state,
                    ApplyResult.newBuilder().setRejection(rejection.getReason()).build());
        }
    }

    /** Returns whether a {@code Rebalance} record would move a job. */
    public static boolean isRebalanceUseful(ClusterState state) {
        return Placement.rebalanceJobs(state).getLastTerm() != state.getLastTerm();
    }

    private static ClusterState applyCommand(ClusterState state, LogRecord record) throws RejectedRecordException {
        if (Commands.isApplied(state, record.getCommand())) {
            return state;
        }
        Commands.requireApplicable(state, record.getCommand());
        ClusterState next = applyBody(state, record);
        // An acceptance and table settings precede the record of a job's submission or update, which settles the
        // command.
        return record.hasAcceptCommand() || record.getSubmitRequest().hasSettings()
                ? next
                : Commands.settleCommand(next, record);
    }

    private static ClusterState applyBody(ClusterState state, LogRecord record) throws RejectedRecordException {
        return switch (record.getBodyCase()) {
            case NO_OPERATION -> state;
            case RAISE_FORMAT_VERSION -> FormatVersions.raiseVersion(state, record.getFormatVersion());
            case REGISTER_NODE -> Placement.assignOwners(registerNode(state, record.getRegisterNode()));
            case EXPIRE_NODE -> Placement.assignOwners(expireNode(state, record.getExpireNode()));
            case DRAIN_NODE -> Placement.assignOwners(drainNode(state, record.getDrainNode()));
            case SET_STORE_ACCESS -> Placement.assignOwners(setStoreAccess(state, record.getSetStoreAccess()));
            case SET_NODE_SPEED -> Placement.assignOwners(setNodeSpeed(state, record.getSetNodeSpeed()));
            case SET_PROCESS_COUNT -> setProcessCount(state, record.getSetProcessCount());
            case TAKE_JOB -> takeJob(state, record.getTakeJob());
            case END_TERM -> Placement.endTerm(state, record.getEndTerm().getTerm());
            case REBALANCE -> Placement.rebalanceJobs(state);
            case SUBMIT_JOB -> Placement.assignOwners(submitJob(state, record.getSubmitJob()));
            case ALTER_JOB -> Placement.assignOwners(alterJob(state, record.getAlterJob()));
            case COORDINATOR_RECORD -> applyCoordinatorRecord(state, record.getCoordinatorRecord());
            case COMMITTER_RECORD -> applyCommitterRecord(state, record.getCommitterRecord());
            case FINISH_DRAIN -> DeadLetterDrains.finishDrain(state, record.getFinishDrain());
            case FINISH_DELETION ->
                state.toBuilder()
                        .removeDeletingJobs(record.getFinishDeletion().getId())
                        .build();
            case SUBMIT_REQUEST -> TableRequests.submitRequest(state, record.getSubmitRequest());
            case FINISH_REQUEST -> TableRequests.finishRequest(state, record.getFinishRequest());
            case SET_VOTERS -> setVoters(state, record.getSetVoters());
            case ACCEPT_COMMAND -> Commands.acceptCommand(state, record);
            case BODY_NOT_SET -> throw new RejectedRecordException("The record has no body");
        };
    }

    private static ClusterState registerNode(ClusterState state, RegisterNode record) throws RejectedRecordException {
        NodeState node = record.getNode();
        require(!node.getId().isEmpty() && !node.getIncarnation().isEmpty(), "A node needs an id and an incarnation");
        if (isLive(state, node.getId(), node.getIncarnation())) {
            return state;
        }
        Optional<String> mismatch = CatalogIds.findMismatch(state, node);
        require(mismatch.isEmpty(), mismatch.orElse(""));
        NodeState expired = state.getExpiredNodesOrDefault(node.getId(), NodeState.getDefaultInstance());
        boolean staysDrained = expired.getDraining() && expired.getIncarnation().equals(node.getIncarnation());
        ClusterState.Builder next = state.toBuilder()
                .removeExpiredNodes(node.getId())
                .putNodes(
                        node.getId(),
                        staysDrained ? node.toBuilder().setDraining(true).build() : node);
        if (state.getClusterUuid().isEmpty()) {
            next.setClusterUuid(record.getProposedClusterUuid());
        }
        return next.build();
    }

    private static ClusterState setVoters(ClusterState state, VoterConfiguration voters)
            throws RejectedRecordException {
        require(
                voters.getIndex() == state.getVoterConfiguration().getIndex() + 1,
                "The voters were recorded meanwhile");
        return state.toBuilder().setVoterConfiguration(voters).build();
    }

    private static ClusterState expireNode(ClusterState state, ExpireNode record) {
        if (!isLive(state, record.getNodeId(), record.getIncarnation())) {
            return state;
        }
        ClusterState.Builder next = state.toBuilder().removeNodes(record.getNodeId());
        if (FormatVersions.hasVersion(state, 4)) {
            next.putExpiredNodes(record.getNodeId(), state.getNodesOrThrow(record.getNodeId()));
        }
        return next.build();
    }

    public static boolean isLive(ClusterState state, String nodeId, String incarnation) {
        return state.containsNodes(nodeId)
                && state.getNodesOrThrow(nodeId).getIncarnation().equals(incarnation);
    }

    private static ClusterState drainNode(ClusterState state, DrainNode record) throws RejectedRecordException {
        require(state.containsNodes(record.getNodeId()), "No live node has the id '" + record.getNodeId() + "'");
        require(
                record.getIncarnation().isEmpty() || isLive(state, record.getNodeId(), record.getIncarnation()),
                "The node has restarted");
        NodeState node = state.getNodesOrThrow(record.getNodeId()).toBuilder()
                .setDraining(record.getDraining())
                .build();
        return state.toBuilder().putNodes(node.getId(), node).build();
    }

    private static ClusterState setStoreAccess(ClusterState state, SetStoreAccess record)
            throws RejectedRecordException {
        require(isLive(state, record.getNodeId(), record.getIncarnation()), "The node is not live");
        NodeState.Builder node = state.getNodesOrThrow(record.getNodeId()).toBuilder()
                .setStoreAccess(record.getStoreAccess())
                .clearUploadAccess();
        if (record.hasUploadAccess()) {
            node.setUploadAccess(record.getUploadAccess());
        }
        return state.toBuilder().putNodes(node.getId(), node.build()).build();
    }

    private static ClusterState setNodeSpeed(ClusterState state, SetNodeSpeed record) throws RejectedRecordException {
        require(isLive(state, record.getNodeId(), record.getIncarnation()), "The node is not live");
        NodeState node = state.getNodesOrThrow(record.getNodeId()).toBuilder()
                .setIsSlow(record.getIsSlow())
                .build();
        return state.toBuilder().putNodes(node.getId(), node).build();
    }

    private static ClusterState setProcessCount(ClusterState state, SetProcessCount record)
            throws RejectedRecordException {
        require(isLive(state, record.getNodeId(), record.getIncarnation()), "The node is not live");
        JobState.Builder job = getJob(state, record.getJob()).toBuilder();
        return putJob(
                state,
                record.hasProcessCount()
                        ? job.putProcessCounts(record.getNodeId(), record.getProcessCount())
                                .build()
                        : job.removeProcessCounts(record.getNodeId()).build());
    }

    private static ClusterState takeJob(ClusterState state, TakeJob record) throws RejectedRecordException {
        JobState job = getJob(state, record.getJob());
        require(job.getOwner().getTerm() == record.getTerm(), "The job coordinator's term has ended");
        require(isLive(state, record.getNodeId(), record.getIncarnation()), "The node is not live");
        require(
                canTakeJob(state, job, record.getNodeId(), record.getProcessCount()),
                "The node is no better owner than the current one");
        return Placement.transferJob(state, job, record.getNodeId());
    }

    /** Returns whether {@code job} waits for writers, and the live {@code nodeId} reaches more processes than its owner. */
    public static boolean canTakeJob(ClusterState state, JobState job, String nodeId, int processCount) {
        return needsWriterAccess(state, job)
                && !Placement.isAvoided(state.getNodesOrThrow(nodeId))
                && processCount > job.getProcessCountsOrDefault(job.getOwner().getNodeId(), Integer.MAX_VALUE);
    }

    /**
     * Returns whether the owner of {@code job} may fail to reach writer processes that it needs. The owner of a pool's first
     * job places the writers of the others too, so it needs them whatever keeps that job from running.
     */
    public static boolean needsWriterAccess(ClusterState state, JobState job) {
        return isAwaitingAlignment(job)
                || (job.getRoundStatus() != RoundStatus.ROUND_STATUS_ASSIGNED
                        && FormatVersions.hasVersion(state, 6)
                        && isFirstOfPool(state, job.getSpec()));
    }

    private static boolean isFirstOfPool(ClusterState state, JobSpec spec) {
        return !spec.getPool().isEmpty()
                && state.getJobsMap().values().stream()
                        .map(JobState::getSpec)
                        .noneMatch(other -> other.getPool().equals(spec.getPool())
                                && other.getName().compareTo(spec.getName()) < 0);
    }

    /** Returns whether nothing but its writers keeps the open round of {@code job} from being aligned. */
    private static boolean isAwaitingAlignment(JobState job) {
        return Jobs.isRunnable(job)
                && job.getRoundStatus() == RoundStatus.ROUND_STATUS_OPEN
                && job.getPreparedCount() == 0
                && Jobs.isVerified(job);
    }

    private static ClusterState submitJob(ClusterState state, SubmitJob record) throws RejectedRecordException {
        JobDefinitions.validateSpec(record.getSpec());
        String name = record.getSpec().getName();
        if (state.containsJobs(name)) {
            JobDefinitions.requireSameDefinition(state.getJobsOrThrow(name).getSpec(), record.getSpec());
            return state;
        }
        require(state.getJobsCount() < Limits.MAX_JOBS, "The cluster has its limit of " + Limits.MAX_JOBS + " jobs");
        if (FormatVersions.hasVersion(state, 3)) {
            JobDefinitions.requireDistinctSource(state, record.getSpec());
        }
        require(
                state.getDeletingJobsCount() < Limits.MAX_JOBS,
                "The records of " + state.getDeletingJobsCount()
                        + " deleted jobs are not stored yet; see the status of their tables");
        require(!record.getProposedUuid().isEmpty(), "A submitted job needs a proposed_uuid");
        return putJob(
                state,
                JobState.newBuilder()
                        .setSpec(record.getSpec())
                        .setUuid(record.getProposedUuid())
                        .setSubmittedTableUuid(record.getTableUuid())
                        .build());
    }

    private static ClusterState alterJob(ClusterState state, AlterJob record) throws RejectedRecordException {
        JobState job = getJob(state, record.getJob());
        require(
                !record.hasExpectedCommandDigest() || record.getExpectedCommandDigest() == job.getCommandDigest(),
                JOB_CHANGED_REASON);
        require(
                !record.hasExpectedCommandDigest()
                        || !state.containsPendingCommands(Commands.formatJobSubject(record.getJob())),
                "An update of the job is pending");
        return switch (record.getActionCase()) {
            case RESCALE_TO_WRITER_COUNT ->
                putJob(
                        state,
                        JobTransitions.rescaleJob(
                                job, record.getRescaleToWriterCount(), FormatVersions.hasVersion(state, 4)));
            case PAUSED ->
                putJob(
                        state,
                        record.getPaused()
                                ? JobTransitions.pauseJob(job)
                                : JobTransitions.resumeJob(job, FormatVersions.hasVersion(state, 6)));
            case REPLACE_SPEC -> replaceSpec(state, job, record.getReplaceSpec());
            case DELETE -> {
                require(job.getUuid().equals(record.getDelete()), "The job's UUID is not " + record.getDelete());
                yield DeletingJobs.startDeletion(DeadLetterDrains.startDrain(state, job), job);
            }
            case ACTION_NOT_SET -> throw new RejectedRecordException("The record has no action");
        };
    }

    /** A new term aligns no writer before the committer has compared the job's layout with the new spec. */
    private static ClusterState replaceSpec(ClusterState state, JobState job, ReplaceSpec change)
            throws RejectedRecordException {
        if (job.getSpec().equals(change.getSpec())) {
            return putJob(state, job.toBuilder().clearDefinedMinWriterCount().build());
        }
        require(job.getSpec().equals(change.getExpected()), "The job was changed meanwhile; repeat the update");
        JobDefinitions.validateUpdate(job.getSpec(), change.getSpec());
        JobState.Builder next = job.toBuilder()
                .setSpec(change.getSpec())
                .setSpecTerm(FormatVersions.hasVersion(state, 6) ? state.getLastTerm() + 1 : 0)
                .clearDefinedMinWriterCount();
        if (change.getChangesInput()) {
            next.setPreviousInputEpoch(Jobs.getLastPrepared(job).getEpoch());
        }
        ClusterState updated = putJob(state, next.build());
        return job.getOwner().getNodeId().isEmpty()
                ? updated
                : Placement.endTerm(updated, job.getOwner().getTerm());
    }

    private static ClusterState applyCoordinatorRecord(ClusterState state, CoordinatorRecord record)
            throws RejectedRecordException {
        JobState job = getJob(state, record.getJob());
        require(
                record.getRound().getClusterUuid().equals(state.getClusterUuid())
                        && record.getRound().getTerm() == job.getOwner().getTerm(),
                "The job coordinator's term has ended");
        require(
                !record.hasExpectedCommandDigest() || record.getExpectedCommandDigest() == job.getCommandDigest(),
                JOB_CHANGED_REASON);
        return putJob(
                state, JobTransitions.applyCoordinatorRecord(job, RepeatedInput.replaceIfRepeated(state, job, record)));
    }

    private static ClusterState applyCommitterRecord(ClusterState state, CommitterRecord record)
            throws RejectedRecordException {
        Ownership owner = state.getTablesMap().get(record.getTable());
        require(owner != null && owner.getTerm() == record.getTerm(), "The table committer's term has ended");
        ClusterState.Builder next = state.toBuilder();
        for (JobUpdate update : record.getUpdatesList()) {
            if (next.containsJobs(update.getJob())) {
                JobState job = next.getJobsOrThrow(update.getJob());
                if (job.getUuid().equals(update.getJobUuid())
                        && (!update.hasExpectedCommandDigest()
                                || update.getExpectedCommandDigest() == job.getCommandDigest())
                        && job.getSpec().getTable().equals(record.getTable())) {
                    next.putJobs(
                            update.getJob(),
                            JobTransitions.applyCommitterUpdate(
                                    job, RepeatedInput.replaceIfSucceeded(state, job, update)));
                }
            }
        }
        return next.build();
    }

    private static JobState getJob(ClusterState state, String name) throws RejectedRecordException {
        require(state.containsJobs(name), "No job is named '" + name + "'");
        return state.getJobsOrThrow(name);
    }

    private static ClusterState putJob(ClusterState state, JobState job) {
        return state.toBuilder().putJobs(job.getSpec().getName(), job).build();
    }
}
