package io.epochsink.table.maintenance;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.rewrite.RewriteExecutor;
import java.util.concurrent.Executor;

/**
 * What the background work of all tables shares.
 *
 * @param threads runs blocking calls without queueing them
 */
public record MaintenanceResources(ObjectStorage storage, Executor threads, RewriteExecutor rewriteExecutor) {}
