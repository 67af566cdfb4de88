package io.epochsink.compaction;

import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** An executor whose tasks the test completes. */
final class ManualExecutor implements RewriteExecutor {
    final BlockingQueue<Execution> executions = new LinkedBlockingQueue<>();
    private final int capacity;

    record Execution(RewriteTask task, CompletableFuture<RewriteResult> result) {}

    ManualExecutor(int capacity) {
        this.capacity = capacity;
    }

    @Override
    public CompletableFuture<RewriteResult> execute(RewriteTask task) {
        Execution execution = new Execution(task, new CompletableFuture<>());
        executions.add(execution);
        return execution.result();
    }

    @Override
    public int getCapacity() {
        return capacity;
    }

    @Override
    public void close() {}
}
