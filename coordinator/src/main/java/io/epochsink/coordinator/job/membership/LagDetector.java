package io.epochsink.coordinator.job.membership;

import com.google.common.collect.Comparators;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.state.UploadCheck;
import io.epochsink.protocol.v1.StagingStep;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Finds the members at fault for an epoch whose reports do not arrive, although the members' streams are alive.
 *
 * <p>Members are at fault only if others could stage their files. Otherwise the object store may be down, or all
 * writers overloaded, and taking writers away would make that worse. Nor are they at fault while reports keep arriving,
 * or while they stage a backlog: an exclusion discards the epoch and adds to the others' load, so a job that is catching
 * up would lose writers in every round (journal/fleet.md). A group that sends StagingStatus gets that allowance only
 * while its staging advances.
 *
 * <p>A round that excludes nobody discards the epoch's work, so it opens only for a group that is silent or stuck. See
 * journal/feedback-loops.md.
 */
public final class LagDetector {

    /** How much longer an epoch is given when nothing shows that its missing members are at fault. */
    private static final int UNKNOWN_FAULT_TIMEOUT_FACTOR = 4;

    /** Writers limit the bytes of an epoch, so a larger backlog does not make one epoch take longer. */
    private static final Duration MAX_BACKLOG_ALLOWANCE = Duration.ofMinutes(1);

    /** For a backlog of unknown age: one that a source has just delivered, or that a new coordinator may find. */
    private static final Duration INITIAL_BACKLOG_ALLOWANCE = Duration.ofSeconds(12);

    private static final int MAX_DOUBLING_COUNT = 4;

    private final JobContext context;
    private final Sessions sessions;
    private final UploadCheck uploadCheck;

    /**
     * Extends both timeouts. It grows by the time for which the job completed no epoch, and halves with each epoch that
     * empties the writers' logs. The staging time of a complete epoch is not added, so a slow writer cannot sustain it.
     */
    private Duration backlogAllowance = INITIAL_BACKLOG_ALLOWANCE;

    /** Doubles the timeout of stalled groups, in case storage is too slow for any writer to meet it. */
    private int consecutiveTimeoutCount;

    /** The latest close or accepted report. */
    private long lastProgressNanos;

    /** The latest close or completion of an epoch; {@link #backlogAllowance} accounts for the time before it. */
    private long accountedNanos;

    LagDetector(JobContext context, Sessions sessions) {
        this.context = context;
        this.sessions = sessions;
        uploadCheck = new UploadCheck(context.loop, context.alarm);

        accountedNanos = context.loop.getNanoTime();
    }

    public void recordClose() {
        Duration delay = context.loop
                .getElapsed(accountedNanos)
                .minusMillis(context.getJob().getSpec().getEpochIntervalMs());
        if (!delay.isNegative()) {
            backlogAllowance = Comparators.min(backlogAllowance.plus(delay), MAX_BACKLOG_ALLOWANCE);
        }
        accountedNanos = context.loop.getNanoTime();
        lastProgressNanos = accountedNanos;
    }

    public void recordReport() {
        lastProgressNanos = context.loop.getNanoTime();
    }

    public void recordCompleteEpoch(boolean hasBacklog) {
        accountedNanos = context.loop.getNanoTime();
        consecutiveTimeoutCount = 0;
        backlogAllowance = hasBacklog
                ? Comparators.max(backlogAllowance, INITIAL_BACKLOG_ALLOWANCE)
                : backlogAllowance.dividedBy(2);
    }

    /** Returns whether the incomplete epoch has received no report for the shortest timeout. */
    public boolean hasTimedOut() {
        return context.alarm.checkOrArmTimeout(
                lastProgressNanos, context.environment.settings().reportTimeout());
    }

