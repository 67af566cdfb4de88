package io.epochsink.coordinator.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.coordinator.job.epoch.EpochContext;
import io.epochsink.coordinator.job.epoch.EpochPipeline;
import io.epochsink.coordinator.job.epoch.PendingEpoch;
import io.epochsink.coordinator.job.membership.JobMembership;
import io.epochsink.coordinator.job.membership.Member;
import io.epochsink.coordinator.job.membership.MemberGroup;
import io.epochsink.coordinator.job.membership.MissingReports;
import io.epochsink.coordinator.job.membership.RegisteredWriter;
import io.epochsink.coordinator.job.membership.RegisteredWriter.Role;
import io.epochsink.coordinator.job.membership.RemovalCause;
import io.epochsink.coordinator.job.membership.Sessions;
import io.epochsink.coordinator.job.membership.StandbyArrivals;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.ReportSizes;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.BacklogStatus;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.StagingStatus;
import io.epochsink.protocol.v1.WriterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/** The steady state: a fixed set of members reports epoch after epoch. It decides when that set must change. */
public final class RunningRound implements Phase {
    /** Standbys wait for the round's first epoch, so that a stream of arrivals cannot starve the job; but no longer. */
    private static final Duration MAX_ADMISSION_DELAY = Duration.ofSeconds(3);

    final EpochPipeline pipeline;
    final JobState alignedJob;
    private final JobContext context;
    private final JobMembership membership;

    private final RoundId round;
    private final long alignedNanos;
    private final StandbyArrivals arrivals;
    private final Map<String, Member> membersByWriterId = new LinkedHashMap<>();
    private final Map<String, MemberGroup> groupsByWriterId = new HashMap<>();
    private final List<MemberGroup> groups = new ArrayList<>();

    /** Sends Align to {@code sessions}, which are the members that the replicated state names, in its order. */
    RunningRound(
            JobContext context,
            JobMembership membership,
            EpochContext epochs,
            RoundId round,
            List<RegisteredWriter> sessions) {
        this.context = context;
        this.membership = membership;

        this.round = round;
        alignedJob = context.getJob();
        alignedNanos = context.loop.getNanoTime();
        arrivals = new StandbyArrivals(context, membership.sessions);
        checkState(
                alignedJob.getMembersList().equals(Lists.transform(sessions, session -> session.writerId)),
                "The members of round %s differ from those that the replicated log has recorded",
                round.getNumber());
        List<List<Integer>> slicesByMember = new ArrayList<>();
        sessions.forEach(session -> slicesByMember.add(new ArrayList<>()));
        for (int slice = 0; slice < alignedJob.getSliceOwnersCount(); slice++) {
            slicesByMember.get(alignedJob.getSliceOwners(slice)).add(slice);
        }
        for (RegisteredWriter session : sessions) {
            int index = membersByWriterId.size();
            membersByWriterId.put(session.writerId, new Member(session, index, slicesByMember.get(index), alignedJob));
            session.markAligned();
        }
        membership.sliceListEncoder.setSlices(alignedJob.getSlicesList());
        Sessions.groupByStream(sessions).forEach(this::alignProcess);
        pipeline = new EpochPipeline(context, membership, epochs, round, groups);
    }

    @Override
    public void onJoin(RegisteredWriter session) {
        membership.removeMember(session, RemovalCause.LOST_ALIGNMENT);
        arrivals.recordJoin(session);
        Duration exclusion = membership.exclusions.getRemainingTime(session.writerId);
        membership.refuseJoin(
                session,
                exclusion.isZero() ? RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND : RefusalCode.REFUSAL_CODE_EXCLUDED,
                "Round " + round.getNumber() + " is running; the writer is a standby until another opens",
                JobCoordinator.STANDBY_RETRY_DELAY);
    }

    /** Takes a report of this round from a member, for all of its group. */
    void onReport(RegisteredWriter session, Report report) {
        MemberGroup group = getGroup(session);
        if (report.getEpoch() > 0 && report.getEpoch() <= group.getReportedEpoch()) {
            return;
        }
        PendingEpoch epoch = pipeline.findIncompleteEpoch();
        if (epoch == null || report.getEpoch() != epoch.number) {
            refuseReport(session, "Epoch " + report.getEpoch() + " has not been closed");
            return;
        }
        Optional<String> error = group.findValidationError(report, pipeline.getBudget(group));
        if (error.isPresent()) {
            refuseReport(session, error.get());
            return;
        }
        if (!pipeline.tryAddReport(group, membership.memberLimit.trimReport(report))) {
            membership.reduceMemberCount(epoch.number, epoch.reservation);
            return;
        }

        group.reportDelay = context.loop.getElapsed(epoch.closedNanos);
        membership.storageChecker.checkReport(session.stream, alignedJob, report);
        membership.lagDetector.recordReport();
        if (epoch.isComplete()) {
            membership.lagDetector.recordCompleteEpoch(epoch.hasBacklog());
            membership.memberLimit.recordCompleteEpoch(epoch.reservation);
        }
    }

