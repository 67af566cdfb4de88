package io.epochsink.harness.measure;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.HdrHistogram.Histogram;

/**
 * The freshness of an ideal committer of one table, which has no staging, replication or CPU cost, on given commit
 * latencies. It never lengthens epochs. Times are microseconds since the start of the load.
 */
public final class FloorModel {
    private static final long TABLE_LOAD_MICROS = 20_000;
    private static final long HEDGE_DELAY_MICROS = 250_000;
    private static final int ARRIVALS_PER_EPOCH = 100;

    /** How the committer schedules calls. */
    public enum Policy {
        PLAIN(false, 1),
        HEDGED(false, 4),
        CHAINED(true, 1),
        CHAINED_HEDGED(true, 4);

        private final boolean chained;
        private final int maxCallsPerBase;

        Policy(boolean chained, int maxCallsPerBase) {
            this.chained = chained;
            this.maxCallsPerBase = maxCallsPerBase;
        }

        public boolean isHedged() {
            return maxCallsPerBase > 1;
        }
    }

    /**
     * The table's jobs, which close their epochs at evenly staggered times, and its store.
     *
     * @param latencyMicros maps the index of a call to its latency
     */
    public record Workload(
            int jobCount,
            long epochIntervalMicros,
            long warmupMicros,
            long durationMicros,
            boolean serialized,
            IntToLongFunction latencyMicros) {}

    private record Timer(long timeMicros, long sequence, Runnable action) {}

    private final Policy policy;
    private final Workload workload;
    private final Histogram freshness = Percentiles.createHistogram();
    private final SplittableRandom random = new SplittableRandom(0);
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::timeMicros).thenComparingLong(Timer::sequence));
    private long timerCount;
    private long nowMicros;
    private long lastSendMicros;
    private long storeFreeMicros;
    private int callCount;
    private int callsOnBase;

    // Counts of epochs of all jobs, in order of closing.
    private int closedCount;
    private int appliedCount;
    private int savedCount;

    private FloorModel(Policy policy, Workload workload) {
        this.policy = policy;
        this.workload = workload;
    }

    public static Percentiles computeFreshness(Policy policy, Workload workload) {
        return new FloorModel(policy, workload).runModel();
    }

    private Percentiles runModel() {
        for (int index = 0; getCloseMicros(index) <= workload.durationMicros(); index++) {
            scheduleTimer(getCloseMicros(index), () -> closedCount++);
        }
        for (Timer timer = timers.poll(); timer != null; timer = timers.poll()) {
            nowMicros = timer.timeMicros();
            timer.action().run();
            boolean mayHedge = callsOnBase < policy.maxCallsPerBase && nowMicros >= lastSendMicros + HEDGE_DELAY_MICROS;
            if (closedCount > savedCount && (callsOnBase == 0 || mayHedge)) {
                sendCall();
            }
        }
        return Percentiles.fromHistogram(freshness);
    }

    private void sendCall() {
        int base = savedCount;
        int end = policy.chained ? closedCount : Math.min(closedCount, base + workload.jobCount());
        long latencyMicros = workload.latencyMicros().applyAsLong(callCount++);
        long startMicros = workload.serialized() ? Math.max(nowMicros, storeFreeMicros) : nowMicros;
        storeFreeMicros = startMicros + latencyMicros;
        scheduleTimer(startMicros + (long) (latencyMicros * random.nextDouble()), () -> {
            if (appliedCount == base) {
                appliedCount = end;
            }
        });
        scheduleTimer(startMicros + latencyMicros, () -> handleReply(end));
        scheduleTimer(nowMicros + HEDGE_DELAY_MICROS, () -> {});
        callsOnBase++;
        lastSendMicros = nowMicros;
    }

    private void handleReply(int end) {
        if (appliedCount == end) {
            markSaved(end);
        } else {
            int loadedCount = appliedCount;
            scheduleTimer(nowMicros + TABLE_LOAD_MICROS, () -> markSaved(loadedCount));
        }
    }

    private void markSaved(int end) {
        for (; savedCount < end; savedCount++) {
            callsOnBase = 0;
            for (int index = 0; index < ARRIVALS_PER_EPOCH; index++) {
                long arrivalMicros =
                        getCloseMicros(savedCount) - workload.epochIntervalMicros() * index / ARRIVALS_PER_EPOCH;
                if (arrivalMicros >= workload.warmupMicros()) {
                    freshness.recordValue(nowMicros - arrivalMicros);
                }
            }
        }
    }

    private long getCloseMicros(int index) {
        return workload.epochIntervalMicros() * (index + 1) / workload.jobCount();
    }

    private void scheduleTimer(long timeMicros, Runnable action) {
        timers.add(new Timer(timeMicros, timerCount++, action));
    }
}
