package io.epochsink.storage;

import com.google.common.base.Throwables;
import io.epochsink.runtime.Futures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Converts between blocking calls that throw {@link IOException} and futures that fail with it. */
final class IoFutures {
    private IoFutures() {}

    /** The future also fails if {@code executor} has been shut down. */
    static <T> CompletableFuture<T> callAsync(Callable<T> call, Executor executor) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            executor.execute(() -> {
                try {
                    result.complete(call.call());
                } catch (Exception | Error e) {
                    result.completeExceptionally(e);
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(new IOException("The storage is closed", e));
        }
        return result;
    }

    /** Blocks until {@code future} completes. An interrupt cancels it. */
    static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
        try {
            return future.get();
        } catch (InterruptedException e) {
            future.cancel(false);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for a response");
        } catch (ExecutionException e) {
            Throwable cause = Futures.unwrapError(e);
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause);
        }
    }
}
