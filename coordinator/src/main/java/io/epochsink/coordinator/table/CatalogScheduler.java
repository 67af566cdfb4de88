package io.epochsink.coordinator.table;

import com.google.common.primitives.Ints;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.EventRate;
import io.epochsink.runtime.ThrottledQueue;
import io.epochsink.table.api.CallOutcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Gives the tables of one node permits for commit calls while the catalog throttles. No promise depends on it.
 *
 * <p>Every node sees all commits in the replicated state, and takes its tables' share of their rate. A table's only job
 * acquires the permit before it closes an epoch, so the call carries the records that arrived during the wait.
 */
public final class CatalogScheduler {
    private static final ThrottledQueue.Settings SETTINGS =
            new ThrottledQueue.Settings(0.5, 0.8, 1.003, 24, Duration.ofSeconds(10), Duration.ofMillis(100));

    /** A table without a commit for this long has no share. */
    private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(60);

    /** Refusals count if two tables were refused within this time. */
    private static final Duration REFUSAL_WINDOW = Duration.ofMinutes(2);

    /** A catalog that has accepted no commit for this long is unavailable, and a limit would only delay the recovery. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_PRIORITIZED_REFUSAL_COUNT = 4;

    /** A catalog may limit only some tables, so one that it has not refused needs no permit this long after its last call. */
    private static final Duration MAX_UNREFUSED_CALL_INTERVAL = Duration.ofSeconds(7);

    /** Above this {@link #refusalRatio}, such a table needs none at all. A limit of the whole catalog would soon refuse it too. */
    private static final double MAX_SHARED_LIMIT_REFUSAL_RATIO = 0.4;

    private static final double REFUSAL_RATIO_SMOOTHING_FACTOR = 1.0 / 32;

    private static final Duration SHARE_UPDATE_INTERVAL = Duration.ofSeconds(1);

    // Between these numbers of active tables on this node, the delay of optional work rises from 0 to its maximum.
    private static final int MAX_UNDELAYED_TABLE_COUNT = 16;
    private static final int FULL_DELAY_TABLE_COUNT = 64;
    private static final Duration MAX_OPTIONAL_WORK_DELAY = Duration.ofMillis(500);

    private static final class TableCalls {

        final Set<Alarm> waiters = new LinkedHashSet<>();

        boolean hasPermit;
        int refusalCount;
        boolean isQueued;

        /** When the current request was first sent, which is soon after its epoch closed. */
        long firstCallNanos;

        /** The same for the last accepted request. The table's unsaved records are about this old. */
        long acceptedNanos;
    }

    private final EventLoop loop;
    private final Alarm alarm;
    private final EventRate clusterCommitRate = new EventRate();
    private final Map<String, Long> commitNanosByTable = new HashMap<>();
    private final Map<String, TableCalls> callsByTable = new HashMap<>();
    private final Map<String, Long> refusalNanosByTable = new HashMap<>();
    private final ThrottledQueue<TableCalls> queue;
    private int localTableCount;
    private double share = 1;
    private long shareNanos;
    private long lastCommitNanos;

    /** The moving average of refusals per call during the current limit, over the tables that have been refused. */
    private double refusalRatio;

    public CatalogScheduler(EventLoop loop) {
        this.loop = loop;
        alarm = new Alarm(loop, this::grantPermits);
        queue = new ThrottledQueue<>(SETTINGS, nowNanos -> share * clusterCommitRate.getEventsPerSecond(nowNanos));
        shareNanos = loop.getNanoTime();
        lastCommitNanos = shareNanos - OUTAGE_TIMEOUT.toNanos();
    }

    /** Takes a commit of epochs to {@code table}, by any node. */
    public void recordCommit(String table) {
        lastCommitNanos = loop.getNanoTime();
        clusterCommitRate.recordEvent(lastCommitNanos);
        commitNanosByTable.put(table, loop.getNanoTime());
        if (loop.getElapsed(shareNanos).compareTo(SHARE_UPDATE_INTERVAL) >= 0) {
            shareNanos = loop.getNanoTime();
            commitNanosByTable.values().removeIf(nanos -> loop.getElapsed(nanos).compareTo(ACTIVITY_TIMEOUT) > 0);
            localTableCount = (int) commitNanosByTable.keySet().stream()
                    .filter(callsByTable::containsKey)
                    .count();
            share = (double) localTableCount / commitNanosByTable.size();
        }
    }

