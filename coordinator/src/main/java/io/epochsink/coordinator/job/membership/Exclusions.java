package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps writers that fail repeatedly or lag out of rounds, with exponential backoff. */
public final class Exclusions {
    /** A writer that crashes once or twice returns at once. */
    private static final int TOLERATED_FAULT_COUNT = 2;

    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(1), Duration.ofMinutes(2));
    /** Each readmission of a misconfigured process costs the job an epoch. A corrected process has a new stream. */
    private static final ExponentialBackoff PROCESS_BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(8), Duration.ofMinutes(4));
    /** Faults are forgotten once the writer has been admissible for this long without another. */
    private static final Duration FAULT_RETENTION = Duration.ofSeconds(20);

    private record Exclusion(int faultCount, long endNanos) {}

    private record ProcessExclusion(int faultCount, long endNanos, String reason) {}

    private final EventLoop loop;
    private final Map<WriterStream, ProcessExclusion> exclusionsByStream = new LinkedHashMap<>();
    private final Map<String, Exclusion> exclusionsByWriterId = new LinkedHashMap<>();

    Exclusions(EventLoop loop) {
        this.loop = loop;
    }

    /** Unlike an excluded writer, an excluded process is refused even if the job then has fewer than {@code min_writers}. */
    void excludeProcess(WriterStream stream, String reason) {
        ProcessExclusion previous = exclusionsByStream.get(stream);
        int previousCount = previous == null ? 0 : previous.faultCount();
        exclusionsByStream.put(
                stream,
                new ProcessExclusion(
                        previousCount + 1,
                        loop.getNanoTime()
                                + PROCESS_BACKOFF.getDelay(previousCount).toNanos(),
                        reason));
    }

    void removeStream(WriterStream stream) {
        exclusionsByStream.remove(stream);
    }

    /** Returns the refusal for a writer of {@code stream}, if that process is excluded. */
    Optional<Refusal.Builder> findProcessRefusal(WriterStream stream, String writerId) {
        return Optional.ofNullable(exclusionsByStream.get(stream))
                .filter(this::isCurrent)
                .map(exclusion -> JobContext.createRefusal(
                        writerId,
                        RefusalCode.REFUSAL_CODE_EXCLUDED,
                        exclusion.reason(),
                        Duration.ofNanos(exclusion.endNanos() - loop.getNanoTime())));
    }

    /** Returns why some process is excluded. */
    public Optional<String> findProcessReason() {
        return exclusionsByStream.values().stream()
                .filter(this::isCurrent)
                .map(ProcessExclusion::reason)
                .findFirst();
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

    void recordFault(String writerId, int minFaultCount) {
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

    private boolean isCurrent(ProcessExclusion exclusion) {
        return exclusion.endNanos() - loop.getNanoTime() > 0;
    }

    private static Duration getBackoff(int faultCount) {
        return faultCount <= TOLERATED_FAULT_COUNT
                ? Duration.ZERO
                : BACKOFF.getDelay(faultCount - TOLERATED_FAULT_COUNT - 1);
    }
}
