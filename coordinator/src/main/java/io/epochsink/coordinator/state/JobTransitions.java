package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.RejectedRecordException.require;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.AdoptWatermark;
import io.epochsink.protocol.v1.AssignRound;
import io.epochsink.protocol.v1.ChangeLayout;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CommitEpoch;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.IdentityChange;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.OpenRound;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.RefuseSchema;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.SchemaRequest;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.TableLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The changes of one job's state. A change to anything on which an assignment depends ends the round. */
final class JobTransitions {
    private JobTransitions() {}

    static JobState changeOwner(JobState job, Ownership owner) {
        return endRound(job).setOwner(owner).build();
    }

    static JobState rescaleJob(JobState job, int writerCount, boolean keepsDefinedMinimum)
            throws RejectedRecordException {
        int definedMinimum =
                Math.max(job.getDefinedMinWriterCount(), job.getSpec().getMinWriterCount());
        JobSpec spec = job.getSpec().toBuilder()
                .setWriterCount(writerCount)
                .setMinWriterCount(Math.min(definedMinimum, writerCount))
                .build();
        JobDefinitions.validateSpec(spec);
        return spec.equals(job.getSpec())
                ? job
                : endRound(job)
                        .setSpec(spec)
                        .setDefinedMinWriterCount(
                                keepsDefinedMinimum && definedMinimum > writerCount ? definedMinimum : 0)
                        .build();
    }

    static JobState pauseJob(JobState job) {
        return endRound(job).setPaused(true).build();
    }

    /** The layout of a failed job does not follow its table, so the committer verifies the job before its next alignment. */
    static JobState resumeJob(JobState job, boolean hasStateVersion6) {
        JobState.Builder next = job.toBuilder().setPaused(false).clearFailure();
        if (hasStateVersion6 && Jobs.isFailed(job)) {
            next.clearVerifiedTerm().setLastFailedRoundNumber(job.getRound().getNumber());
        }
        return next.build();
    }

    static JobState applyCoordinatorRecord(JobState job, CoordinatorRecord record) throws RejectedRecordException {
        return switch (record.getActionCase()) {
            case OPEN_ROUND -> openRound(job, record.getRound(), record.getOpenRound());
            case ASSIGN_ROUND -> assignRound(job, record.getRound(), record.getAssignRound());
            case PREPARE_EPOCH -> prepareEpoch(job, record.getRound(), record.getPrepareEpoch());
            case APPEND_SLICES ->
                appendSlices(
                        changeIdentities(job, record.getAppendSlices().getIdentityChangesList()).toBuilder()
                                .putAllFirstLinesHashes(record.getAppendSlices().getFirstLinesHashesMap())
                                .build(),
                        record.getAppendSlices().getSlicesList());
            case REQUEST_SCHEMA -> requestSchema(job, record.getRequestSchema());
            case FAIL_JOB -> {
                // A repeated record must not stop a job that was resumed in the meantime.
                require(record.getRound().getNumber() >= job.getRound().getNumber(), "The round has ended");
                yield failJob(job, record.getFailJob());
            }
            case ACTION_NOT_SET -> throw new RejectedRecordException("The record has no action");
        };
    }

    /** One record updates many jobs, so an update whose condition fails is skipped instead of rejected. */
    static JobState applyCommitterUpdate(JobState job, JobUpdate update) {
        return switch (update.getActionCase()) {
            case COMMIT_EPOCH -> commitEpoch(job, update.getCommitEpoch());
            case ADOPT_WATERMARK -> adoptWatermark(job, update.getAdoptWatermark());
            case CHANGE_LAYOUT -> changeLayout(job, update.getChangeLayout());
            case FAIL_JOB -> failJob(job, update.getFailJob());
            case REFUSE_SCHEMA -> refuseSchema(job, update.getRefuseSchema());
            case VERIFY_TERM ->
                job.toBuilder()
                        .setVerifiedTerm(Math.max(job.getVerifiedTerm(), update.getVerifyTerm()))
                        .build();
            case ACTION_NOT_SET -> job;
        };
    }

    private static JobState openRound(JobState job, RoundId round, OpenRound opening) throws RejectedRecordException {
        require(Jobs.isRunnable(job), "The job is not adopted, or is stopped");
        require(round.getNumber() > job.getRound().getNumber(), "This or a later round was opened before");
        return job.toBuilder()
                .setRound(round)
                .setRoundStatus(RoundStatus.ROUND_STATUS_OPEN)
                .setUnsavedSinceUnixMs(opening.getUnsavedSinceUnixMs())
                .build();
    }

