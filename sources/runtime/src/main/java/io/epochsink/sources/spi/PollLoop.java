package io.epochsink.sources.spi;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Polls any number of tasks on a fixed number of threads. Each thread wakes once per interval for all its tasks, so an
 * idle task costs one call and no timer.
 */
public final class PollLoop implements AutoCloseable {
    public enum PollResult {
        /** Poll again as soon as the other busy tasks have had their turn. */
        BUSY,
        /** Poll again in the next interval. */
        IDLE,
        FINISHED
    }

    /** Does a bounded amount of work per call, and does not throw. */
    public interface Task {
        PollResult poll();
    }

    private final String name;
    private final int maxThreadCount;
    private final long intervalNanos;
    private final List<Worker> workers = new ArrayList<>();
    private int nextWorkerIndex;
    private volatile boolean isClosed;

    public PollLoop(String name, int maxThreadCount, Duration interval) {
        this.name = name;
        this.maxThreadCount = maxThreadCount;
        this.intervalNanos = interval.toNanos();
    }

    /** Polls {@code task} at once, and then always on the same thread until it has finished. */
    public synchronized void addTask(Task task) {
        if (nextWorkerIndex == workers.size()) {
            Worker worker = new Worker(name + "-" + nextWorkerIndex);
            workers.add(worker);
            worker.thread.start();
        }
        Worker worker = workers.get(nextWorkerIndex);
        nextWorkerIndex = (nextWorkerIndex + 1) % maxThreadCount;
        worker.addedTasks.add(task);
        LockSupport.unpark(worker.thread);
    }

    /** Makes each thread exit within an interval after its current tasks, and does not wait for that. */
    public void stopThreads() {
        isClosed = true;
    }

    @Override
    public synchronized void close() {
        stopThreads();
        for (Worker worker : workers) {
            LockSupport.unpark(worker.thread);
            Uninterruptibles.joinUninterruptibly(worker.thread, Duration.ofSeconds(5));
        }
    }

    private final class Worker {
        final Thread thread;
        final Queue<Task> addedTasks = new ConcurrentLinkedQueue<>();

        Worker(String threadName) {
            thread = SourceThreads.createThread(threadName, this::pollUntilClosed);
        }

        private void pollUntilClosed() {
            List<Task> busyTasks = new ArrayList<>();
            List<Task> idleTasks = new ArrayList<>();
            long nextIntervalNanos = System.nanoTime();
            while (!isClosed) {
                for (Task task = addedTasks.poll(); task != null; task = addedTasks.poll()) {
                    busyTasks.add(task);
                }
                if (System.nanoTime() - nextIntervalNanos >= 0) {
                    nextIntervalNanos = System.nanoTime() + intervalNanos;
                    busyTasks.addAll(idleTasks);
                    idleTasks.clear();
                }
                busyTasks.removeIf(task -> {
                    PollResult result = task.poll();
                    if (result == PollResult.IDLE) {
                        idleTasks.add(task);
                    }
                    return result != PollResult.BUSY;
                });
                if (busyTasks.isEmpty() && addedTasks.isEmpty()) {
                    LockSupport.parkNanos(nextIntervalNanos - System.nanoTime());
                }
            }
        }
    }
}
