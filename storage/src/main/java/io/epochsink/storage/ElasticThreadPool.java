package io.epochsink.storage;

import io.epochsink.runtime.FairShares;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A cached thread pool with a concurrency limit, and a FIFO queue for each owner of tasks, which its callers bound. {@link
 * java.util.concurrent.ThreadPoolExecutor} with a queue would start all its threads before it reuses one, which a
 * process with a single writer cannot afford, and a fork-join pool may leave a task waiting behind one that blocks.
 *
 * <p>{@link FairShares} divides {@code sharedThreadCount} among the owners. An owner whose tasks are blocked keeps their
 * threads when its share falls, so the others get theirs from a reserve, up to {@code maxThreadCount} in all.
 */
public final class ElasticThreadPool extends AbstractExecutorService {
    private static final class OwnerQueue {
        final Object owner;
        final long creationNumber;
        final Deque<Runnable> waitingTasks = new ArrayDeque<>();
        int runningCount;
        long lastStartNumber;

        OwnerQueue(Object owner, long lastStartNumber, long creationNumber) {
            this.creationNumber = creationNumber;
            this.lastStartNumber = lastStartNumber;
            this.owner = owner;
        }

        long getDemand() {
            return (long) runningCount + waitingTasks.size();
        }
    }

    private record Task(OwnerQueue queue, Runnable action) {}

    private static final Comparator<OwnerQueue> START_ORDER = Comparator.<OwnerQueue>comparingInt(
                    queue -> queue.runningCount)
            .thenComparingLong(queue -> queue.lastStartNumber)
            .thenComparingLong(queue -> queue.creationNumber);

    /** An owner takes at most this part of the free reserve, so that about 60 blocked owners still leave some. */
    private static final int RESERVE_DIVISOR = 16;

    private final ExecutorService threads;
    private final int sharedThreadCount;
    private final int maxThreadCount;
    private final Map<Object, OwnerQueue> queuesByOwner = new LinkedHashMap<>();

    /** The queues with a waiting task. A queue is removed while a field of its order changes. */
    private final NavigableSet<OwnerQueue> waitingQueues = new TreeSet<>(START_ORDER);

    private long creationCount;
    private int busyThreadCount;
    private long startCount;

    ElasticThreadPool(int sharedThreadCount, int maxThreadCount, ThreadFactory threadFactory) {
        this.sharedThreadCount = sharedThreadCount;
        this.maxThreadCount = maxThreadCount;
        threads = Executors.newCachedThreadPool(threadFactory);
    }

    /** Returns the executor for the tasks of {@code owner}, which is compared with {@code equals}. */
    public Executor getExecutor(Object owner) {
        return action -> submitTask(owner, action);
    }

    @Override
    public void execute(Runnable action) {
        submitTask(this, action);
    }

    private void submitTask(Object owner, Runnable action) {
        synchronized (this) {
            if (isShutdown()) {
                throw new RejectedExecutionException("Cannot run a task after shutdown");
            }
            OwnerQueue queue =
                    queuesByOwner.computeIfAbsent(owner, key -> new OwnerQueue(owner, startCount - 1, creationCount++));
            queue.waitingTasks.add(action);
            waitingQueues.add(queue);
        }
        startThreads();
    }

    private void startThreads() {
        for (Task task = takeNextTask(); task != null; task = takeNextTask()) {
            Task firstTask = task;
            try {
                threads.execute(() -> runTasks(firstTask));
            } catch (OutOfMemoryError threadLimit) {
                if (requeueTask(firstTask)) {
                    return;
                }
                throw threadLimit;
            }
        }
    }

    /** Queues a task for which the operating system has refused a thread. Returns whether a busy thread will take it. */
    private synchronized boolean requeueTask(Task task) {
        busyThreadCount--;
        waitingQueues.remove(task.queue());
        task.queue().runningCount--;
        task.queue().waitingTasks.addFirst(task.action());
        enqueueIfWaiting(task.queue());
        return busyThreadCount > 0;
    }

    private void runTasks(Task firstTask) {
        Task task = firstTask;
        while (task != null) {
            try {
                task.action().run();
            } catch (RuntimeException | Error e) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
            }
            // The cancellation of a task must not fail the next. An interrupt by shutdownNow leaves no next task.
            var unused = Thread.interrupted();
            task = replaceFinishedTask(task);
            // The end of a task can raise the share of several owners.
            if (task != null && !isShutdown()) {
                startThreads();
            }
        }
    }

    private synchronized @Nullable Task replaceFinishedTask(Task finished) {
        busyThreadCount--;
        waitingQueues.remove(finished.queue());
        finished.queue().runningCount--;
        enqueueIfWaiting(finished.queue());
        if (finished.queue().getDemand() == 0) {
            queuesByOwner.remove(finished.queue().owner);
        }
        return takeNextTask();
    }

    private synchronized @Nullable Task takeNextTask() {
        if (busyThreadCount == maxThreadCount) {
            return null;
        }
        OwnerQueue next = waitingQueues.isEmpty() ? null : waitingQueues.first();
        if (next == null
                || (busyThreadCount >= sharedThreadCount
                        && next.runningCount > 0
                        && next.runningCount >= computeShare())) {
            return null;
        }
        waitingQueues.remove(next);
        busyThreadCount++;
        next.runningCount++;
        next.lastStartNumber = ++startCount;
        Task task = new Task(next, next.waitingTasks.remove());
        enqueueIfWaiting(next);
        return task;
    }

    private long computeShare() {
        long fairShare = FairShares.computeLevel(
                sharedThreadCount, queuesByOwner.values().stream().mapToLong(OwnerQueue::getDemand));
        return Math.min(fairShare, (maxThreadCount - busyThreadCount) / RESERVE_DIVISOR);
    }

    private void enqueueIfWaiting(OwnerQueue queue) {
        if (!queue.waitingTasks.isEmpty()) {
            waitingQueues.add(queue);
        }
    }

    @Override
    public void shutdown() {
        threads.shutdown();
    }

    @Override
    public synchronized List<Runnable> shutdownNow() {
        List<Runnable> dropped = queuesByOwner.values().stream()
                .flatMap(queue -> queue.waitingTasks.stream())
                .toList();
        queuesByOwner.values().forEach(queue -> queue.waitingTasks.clear());
        queuesByOwner.clear();
        waitingQueues.clear();
        threads.shutdownNow();
        return dropped;
    }

    @Override
    public boolean isShutdown() {
        return threads.isShutdown();
    }

    @Override
    public boolean isTerminated() {
        return threads.isTerminated();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return threads.awaitTermination(timeout, unit);
    }
}