    /** Returns whether {@code table} may make a call. If not, {@code waiter} is woken when it may. The permit stays until the call. */
    public boolean checkPermit(String table, Alarm waiter) {
        TableCalls calls = callsByTable.get(table);
        if (calls == null || calls.hasPermit || !limitsTable(table)) {
            return true;
        }
        if (!refusalNanosByTable.containsKey(table)
                && (refusalRatio > MAX_SHARED_LIMIT_REFUSAL_RATIO
                        || waiter.checkOrArmTimeout(calls.firstCallNanos, MAX_UNREFUSED_CALL_INTERVAL))) {
            calls.waiters.remove(waiter);
            return true;
        }
        enqueueTable(calls);
        calls.waiters.add(waiter);
        return false;
    }

    /** Returns whether {@code table} waits for a permit. */
    public boolean isWaiting(String table) {
        TableCalls calls = callsByTable.get(table);
        return calls != null && !calls.waiters.isEmpty();
    }

    public void removeTable(String table) {
        callsByTable.remove(table);
    }

    public void close() {
        alarm.close();
    }

    boolean isLimited() {
        return queue.isLimited(loop.getNanoTime());
    }

    /** Returns whether the calls of {@code table} need permits, which then replace its own backoff. */
    boolean limitsTable(String table) {
        TableCalls calls = callsByTable.get(table);
        return calls != null && calls.refusalCount < ThrottledQueue.MAX_REFUSAL_COUNT && isLimited();
    }

    /** Returns how long a hedge, a poll or another planning of maintenance waits. With many tables, those would take much of the node's CPU time. */
    Duration getOptionalWorkDelay() {
        return MAX_OPTIONAL_WORK_DELAY
                .multipliedBy(Ints.constrainToRange(
                        localTableCount - MAX_UNDELAYED_TABLE_COUNT,
                        0,
                        FULL_DELAY_TABLE_COUNT - MAX_UNDELAYED_TABLE_COUNT))
                .dividedBy(FULL_DELAY_TABLE_COUNT - MAX_UNDELAYED_TABLE_COUNT);
    }

    void recordCall(String table) {
        TableCalls calls = callsByTable.computeIfAbsent(table, key -> new TableCalls());
        calls.hasPermit = false;
        if (calls.refusalCount == 0) {
            calls.firstCallNanos = loop.getNanoTime();
        }
    }

    void recordOutcome(String table, CallOutcome outcome) {
        TableCalls calls = callsByTable.get(table);
        if (calls == null || outcome instanceof CallOutcome.Failed) {
            return;
        }
        boolean isRefused = outcome instanceof CallOutcome.Throttled;
        if (!isLimited()) {
            refusalRatio = 0;
        } else if (refusalNanosByTable.containsKey(table)) {
            refusalRatio += REFUSAL_RATIO_SMOOTHING_FACTOR * ((isRefused ? 1 : 0) - refusalRatio);
        }
        if (!isRefused) {
            calls.refusalCount = 0;
            calls.acceptedNanos = calls.firstCallNanos;
            queue.recordAcceptance();
        } else if (calls.refusalCount < ThrottledQueue.MAX_REFUSAL_COUNT) {
            calls.refusalCount++;
            recordRefusal(table);
            if (limitsTable(table)) {
                // Now, so that no other table overtakes it while it is loaded again.
                enqueueTable(calls);
            }
        }
    }

    /** Refusals of one table alone say nothing of the catalog's rate, and must not delay the others. */
    private void recordRefusal(String table) {
        refusalNanosByTable.values().removeIf(nanos -> loop.getElapsed(nanos).compareTo(REFUSAL_WINDOW) > 0);
        refusalNanosByTable.put(table, loop.getNanoTime());
        if (loop.getElapsed(lastCommitNanos).compareTo(OUTAGE_TIMEOUT) > 0) {
            // An outage refuses all tables, so it does not show which ones a later limit applies to.
            refusalNanosByTable.clear();
            queue.endLimit();
        } else if (refusalNanosByTable.size() > 1) {
            queue.recordRefusal(loop.getNanoTime());
        }
    }

    private void enqueueTable(TableCalls calls) {
        if (!calls.isQueued) {
            calls.isQueued = true;
            // Repeated refusals may be due to a limit of that table alone, which must not take the permits of the
            // others.
            queue.addRequest(
                    calls.refusalCount < MAX_PRIORITIZED_REFUSAL_COUNT ? calls.acceptedNanos : loop.getNanoTime(),
                    calls);
            alarm.wakeNow();
        }
    }

    private void grantPermits() {
        for (TableCalls calls : queue.pollRequests(loop.getNanoTime())) {
            calls.isQueued = false;
            calls.hasPermit = true;
            calls.waiters.forEach(Alarm::wakeNow);
            calls.waiters.clear();
        }
        if (!queue.isEmpty()) {
            alarm.wakeAt(
                    loop.getNanoTime() + queue.getPollDelay(loop.getNanoTime()).toNanos());
        }
    }
}