    private static JobState assignRound(JobState job, RoundId round, AssignRound assignment)
            throws RejectedRecordException {
        require(Jobs.isInRound(job, round, RoundStatus.ROUND_STATUS_OPEN), "The round is not open");
        require(
                assignment.getSliceOwnersCount() == Jobs.getSliceCount(job)
                        && assignment.getSliceOwnersList().stream()
                                .allMatch(owner -> owner >= 0 && owner < assignment.getMembersCount()),
                "The assignment does not give each slice a member");
        return job.toBuilder()
                .setRoundStatus(RoundStatus.ROUND_STATUS_ASSIGNED)
                .clearMembers()
                .addAllMembers(assignment.getMembersList())
                .clearSliceOwners()
                .addAllSliceOwners(assignment.getSliceOwnersList())
                .build();
    }

    private static JobState prepareEpoch(JobState job, RoundId round, PreparedEpoch epoch)
            throws RejectedRecordException {
        require(Jobs.isInRound(job, round, RoundStatus.ROUND_STATUS_ASSIGNED), "The round has ended");
        Checkpoint previous = Jobs.getLastPrepared(job);
        require(
                epoch.getCheckpoint().getEpoch() == previous.getEpoch() + 1
                        && epoch.getPreviousDigest().equals(previous.getDigest()),
                "The epoch does not follow the last prepared one");
        JobState.Builder next = job.toBuilder().addPrepared(epoch);
        if (epoch.getMatchedMappingsCount() > 0) {
            next.clearMatchedMappings().putAllMatchedMappings(epoch.getMatchedMappingsMap());
        }
        if (epoch.getFoundMappingsCount() > 0) {
            next.clearFoundMappings().putAllFoundMappings(epoch.getFoundMappingsMap());
        }
        if (epoch.getHiddenMappingsCount() > 0) {
            next.clearHiddenMappings().putAllHiddenMappings(epoch.getHiddenMappingsMap());
        }
        return next.build();
    }

    private static JobState changeIdentities(JobState job, List<IdentityChange> changes) {
        Map<String, IdentityChange> changesByName = new HashMap<>();
        changes.forEach(change -> changesByName.put(change.getSliceName(), change));
        List<Slice> slices = job.getSlicesList().stream()
                .map(slice -> {
                    IdentityChange change = changesByName.get(slice.getName());
                    return change != null && change.getExpectedIdentity().equals(slice.getIdentity())
                            ? slice.toBuilder()
                                    .setIdentity(change.getIdentity())
                                    .build()
                            : slice;
                })
                .toList();
        return slices.equals(job.getSlicesList())
                ? job
                : endRound(job).clearSlices().addAllSlices(slices).build();
    }

    private static JobState appendSlices(JobState job, List<Slice> slices) throws RejectedRecordException {
        require(job.getAdopted() && job.getSpec().getFixedSliceCount() == 0, "The job takes no new slices");
        Set<String> names = new HashSet<>();
        job.getSlicesList().forEach(slice -> names.add(slice.getName()));
        List<Slice> newSlices =
                slices.stream().filter(slice -> names.add(slice.getName())).toList();
        Optional<String> exceededLimit = SliceLists.findExceededLimit(Iterables.concat(job.getSlicesList(), newSlices));
        if (exceededLimit.isPresent()) {
            return failJob(job, exceededLimit.get());
        }
        return newSlices.isEmpty() ? job : endRound(job).addAllSlices(newSlices).build();
    }

    private static JobState requestSchema(JobState job, SchemaRequest request) throws RejectedRecordException {
        require(
                Jobs.isRunnable(job) && Jobs.isCurrentRequest(job, request),
                "The job is stopped, or its schema has changed");
        return endRound(job)
                .setRequestedSchemaJson(request.getRequestedSchemaJson())
                .setRequestedFieldIdentities(request.getFieldIdentities())
                .build();
    }

