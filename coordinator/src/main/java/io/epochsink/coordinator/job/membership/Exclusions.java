package io.epochsink.coordinator.job.membership;

import io.epochsink.protocol.Limits;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Keeps writers that fail repeatedly or lag out of rounds, with exponential backoff. */
public final class Exclusions {
    /** A writer that crashes once or twice returns at once. */
    private static final int TOLERATED_FAULT_COUNT = 2;
    /** A lagging writer has stalled its job for seconds, so its first exclusion is already 16 s. */
    private static final int LAG_FAULT_COUNT = TOLERATED_FAULT_COUNT + 5;

    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(1), Duration.ofMinutes(2));
    /** Faults are forgotten once the writer has been admissible for this long without another. */
    private static final Duration FAULT_RETENTION = Duration.ofSeconds(20);

    private record Exclusion(int faultCount, long endNanos) {}

    private final EventLoop loop;
    private final Map<String, Exclusion> exclusionsByWriterId = new LinkedHashMap<>();

    Exclusions(EventLoop loop) {
        this.loop = loop;
    }

    public void recordLoss(String writerId) {
        recordFault(writerId, 1);
    }

    void recordLag(String writerId) {
        recordFault(writerId, LAG_FAULT_COUNT);
    }

    /** Returns how much longer the writer is excluded; zero if it is not. */
    public Duration getRemainingTime(String writerId) {
        Exclusion exclusion = exclusionsByWriterId.get(writerId);
        return exclusion == null
                ? Duration.ZERO
                : Duration.ofNanos(Math.max(0, exclusion.endNanos() - loop.getNanoTime()));
    }

    public boolean isExcluded(String writerId) {
        return !getRemainingTime(writerId).isZero();
    }

    private void recordFault(String writerId, int minFaultCount) {
        Exclusion previous = exclusionsByWriterId.remove(writerId);
        int previousCount =
                previous == null || loop.getElapsed(previous.endNanos()).compareTo(FAULT_RETENTION) > 0
                        ? 0
                        : previous.faultCount();
        int faultCount = Math.max(previousCount + 1, minFaultCount);
        exclusionsByWriterId.put(
                writerId,
                new Exclusion(
                        faultCount, loop.getNanoTime() + getBackoff(faultCount).toNanos()));
        if (exclusionsByWriterId.size() > Limits.MAX_SESSIONS_PER_JOB) {
            exclusionsByWriterId.remove(exclusionsByWriterId.keySet().iterator().next());
        }
    }

    private static Duration getBackoff(int faultCount) {
        return faultCount <= TOLERATED_FAULT_COUNT
                ? Duration.ZERO
                : BACKOFF.getDelay(faultCount - TOLERATED_FAULT_COUNT - 1);
    }
}
