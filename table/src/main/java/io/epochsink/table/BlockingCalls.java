package io.epochsink.table;

import io.epochsink.runtime.DaemonThreads;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs blocking calls on a bounded number of threads, without a queue, so that one hung table delays no other. */
final class BlockingCalls implements Executor, AutoCloseable {
    private static final int MAX_THREADS = 4_096;
    /** A backstop: every socket has a shorter timeout. */
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final ExecutorService threads = new ThreadPoolExecutor(
            0, MAX_THREADS, 30, TimeUnit.SECONDS, new SynchronousQueue<>(), DaemonThreads.createFactory("table-io"));

    /** The future fails with the exception that {@code call} threw, not with a wrapper. Its timeout or cancellation interrupts the call. */
    <T> CompletableFuture<T> submitCall(Supplier<T> call) {
        return submitCallWithoutTimeout(call).orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** As {@link #submitCall}, for a call that keeps no progress, and stores a result that shortens the next call. It outlives its timeout. */
    <T> CompletableFuture<T> submitUninterruptedCall(Supplier<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = submitCallWithoutTimeout(call).whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    <T> CompletableFuture<T> submitCallWithoutTimeout(Supplier<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        FutureTask<T> task = new FutureTask<>(call::get) {
            // The task is complete first, so that the callbacks of the result run on an uninterrupted thread.
            @Override
            protected void set(T value) {
                super.set(value);
                result.complete(value);
            }

            @Override
            protected void setException(Throwable failure) {
                super.setException(failure);
                result.completeExceptionally(
                        failure instanceof CompletionException
                                ? Objects.requireNonNullElse(failure.getCause(), failure)
                                : failure);
            }
        };
        var unused = result.whenComplete((value, failure) -> task.cancel(/* mayInterruptIfRunning= */ true));
        try {
            threads.execute(task);
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    CompletableFuture<Void> submitAction(Runnable action) {
        return submitCall(() -> {
            action.run();
            return null;
        });
    }

    @Override
    public void execute(Runnable task) {
        threads.execute(task);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
