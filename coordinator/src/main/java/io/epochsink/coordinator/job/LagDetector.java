package io.epochsink.coordinator.job;

import java.time.Duration;
import java.util.List;

/**
 * Decides what to do about an epoch whose reports do not arrive, although the members' streams are alive.
 *
 * <p>Members are to blame only if others could stage their files. Otherwise the object store may be down, or all
 * writers overloaded, and taking writers away would make that worse.
 */
final class LagDetector {
    private static final int MAX_TIMEOUT_DOUBLINGS = 4;

    private final JobContext context;
    /** Doubles the timeout without evidence, so that an epoch that is merely slow completes in the end. */
    private int unexplainedTimeoutCount;

    private long lastTimedOutEpoch;

    LagDetector(JobContext context) {
        this.context = context;
    }

    boolean hasTimedOut(PendingEpoch epoch) {
        return context.alarm.checkTimeout(epoch.closedNanos, getReportTimeout());
    }

    /** For an epoch that has timed out, returns whether to open a round, and excludes the members at fault. */
    boolean shouldEndRound(PendingEpoch epoch, List<Member> missing, int memberCount) {
        boolean replaceable = context.sessions.getAll().size() - missing.size()
                >= context.job.getSpec().getMinWriterCount();
        boolean isMinority = 2 * missing.size() <= memberCount;
        if (replaceable && isMinority && epoch.countStagingMembers() >= missing.size()) {
            excludeMembers(missing);
            return true;
        }
        if (epoch.number != lastTimedOutEpoch) {
            lastTimedOutEpoch = epoch.number;
            unexplainedTimeoutCount = 0;
        }
        int doublings = 2 + Math.min(unexplainedTimeoutCount, MAX_TIMEOUT_DOUBLINGS);
        if (!context.alarm.checkTimeout(epoch.closedNanos, getReportTimeout().multipliedBy(1L << doublings))) {
            return false;
        }
        // The other members may be idle or too few to be evidence, so trying other writers is the only test left.
        unexplainedTimeoutCount++;
        if (replaceable && (isMinority || epoch.countStagingMembers() > 0 || hasFullStandbySet(memberCount))) {
            excludeMembers(missing);
        }
        return true;
    }

    private boolean hasFullStandbySet(int memberCount) {
        return context.sessions.getAll().size() >= 2 * memberCount;
    }

    private void excludeMembers(List<Member> members) {
        members.forEach(member -> context.exclusions.recordLag(member.session.writerId));
    }

    private Duration getReportTimeout() {
        return context.environment.settings().reportTimeout();
    }
}
