package io.epochsink.coordinator.table;

import java.time.Duration;

/**
 * Consecutive views that all lack a saved epoch of a job. A catalog may serve loads from a cache or a lagging replica,
 * and only an operator can restart a stopped job, so one such view proves nothing. The job commits nothing meanwhile.
 */
final class UnconfirmedRollback {
    /** If half of all loads are stale, this many in a row have a probability of 1e-12, whatever the lag is. */
    private static final int MIN_LOAD_COUNT = 40;

    private static final Duration LOAD_INTERVAL = Duration.ofMillis(100);
    private static final Duration MIN_DURATION = Duration.ofSeconds(5);
    /** The lag that is tolerated of a replica which serves every load. */
    private static final Duration MAX_REPLICA_LAG = Duration.ofSeconds(20);

    private final CommitContext context;
    private final long startNanos;
    private int loadCount;
    private long countedLoadNumber;
    private boolean isConfirmed;
    private String reason = "";

    UnconfirmedRollback(CommitContext context) {
        this.context = context;
        startNanos = context.loop.getNanoTime();
    }

    /** Records that the current view lacks the epoch too, and requests the next load if it is due. */
    void recordView(Comparison.TableBehind comparison) {
        reason = comparison.reason();
        context.loader.requestPeriodicLoad(LOAD_INTERVAL);
        // Every load counts, whoever requested it.
        if (countedLoadNumber != context.loader.getViewNumber()) {
            countedLoadNumber = context.loader.getViewNumber();
            Duration minDuration = comparison.isEarlierVersion() ? MAX_REPLICA_LAG : MIN_DURATION;
            Duration untilLoadStart = context.loop.getElapsed(startNanos).minus(context.loader.getViewAge());
            isConfirmed = ++loadCount > MIN_LOAD_COUNT && untilLoadStart.compareTo(minDuration) >= 0;
        }
    }

    boolean isConfirmed() {
        return isConfirmed;
    }

    /** Returns an empty string until a second load agrees, because a view is often older than the replicated state. */
    String describeDelay() {
        return loadCount < 2
                ? ""
                : reason + ". The job stops unless a later load shows that the catalog's reply was stale";
    }
}
