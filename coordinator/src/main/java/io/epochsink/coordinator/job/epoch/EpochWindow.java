package io.epochsink.coordinator.job.epoch;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;

/**
 * How many epochs of a job may be closed and unsaved.
 *
 * <p>An epoch that closes while its predecessor is being committed only waits, and makes later records wait for a
 * further call. It pays off only where the next call would otherwise leave without it: on a shared table, in a
 * chain of snapshots, or under a backlog. The committer may run on another node, so a catalog that refuses chains is recognized from the
 * commits: each saves one epoch although several were prepared.
 */
final class EpochWindow {
    private static final int REFUSAL_THRESHOLD = 3;
    private static final ExponentialBackoff RETRY_BACKOFF =
            new ExponentialBackoff(Duration.ofMinutes(2), Duration.ofMinutes(30));

    private final EventLoop loop;
    private boolean isTableShared;
    private boolean hasBacklog;
    private long committedEpoch;
    private boolean isChainExpected;
    private int unchainedCommitCount;
    private int refusalCount;
    private long retryNanos;

    EpochWindow(EventLoop loop) {
        this.loop = loop;
    }

    /** Takes whether a limit has kept records out of the epoch that was prepared last. */
    void recordPreparedEpoch(boolean epochHasBacklog) {
        hasBacklog = epochHasBacklog;
    }

    int getSize(JobSpec spec) {
        int chainLength = isChainRefused() ? 1 : spec.getMaxSnapshotsPerRequest();
        return chainLength > 1 || isTableShared || hasBacklog ? 2 * chainLength : 1;
    }

    void recordState(JobState job, boolean isTableShared) {
        this.isTableShared = isTableShared;
        long savedCount = job.getCommitted().getEpoch() - committedEpoch;
        if (savedCount == 0) {
            return;
        }
        if (savedCount > 1) {
            unchainedCommitCount = 0;
            refusalCount = 0;
        } else if (isChainExpected && !isChainRefused() && ++unchainedCommitCount == REFUSAL_THRESHOLD) {
            unchainedCommitCount = 0;
            retryNanos =
                    loop.getNanoTime() + RETRY_BACKOFF.getDelay(refusalCount++).toNanos();
        }
        committedEpoch = job.getCommitted().getEpoch();
        isChainExpected = job.getPreparedCount() > 1;
    }

    private boolean isChainRefused() {
        return refusalCount > 0 && retryNanos - loop.getNanoTime() > 0;
    }
}
