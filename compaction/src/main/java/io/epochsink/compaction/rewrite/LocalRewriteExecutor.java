package io.epochsink.compaction.rewrite;

import io.epochsink.runtime.DaemonThreads;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs rewrite tasks in this process. */
public final class LocalRewriteExecutor implements RewriteExecutor {
    private static final int MAX_QUEUED_TASKS = 4_096;
    private static final int MAX_DEFAULT_THREAD_COUNT = 8;
    private static final int MAX_STALLED_THREAD_COUNT = 512;
    private static final long STALL_CHECK_INTERVAL_MILLIS = 100;
    /** The rest of the heap is for commits, for the entries of input manifests, and for garbage. */
    private static final double HEAP_SHARE = 0.6;
    /** For one task of each kind, with a margin. */
    private static final long HEAP_BYTES_PER_THREAD = 320 << 20;

    private final ManifestRewriter rewriter;
    private final int threadCount;
    /** Higher levels take minutes, so they have their own threads and never hold up new small files. */
    private final ThreadPoolExecutor firstLevelThreads;

    private final ThreadPoolExecutor higherLevelThreads;
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("rewrite-stalls"));

    /** Uses at most about two thirds of the cores and of the heap, so that commits keep the rest. */
    public LocalRewriteExecutor(ObjectStorage storage) {
        this(storage, computeDefaultThreadCount());
    }

    /** {@code threadCount} is for the first level. Higher levels get as many threads in addition. */
    public LocalRewriteExecutor(ObjectStorage storage, int threadCount) {
        this.threadCount = threadCount;
        rewriter = new ManifestRewriter(storage, (long) (Runtime.getRuntime().maxMemory() * HEAP_SHARE));
        firstLevelThreads = createPool("rewrite-small", threadCount);
        higherLevelThreads = createPool("rewrite-large", threadCount);
        var unused = timer.scheduleWithFixedDelay(
                this::replaceStalledThreads, 0, STALL_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<RewriteResult> execute(RewriteTask task) {
        try {
            CompletableFuture<RewriteResult> result = new CompletableFuture<>();
            Future<?> execution = (CompactionStage.isMerge(task) ? firstLevelThreads : higherLevelThreads)
                    .submit(() -> {
                        var unused = result.completeAsync(() -> rewriter.rewrite(task), Runnable::run);
                    });
            var unused = result.whenComplete((value, failure) -> execution.cancel(result.isCancelled()));
            return result;
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public int getCapacity() {
        return 2 * threadCount;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        firstLevelThreads.shutdownNow();
        higherLevelThreads.shutdownNow();
        rewriter.close();
    }

    /** A stalled task uses no CPU. */
    private void replaceStalledThreads() {
        resizePool(
                firstLevelThreads,
                threadCount + Math.min(MAX_STALLED_THREAD_COUNT, rewriter.countStalledTasks(/* isMerge= */ true)));
        resizePool(
                higherLevelThreads,
                threadCount + Math.min(MAX_STALLED_THREAD_COUNT, rewriter.countStalledTasks(/* isMerge= */ false)));
    }

    /** The core size must never exceed the maximum. */
    private static void resizePool(ThreadPoolExecutor pool, int size) {
        if (size > pool.getMaximumPoolSize()) {
            pool.setMaximumPoolSize(size);
            pool.setCorePoolSize(size);
        } else if (size < pool.getMaximumPoolSize()) {
            pool.setCorePoolSize(size);
            pool.setMaximumPoolSize(size);
        }
    }

    private static int computeDefaultThreadCount() {
        Runtime runtime = Runtime.getRuntime();
        long limit = Math.min(runtime.availableProcessors() / 3, runtime.maxMemory() / HEAP_BYTES_PER_THREAD);
        return (int) Math.max(1, Math.min(MAX_DEFAULT_THREAD_COUNT, limit));
    }

    private static ThreadPoolExecutor createPool(String threadName, int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
                DaemonThreads.createFactory(threadName));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
