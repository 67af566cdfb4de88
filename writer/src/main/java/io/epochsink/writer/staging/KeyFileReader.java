package io.epochsink.writer.staging;

import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.writer.deduplication.EpochKeys;
import io.epochsink.writer.record.JobFailureException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.iceberg.exceptions.NotFoundException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the key files of one staging attempt, and retries storage errors until the attempt is abandoned. */
record KeyFileReader(ObjectStorage storage, StagingRequest request, Executor executor, BooleanSupplier isAbandoned)
        implements EpochKeys.FileReader {
    private static final Logger LOG = LoggerFactory.getLogger(KeyFileReader.class);

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** A response can be truncated, so fewer wrong ones do not prove that the object is damaged. */
    private static final int MAX_INVALID_RESPONSE_COUNT = 8;

    @Override
    public CompletableFuture<byte[]> readFile(KeyFileReference file) {
        return readFile(file, executor, 0);
    }

    private CompletableFuture<byte[]> readFile(KeyFileReference file, Executor starter, int invalidResponseCount) {
        return CompletableFuture.completedFuture(file)
                .thenComposeAsync(ignored -> sendRequest(file, invalidResponseCount), starter);
    }

    private CompletableFuture<byte[]> sendRequest(KeyFileReference file, int invalidResponseCount) {
        if (isAbandoned.getAsBoolean()) {
            throw new CancellationException();
        }
        String location = request.align().getKeyDirectory() + KeyFileNames.formatName(file);
        Executor delayed = CompletableFuture.delayedExecutor(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS, executor);
        String problem = "does not match its checksum";
        try {
            byte[] content = storage.withProperties(request.align().getLayout().getStoragePropertiesList())
                    .getObject(location);
            if (KeyFileNames.computeChecksum(content) == file.getChecksum()) {
                request.onProgress().run();
                return CompletableFuture.completedFuture(content);
            }
        } catch (NotFoundException e) {
            problem = "is missing";
        } catch (UncheckedIOException e) {
            LOG.warn("Retrying the read of key file {}: {}", location, e.getMessage());
            return readFile(file, delayed, invalidResponseCount);
        }
        if (invalidResponseCount == MAX_INVALID_RESPONSE_COUNT) {
            throw new JobFailureException(
                    "Key file %s %s, so resent records cannot be recognized. Restore it, or save an epoch without deduplicate to start with an empty window"
                            .formatted(location, problem));
        }
        return readFile(file, delayed, invalidResponseCount + 1);
    }
}
