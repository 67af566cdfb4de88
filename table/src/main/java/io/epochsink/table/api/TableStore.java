package io.epochsink.table.api;

import io.epochsink.protocol.v1.Checkpoint;
import java.util.concurrent.CompletableFuture;

/** One table, for the duration of one committer term. Calls may overlap. */
public interface TableStore extends AutoCloseable {
    /** Reads the table from the catalog. The view includes every commit that was applied before this call. */
    CompletableFuture<TableView> loadTable();

    /**
     * Writes the metadata files of a request that can be applied only while {@code main} is where it is in base. Jobs
     * whose files are still being checked are left out, unless that would be all of them.
     */
    CompletableFuture<BuildResult> buildRequest(TableView base, CommitBatch batch);

    /** Sends one catalog call. A request may be sent several times, also concurrently. The future never fails. */
    CompletableFuture<CallOutcome> sendRequest(CommitRequest request);

    /**
     * Reads the position of a job at {@code watermark} from the ledger. Fails with {@link InvalidJobException} if the
     * ledger entry is missing, or if its chain of digests does not pass through {@code ancestor}. Every chain passes
     * through epoch 0.
     */
    CompletableFuture<JobPosition> readPosition(Watermark watermark, Checkpoint ancestor);

    /** Returns whether a {@link CommitBatch.Maintenance} request has anything to commit. It performs no I/O. */
    boolean hasPendingMaintenance();

    /**
     * Returns whether another client keeps losing to our commits, so that none should start now. Loads bring the answer
     * up to date, and it is true for a bounded time. It performs no I/O.
     */
    boolean isExternalCommitWaiting();

    /** Stops the store's background work. */
    @Override
    void close();
}
