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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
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
                .composeTask(request.align(), () -> encodeEpoch(lease))
                .thenCompose(epoch -> uploadEpoch(epoch, lease))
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

    private CompletableFuture<EncodedEpoch> encodeEpoch(StagingMemory.Lease lease) {
        if (result.isDone()) {
            throw new CancellationException();
        }
        StagingPlan plan = resources.plans().getPlan(request.align());
        long maxBytes = isProbe ? Math.max(memory.getProbeBytes(), firstRecordBytes) : Long.MAX_VALUE;
        EpochDraft draft = new EpochDraft(plan, request.limits(), lease, maxBytes);
        return new EpochEncoder(plan, request, draft, resources.pool()).encodeEpoch();
    }

    private CompletableFuture<StagedEpoch> uploadEpoch(EncodedEpoch epoch, StagingMemory.Lease lease) {
        long sizeBytes = epoch.getSizeBytes();
        lease.resizeTo(sizeBytes);
        TableLayout layout = request.align().getLayout();
        Uploads uploads = new Uploads(sizeBytes > memory.getProbeBytes());
        StagedEpoch staged = new StagedEpoch(
                uploads.startFiles(epoch.files(), layout.getDataLocation()),
                uploads.startFiles(epoch.deadLetterFiles(), layout.getDeadLetterDataLocation()),
                epoch.summary().eventTimes(),
                epoch.summary().recordCounts(),
                epoch.summary().deadLetterCounts(),
                epoch.summary().inlineRows());
        onEncoded.accept(staged);
        return CompletableFuture.allOf(uploads.futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(ignored -> staged);
    }

    /** The uploads of one attempt, which end together once one of them is abandoned. */
    private final class Uploads {
        final List<CompletableFuture<Void>> futures = new ArrayList<>();

        private final ObjectStorage tableStorage =
                storage.withProperties(request.align().getLayout().getStoragePropertiesList());
        private final boolean isEvictable;
        private volatile boolean isAbandoned;

        Uploads(boolean isEvictable) {
            this.isEvictable = isEvictable;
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
                            if (failure != null && !(failure instanceof CancellationException)) {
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
