package io.epochsink.coordinator.job;

import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.coordinator.job.epoch.EpochContext;
import io.epochsink.coordinator.job.epoch.EpochPipeline;
import io.epochsink.coordinator.job.membership.JobMembership;
import io.epochsink.coordinator.job.membership.LoadAssigner;
import io.epochsink.coordinator.job.membership.MissingReports;
import io.epochsink.coordinator.job.membership.RegisteredWriter;
import io.epochsink.coordinator.job.membership.RegisteredWriter.Role;
import io.epochsink.coordinator.job.membership.SliceAssigner;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.OpenRound;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundOpened;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.RoundSummary;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A round from its opening until its members are aligned. It serves the start of a job, failures and rescales alike.
 *
 * <p>The opening is recorded while Joins arrive, and the table committer meanwhile commits the epochs that were
 * prepared before it. Members are chosen last, so that every writer that joins during that commit is considered.
 */
final class Alignment implements Phase {
    private static final int MINORITY_QUIET_PERIOD_FACTOR = 4;

    private record Decision(List<RegisteredWriter> members, SliceAssigner.Assignment assignment) {}

    private final JobContext context;
    private final JobMembership membership;
    private final EpochContext epochs;
    private final RoundId round;
    private final RoundSummary.Builder summary;
    private final OpenRound opening;
    private final Set<RegisteredWriter> invitedSessions;
    private boolean hasJoin;
    private boolean hasUninvitedJoin;
    private long firstJoinNanos;
    private long lastJoinNanos;
    private @Nullable Decision decision;

    /** Opens the round, and invites every session to it. */
    Alignment(JobContext context, JobMembership membership, EpochContext epochs, RoundId round, String reason) {
        this.context = context;
        this.membership = membership;
        this.epochs = epochs;
        this.round = round;
        summary = context.history.recordOpening(round, reason);
        opening = OpenRound.newBuilder()
                .setUnsavedSinceUnixMs(context.history.getUnsavedSinceUnixMillis())
                .build();
        epochs.delayMonitor.recordRound(reason);
        invitedSessions = Set.copyOf(membership.sessions.getAll());
        CoordinatorMessage invitation = context.newMessage()
                .setRoundOpened(RoundOpened.newBuilder().setRound(round))
                .build();
        membership.resetMembers().forEach(stream -> stream.send(invitation));
    }

    @Override
    public void onJoin(RegisteredWriter session) {
        if (session.getRole() == Role.JOINED) {
            return;
        }
        if (decision != null) {
            membership.refuseJoin(
                    session,
                    membership.exclusions.isExcluded(session.writerId)
                            ? RefusalCode.REFUSAL_CODE_EXCLUDED
                            : RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND,
                    "The members of round " + round.getNumber() + " have been chosen",
                    JobCoordinator.STANDBY_RETRY_DELAY);
            return;
        }
        session.markJoined();
        hasUninvitedJoin |= !invitedSessions.contains(session);
        lastJoinNanos = context.loop.getNanoTime();
        summary.setLastJoinUnixMs(context.loop.getUnixMillis());
        if (!hasJoin) {
            hasJoin = true;
            firstJoinNanos = lastJoinNanos;
        }
    }

    @Override
    public Outcome advanceState() {
        JobState job = context.getJob();
        if (job.getRound().getNumber() < round.getNumber()) {
            // New slices end a round, so those that the previous round left are recorded before this one opens.
            if (!membership.discoveredSlices.proposeSlices(round)) {
                context.proposeRecord(round, CoordinatorRecord.newBuilder().setOpenRound(opening));
            }
            return new Stay();
        }
        if (!job.getRound().equals(round) || job.getRoundStatus() == RoundStatus.ROUND_STATUS_ENDED) {
            return new OpenNewRound("the job changed during alignment");
        }
        // No epoch can be prepared after the opening, so the committed epoch is final once this list is empty.
        if (decision == null && job.getPreparedCount() == 0 && Jobs.isVerified(job)) {
            decision = decideMembers();
        }
        if (decision == null) {
            return new Stay();
        }
        if (!decision.members().stream().allMatch(membership.sessions::isRegistered)) {
            return new OpenNewRound("a chosen writer was lost during alignment");
        }
        if (job.getRoundStatus() == RoundStatus.ROUND_STATUS_OPEN) {
            context.proposeRecord(
                    round,
                    CoordinatorRecord.newBuilder()
                            .setAssignRound(decision.assignment().record()));
            return new Stay();
        }
        return new Run(alignMembers(decision));
    }

    @Override
    public void populateStatus(JobStatus.Builder status) {
        status.setWriterCount(membership.sessions.listWithRole(Role.JOINED).size());
        Blockers.appendBlocker(status, getBlocker());
    }

    private Blocker getBlocker() {
        JobState job = context.getJob();
        int joinedCount = membership.sessions.listWithRole(Role.JOINED).size();
        if (joinedCount < job.getSpec().getMinWriterCount()) {
            return BlockerCause.MISSING_WRITERS.createBlocker(
                    "%d writers have joined, and the job needs %d (min_writers)%s"
                            .formatted(joinedCount, job.getSpec().getMinWriterCount(), describeMissingMembers()));
        } else if (job.getPreparedCount() > 0) {
            return EpochPipeline.describeUncommittedEpoch(job);
        } else if (!Jobs.isVerified(job)) {
            return BlockerCause.CATALOG.createBlocker(
                    "Table " + job.getSpec().getTable() + " has not been read since this node took the job");
        } else if (decision == null && Jobs.isInRound(job, round, RoundStatus.ROUND_STATUS_OPEN)) {
            return BlockerCause.MISSING_WRITERS.createBlocker("%d of %d writers have joined%s"
                    .formatted(joinedCount, job.getSpec().getWriterCount(), describeMissingMembers()));
        } else {
            return BlockerCause.REPLICATED_LOG.createBlocker(
                    "The replicated log has not recorded round " + round.getNumber());
        }
    }

