package io.epochsink.coordinator.pool;

import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides when one job leaves the processes that fail to serve it, and remembers those that it has left. */
final class Relocations {
    private static final Duration MAX_DELAY = Duration.ofMinutes(2);

    /** It grows, because a relocation does not help if the cause is the source, the store or the job itself. */
    private static final ExponentialBackoff BACKOFF = new ExponentialBackoff(Duration.ofSeconds(10), MAX_DELAY);

    private static final int COUNT_BEFORE_BACKOFF = 2;
    private static final Duration FAILURE_RETENTION = Duration.ofHours(1);

    private final Map<PoolProcess, Long> failingSinceNanos = new HashMap<>();
    private final Map<PoolProcess.Key, Long> evictionNanos = new HashMap<>();
    private int relocationCount;
    private long lastFailureNanos;

    /** Takes the processes that fail now, and returns those that have failed for long enough. */
    List<PoolProcess> selectEvictions(List<PoolProcess> failing, long nowNanos) {
        evictionNanos.values().removeIf(nanos -> nowNanos - nanos > FAILURE_RETENTION.toNanos());
        failingSinceNanos.keySet().retainAll(Set.copyOf(failing));
        if (failing.isEmpty()) {
            return List.of();
        }
        if (nowNanos - lastFailureNanos > MAX_DELAY.toNanos()) {
            relocationCount = 0;
        }
        lastFailureNanos = nowNanos;
        Duration delay = BACKOFF.getDelay(Math.max(0, relocationCount - COUNT_BEFORE_BACKOFF));
        return failing.stream()
                .filter(process ->
                        nowNanos - failingSinceNanos.computeIfAbsent(process, key -> nowNanos) >= delay.toNanos())
                .toList();
    }

    void recordEvictions(List<PoolProcess> processes, long nowNanos) {
        relocationCount++;
        for (PoolProcess process : processes) {
            evictionNanos.put(process.key, nowNanos);
            failingSinceNanos.remove(process);
        }
    }

    /** Returns the time since the job left {@code process} for a failure, or {@link Long#MAX_VALUE} if it has not. */
    long getEvictionAgeNanos(PoolProcess process, long nowNanos) {
        Long nanos = evictionNanos.get(process.key);
        return nanos == null ? Long.MAX_VALUE : nowNanos - nanos;
    }

    boolean isAvoided(PoolProcess process) {
        return evictionNanos.containsKey(process.key);
    }
}
