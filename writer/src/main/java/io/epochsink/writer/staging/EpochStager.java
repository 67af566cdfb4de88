package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.Align;
import java.util.concurrent.CompletableFuture;

/** Turns the records of one writer's epoch into Parquet files in object storage. */
public interface EpochStager {
    /**
     * Stages the request's records without blocking, and retries storage errors until it succeeds or the future is
     * cancelled. Fails with {@link BadRecordException} if the job's policy is to fail on a bad record, and with
     * {@link EpochTooLargeException} if the files would not fit in one report.
     */
    CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request);

    /** Prepares in the background for the first epoch of a round. */
    default void warmUp(Align align) {}
}
