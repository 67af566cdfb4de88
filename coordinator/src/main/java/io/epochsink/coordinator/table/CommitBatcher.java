package io.epochsink.coordinator.table;

import com.google.common.collect.Comparators;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when the ready epochs of a shared table start a commit.
 *
 * <p>The table's jobs close in phase, so their epochs are prepared in a burst. The commit starts at the end of that burst,
 * and a job that misses it takes a later commit. The minimum spacing bounds the snapshot rate and leaves other clients time
 * to commit, also if clock skew or backlogs put the jobs out of phase. See journal/close-to-saved.md.
 */
final class CommitBatcher {
    /** The delays are fractions of the shortest epoch interval, or of this if it is shorter. */
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(2);

    private static final int MAX_COMMITS_PER_INTERVAL = 4;
    // A burst has ended after a gap of the interval divided by one of these, depending on how many jobs are ready.
    private static final int MAJORITY_GAP_DIVISOR = 25;
    private static final int MINORITY_GAP_DIVISOR = 6;
    private static final int MAX_DELAY_DIVISOR = 3;

    private record Arrival(long epoch, long nanos) {}

    private final EventLoop loop;
    private final Alarm alarm;
    /** The last prepared epoch of each job. */
    private Map<String, Arrival> arrivalsByJob = Map.of();

    private Duration interval = Duration.ZERO;
    private int readyCount;
    private int expectedCount;
    private long firstReadyNanos;
    private long lastReadyNanos;

    CommitBatcher(EventLoop loop, Alarm alarm) {
        this.loop = loop;
        this.alarm = alarm;
    }

    void setJobs(List<JobState> jobs) {
        Map<String, Arrival> next = new HashMap<>();
        interval = MAX_INTERVAL;
        for (JobState job : jobs) {
            long epoch = Jobs.getLastPrepared(job).getEpoch();
            Arrival known = arrivalsByJob.get(job.getSpec().getName());
            next.put(
                    job.getSpec().getName(),
                    known != null && known.epoch() == epoch ? known : new Arrival(epoch, loop.getNanoTime()));
            interval = Comparators.min(interval, Duration.ofMillis(job.getSpec().getEpochIntervalMs()));
        }
        arrivalsByJob = next;
    }

    /** Takes the jobs that have an epoch for the next request. */
    void setReadyJobs(Set<String> readyJobs) {
        if (readyJobs.size() != readyCount) {
            lastReadyNanos = loop.getNanoTime();
            if (readyCount == 0 || readyJobs.size() < readyCount) {
                firstReadyNanos = lastReadyNanos;
            }
        }
        readyCount = readyJobs.size();
        // A job that is paused, idle or stuck, or has a longer interval, is not waited for.
        expectedCount = (int) arrivalsByJob.entrySet().stream()
                .filter(job -> readyJobs.contains(job.getKey())
                        || loop.getElapsed(job.getValue().nanos()).toNanos() < interval.toNanos() * 3 / 2)
                .count();
    }

    /** Returns whether to start a commit. If not, the alarm runs again when that changes. */
    boolean checkCommitDue(long lastCommitNanos) {
        if (arrivalsByJob.size() <= 1) {
            return true;
        }

        boolean hasMajority = 2 * readyCount > expectedCount;
        boolean hasBurstEnded = readyCount == 0
                || readyCount == expectedCount
                || alarm.checkOrArmTimeout(
                        lastReadyNanos, interval.dividedBy(hasMajority ? MAJORITY_GAP_DIVISOR : MINORITY_GAP_DIVISOR))
                || alarm.checkOrArmTimeout(firstReadyNanos, interval.dividedBy(MAX_DELAY_DIVISOR));
        return hasBurstEnded && alarm.checkOrArmTimeout(lastCommitNanos, interval.dividedBy(MAX_COMMITS_PER_INTERVAL));
    }
}
