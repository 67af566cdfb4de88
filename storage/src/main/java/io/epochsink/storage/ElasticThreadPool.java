package io.epochsink.storage;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A cached thread pool with a concurrency limit and a FIFO queue, which its callers bound. {@link
 * java.util.concurrent.ThreadPoolExecutor} with a queue would start all its threads before it reuses one, which a
 * process with a single writer cannot afford, and a fork-join pool may leave a task waiting behind one that blocks.
 */
final class ElasticThreadPool extends AbstractExecutorService {
    private final ExecutorService threads;
    private final int maxThreadCount;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int busyThreadCount;

    ElasticThreadPool(int maxThreadCount, ThreadFactory threadFactory) {
        this.maxThreadCount = maxThreadCount;
        threads = Executors.newCachedThreadPool(threadFactory);
    }

    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            if (isShutdown()) {
                throw new RejectedExecutionException("Cannot run a task after shutdown");
            }
            if (busyThreadCount == maxThreadCount) {
                waitingTasks.add(task);
                return;
            }
            busyThreadCount++;
        }
        threads.execute(() -> runTasks(task));
    }

    private void runTasks(Runnable firstTask) {
        for (Runnable task = firstTask; task != null; task = takeNextTask()) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
            }
        }
    }

    private synchronized @Nullable Runnable takeNextTask() {
        Runnable task = waitingTasks.poll();
        if (task == null) {
            busyThreadCount--;
        }
        return task;
    }

    @Override
    public void shutdown() {
        threads.shutdown();
    }

    @Override
    public synchronized List<Runnable> shutdownNow() {
        List<Runnable> dropped = List.copyOf(waitingTasks);
        waitingTasks.clear();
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
