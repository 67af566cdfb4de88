package io.epochsink.table.maintenance;

import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an action on request, never twice at once. Requests during a run cause one more run, and so does a failure. */
public final class BackgroundTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTask.class);
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(200), Duration.ofMillis(25_600));

    private final String description;
    private final Executor executor;
    private final Runnable action;
    private boolean requested;
    private boolean running;
    private int failureCount;
    private volatile boolean closed;

    public BackgroundTask(String description, Executor executor, Runnable action) {
        this.description = description;
        this.executor = executor;
        this.action = action;
    }

    public synchronized void requestRun() {
        requested = true;
        if (running || closed) {
            return;
        }
        running = true;
        try {
            executor.execute(this::runAction);
        } catch (RejectedExecutionException e) {
            // The next request tries again.
            running = false;
        }
    }

    /** Lets a long action end early. */
    public void throwIfClosed() {
        if (closed) {
            throw new CancellationException(description + " was stopped");
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void runAction() {
        synchronized (this) {
            requested = false;
        }
        try {
            throwIfClosed();
            action.run();
            failureCount = 0;
            finishRun(false);
        } catch (RuntimeException e) {
            if (!closed) {
                long delayMillis = BACKOFF.getDelay(failureCount++).toMillis();
                LOG.warn("{} failed and is retried in {} ms: {}", description, delayMillis, e.toString());
                LOG.debug("{} failed", description, e);
                CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
                        .execute(() -> finishRun(true));
            }
        }
    }

    private synchronized void finishRun(boolean failed) {
        running = false;
        if (requested || failed) {
            requestRun();
        }
    }
}
