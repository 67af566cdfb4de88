package io.epochsink.writer.staging;

import io.epochsink.storage.HedgedUploader;
import io.epochsink.storage.ObjectStorage;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one request through lease, encoding and upload, in as many attempts as it needs.
 *
 * <p>If uploads fail while memory is scarce, the task discards its files, whose records are still in the
 * log. It then stages a small prefix of the request, and retries that until storage recovers.
 */
final class StagingTask {
    /** What all tasks of a process share. */
    record Resources(
            StagingMemory memory,
            EncoderPool pool,
            PlanCache plans,
            HedgedUploader uploader,
            SecureRandom random,
            StateAccessCheck stateAccess) {}

    /** Covers the first file and the first reservation step of a narrow table. */
    static final long MIN_LEASE_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(StagingTask.class);

    private final Resources resources;
    private final StagingMemory memory;
    private final ObjectStorage storage;
    private final StagingRequest request;
    private final Consumer<StagedEpoch> onEncoded;
    private final CompletableFuture<StagedEpoch> result = new CompletableFuture<>();
    private volatile long firstRecordBytes;
    private volatile boolean isProbe;

    StagingTask(Resources resources, ObjectStorage storage, StagingRequest request, Consumer<StagedEpoch> onEncoded) {
        this.onEncoded = onEncoded;
        this.resources = resources;
        this.storage = storage;
        this.request = request;
        memory = resources.memory();
    }

    CompletableFuture<StagedEpoch> getResult() {
        return result;
    }

    void requestLease() {
        long estimatedBytes = Math.min(
                MIN_LEASE_BYTES + 2 * request.getPayloadBytes(), isProbe ? memory.getProbeBytes() : Long.MAX_VALUE);
        StagingMemory.Lease lease = memory.requestLease(firstRecordBytes, estimatedBytes, this::startAttempt);
        var unused = result.whenComplete((staged, failure) -> lease.cancelRequest());
    }

    /** Completes {@code attempt}, which has staged the records before {@code remainingInputs}, or else starts again. */
    void continueAttempt(StagingAttempt attempt, List<StagingInput> remainingInputs) {
        finishAttempt(attempt, request.withInputs(remainingInputs), failure -> {
            LOG.debug(
                    "Staging epoch {} from the log, because the work before its close was discarded",
                    request.epoch(),
                    failure);
            requestLease();
        });
    }

    private void startAttempt(StagingMemory.Lease lease) {
        long maxBytes = isProbe ? Math.max(memory.getProbeBytes(), firstRecordBytes) : Long.MAX_VALUE;
        finishAttempt(new StagingAttempt(resources, storage, lease, maxBytes), request, this::handleFailure);
    }

    private void finishAttempt(StagingAttempt attempt, StagingRequest lastPart, Consumer<Throwable> failureHandler) {
        var unused = result.whenComplete((staged, failure) -> attempt.abandonAttempt());
        unused = attempt.stageLastPart(lastPart, onEncoded).whenComplete((staged, failure) -> {
            if (failure == null) {
                resources.stateAccess().completeUnlessDenied(request.align().getLayout(), result, staged);
            } else if (!result.isDone()) {
                if (attempt.isEvicted()) {
                    isProbe = true;
                }
                failureHandler.accept(failure);
            }
        });
    }

    private void handleFailure(Throwable failure) {
        if (failure instanceof EpochEncoder.LeaseTooSmallException tooSmall) {
            firstRecordBytes = tooSmall.requiredBytes;
            requestLease();
        } else if (failure instanceof CancellationException && isProbe) {
            requestLease();
        } else {
            result.completeExceptionally(failure);
        }
    }
}
