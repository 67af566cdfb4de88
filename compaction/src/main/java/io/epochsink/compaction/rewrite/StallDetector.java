package io.epochsink.compaction.rewrite;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.v1.RewriteTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the tables whose tasks wait for storage without any response, so that other tables get spare threads and memory.
 * Merges and other tasks have separate resources, and are tracked separately. Thread-safe.
 */
final class StallDetector {
    static final Duration STALL_TIMEOUT = Duration.ofMillis(500);

    /** A table and kind of task has at most as many calls as it leaves free, so each hung one takes at most half of the rest. */
    private static final int MAX_CALL_COUNT = 480;

    private record Key(String table, boolean isMerge) {}

    /** The running tasks of one kind and table. */
    final class Activity {
        private final Key key;
        /** A call waits only while another of its activity is pending. */
        private final Condition callEnded = lock.newCondition();

        private int taskCount;
        private int pendingCallCount;
        private long progressNanos;

        private Activity(Key key) {
            this.key = key;
        }

        <T> T runCall(Supplier<T> call) {
            startCall();
            try {
                return call.get();
            } finally {
                runLocked(this::endCall);
            }
        }

        private void startCall() {
            lock.lock();
            try {
                while (pendingCallCount > 0 && pendingCallCount >= MAX_CALL_COUNT - totalCallCount) {
                    callEnded.await();
                }
                totalCallCount++;
                if (pendingCallCount++ == 0) {
                    progressNanos = System.nanoTime();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("Interrupted while waiting for the storage of table " + key.table());
            } finally {
                // Other activities may have freed further calls.
                callEnded.signal();
                lock.unlock();
            }
        }

        private void endCall() {
            progressNanos = System.nanoTime();
            totalCallCount--;
            pendingCallCount--;
            callEnded.signal();
        }

        void runAction(Runnable action) {
            var unused = runCall(() -> {
                action.run();
                return true;
            });
        }
    }

    private final Lock lock = new ReentrantLock();
    private final Map<Key, Activity> activities = new HashMap<>();
    private int totalCallCount;

    /** Runs {@code execution} with a view of {@code storage} whose calls are tracked. */
    <T> T trackTask(RewriteTask task, ObjectStorage storage, Function<ObjectStorage, T> execution) {
        Activity activity = computeLocked(() -> {
            Activity existing = activities.computeIfAbsent(
                    new Key(task.getTable(), CompactionStage.isMerge(task)), key -> new Activity(key));
            existing.taskCount++;
            return existing;
        });
        try {
            return execution.apply(new TrackedStorage(storage, activity));
        } finally {
            runLocked(() -> {
                if (--activity.taskCount == 0) {
                    activities.remove(activity.key);
                }
            });
        }
    }

    int countStalledTasks(boolean isMerge) {
        return computeLocked(() -> streamStalled(isMerge, STALL_TIMEOUT)
                .mapToInt(activity -> activity.taskCount)
                .sum());
    }

    /** Returns whether, for the kind of {@code task}, another table has been stalled for {@code timeout} and its own has not. */
    boolean mayUseSpareResources(RewriteTask task, Duration timeout) {
        boolean isMerge = CompactionStage.isMerge(task);
        return computeLocked(() -> streamStalled(isMerge, timeout).findAny().isPresent()
                && streamStalled(isMerge, STALL_TIMEOUT)
                        .noneMatch(activity -> activity.key.table().equals(task.getTable())));
    }

    private <T> T computeLocked(Supplier<T> function) {
        lock.lock();
        try {
            return function.get();
        } finally {
            lock.unlock();
        }
    }

    private void runLocked(Runnable action) {
        var unused = computeLocked(() -> {
            action.run();
            return true;
        });
    }

    private Stream<Activity> streamStalled(boolean isMerge, Duration timeout) {
        long nowNanos = System.nanoTime();
        return activities.values().stream()
                .filter(activity -> activity.key.isMerge() == isMerge
                        && activity.pendingCallCount > 0
                        && nowNanos - activity.progressNanos >= timeout.toNanos());
    }
}
