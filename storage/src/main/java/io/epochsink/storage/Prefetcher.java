package io.epochsink.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Runs a blocking function on each of a list of inputs, ahead of one consumer that takes the results in order. Closing it
 * interrupts the calls that have not finished.
 */
public final class Prefetcher<I, R> implements AutoCloseable {
    /** Limits the inputs that are started and not yet taken. An input above {@code maxBytes} runs alone. */
    public record Window(int maxCount, long maxBytes) {}

    private final List<I> inputs;
    private final ToLongFunction<I> sizeFunction;
    private final Function<I, R> function;
    private final Window window;
    private final Executor executor;
    private final Deque<Future<R>> results = new ArrayDeque<>();
    private int startedCount;
    private long pendingBytes;

    public Prefetcher(
            List<I> inputs, ToLongFunction<I> sizeFunction, Function<I, R> function, Window window, Executor executor) {
        this.inputs = inputs;
        this.sizeFunction = sizeFunction;
        this.function = function;
        this.window = window;
        this.executor = executor;
    }

    /**
     * Blocks for the result of the next input, or throws what the function threw.
     *
     * @throws CancellationException if the thread is interrupted
     */
    public R takeNext() {
        startCalls();
        R result = awaitResult(results.element());
        pendingBytes -= sizeFunction.applyAsLong(inputs.get(startedCount - results.size()));
        var unused = results.remove();
        return result;
    }

    /** Blocks for the result of one call, and fails as {@link #takeNext} does. */
    public static <T> T awaitResult(Future<T> result) {
        try {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            return result.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted while waiting for storage");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /** Takes all remaining results, and closes the prefetcher. */
    public List<R> takeAll() {
        try {
            List<R> taken = new ArrayList<>();
            while (startedCount < inputs.size() || !results.isEmpty()) {
                taken.add(takeNext());
            }
            return taken;
        } finally {
            close();
        }
    }

    @Override
    public void close() {
        results.forEach(result -> result.cancel(true));
    }

    private void startCalls() {
        while (startedCount < inputs.size() && results.size() < window.maxCount()) {
            I input = inputs.get(startedCount);
            long sizeBytes = sizeFunction.applyAsLong(input);
            if (!results.isEmpty() && pendingBytes + sizeBytes > window.maxBytes()) {
                return;
            }
            FutureTask<R> call = new FutureTask<>(() -> function.apply(input));
            executor.execute(call);
            results.add(call);
            pendingBytes += sizeBytes;
            startedCount++;
        }
    }
}
