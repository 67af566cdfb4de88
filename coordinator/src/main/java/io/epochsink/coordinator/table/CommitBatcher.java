package io.epochsink.coordinator.table;

import com.google.common.collect.Comparators;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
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
 * and a job that misses it takes a later commit. With {@link CallPolicy#isEager} it starts within the burst. The minimum spacing bounds the snapshot rate and leaves other clients time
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

    /** An eager commit starts once this many jobs are ready for each that is still staging, or after a shorter delay. */
    private static final int EAGER_READY_RATIO = 3;

    private static final int EAGER_MAX_DELAY_DIVISOR = 8;

    private record Arrival(long epoch, long nanos, long closedUnixMillis) {}

    private final EventLoop loop;
    private final Alarm alarm;
    /** The last prepared epoch of each job. */
    private Map<String, Arrival> arrivalsByJob = Map.of();

    private Duration interval = Duration.ZERO;
    private int readyCount;
    private int expectedCount;
    private long firstReadyNanos;
    private long lastReadyNanos;

    /** The active jobs that have not prepared an epoch of the latest close. */
    private long stagingCount;

    /** Since when some job has been ready without interruption. */
    private long waitingSinceNanos;

    private long lastCommitNanos;

    /** When the last commit would have started if all had kept the minimum spacing. */
    private long spacedCommitNanos;

    CommitBatcher(EventLoop loop, Alarm alarm) {
        this.loop = loop;
        this.alarm = alarm;
        lastCommitNanos = loop.getNanoTime();
        spacedCommitNanos = lastCommitNanos;
    }

    void setJobs(List<JobState> jobs) {
        Map<String, Arrival> next = new HashMap<>();
        interval = MAX_INTERVAL;
        for (JobState job : jobs) {
            long epoch = Jobs.getLastPrepared(job).getEpoch();
            long closedUnixMillis = job.getPreparedList().stream()
                    .mapToLong(PreparedEpoch::getClosedAtUnixMs)
                    .max()
                    .orElse(0);
            Arrival known = arrivalsByJob.get(job.getSpec().getName());
            next.put(
                    job.getSpec().getName(),
                    known != null && known.epoch() == epoch
                            ? known
                            : new Arrival(epoch, loop.getNanoTime(), closedUnixMillis));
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
        if (readyCount == 0) {
            waitingSinceNanos = loop.getNanoTime();
        }
        readyCount = readyJobs.size();
        // A job that is paused, idle or stuck, or has a longer interval, is not waited for.
        List<Arrival> active = arrivalsByJob.entrySet().stream()
                .filter(job -> readyJobs.contains(job.getKey())
                        || loop.getElapsed(job.getValue().nanos()).toNanos() < interval.toNanos() * 3 / 2)
                .map(Map.Entry::getValue)
                .toList();
        expectedCount = active.size();
        long latestCloseMillis =
                active.stream().mapToLong(Arrival::closedUnixMillis).max().orElse(0);
        stagingCount = active.stream()
                .filter(arrival -> latestCloseMillis - arrival.closedUnixMillis() > interval.toMillis() / 2)
                .count();
    }

    void recordCommit() {
        lastCommitNanos = loop.getNanoTime();
        spacedCommitNanos += Math.max(getMinSpacing().toNanos(), lastCommitNanos - spacedCommitNanos);
    }

    /** Returns whether to start a commit. If not, the alarm runs again when that changes. */
    boolean checkCommitDue(boolean isEager) {
        if (arrivalsByJob.size() <= 1) {
            return true;
        }

        if (isEager) {
            boolean hasEnoughJobs = readyCount == 0
                    || readyCount >= EAGER_READY_RATIO * stagingCount
                    || alarm.checkOrArmTimeout(waitingSinceNanos, interval.dividedBy(EAGER_MAX_DELAY_DIVISOR));
            // The jobs that missed a commit can follow at once, because the spacing holds only on average.
            return hasEnoughJobs && alarm.checkOrArmDeadline(spacedCommitNanos);
        }
        boolean hasMajority = 2 * readyCount > expectedCount;
        boolean hasBurstEnded = readyCount == 0
                || readyCount == expectedCount
                || alarm.checkOrArmTimeout(
                        lastReadyNanos, interval.dividedBy(hasMajority ? MAJORITY_GAP_DIVISOR : MINORITY_GAP_DIVISOR))
                || alarm.checkOrArmTimeout(firstReadyNanos, interval.dividedBy(MAX_DELAY_DIVISOR));
        return hasBurstEnded && alarm.checkOrArmTimeout(lastCommitNanos, getMinSpacing());
    }

    private Duration getMinSpacing() {
        return interval.dividedBy(MAX_COMMITS_PER_INTERVAL);
    }
}
