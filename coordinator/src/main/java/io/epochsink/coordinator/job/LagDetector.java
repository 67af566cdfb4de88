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
    /** How much longer an epoch is given when nothing shows that its missing members are at fault. */
    private static final int UNEXPLAINED_TIMEOUT_FACTOR = 4;

    private final JobContext context;
    /**
     * Rises with each round that a timeout ends. An exclusion discards the epoch and adds to the others' load, so with
     * a fixed timeout a job that is staging a backlog would exclude some of its writers in every round.
     */
    private int timeoutDoublingCount;

    LagDetector(JobContext context) {
        this.context = context;
    }

    boolean hasTimedOut(PendingEpoch epoch) {
        return context.alarm.checkTimeout(epoch.closedNanos, getReportTimeout());
    }

    /** Takes back one doubling for each epoch that met the configured timeout. */
    void recordCompletion(PendingEpoch epoch) {
        Duration stagingTime = context.loop.getElapsed(epoch.closedNanos);
        if (timeoutDoublingCount > 0
                && stagingTime.compareTo(context.environment.settings().reportTimeout()) < 0) {
            timeoutDoublingCount--;
        }
    }

    /** For an epoch that has timed out, returns whether to open a round, and excludes the members at fault. */
    boolean shouldEndRound(PendingEpoch epoch, List<Member> missing, int memberCount) {
        boolean replaceable = context.sessions.getAll().size() - missing.size()
                >= context.job.getSpec().getMinWriterCount();
        boolean isMinority = 2 * missing.size() <= memberCount;
        boolean isExplained = replaceable && isMinority && epoch.countStagingMembers() >= missing.size();
        if (!isExplained
                && !context.alarm.checkTimeout(
                        epoch.closedNanos, getReportTimeout().multipliedBy(UNEXPLAINED_TIMEOUT_FACTOR))) {
            return false;
        }
        timeoutDoublingCount = Math.min(timeoutDoublingCount + 1, MAX_TIMEOUT_DOUBLINGS);
        // The other members may be idle or too few to be evidence, so trying other writers is the only test left.
        if (replaceable && (isMinority || epoch.countStagingMembers() > 0 || hasFullStandbySet(memberCount))) {
            missing.forEach(member -> context.exclusions.recordLag(member.session.writerId));
        }
        return true;
    }

    private boolean hasFullStandbySet(int memberCount) {
        return context.sessions.getAll().size() >= 2 * memberCount;
    }

    private Duration getReportTimeout() {
        return context.environment.settings().reportTimeout().multipliedBy(1L << timeoutDoublingCount);
    }
}
