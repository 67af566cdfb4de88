package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.Align;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Turns the records of one staging group's epoch into Parquet files in object storage. */
public interface EpochStager {
    /**
     * Stages the request's records without blocking, and retries storage errors until it succeeds or the future is
     * cancelled. Fails with {@link BadRecordException} if the job's policy is to fail on a bad record.
     *
     * <p>A record that does not fit the request's limits, or the stager's memory, is omitted together with all later
     * records of its slice. Other slices continue, because their records may belong to files that exist. At least one
     * record is staged.
     */
    CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request);

    /**
     * Like {@link #stageEpoch(StagingRequest)}, but may first pass the expected result to {@code onEncoded}, on any
     * thread, while the files are being stored. The actual result can differ from it.
     */
    default CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request, Consumer<StagedEpoch> onEncoded) {
        return stageEpoch(request);
    }

    /** Returns how long before its close an epoch of {@code payloadBytes} should get each {@link OpenEpoch#addRecords}. */
    default List<Duration> listLeadTimes(long payloadBytes) {
        return List.of();
    }

    /** Starts an epoch before its close, unless closed epochs need the memory. */
    default Optional<OpenEpoch> openEpoch() {
        return Optional.empty();
    }

    /** Returns whether object storage has recently throttled an upload of any job. */
    default boolean isThrottled() {
        return false;
    }

    /** Stores an empty object among the job's staged files. The future fails if that or the state location is refused. */
    default CompletableFuture<?> probeUpload(Align align) {
        return CompletableFuture.completedFuture(null);
    }

    /** Prepares in the background for the first epoch of a round. The future completes when that has ended, even in a failure. */
    default CompletableFuture<?> warmUp(Align align) {
        return CompletableFuture.completedFuture(null);
    }
}
