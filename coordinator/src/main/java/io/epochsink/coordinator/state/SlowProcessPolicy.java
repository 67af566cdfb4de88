package io.epochsink.coordinator.state;

import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which of a set of like processes, such as the coordinators or those of a pool, should have no work because they stay
 * slower than their peers. It takes the share of the time in which each could not run, which no wait for the store
 * changes. A cause that most processes share marks none. See journal/slow-processes.md.
 */
public final class SlowProcessPolicy<K> {
    private static final float MIN_SLOW_FRACTION = 0.35f;
    private static final float MAX_HEALTHY_FRACTION = 0.1f;

    /** Longer than the trace of one long pause. */
    private static final Duration DETECTION_DELAY = Duration.ofSeconds(4);

    /** A process with a CPU quota seems healthy once it is idle, so each relapse doubles the time without work. */
    private static final ExponentialBackoff HOLD_BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(30), Duration.ofMinutes(30));

    private static final class History {
        boolean isSlow;
        int detectionCount;

        /** When the process was last no slower than its peers, and last slower. */
        long lastNormalNanos;

        long lastSuspectNanos;

        History(long nowNanos) {
            lastNormalNanos = nowNanos;
        }
    }

    private final Map<K, History> histories = new HashMap<>();

    /** Takes the latest observation of every live process, about once a second or more often. */
    public void recordObservations(Map<K, Float> pausedFractions, long nowNanos) {
        histories.keySet().retainAll(pausedFractions.keySet());
        long healthyCount = pausedFractions.values().stream()
                .filter(SlowProcessPolicy::isHealthy)
                .count();
        boolean areMostPeersHealthy = 2 * healthyCount > pausedFractions.size() - 1;
        long slowCount =
                histories.values().stream().filter(history -> history.isSlow).count();
        for (Map.Entry<K, Float> observation : pausedFractions.entrySet()) {
            History history = histories.computeIfAbsent(observation.getKey(), key -> new History(nowNanos));
            if (areMostPeersHealthy && observation.getValue() >= MIN_SLOW_FRACTION) {
                history.lastSuspectNanos = nowNanos;
            } else {
                history.lastNormalNanos = nowNanos;
            }
            if (history.isSlow) {
                history.isSlow = nowNanos - history.lastSuspectNanos
                        < HOLD_BACKOFF.getDelay(history.detectionCount - 1).toNanos();
            } else if (nowNanos - history.lastNormalNanos >= DETECTION_DELAY.toNanos()
                    // If the work itself makes its process slow, it must not drive out one process after another.
                    && 2 * (slowCount + 1) <= pausedFractions.size()) {
                history.isSlow = true;
                history.detectionCount++;
                slowCount++;
            }
        }
    }

    public static boolean isHealthy(float pausedFraction) {
        return pausedFraction <= MAX_HEALTHY_FRACTION;
    }

    public boolean isSlow(K process) {
        History history = histories.get(process);
        return history != null && history.isSlow;
    }
}
