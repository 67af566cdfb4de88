package io.epochsink.storage;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/** Executors whose threads are daemons and start on demand. */
public final class ThreadPools {
    private ThreadPools() {}

    /** Returns a pool that starts a thread only when none is idle, and queues tasks beyond {@code maxThreadCount}. */
    public static ExecutorService createElasticPool(String name, int maxThreadCount) {
        return new ElasticThreadPool(maxThreadCount, createThreadFactory(name));
    }

    /** Returns a single-threaded scheduler that forgets cancelled tasks, and discards new ones after shutdown. */
    static ScheduledThreadPoolExecutor createTimer(String name) {
        ScheduledThreadPoolExecutor timer =
                new ScheduledThreadPoolExecutor(1, createThreadFactory(name), new ThreadPoolExecutor.DiscardPolicy());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    private static ThreadFactory createThreadFactory(String name) {
        return new ThreadFactoryBuilder()
                .setNameFormat(name + "-%d")
                .setDaemon(true)
                .build();
    }
}
