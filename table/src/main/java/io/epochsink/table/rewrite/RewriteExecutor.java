package io.epochsink.table.rewrite;

import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.concurrent.CompletableFuture;

/** Runs rewrite tasks, in this process or in others. */
public interface RewriteExecutor {
    /** Does not block. The future always completes, and a failed task is planned again later. */
    CompletableFuture<RewriteResult> execute(RewriteTask task);

    /** Returns how many tasks one table may have outstanding. It can change as workers come and go. */
    int getCapacity();
}