    private static JobState refuseSchema(JobState job, RefuseSchema refusal) {
        TableLayout.Builder layout = job.getLayout().toBuilder().setSchemaRefusal(refusal.getReason());
        if (refusal.getPermitsOtherChanges()) {
            layout.addRefusedSchemaJsons(refusal.getRequest().getRequestedSchemaJson());
        } else {
            layout.clearRefusedSchemaJsons();
        }
        return Jobs.findSchemaRequest(job).equals(Optional.of(refusal.getRequest()))
                ? endRound(job)
                        .clearRequestedSchemaJson()
                        .clearRequestedFieldIdentities()
                        .setLayout(layout)
                        .build()
                : job;
    }

    private static JobState commitEpoch(JobState job, CommitEpoch commit) {
        List<PreparedEpoch> prepared = job.getPreparedList();
        for (int index = 0; index < prepared.size(); index++) {
            Checkpoint checkpoint = prepared.get(index).getCheckpoint();
            if (checkpoint.getEpoch() == commit.getEpoch()
                    && checkpoint.getDigest().equals(commit.getDigest())) {
                JobState.Builder next = commit.hasSteps()
                        ? job.toBuilder().setCommitSteps(commit.getSteps())
                        : job.toBuilder().clearCommitSteps();
                return next.setCommitted(checkpoint)
                        .setLostRowCount(Math.max(job.getLostRowCount(), commit.getLostRowCount()))
                        .clearUnsavedSinceUnixMs()
                        .clearPrepared()
                        .addAllPrepared(prepared.subList(index + 1, prepared.size()))
                        .build();
            }
        }
        return job;
    }

    private static JobState adoptWatermark(JobState job, AdoptWatermark adoption) {
        if (!adoption.getExpectedDigest().equals(job.getCommitted().getDigest())
                || adoption.getExpectedRoundNumber() != job.getRound().getNumber()
                || adoption.getCheckpoint().getEpoch() < job.getCommitted().getEpoch()) {
            return job;
        }
        JobState.Builder next = endRound(job)
                .setAdopted(true)
                .setUuid(adoption.getJobUuid())
                .setSpecTerm(Math.max(job.getSpecTerm(), adoption.getSpecTerm()))
                .setCommitted(adoption.getCheckpoint())
                .setLostRowCount(Math.max(job.getLostRowCount(), adoption.getLostRowCount()))
                .clearPrepared()
                .setLayout(adoption.getLayout());
        if (!adoption.getLayout().getSchemaJson().equals(job.getLayout().getSchemaJson())
                || !adoption.getLayout()
                        .getFieldIdentities()
                        .equals(job.getLayout().getFieldIdentities())) {
            next.clearRequestedSchemaJson().clearRequestedFieldIdentities();
        }
        if (adoption.getLacksTimes()) {
            next.clearPreviousInputEpoch();
        } else if (adoption.getHasPreviousInput()) {
            next.setPreviousInputEpoch(adoption.getCheckpoint().getEpoch());
        } else {
            // The numbers of the discarded epochs are used again.
            next.setPreviousInputEpoch(Math.min(
                    job.getPreviousInputEpoch(), adoption.getCheckpoint().getEpoch()));
        }
        // Slices discovered since the watermark keep their start offsets, which the source may no longer have.
        int sliceCount = adoption.getSlicesCount();
        if (sliceCount > job.getSlicesCount()
                || !job.getSlicesList().subList(0, sliceCount).equals(adoption.getSlicesList())) {
            next.clearFirstLinesHashes().clearSlices().addAllSlices(adoption.getSlicesList());
        }
        // A hash that the state has kept is at least as recent as the ledger's.
        adoption.getFirstLinesHashesMap().forEach((index, hash) -> {
            if (!next.containsFirstLinesHashes(index)) {
                next.putFirstLinesHashes(index, hash);
            }
        });
        return next.build();
    }

    private static JobState changeLayout(JobState job, ChangeLayout change) {
        return job.getLayout().equals(change.getExpected())
                ? endRound(job).setLayout(change.getLayout()).build()
                : job;
    }

    private static JobState failJob(JobState job, String reason) {
        return Jobs.isFailed(job)
                ? job
                : endRound(job)
                        .clearRequestedSchemaJson()
                        .clearRequestedFieldIdentities()
                        .setFailure(reason.isEmpty() ? "No reason was given" : reason)
                        .build();
    }

    private static JobState.Builder endRound(JobState job) {
        return job.toBuilder().setRoundStatus(RoundStatus.ROUND_STATUS_ENDED);
    }
}
