package io.epochsink.table.api;

import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs rewrite tasks, in this process or in others. */
public interface RewriteExecutor extends AutoCloseable {
    /** The version of {@link RewriteTask} and of its result, which are sent between processes and never stored. */
    int TASK_FORMAT_VERSION = 4;

    /** Release 0.4.0 gives this version to a task that involves no delete file. */
    int MIN_TASK_FORMAT_VERSION = 2;

    /** For a warehouse that compacts nothing. Its capacity is 0, so no task is planned. */
    RewriteExecutor NONE = new RewriteExecutor() {
        @Override
        public CompletableFuture<RewriteResult> execute(RewriteTask task) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException("Cannot rewrite table " + task.getTable() + " without an executor"));
        }

        @Override
        public int getCapacity() {
            return 0;
        }

        @Override
        public void close() {}
    };

    /** Does not block. The future always completes, and a failed task is planned again later. */
    CompletableFuture<RewriteResult> execute(RewriteTask task);

    /** Lists the tasks of {@code table} that outlive their committer. It omits those of workers that answer late. */
    default CompletableFuture<List<AdoptableTask>> listTasks(String table) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Returns how many tasks one table may have outstanding. It can change as workers come and go. */
    int getCapacity();

    /** Interrupts the tasks that run in this process. */
    @Override
    void close();
}
