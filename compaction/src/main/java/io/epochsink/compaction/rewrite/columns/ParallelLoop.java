package io.epochsink.compaction.rewrite.columns;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs steps that do not block on the calling thread and on up to {@code threadCount - 1} of {@code threads}. */
record ParallelLoop(ExecutorService threads, int threadCount) {
    interface Step<T> {
        /** Concurrent calls have different values of {@code threadIndex}, which is below the thread count. */
        void runStep(T item, int threadIndex) throws IOException;
    }

    /** Starts the items in order. When it returns or throws, no step is running. */
    <T> void forEachItem(List<T> items, Step<T> step) throws IOException {
        Execution<T> execution = new Execution<>(items, step);
        try {
            for (int index = 1; index < Math.min(threadCount, items.size()); index++) {
                int threadIndex = index;
                threads.execute(() -> execution.runSteps(threadIndex));
            }
        } finally {
            execution.runSteps(0);
            Uninterruptibles.awaitUninterruptibly(execution.unfinishedItems);
        }
        Throwable failure = execution.firstFailure.get();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw (IOException) failure;
        }
    }

    private static final class Execution<T> {
        final CountDownLatch unfinishedItems;
        final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
        private final AtomicInteger nextIndex = new AtomicInteger();
        private final List<T> items;
        private final Step<T> step;

        Execution(List<T> items, Step<T> step) {
            this.items = items;
            this.step = step;
            unfinishedItems = new CountDownLatch(items.size());
        }

        void runSteps(int threadIndex) {
            for (int index = nextIndex.getAndIncrement(); index < items.size(); index = nextIndex.getAndIncrement()) {
                try {
                    step.runStep(items.get(index), threadIndex);
                } catch (IOException | RuntimeException | Error failure) {
                    firstFailure.compareAndSet(null, failure);
                } finally {
                    unfinishedItems.countDown();
                }
            }
        }
    }
}
