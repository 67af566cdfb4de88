package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.storage.Prefetcher;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** At most one blocking call that runs beside its caller. */
final class BackgroundCall<T> implements AutoCloseable {
    private final ExecutorService threads;
    private @Nullable Future<T> result;

    BackgroundCall(ExecutorService threads) {
        this.threads = threads;
    }

    void startCall(Callable<T> call) {
        checkState(result == null, "The result of the previous call was not taken");
        result = threads.submit(call);
    }

    /** Blocks for the result of the call, or throws what it threw. Returns nothing if no call was started. */
    Optional<T> takeResult() {
        Optional<T> value = Optional.ofNullable(result).map(Prefetcher::awaitResult);
        result = null;
        return value;
    }

    @Override
    public void close() {
        if (result != null) {
            result.cancel(true);
        }
    }
}
