package io.epochsink.coordinator.job.epoch;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;

/**
 * When a job's next epoch is due to close.
 *
 * <p>Closes lie on a grid of the epoch interval. Its offset comes from the table's name. So the jobs of one table
 * close in phase and share a commit, other tables close at other times, and a job keeps its phase on another node.
 * An epoch that closes late absorbs the points that it missed.
 */
final class CloseSchedule {
    /** An odd multiplier near 2^32 / golden ratio, which spreads the similar hashes of names like table1, table2. */
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    private final EventLoop loop;
    private final long intervalNanos;
    private long nextGridNanos;
    private long dueNanos;
    private long lastCloseNanos;
    private long lastCloseOrSkipNanos;

    CloseSchedule(EventLoop loop, JobSpec spec) {
        this.loop = loop;
        long intervalMillis = spec.getEpochIntervalMs();
        intervalNanos = Duration.ofMillis(intervalMillis).toNanos();
        long offsetMillis = (Integer.toUnsignedLong(spec.getTable().hashCode() * HASH_MULTIPLIER) * intervalMillis)
                >>> Integer.SIZE;
        long untilGridMillis = Math.floorMod(offsetMillis - loop.getUnixMillis(), intervalMillis);
        nextGridNanos = loop.getNanoTime() + Duration.ofMillis(untilGridMillis).toNanos();
        // Records have waited since the previous coordinator's last epoch.
        dueNanos = loop.getNanoTime();
    }

    long getDueNanos() {
        return dueNanos;
    }

    /** Makes the next epoch due now, because records are waiting that an earlier close should have taken. */
    void scheduleImmediateClose() {
        if (dueNanos - loop.getNanoTime() > 0) {
            dueNanos = loop.getNanoTime();
        }
    }

    /** Returns whether this is the grid point that is nearest to {@code idleInterval} after the last close, or later. */
    boolean isIdleCloseDue(Duration idleInterval) {
        return loop.getElapsed(lastCloseNanos).plusNanos(intervalNanos / 2).compareTo(idleInterval) >= 0;
    }

    /** Moves to the next grid point without a close. Returns the time of the previous close or skip. */
    long skipClose() {
        long previousNanos = lastCloseOrSkipNanos;
        advanceGrid();
        return previousNanos;
    }

    void recordClose() {
        lastCloseNanos = loop.getNanoTime();
        advanceGrid();
    }

    private void advanceGrid() {
        lastCloseOrSkipNanos = loop.getNanoTime();
        long lateNanos = loop.getNanoTime() - nextGridNanos;
        if (lateNanos >= 0) {
            nextGridNanos += (lateNanos / intervalNanos + 1) * intervalNanos;
        }
        dueNanos = nextGridNanos;
    }
}
