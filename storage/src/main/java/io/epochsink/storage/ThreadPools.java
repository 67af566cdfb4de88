package io.epochsink.storage;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;

/** Executors whose threads are daemons and start on demand. */
public final class ThreadPools {
    private ThreadPools() {}

    /**
     * Returns a pool that starts a thread only when none is idle. {@link ThreadPoolExecutor} would start all {@code
     * maxThreadCount} before it reuses one, which a process with a single writer cannot afford.
     */
    public static ExecutorService createElasticPool(String name, int maxThreadCount) {
        AtomicInteger threadCount = new AtomicInteger();
        ForkJoinPool.ForkJoinWorkerThreadFactory factory = pool -> {
            ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
            thread.setName("epochsink-" + name + "-" + threadCount.getAndIncrement());
            thread.setContextClassLoader(ThreadPools.class.getClassLoader());
            return thread;
        };
        return new ForkJoinPool(maxThreadCount, factory, null, true);
    }

    /** Returns a single-threaded scheduler that forgets cancelled tasks, and discards new ones after shutdown. */
    static ScheduledThreadPoolExecutor createTimer(String name) {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1,
                task -> {
                    Thread thread = new Thread(task, "epochsink-" + name);
                    thread.setDaemon(true);
                    return thread;
                },
                new ThreadPoolExecutor.DiscardPolicy());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }
}