    /** For an epoch that has timed out, returns empty to keep waiting, or else the members at fault, possibly none. */
    Optional<List<Member>> findLaggingMembers(long closedNanos, int stagingMemberCount, List<MemberGroup> missing) {
        List<MemberGroup> overdueGroups = listOverdueGroups(missing, lastProgressNanos, 1);
        List<Member> suspects = overdueGroups.stream()
                .flatMap(group -> group.listSuspects().stream())
                .toList();
        if (suspects.isEmpty()) {
            return Optional.empty();
        }
        int memberCount = context.getJob().getMembersCount();
        boolean replaceable = sessions.getAll().size() - suspects.size()
                >= context.getJob().getSpec().getMinWriterCount();
        boolean isMinority = 2 * suspects.size() <= memberCount;
        boolean isWriterFault = replaceable
                && isMinority
                && (stagingMemberCount >= suspects.size()
                        || overdueGroups.stream().noneMatch(MemberGroup::mayWaitForStorage));
        // The other members may be idle or too few to be evidence, so trying other writers is the only test left.
        boolean shouldExclude = replaceable
                && (isMinority
                        || stagingMemberCount > 0
                        || hasFullStandbySet(memberCount)
                        || overdueGroups.stream().allMatch(MemberGroup::hasBlockedMembers)
                        || canStandbysUpload(overdueGroups, memberCount));
        if (shouldExclude ? isStoreAtFault(overdueGroups) : missing.stream().allMatch(this::isWorking)) {
            return Optional.empty();
        }
        boolean isDue = isWriterFault
                || (shouldExclude
                        ? listOverdueGroups(missing, closedNanos, UNKNOWN_FAULT_TIMEOUT_FACTOR)
                                        .size()
                                >= overdueGroups.size()
                        : context.alarm.checkOrArmTimeout(closedNanos, getTimeout(UNKNOWN_FAULT_TIMEOUT_FACTOR)));
        if (!isDue) {
            return Optional.empty();
        }
        consecutiveTimeoutCount = Math.min(consecutiveTimeoutCount + 1, MAX_DOUBLING_COUNT);
        return Optional.of(shouldExclude ? suspects : List.of());
    }

    /** Returns the groups of {@code missing} that have stalled, or all of them once the allowance has passed too. */
    private List<MemberGroup> listOverdueGroups(List<MemberGroup> missing, long startNanos, int factor) {
        if (context.alarm.checkOrArmTimeout(startNanos, getTimeout(factor))) {
            return missing;
        }
        Duration stallTimeout =
                context.environment.settings().reportTimeout().multipliedBy((long) factor << consecutiveTimeoutCount);
        return missing.stream()
                .filter(group -> group.isDeclared
                        && context.alarm.checkOrArmTimeout(startNanos, stallTimeout)
                        && context.alarm.checkOrArmTimeout(group.getLastAdvanceNanos(), stallTimeout))
                .toList();
    }

    /** Standbys that are fewer than the members replace them only if this node can upload. */
    private boolean canStandbysUpload(List<MemberGroup> overdueGroups, int memberCount) {
        return sessions.getAll().size() - memberCount
                        >= context.getJob().getSpec().getMinWriterCount()
                && overdueGroups.stream().allMatch(group -> group.isDeclared && group.mayWaitForStorage())
                && checkStoreWritable();
    }

    /** The files of other members are no evidence, because an outage can begin after they were stored. */
    private boolean isStoreAtFault(List<MemberGroup> overdueGroups) {
        return overdueGroups.stream().allMatch(group -> group.waitsForStorage() && hasRecentStatus(group))
                && (overdueGroups.stream().anyMatch(MemberGroup::isThrottled) || !checkStoreWritable());
    }

    private boolean checkStoreWritable() {
        return uploadCheck.checkStoreWritable(
                () -> context.environment.warehouse().probeUpload(context.getJob()));
    }

    /** Returns whether the group's staging advances, or waits for uploads, which it retries itself. */
    private boolean isWorking(MemberGroup group) {
        return hasRecentStatus(group) && (group.waitsForStorage() || isRecent(group.getLastAdvanceNanos()));
    }

    private boolean hasRecentStatus(MemberGroup group) {
        return group.getStep() != StagingStep.STAGING_STEP_UNSPECIFIED && isRecent(group.getLastStatusNanos());
    }

    private boolean isRecent(long nanos) {
        return !context.alarm.checkOrArmTimeout(
                nanos, context.environment.settings().reportTimeout().multipliedBy(UNKNOWN_FAULT_TIMEOUT_FACTOR));
    }

    private boolean hasFullStandbySet(int memberCount) {
        return sessions.getAll().size() >= 2 * memberCount;
    }

    private Duration getTimeout(int factor) {
        return context.environment
                .settings()
                .reportTimeout()
                .multipliedBy(factor)
                .plus(backlogAllowance);
    }
}
