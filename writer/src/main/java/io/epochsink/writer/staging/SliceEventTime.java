package io.epochsink.writer.staging;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The highest event time that counts among consecutive records of one slice.
 *
 * <p>A <em>jump</em> is a time over {@link #MAX_STEP_MICROS} after the confirmed one. It counts once one of the next two
 * records confirms it by being at most that much earlier. Otherwise it is a spike, and never counts. A time must
 * also be supported by {@link RecentTimes}. See journal/source-time.md.
 */
public final class SliceEventTime {
    private static final long MAX_STEP_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int REFUTING_RECORD_COUNT = 2;
    private static final long NO_TIME = RecentTimes.NO_TIME;
    /** With this many unknown times before them, the first three records of a resumed slice are needed for a time. */
    private static final int RESUMED_UNKNOWN_COUNT = 7;

    /** The times of the first records, which confirm or refute a jump of an earlier epoch. */
    private final long[] leadingMicros = new long[REFUTING_RECORD_COUNT];

    private int leadingCount;
    private long confirmedMicros = NO_TIME;
    /** Unconfirmed while it is above {@link #confirmedMicros}. */
    private long jumpMicros = NO_TIME;

    private int refutingCount;
    private RecentTimes recentTimes = new RecentTimes();

    // The draft, the report and the save of an epoch all append it to the same earlier state.
    private @Nullable SliceEventTime lastEarlier;
    private @Nullable SliceEventTime lastResult;

    /** Returns the state of a slice whose earlier records were saved by another writer or process. */
    public static SliceEventTime createResumed() {
        SliceEventTime resumed = new SliceEventTime();
        for (int count = 0; count < RESUMED_UNKNOWN_COUNT; count++) {
            resumed.recentTimes.addTime(NO_TIME);
        }
        return resumed;
    }

    /**
     * Returns the state after a slice's records so far, {@code earlier}, and those of its next {@code epoch}. It modifies
     * the times of neither argument, and the result is valid only as {@code earlier} of the next call.
     */
    public static SliceEventTime appendEpoch(SliceEventTime earlier, SliceEventTime epoch) {
        if (epoch.lastResult == null || !earlier.equals(epoch.lastEarlier)) {
            epoch.lastEarlier = earlier;
            epoch.lastResult = combineStates(earlier, epoch);
        }
        return epoch.lastResult;
    }

    private static SliceEventTime combineStates(SliceEventTime earlier, SliceEventTime epoch) {
        // The whole epoch can contradict the confirmed time, if that came from consecutive wrong records.
        boolean isReplaced = earlier.getConfirmedMicros() == NO_TIME
                || Math.max(epoch.confirmedMicros, epoch.jumpMicros) + MAX_STEP_MICROS < earlier.confirmedMicros;
        SliceEventTime base = isReplaced ? epoch : earlier;
        SliceEventTime result = new SliceEventTime();
        result.recentTimes = earlier.recentTimes.concatenateTimes(epoch.recentTimes);
        result.confirmedMicros = base.confirmedMicros;
        result.jumpMicros = base.jumpMicros;
        result.refutingCount = base.refutingCount;
        if (isReplaced) {
            return result;
        }
        for (int index = 0; index < epoch.leadingCount; index++) {
            result.resolveJump(epoch.leadingMicros[index]);
        }
        if (epoch.leadingCount == REFUTING_RECORD_COUNT) {
            // The earlier jump is resolved, so only the epoch's own last jump can be unconfirmed.
            result.confirmedMicros = Math.max(result.confirmedMicros, epoch.confirmedMicros);
            result.jumpMicros = NO_TIME;
            result.raiseTime(epoch.jumpMicros);
            result.refutingCount = epoch.refutingCount;
        }
        return result;
    }

    /** Takes the records in offset order. It must not be called once this object is part of a {@link StagedEpoch}. */
    public void addTime(long micros) {
        if (leadingCount < REFUTING_RECORD_COUNT) {
            leadingMicros[leadingCount++] = micros;
        }
        recentTimes.addTime(micros);
        resolveJump(micros);
    }

    /** Returns the minimum long if no time counts yet. */
    public long getMicros() {
        return Math.min(getConfirmedMicros(), recentTimes.getSupportedMicros());
    }

    private void resolveJump(long micros) {
        if (jumpMicros > confirmedMicros) {
            if (micros + MAX_STEP_MICROS >= jumpMicros) {
                confirmedMicros = jumpMicros;
            } else if (++refutingCount == REFUTING_RECORD_COUNT) {
                jumpMicros = NO_TIME;
            }
        }
        raiseTime(micros);
    }

    /** Returns the confirmed time, or the time of the only record, which has no earlier time to jump from. */
    private long getConfirmedMicros() {
        return confirmedMicros == NO_TIME ? jumpMicros : confirmedMicros;
    }

    private void raiseTime(long micros) {
        if (micros > jumpMicros && micros > confirmedMicros + MAX_STEP_MICROS) {
            jumpMicros = micros;
            refutingCount = 0;
        } else {
            confirmedMicros = Math.max(confirmedMicros, micros);
        }
    }
}
