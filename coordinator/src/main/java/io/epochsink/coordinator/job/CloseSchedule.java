package io.epochsink.coordinator.job;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;

/**
 * When a job's next epoch is due to close.
 *
 * <p>Closes lie on a grid of the epoch interval. Its offset comes from the job's name, so that jobs do not all close
 * at once, and a job keeps its rhythm on another node. An epoch that closes late absorbs the points that it missed.
 */
final class CloseSchedule {
    /** An odd multiplier near 2^32 / golden ratio, which spreads the similar hashes of names like job-1, job-2. */
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    private final EventLoop loop;
    private final long intervalNanos;
    private long nextGridNanos;
    private long dueNanos;

    CloseSchedule(EventLoop loop, JobSpec spec) {
        this.loop = loop;
        long intervalMillis = spec.getEpochIntervalMs();
        intervalNanos = Duration.ofMillis(intervalMillis).toNanos();
        long offsetMillis =
                (Integer.toUnsignedLong(spec.getName().hashCode() * HASH_MULTIPLIER) * intervalMillis) >>> Integer.SIZE;
        long untilGridMillis = Math.floorMod(offsetMillis - loop.getUnixMillis(), intervalMillis);
        nextGridNanos = loop.getNanoTime() + Duration.ofMillis(untilGridMillis).toNanos();
        // Records have waited since the previous coordinator's last epoch.
        dueNanos = loop.getNanoTime();
    }

    long getDueNanos() {
        return dueNanos;
    }

    /** Makes the next epoch due now, because records of a closed epoch are still waiting. */
    void expedite() {
        if (dueNanos - loop.getNanoTime() > 0) {
            dueNanos = loop.getNanoTime();
        }
    }

    void recordClose() {
        long lateNanos = loop.getNanoTime() - nextGridNanos;
        if (lateNanos >= 0) {
            nextGridNanos += (lateNanos / intervalNanos + 1) * intervalNanos;
        }
        dueNanos = nextGridNanos;
    }
}
