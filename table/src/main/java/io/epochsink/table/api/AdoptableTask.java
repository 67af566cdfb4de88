package io.epochsink.table.api;

import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A task that a compactor runs, or has recently finished, for any committer. Its result may be in the table already.
 *
 * @param adoption makes the compactor keep the task for the caller, and returns its result
 */
public record AdoptableTask(RewriteTask task, Supplier<CompletableFuture<RewriteResult>> adoption) {}
