package io.epochsink.testing;

import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** An event loop whose time passes only in {@link #advance}, which runs tasks on the calling thread. */
public final class ManualEventLoop implements EventLoop {
    private static final long START_UNIX_MILLIS = 1_800_000_000_000L;

    private record Task(long dueNanos, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private long nowNanos;
    private long nextSequence;

    @Override
    public synchronized long getNanoTime() {
        return nowNanos;
    }

    @Override
    public long getUnixMillis() {
        return START_UNIX_MILLIS + Duration.ofNanos(getNanoTime()).toMillis();
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public synchronized Timer schedule(Duration delay, Runnable action) {
        Task task = new Task(nowNanos + Math.max(0, delay.toNanos()), nextSequence++, action);
        tasks.add(task);
        return () -> removeTask(task);
    }

    /** Runs every task that is due within {@code duration}, including those that the tasks schedule. */
    public synchronized void advance(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        for (Task task = tasks.peek(); task != null && task.dueNanos() <= endNanos; task = tasks.peek()) {
            tasks.remove();
            nowNanos = task.dueNanos();
            task.action().run();
        }
        nowNanos = endNanos;
    }

    /** Runs every task that is due now. */
    public void runDueTasks() {
        advance(Duration.ZERO);
    }

    private synchronized void removeTask(Task task) {
        tasks.remove(task);
    }
}