    void onDraftReport(RegisteredWriter session, Report draft) {
        MemberGroup group = getGroup(session);
        PendingEpoch epoch = pipeline.findIncompleteEpoch();
        if (epoch != null
                && draft.getEpoch() == epoch.number
                && group.findValidationError(draft, pipeline.getBudget(group)).isEmpty()
                && epoch.reservation.tryAllocateDraft(ReportSizes.estimateHeapBytes(draft))) {
            epoch.draft.addReports(group, group.splitReport(draft));
            if (epoch.draft.needsWrite()) {
                context.alarm.wakeNow();
            }
        }
    }

    void onBacklogStatus(RegisteredWriter session, BacklogStatus status) {
        Objects.requireNonNull(membersByWriterId.get(session.writerId)).recordBacklog(status, context.getJob());
    }

    void onStagingStatus(RegisteredWriter session, StagingStatus status) {
        MemberGroup group = getGroup(session);
        if (status.getEpoch() == group.getReportedEpoch() + 1) {
            group.recordStatus(status, context.loop.getNanoTime());
            context.alarm.wakeNow();
        }
    }

    @Override
    public Outcome advanceState() {
        if (!Jobs.isInRound(context.getJob(), round, RoundStatus.ROUND_STATUS_ASSIGNED)) {
            return new OpenNewRound(describeJobChange());
        }
        if (membership.findRoundEndReason().isEmpty()) {
            pipeline.prepareCompleteEpoch();
            if (canAddSlices() && membership.discoveredSlices.proposeSlices(round)) {
                pipeline.announceSavedEpochs();
                return new Stay();
            }
            if (shouldAdmitStandbys()) {
                return new OpenNewRound("standby writers are needed");
            }
            pipeline.announceProgress();
            PendingEpoch incomplete = pipeline.findIncompleteEpoch();
            if (incomplete != null && membership.lagDetector.hasTimedOut()) {
                membership.removeLaggingMembers(
                        incomplete.number,
                        incomplete.closedNanos,
                        incomplete.countStagingMembers(),
                        listMissingGroups(incomplete));
            }
        }
        return membership.findRoundEndReason().<Outcome>map(OpenNewRound::new).orElseGet(Stay::new);
    }

    @Override
    public void populateStatus(JobStatus.Builder status) {
        status.setPhase("running").setClosedEpoch(pipeline.getClosedEpoch());
        List<OptionalLong> unsavedCounts = membersByWriterId.values().stream()
                .map(member -> member.findUnsavedOffsetCount(context.getJob()))
                .toList();
        if (Jobs.getSliceCount(alignedJob) > 0 && unsavedCounts.stream().allMatch(OptionalLong::isPresent)) {
            status.setSourceLagOffsets(
                    unsavedCounts.stream().mapToLong(OptionalLong::getAsLong).reduce(0, LongMath::saturatedAdd));
        }
        membership
                .memberLimit
                .describeDelay()
                .map(BlockerCause.FILE_LIMIT::createBlocker)
                .or(pipeline::findBlocker)
                .ifPresent(blocker -> Blockers.appendBlocker(status, blocker));
        for (WriterStatus.Builder writer : status.getWritersBuilderList()) {
            Member member = membersByWriterId.get(writer.getWriterId());
            if (member != null) {
                member.populateStatus(writer);
                writer.setReportDelayMs(getGroup(member.session).reportDelay.toMillis());
            }
        }
        PendingEpoch incomplete = pipeline.findIncompleteEpoch();
        if (incomplete != null && pipeline.isOverdue(incomplete)) {
            List<MemberGroup> missing = listMissingGroups(incomplete);
            Blockers.appendBlocker(status, MissingReports.describeDelay(incomplete.number, missing));
            MissingReports.listMembers(missing).stream()
                    .flatMapToInt(member -> Arrays.stream(member.getSlices()))
                    .sorted()
                    .forEach(status::addMissingSlices);
        }
        membersByWriterId.values().stream()
                .filter(member -> !member.getSourceError().isEmpty())
                .findFirst()
                .ifPresent(member -> Blockers.appendBlocker(
                        status,
                        BlockerCause.SOURCE.createBlocker("Writer %s cannot read its source: %s"
                                .formatted(member.session.writerId, member.getSourceError()))));
    }

