package io.epochsink.coordinator.job;

import com.google.common.base.Ascii;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.JobEnvironment;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.coordinator.job.epoch.EpochContext;
import io.epochsink.coordinator.job.epoch.EpochPipeline;
import io.epochsink.coordinator.job.membership.FirstLinesHashes;
import io.epochsink.coordinator.job.membership.JobMembership;
import io.epochsink.coordinator.job.membership.RegisteredWriter;
import io.epochsink.coordinator.job.membership.RegisteredWriter.Role;
import io.epochsink.coordinator.job.membership.RemovalCause;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.BacklogStatus;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.FailJob;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Leave;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.RecordsWaiting;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RequestSchema;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.SchemaRequest;
import io.epochsink.protocol.v1.StagingStatus;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.runtime.Alarm;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator of one job for one term.
 *
 * <p>Messages and state changes only update fields and wake the alarm. {@link #advanceState} then derives what to send and
 * to append from those fields and the replicated state, so the order and the repetition of inputs do not matter. A
 * message's round is compared here, before it reaches a phase.
 */
public final class JobCoordinator {
    /** Standbys are invited to each round, so their own retries only cover a lost invitation. */
    static final Duration STANDBY_RETRY_DELAY = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(JobCoordinator.class);

    private final JobContext context;
    private final JobMembership membership;
    private final EpochContext epochs;
    private final IdentityChanges identityChanges;
    private final FirstLinesHashes firstLinesHashes;

    private Phase phase;
    /** The latest round that this coordinator has opened; its number is 0 before the first. */
    private RoundId round;
    /** The epochs of the last running round, some of which may be saved after it has ended. */
    private @Nullable EpochPipeline endedPipeline;

    private @Nullable FailureRequest requestedFailure;

    /** A member's request that the replicated state lacks. */
    private @Nullable SchemaRequest schemaRequest;

    public JobCoordinator(JobEnvironment environment, String clusterUuid, JobState job) {
        context = new JobContext(environment, job, this::advanceState);
        membership = new JobMembership(context);
        identityChanges = new IdentityChanges(context);
        firstLinesHashes = new FirstLinesHashes(context, membership.discoveredSlices.siblingJobs);
        epochs = new EpochContext(context);

        round = RoundId.newBuilder()
                .setClusterUuid(clusterUuid)
                .setTerm(job.getOwner().getTerm())
                .setIncarnation(job.getOwner().getIncarnation())
                .build();
        phase = new Stopped(context, membership, "node " + job.getOwner().getNodeId() + " took the job");
        // Now, so that the Joins that follow the announcement of the new owner find a round open.
        advanceState();
    }

    public long getTerm() {
        return round.getTerm();
    }

    /** {@code tableShared} says whether another job writes to this job's table. */
    public void onJobState(JobState job, boolean tableShared) {
        epochs.onJobState(job, tableShared);
        if (!job.equals(context.getJob())) {
            context.setJob(job);
            membership.sliceLoads.recordCheckpoint(job.getCommitted());
            context.alarm.wakeNow();
        }
    }

    public void setStateVersion(int stateVersion) {
        context.setStateVersion(stateVersion);
    }

    /** {@code jobs} are all jobs of this job's table, in the order of their names. */
    public void onTableJobs(List<JobState> jobs) {
        membership.discoveredSlices.siblingJobs.onTableJobs(jobs);
    }

    /** Sets what receives each epoch that is about to be prepared, although it may never be. */
    public void setEncodedEpochListener(Consumer<PreparedEpoch> listener) {
        epochs.setEncodedEpochListener(listener);
    }

    /** An epoch closes only if {@code permit} is true. Otherwise that wakes the given alarm later. */
    public void setClosePermit(Predicate<Alarm> permit) {
        epochs.setClosePermit(permit);
    }

    public void onMessage(WriterStream stream, WriterMessage message) {
        switch (message.getBodyCase()) {
            case JOIN -> onJoin(stream, message.getJoin());
            case REPORT -> onReport(stream, message.getReport());
            case STAGING_STATUS -> onStagingStatus(stream, message.getStagingStatus());
            case BACKLOG_STATUS -> onBacklogStatus(stream, message.getBacklogStatus());
            case DRAFT_REPORT -> onDraftReport(stream, message.getDraftReport());
            case RECORDS_WAITING -> onRecordsWaiting(stream, message.getRecordsWaiting());
            case LEAVE -> onLeave(stream, message.getLeave());
            case ADD_SLICES -> onAddSlices(stream, message.getAddSlices());
            case REQUEST_SCHEMA -> onRequestSchema(stream, message.getRequestSchema());
            case FAIL_JOB -> onFailJob(stream, message.getFailJob());
            default -> refuseMessage(stream, "A job coordinator does not take " + message.getBodyCase());
        }
    }

    public void onStreamClosed(WriterStream stream) {
        membership.removeStream(stream);
    }

    public JobStatus getStatus() {
        JobStatus.Builder status =
                JobStatusReader.readStatus(context, membership, epochs.delayMonitor, phase).toBuilder();
        if (requestedFailure != null) {
            requestedFailure.findBlocker().ifPresent(blocker -> Blockers.prependBlocker(status, blocker));
        }
        return status.build();
    }

    /** Ends the term. The writers learn of that from the new owner's announcement. */
    public void close() {
        context.alarm.close();
        epochs.close();
        membership.storageChecker.close();
    }

    private void onJoin(WriterStream stream, Join join) {
        RegisteredWriter session = membership.registerJoin(stream, join, round);
        if (session != null) {
            phase.onJoin(session);
        }
        context.alarm.wakeNow();
    }

    private void onReport(WriterStream stream, Report report) {
        RegisteredWriter member = findMember(stream, report.getWriterId(), report.getRound());
        if (member != null && phase instanceof RunningRound running) {
            running.onReport(member, report);
            return;
        }
        // Each writer of the group gets its own refusal.
        report.getPeerReportsList().stream()
                .map(Report::getWriterId)
                .filter(writerId -> membership.sessions.findOnStream(writerId, stream) != null)
                .distinct()
                .forEach(writerId -> refuseWrongRound(stream, writerId, report.getRound()));
    }

    private void onStagingStatus(WriterStream stream, StagingStatus status) {
        RegisteredWriter session = membership.sessions.findOnStream(status.getWriterId(), stream);
        if (session != null && isMember(session, status.getRound()) && phase instanceof RunningRound running) {
            running.onStagingStatus(session, status);
        }
    }

    private void onBacklogStatus(WriterStream stream, BacklogStatus status) {
        RegisteredWriter session = membership.sessions.findOnStream(status.getWriterId(), stream);
        if (session != null && isMember(session, status.getRound()) && phase instanceof RunningRound running) {
            running.onBacklogStatus(session, status);
        }
    }

    private void onDraftReport(WriterStream stream, Report draft) {
        RegisteredWriter session = membership.sessions.findOnStream(draft.getWriterId(), stream);
        if (session != null && isMember(session, draft.getRound()) && phase instanceof RunningRound running) {
            running.onDraftReport(session, draft);
        }
    }

    private void onRecordsWaiting(WriterStream stream, RecordsWaiting message) {
        RegisteredWriter session = membership.sessions.findOnStream(message.getWriterId(), stream);
        if (session != null && isMember(session, message.getRound()) && phase instanceof RunningRound running) {
            running.pipeline.onRecordsWaiting();
        }
    }

    private void onLeave(WriterStream stream, Leave leave) {
        RegisteredWriter session = membership.sessions.findOnStream(leave.getWriterId(), stream);
        if (session != null && leave.getJoinSequence() >= session.joinSequence) {
            membership.removeSession(session, RemovalCause.LEFT);
        }
    }

    private void onAddSlices(WriterStream stream, AddSlices message) {
        membership
                .discoveredSlices
                .findValidationError(message)
                .ifPresentOrElse(error -> refuseMessage(stream, error), () -> {
                    membership.discoveredSlices.addSlices(message);
                    identityChanges.onRequests(round, message.getIdentityChangesList());
                    firstLinesHashes.recordHashes(round, message.getFirstLinesHashesMap());
                });
    }

    private void onFailJob(WriterStream stream, FailJob message) {
        if (findMember(stream, message.getWriterId(), message.getRound()) != null
                && requestedFailure == null
                && phase instanceof RunningRound running) {
            requestedFailure = new FailureRequest(
                    context, running.alignedJob, Ascii.truncate(message.getReason(), Limits.MAX_TEXT_LENGTH, "..."));
            context.alarm.wakeNow();
        }
    }

    private void onRequestSchema(WriterStream stream, RequestSchema message) {
        int sizeBytes = message.getSchemaJsonBytes().size();
        boolean changesSchema = sizeBytes > 0 || message.getFieldIdentities().isEmpty();
        if (message.getFieldIdentitiesBytes().size() > Limits.MAX_SCHEMA_BYTES) {
            refuseMessage(
                    stream, "RequestSchema has field_identities of more than " + Limits.MAX_SCHEMA_BYTES + " bytes");
        } else if (changesSchema
                && context.getJob().getSpec().getUnknownFieldPolicy()
                        != UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN) {
            refuseMessage(stream, "RequestSchema needs a job with on_unknown_field: add_column");
        } else if (changesSchema && (sizeBytes == 0 || sizeBytes > Limits.MAX_SCHEMA_BYTES)) {
            refuseMessage(
                    stream,
                    "RequestSchema has a schema_json of %d bytes, expected 1 to %d"
                            .formatted(sizeBytes, Limits.MAX_SCHEMA_BYTES));
        } else if (findMember(stream, message.getWriterId(), message.getRound()) != null
                && schemaRequest == null
                && phase instanceof RunningRound running) {
            schemaRequest = SchemaRequest.newBuilder()
                    .setExpectedSchemaJson(running.alignedJob.getLayout().getSchemaJson())
                    .setRequestedSchemaJson(
                            changesSchema
                                    ? message.getSchemaJson()
                                    : running.alignedJob.getLayout().getSchemaJson())
                    .setFieldIdentities(message.getFieldIdentities())
                    .setExpectedIdentitiesDigest(Jobs.computeIdentitiesDigest(running.alignedJob))
                    .build();
            context.alarm.wakeNow();
        }
    }

    /** Returns the sender's session if it is a member of the running round; refuses the message otherwise. */
    private @Nullable RegisteredWriter findMember(WriterStream stream, String writerId, RoundId messageRound) {
        RegisteredWriter session = membership.sessions.findOnStream(writerId, stream);
        if (session != null && isMember(session, messageRound)) {
            return session;
        }
        refuseWrongRound(stream, writerId, messageRound);
        return null;
    }

    private boolean isMember(RegisteredWriter session, RoundId messageRound) {
        return session.getRole() == Role.MEMBER && messageRound.equals(round);
    }

    private void refuseWrongRound(WriterStream stream, String writerId, RoundId messageRound) {
        String reason = "The writer is not a member of round %d of term %d now"
                .formatted(messageRound.getNumber(), messageRound.getTerm());
        context.sendRefusal(
                stream,
                JobContext.createRefusal(writerId, RefusalCode.REFUSAL_CODE_WRONG_ROUND, reason, Duration.ZERO)
                        .setRound(messageRound));
    }

    /** See {@link io.epochsink.coordinator.job.epoch.AbandonedEpochs#includePreviousOwner}. */
    public void setNodeStartTime(long unixMillis) {
        epochs.abandonedEpochs.includePreviousOwner(unixMillis);
    }

    private void refuseMessage(WriterStream stream, String reason) {
        context.sendRefusal(
                stream, JobContext.createRefusal("", RefusalCode.REFUSAL_CODE_INVALID_MESSAGE, reason, Duration.ZERO));
    }

    private void advanceState() {
        if (!Jobs.isRunnable(context.getJob()) && !(phase instanceof Stopped)) {
            stopJob();
        }
        if (endedPipeline != null) {
            endedPipeline.announceSavedEpochs();
        }
        epochs.abandonedEpochs.startDueUpload();
        if (proposeFailure() || proposeSchemaRequest()) {
            return;
        }
        for (Phase.Outcome outcome = phase.advanceState();
                !(outcome instanceof Phase.Stay);
                outcome = phase.advanceState()) {
            if (outcome instanceof Phase.OpenNewRound opening) {
                openRound(opening.reason());
            } else if (outcome instanceof Phase.Run run) {
                endedPipeline = null;
                phase = run.round();
            }
        }
    }

    /** Returns whether a failure waits for its record. That ends the round, so the phase waits too. */
    private boolean proposeFailure() {
        if (requestedFailure != null && requestedFailure.isObsolete()) {
            requestedFailure = null;
        }
        if (requestedFailure != null) {
            requestedFailure.refreshSchema();
            if (requestedFailure.isDue()) {
                context.proposeRecord(round, CoordinatorRecord.newBuilder().setFailJob(requestedFailure.reason));
            }
            return true;
        }
        return false;
    }

    /** Returns whether a request waits for its record or for the committer. No round is useful until then. */
    private boolean proposeSchemaRequest() {
        boolean isRecorded = !context.getJob().getRequestedSchemaJson().isEmpty();
        if (schemaRequest == null
                || isRecorded
                || !Jobs.isRunnable(context.getJob())
                || !Jobs.isCurrentRequest(context.getJob(), schemaRequest)) {
            schemaRequest = null;
            return isRecorded;
        }
        context.proposeRecord(round, CoordinatorRecord.newBuilder().setRequestSchema(schemaRequest));
        return true;
    }

    private void openRound(String reason) {
        endRunningRound();
        long number = Math.max(round.getNumber(), context.getJob().getRound().getNumber()) + 1;
        round = round.toBuilder().setNumber(number).build();
        phase = new Alignment(context, membership, epochs, round, reason);
    }

    private void stopJob() {
        endRunningRound();
        requestedFailure = null;
        membership.discoveredSlices.clearSlices();
        Stopped stopped = new Stopped(context, membership, "the job was resumed");
        LOG.warn("Job {} stops: {}", context.name, stopped.getReason());
        phase = stopped;
        for (RegisteredWriter session : membership.sessions.getAll()) {
            if (session.getRole() != Role.STANDBY) {
                session.markStandby();
                stopped.onJoin(session);
            }
        }
    }

    private void endRunningRound() {
        if (phase instanceof RunningRound running) {
            endedPipeline = running.pipeline;
            endedPipeline.abandonUnpreparedEpoch();
            endedPipeline.announceSavedEpochs();
        }
    }
}