    private String describeMissingMembers() {
        Set<String> joinedIds = membership.sessions.listWithRole(Role.JOINED).stream()
                .map(session -> session.writerId)
                .collect(Collectors.toSet());
        List<String> missingIds = context.getJob().getMembersList().stream()
                .filter(writerId -> !joinedIds.contains(writerId))
                .toList();
        List<String> processes = missingIds.stream()
                .flatMap(writerId -> context.history.findProcess(writerId).stream())
                .toList();
        return missingIds.isEmpty()
                ? ""
                : ". Missing since the last round: " + MissingReports.describeWriters(missingIds, processes);
    }

    private @Nullable Decision decideMembers() {
        List<RegisteredWriter> joined = membership.sessions.listWithRole(Role.JOINED);
        JobSettings settings = context.environment.settings();
        if (joined.size() < context.getJob().getSpec().getMinWriterCount()
                || !(hasEveryExpectedWriterJoined(joined)
                        || context.alarm.checkOrArmTimeout(lastJoinNanos, getQuietPeriod(joined.size()))
                        || context.alarm.checkOrArmTimeout(firstJoinNanos, settings.maxJoinPeriod()))) {
            return null;
        }
        List<RegisteredWriter> members = membership.selectMembers(joined);
        List<String> writerIds =
                members.stream().map(session -> session.writerId).toList();
        return new Decision(
                members,
                context.getJob().getSpec().getPool().isEmpty()
                        ? SliceAssigner.assignSlices(context.getJob(), writerIds)
                        : LoadAssigner.assignSlices(
                                context.getJob(), writerIds, membership.sliceLoads.computeLoads(context.getJob())));
    }

    /**
     * If most Joins are missing, the likely cause is this node, which is overloaded or has just started. A round without
     * them would move most slices to a few writers, and the next would move them back.
     */
    private Duration getQuietPeriod(int joinedCount) {
        Duration quietPeriod = context.environment.settings().joinQuietPeriod();
        int expectedCount = Math.min(
                context.getJob().getMembersCount(), context.getJob().getSpec().getWriterCount());
        return 2 * joinedCount < expectedCount ? quietPeriod.multipliedBy(MINORITY_QUIET_PERIOD_FACTOR) : quietPeriod;
    }

    private boolean hasEveryExpectedWriterJoined(List<RegisteredWriter> joined) {
        int joinedCount = joined.size();
        JobState job = context.getJob();
        List<RegisteredWriter> missing = membership.sessions.getAll().stream()
                .filter(session ->
                        session.getRole() != Role.JOINED && !membership.exclusions.isExcluded(session.writerId))
                .toList();
        if (!missing.isEmpty()
                && !(missing.stream().allMatch(session -> session.isWarmingUp)
                        && missing.stream().allMatch(membership.coldProcesses.createDeferralTest(joined)))) {
            return false;
        }
        if (job.getMembersCount() == 0) {
            return joinedCount >= job.getSpec().getWriterCount();
        }
        // A pool replaces lost writers, so the previous members are not expected once the count is complete.
        if (!job.getSpec().getPool().isEmpty() && joinedCount >= job.getSpec().getWriterCount()) {
            return true;
        }
        // An uninvited Join means that processes are connecting, and the previous members may be among them.
        return !hasUninvitedJoin
                || job.getMembersList().stream()
                        .allMatch(writerId -> membership.sessions.findSession(writerId) != null);
    }

    private RunningRound alignMembers(Decision decision) {
        RunningRound running = new RunningRound(context, membership, epochs, round, decision.members());
        for (RegisteredWriter surplus : membership.sessions.listWithRole(Role.JOINED)) {
            surplus.markStandby();
            Duration exclusion = membership.exclusions.getRemainingTime(surplus.writerId);
            if (exclusion.isZero()) {
                membership.refuseJoin(
                        surplus,
                        RefusalCode.REFUSAL_CODE_SURPLUS,
                        surplus.isWarmingUp && decision.members().size() < membership.memberLimit.getTargetMemberCount()
                                ? "The job continues without this process until it has warmed up"
                                : "The job has its " + decision.members().size() + " writers",
                        JobCoordinator.STANDBY_RETRY_DELAY);
            } else {
                membership.refuseJoin(
                        surplus,
                        RefusalCode.REFUSAL_CODE_EXCLUDED,
                        "The writer lagged or was lost repeatedly",
                        exclusion);
            }
        }
        context.history.recordAlignment(
                summary.setMemberCount(decision.members().size())
                        .setMovedSliceCount(decision.assignment().movedSliceCount())
                        .setResumeEpoch(context.getJob().getCommitted().getEpoch() + 1),
                decision.members().stream()
                        .collect(Collectors.toMap(
                                session -> session.writerId, session -> session.stream.getDescription())));
        return running;
    }
}