    /** Forms the groups of one process, and sends its Align. */
    private void alignProcess(WriterStream stream, List<RegisteredWriter> sessions) {
        boolean isGroup = sessions.stream().allMatch(session -> session.supportsGroups);
        List<Member> members = sessions.stream()
                .map(session -> Objects.requireNonNull(membersByWriterId.get(session.writerId)))
                .toList();
        for (List<Member> groupMembers : Lists.partition(members, isGroup ? members.size() : 1)) {
            MemberGroup group = new MemberGroup(stream, groupMembers, isGroup, alignedJob, alignedNanos);
            groups.add(group);
            groupMembers.forEach(member -> groupsByWriterId.put(member.session.writerId, group));
        }
        Align.Builder align = Align.newBuilder()
                .setRound(round)
                .setIsGroup(isGroup)
                .setStateVersion(context.getStateVersion())
                .setJobUuid(alignedJob.getUuid())
                .setLastFailedRoundNumber(alignedJob.getLastFailedRoundNumber())
                .setResumeEpoch(alignedJob.getCommitted().getEpoch() + 1)
                .setSpec(alignedJob.getSpec())
                .setLayout(alignedJob.getLayout());
        membership.sliceListEncoder.populateAlign(align, sessions);
        members.forEach(member -> align.addAssignments(member.createAssignment()));
        stream.send(context.newMessage().setAlign(align).build());
    }

    private MemberGroup getGroup(RegisteredWriter session) {
        return Objects.requireNonNull(groupsByWriterId.get(session.writerId), session.writerId);
    }

    private void refuseReport(RegisteredWriter session, String reason) {
        context.sendRefusal(
                session.stream,
                JobContext.createRefusal(
                                session.writerId, RefusalCode.REFUSAL_CODE_INVALID_MESSAGE, reason, Duration.ZERO)
                        .setRound(round));
        membership.removeMember(session, RemovalCause.INVALID_REPORT);
    }

    /**
     * Slices are added between two epochs, and after the round's first, so that a stream of new slices cannot starve the job.
     * The lag timeouts bound the wait for that epoch.
     */
    private boolean canAddSlices() {
        return Jobs.getSliceCount(alignedJob) == 0 || (pipeline.hasPreparedEpoch() && !pipeline.hasUnpreparedEpoch());
    }

    /** Standbys are admitted between two epochs, when a new round discards no staged file. */
    private boolean shouldAdmitStandbys() {
        if (membership.sessions.getAll().size() <= membersByWriterId.size()
                || membersByWriterId.size() >= membership.memberLimit.getTargetMemberCount()
                || pipeline.hasUnpreparedEpoch()
                || !(pipeline.hasPreparedEpoch()
                        || context.alarm.checkOrArmTimeout(alignedNanos, MAX_ADMISSION_DELAY))) {
            return false;
        }
        long nowNanos = context.loop.getNanoTime();
        return arrivals.pollCompletion()
                && membership.sessions.listWithRole(Role.STANDBY).stream()
                        .anyMatch(session -> session.waiting
                                && !session.isWarmingUp
                                && context.alarm.checkOrArmTimeout(
                                        nowNanos, membership.exclusions.getRemainingTime(session.writerId)));
    }

    private List<MemberGroup> listMissingGroups(PendingEpoch epoch) {
        return groups.stream()
                .filter(group -> group.getReportedEpoch() < epoch.number)
                .toList();
    }

    private String describeJobChange() {
        JobState job = context.getJob();
        if (job.getSpec().getWriterCount() != alignedJob.getSpec().getWriterCount()) {
            return "rescale from %d to %d writers"
                    .formatted(
                            alignedJob.getSpec().getWriterCount(), job.getSpec().getWriterCount());
        }
        if (job.getSlicesCount() != alignedJob.getSlicesCount()) {
            return "the source has " + job.getSlicesCount() + " slices";
        }
        return job.getLayout().equals(alignedJob.getLayout())
                ? "the job continues from the table's watermark"
                : "the table's schema, partition spec or properties changed";
    }
}
