package io.epochsink.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operations on futures that the JDK lacks. */
public final class Futures {
    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

    private Futures() {}

    /** Blocks until {@code future} completes or {@code timeout} passes, and returns whether it succeeded. */
    @CanIgnoreReturnValue
    public static boolean awaitSuccess(CompletableFuture<?> future, Duration timeout) {
        try {
            Uninterruptibles.getUninterruptibly(future, timeout);
            return true;
        } catch (ExecutionException | TimeoutException error) {
            LOG.debug("A future has failed or timed out", error);
            return false;
        }
    }

    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Returns the exception that a stage has thrown, without the wrappers of dependent stages and {@code get}. */
    public static Throwable unwrapError(Throwable error) {
        Throwable cause = error.getCause();
        boolean isWrapper = error instanceof CompletionException || error instanceof ExecutionException;
        return isWrapper && cause != null ? unwrapError(cause) : error;
    }
}
