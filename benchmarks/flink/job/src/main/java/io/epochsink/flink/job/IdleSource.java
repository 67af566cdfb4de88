package io.epochsink.flink.job;

import java.util.concurrent.Semaphore;
import org.apache.flink.streaming.api.functions.source.legacy.ParallelSourceFunction;

/** Emits nothing. It starts the operator chain of {@link EventGenerator}, without the cost of a source coordinator. */
final class IdleSource implements ParallelSourceFunction<Boolean> {
    private static final long serialVersionUID = 1;

    private final Semaphore cancellation = new Semaphore(0);

    @Override
    public void run(SourceContext<Boolean> context) throws InterruptedException {
        cancellation.acquire();
    }

    @Override
    public void cancel() {
        cancellation.release();
    }
}
