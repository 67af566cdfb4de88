package io.epochsink.writer.staging;

import java.util.concurrent.CompletableFuture;

/** Turns the records of one writer's epoch into Parquet files in object storage. */
public interface EpochStager {
    /**
     * Stages the request's records without blocking, and retries storage errors until it succeeds or the future is
     * cancelled. Fails with {@link BadRecordException} if the job's policy is to fail on a bad record.
     */
    CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request);
}
