package io.epochsink.tablesim.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The I/O threads, timers and worker threads of one simulator process. */
public final class Threads implements AutoCloseable {
    private static final int MAX_QUEUED_TASKS = 100_000;
    private static final int CATALOG_THREAD_COUNT = 16;
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 30;

    private final EventLoopGroup eventLoops;
    private final ThreadPoolExecutor storageWorkers;
    private final ThreadPoolExecutor catalogWorkers = createPool("table-sim-catalog", CATALOG_THREAD_COUNT);

    public Threads(int ioThreadCount, int storageThreadCount) {
        eventLoops = new MultiThreadIoEventLoopGroup(
                ioThreadCount, new DefaultThreadFactory("table-sim-io", true), NioIoHandler.newFactory());
        storageWorkers = createPool("table-sim-storage", storageThreadCount);
    }

    public Executor getStorageWorkers() {
        return storageWorkers;
    }

    /** Returns the pool for catalog and control requests, which must not queue behind a burst of storage requests. */
    public Executor getCatalogWorkers() {
        return catalogWorkers;
    }

    /** Returns a future that completes after {@code delayMicros}, on an I/O thread. */
    public CompletableFuture<Boolean> startTimer(long delayMicros) {
        if (delayMicros <= 0) {
            return completedFuture(true);
        }
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        var unused = eventLoops.schedule(() -> timer.complete(true), delayMicros, TimeUnit.MICROSECONDS);
        return timer;
    }

    EventLoopGroup getEventLoops() {
        return eventLoops;
    }

    /** Closes every connection. Workers are not interrupted, since an interrupt closes the file that they write. */
    @Override
    public void close() {
        eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .syncUninterruptibly();
        storageWorkers.shutdown();
        catalogWorkers.shutdown();
        try {
            storageWorkers.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            catalogWorkers.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static ThreadPoolExecutor createPool(String name, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
                new DefaultThreadFactory(name, true));
    }
}
