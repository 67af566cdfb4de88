package io.epochsink.table.maintenance;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.metadata.MetadataUploader;
import java.util.concurrent.Executor;

/**
 * What the stores of all tables share.
 *
 * @param threads runs blocking calls without queueing them
 */
public record SharedResources(
        ObjectStorage storage, MetadataUploader uploader, Executor threads, RewriteExecutor rewriteExecutor) {}
