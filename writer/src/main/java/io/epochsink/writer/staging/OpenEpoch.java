package io.epochsink.writer.staging;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The speculative staging of an epoch that has not closed yet. It holds memory until {@link #finishEpoch} or {@link
 * #discardEpoch} is called. No method blocks. See journal/early-staging.md.
 */
public interface OpenEpoch {
    /**
     * Encodes the records of {@code part}, which follow those of the earlier parts, and may store files. The future fails
     * if the work so far was discarded, which any limit or error causes.
     */
    CompletableFuture<Void> addRecords(StagingRequest part);

    /**
     * Has the effect of {@link EpochStager#stageEpoch(StagingRequest, Consumer)}. It reads the inputs of {@code request}
     * only if the work so far cannot be used.
     *
     * @param remainingInputs exactly the records of {@code request} that were in no part
     */
    CompletableFuture<StagedEpoch> finishEpoch(
            StagingRequest request, List<StagingInput> remainingInputs, Consumer<StagedEpoch> onEncoded);

    /** Frees the memory. Orphan removal deletes the stored files, like those of any epoch that is not reported. */
    void discardEpoch();
}
