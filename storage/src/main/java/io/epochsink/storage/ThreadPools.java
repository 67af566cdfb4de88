package io.epochsink.storage;

import io.epochsink.runtime.DaemonThreads;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/** Executors whose threads are daemons and start on demand. */
public final class ThreadPools {
    private ThreadPools() {}

    /** Returns a pool that starts a thread only when none is idle, and queues tasks beyond {@code maxThreadCount}. */
    public static ExecutorService createElasticPool(String name, int maxThreadCount) {
        return createFairPool(name, maxThreadCount, maxThreadCount);
    }

    /** Returns an elastic pool that divides {@code sharedThreadCount} among the owners of its tasks. */
    public static ElasticThreadPool createFairPool(String name, int sharedThreadCount, int maxThreadCount) {
        return new ElasticThreadPool(sharedThreadCount, maxThreadCount, DaemonThreads.createFactory(name));
    }

    /** Returns a single-threaded scheduler that forgets cancelled tasks, and discards new ones after shutdown. */
    static ScheduledThreadPoolExecutor createTimer(String name) {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1, DaemonThreads.createFactory(name), new ThreadPoolExecutor.DiscardPolicy());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }
}
