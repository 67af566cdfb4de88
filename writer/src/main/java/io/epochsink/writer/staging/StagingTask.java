package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.Futures;
import io.epochsink.storage.HedgedUploader;
import io.epochsink.storage.ObjectStorage;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes one request through lease, encoding and upload. The lease ends only when nothing references the files.
 *
 * <p>If uploads fail while memory is scarce, the task discards its files, whose records are still in the
 * log. It then stages a small prefix of the request, and retries that until storage recovers.
 */
final class StagingTask {
    /** What all tasks of a process share. */
    record Resources(
            StagingMemory memory, EncoderPool pool, PlanCache plans, HedgedUploader uploader, SecureRandom random) {}

    /** Covers the first file and the first reservation step of a narrow table. */
    private static final long MIN_LEASE_BYTES = 64 << 10;

    /** A request in flight cannot free its bytes, so after this time other requests share the rest of the memory. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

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

    private void startAttempt(StagingMemory.Lease lease) {
        var unused = resources
                .pool()
                .composeTask(request.align(), () -> stageEpoch(lease))
                .whenComplete((staged, failure) -> {
                    lease.close();
                    if (failure == null) {
                        result.complete(staged);
                    } else {
                        handleFailure(Futures.unwrapError(failure));
                    }
                });
    }

    private void handleFailure(Throwable failure) {
        if (result.isDone()) {
            return;
        }
        if (failure instanceof EpochEncoder.LeaseTooSmallException tooSmall) {
            firstRecordBytes = tooSmall.requiredBytes;
            requestLease();
        } else if (failure instanceof CancellationException && isProbe) {
            requestLease();
        } else {
            result.completeExceptionally(failure);
        }
    }

    private CompletableFuture<StagedEpoch> stageEpoch(StagingMemory.Lease lease) {
        if (result.isDone()) {
            throw new CancellationException();
        }
        StagingPlan plan = resources.plans().getPlan(request.align());
        long maxBytes = isProbe ? Math.max(memory.getProbeBytes(), firstRecordBytes) : Long.MAX_VALUE;
        EpochBuilder draft = new EpochBuilder(plan, request.limits(), lease, maxBytes);
        EpochEncoder encoder = new EpochEncoder(plan, request, draft, resources.pool());
        return encoder.encodeEpoch().thenCompose(new Uploads(encoder, draft, lease)::uploadBatch);
    }

    /** The uploads of one attempt, which end together once one of them is abandoned. */
    private final class Uploads {
        private final ObjectStorage tableStorage =
                storage.withProperties(request.align().getLayout().getStoragePropertiesList());
        private final List<CompletableFuture<Void>> futures = new ArrayList<>();
        private final List<StagedFile> dataFiles = new ArrayList<>();
        private final EpochEncoder encoder;
        private final EpochBuilder draft;
        private final StagingMemory.Lease lease;
        private volatile boolean isEvictable;
        private volatile boolean isAbandoned;

        Uploads(EpochEncoder encoder, EpochBuilder draft, StagingMemory.Lease lease) {
            this.encoder = encoder;
            this.draft = draft;
            this.lease = lease;
        }

        /** Stores {@code batch}, and then encodes and stores the remaining ones. */
        CompletableFuture<StagedEpoch> uploadBatch(EncodedEpoch batch) {
            isEvictable =
                    (batch.isLastBatch() ? batch.getSizeBytes() : draft.getReservedBytes()) > memory.getProbeBytes();
            TableLayout layout = request.align().getLayout();
            dataFiles.addAll(startFiles(batch.files(), layout.getDataLocation()));
            if (!batch.isLastBatch()) {
                return combineUploads()
                        .thenCompose(ignored -> resources.pool().composeTask(request.align(), encoder::encodeNextBatch))
                        .thenCompose(this::uploadBatch);
            }
            lease.resizeTo(batch.getSizeBytes() + draft.getStatisticsBytes());
            StagedEpoch staged = batch.summary()
                    .withFiles(dataFiles, startFiles(batch.deadLetterFiles(), layout.getDeadLetterDataLocation()));
            onEncoded.accept(staged);
            return combineUploads().thenApply(ignored -> staged);
        }

        private CompletableFuture<Void> combineUploads() {
            CompletableFuture<Void> stored = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
            var unused = stored.copy()
                    .orTimeout(STALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(failure -> {
                        lease.markStalled();
                        return null;
                    });
            return stored;
        }

        /** Every encoding gets new random names, so an object is never replaced with other content. */
        List<StagedFile> startFiles(List<EncodedFile> files, String dataLocation) {
            Align align = request.align();
            StagedFileNames names = new StagedFileNames(align.getRound(), request.epoch(), request.memberIndex());
            String directory = StagedFileNames.getStagingLocation(dataLocation, align.getJobUuid());
            List<StagedFile> stagedFiles = new ArrayList<>(files.size());
            for (EncodedFile file : files) {
                String name = names.createName(resources.random().nextLong());
                futures.add(resources
                        .uploader()
                        .uploadObject(
                                align.getJobUuid(), tableStorage, directory + name, file.content(), this::permitAttempt)
                        .whenComplete((ignored, failure) -> {
                            if (failure == null) {
                                request.onProgress().run();
                            } else if (!(failure instanceof CancellationException)) {
                                result.completeExceptionally(failure);
                            }
                        }));
                stagedFiles.add(file.description().toBuilder().setName(name).build());
            }
            return stagedFiles;
        }

        private boolean permitAttempt(int failureCount) {
            if (failureCount > 0 && isEvictable && memory.isScarce()) {
                isProbe = true;
                isAbandoned = true;
            }
            return !isAbandoned && !result.isDone();
        }
    }
}
