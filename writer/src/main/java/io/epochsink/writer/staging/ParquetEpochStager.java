package io.epochsink.writer.staging;

import io.epochsink.storage.ObjectStorage;
import java.util.concurrent.CompletableFuture;

/** The stager of a process, shared by all its writers and jobs. */
public final class ParquetEpochStager implements EpochStager, AutoCloseable {
    private ParquetEpochStager() {}

    /** Returns a stager that owns its threads, but not {@code storage}. It performs no I/O. */
    public static ParquetEpochStager create(ObjectStorage storage) {
        return new ParquetEpochStager();
    }

    @Override
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request) {
        throw new IllegalStateException("Not implemented");
    }

    @Override
    public void close() {}
}
