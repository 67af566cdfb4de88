package io.epochsink.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The clock and the single thread of a state machine.
 *
 * <p>State machines take time and concurrency from this interface alone, so a simulation can run them
 * deterministically. Every method may be called from any thread; tasks run one at a time.
 */
public interface EventLoop extends Executor {
    /** Returns a monotonic time with an arbitrary origin. */
    long getNanoTime();

    /** Returns the wall clock, which may jump. It is used for reporting and timing, never for correctness. */
    long getUnixMillis();

    /** Runs {@code task} once after {@code delay}. */
    Timer schedule(Duration delay, Runnable task);

    /** Returns the time that has passed since {@link #getNanoTime} returned {@code startNanos}. */
    default Duration getElapsed(long startNanos) {
        return Duration.ofNanos(getNanoTime() - startNanos);
    }

    /** Runs exactly one of the callbacks as a task of this loop when {@code future} completes. */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only enqueues a task.
    default <T> void whenComplete(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((value, error) -> execute(() -> {
            if (error == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(Futures.unwrapError(error));
            }
        }));
    }

    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running, unless it has started. */
        void cancel();
    }
}
