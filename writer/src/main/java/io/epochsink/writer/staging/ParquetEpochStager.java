package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.HedgedUploader;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ThreadPools;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stager of a process, shared by all its writers and jobs. */
public final class ParquetEpochStager implements EpochStager, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ParquetEpochStager.class);
    private static final int ENCODER_THREAD_COUNT =
            Math.min(Runtime.getRuntime().availableProcessors(), 4);
    private static final long MAX_UNSTORED_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 8, 256 << 20);

    private final ObjectStorage storage;
    private final boolean ownsStorage;
    private final HedgedUploader uploader;
    private final ExecutorService encoderThreads = ThreadPools.createElasticPool("encoder", ENCODER_THREAD_COUNT);
    private final AdmissionQueue queue =
            new AdmissionQueue(this::executeTask, ENCODER_THREAD_COUNT, MAX_UNSTORED_BYTES);
    private final Map<String, CachedPlan> plansByJob = new ConcurrentHashMap<>();
    private final Set<CompletableFuture<StagedEpoch>> pendingResults = ConcurrentHashMap.newKeySet();
    private final SecureRandom random = new SecureRandom();

    private record CachedPlan(JobSpec spec, TableLayout layout, StagingPlan plan) {}

    private ParquetEpochStager(ObjectStorage storage, boolean ownsStorage) {
        this.storage = storage;
        this.ownsStorage = ownsStorage;
        uploader = new HedgedUploader();
    }

    /** Returns a stager for the storage that Iceberg's standard properties describe. It performs no I/O. */
    public static ParquetEpochStager create(Map<String, String> catalogProperties) {
        return new ParquetEpochStager(ObjectStorage.create(catalogProperties), true);
    }

    /** Returns a stager that leaves {@code storage} open when it is closed. */
    public static ParquetEpochStager create(ObjectStorage storage) {
        return new ParquetEpochStager(storage, false);
    }

    @Override
    @SuppressWarnings("CollectionUndefinedEquality") // CompletableFuture compares by identity.
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request) {
        CompletableFuture<StagedEpoch> result = new CompletableFuture<>();
        pendingResults.add(result);
        AdmissionQueue.Ticket ticket =
                queue.submitTask(request.align().getJobUuid(), admitted -> encodeAndUpload(request, admitted, result));
        var unused = result.whenComplete((staged, failure) -> {
            pendingResults.remove(result);
            ticket.withdraw();
        });
        if (encoderThreads.isShutdown()) {
            result.cancel(false);
        }
        return result;
    }

    @Override
    public void warmUp(Align align) {
        executeTask(() -> {
            try {
                uploader.warmUp(getTableStorage(align), align.getLayout().getDataLocation() + "/");
                getPlan(align);
                // Any file loads the encoder's classes and the native compression library.
                DeadLetterWriter sample = new DeadLetterWriter(align, 0);
                sample.writeRecord(0, 0, new byte[0], "");
                sample.finishFile();
            } catch (RuntimeException e) {
                LOG.debug(
                        "Cannot prepare job {}; staging will report the cause",
                        align.getSpec().getName(),
                        e);
            }
        });
    }

    /** Cancels the requests that are not complete. */
    @Override
    public void close() {
        encoderThreads.shutdownNow();
        pendingResults.forEach(result -> result.cancel(false));
        uploader.close();
        if (ownsStorage) {
            storage.close();
        }
    }

    private void executeTask(Runnable task) {
        try {
            encoderThreads.execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a staging task, because the stager is closed", e);
        }
    }

    private void encodeAndUpload(
            StagingRequest request, AdmissionQueue.Ticket ticket, CompletableFuture<StagedEpoch> result) {
        long encodedBytes = 0;
        try {
            if (!result.isDone()) {
                EncodedEpoch epoch = EpochEncoder.encodeEpoch(getPlan(request.align()), request);
                encodedBytes = epoch.getSizeBytes();
                uploadEpoch(request, epoch, result);
            }
        } catch (RuntimeException | Error e) {
            result.completeExceptionally(e);
        }
        ticket.finishEncoding(encodedBytes);
        var unused = result.whenComplete((staged, failure) -> ticket.release());
    }

    private void uploadEpoch(StagingRequest request, EncodedEpoch epoch, CompletableFuture<StagedEpoch> result) {
        TableLayout layout = request.align().getLayout();
        List<CompletableFuture<Void>> uploads = new ArrayList<>();
        StagedEpoch staged = new StagedEpoch(
                uploadFiles(request, epoch.files(), layout.getDataLocation(), uploads),
                uploadFiles(request, epoch.deadLetterFiles(), layout.getDeadLetterDataLocation(), uploads),
                epoch.maxEventTimeMicros(),
                epoch.recordCounts(),
                epoch.deadLetterCounts());
        var unusedCompletion = CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new))
                .whenComplete((ignored, failure) -> {
                    if (failure == null) {
                        result.complete(staged);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
        var unusedCancellation = result.whenComplete((ignored, failure) -> {
            if (failure != null) {
                uploads.forEach(upload -> upload.cancel(false));
            }
        });
    }

    /** Every encoding gets new random names, so an object is never replaced with other content. */
    private List<StagedFile> uploadFiles(
            StagingRequest request,
            List<EncodedFile> files,
            String dataLocation,
            List<CompletableFuture<Void>> uploads) {
        List<StagedFile> stagedFiles = new ArrayList<>(files.size());
        for (EncodedFile file : files) {
            Align align = request.align();
            String name = new StagedFileNames(align.getRound(), request.epoch(), request.memberIndex())
                    .createName(random.nextLong());
            String directory = StagedFileNames.getStagingLocation(dataLocation, align.getJobUuid());
            uploads.add(uploader.uploadObject(getTableStorage(align), directory + name, file.content()));
            stagedFiles.add(file.description().toBuilder().setName(name).build());
        }
        return stagedFiles;
    }

    private ObjectStorage getTableStorage(Align align) {
        return storage.withProperties(align.getLayout().getStoragePropertiesList());
    }

    /** Within a round the messages are the same instances, so the comparisons return at once. */
    private StagingPlan getPlan(Align align) {
        JobSpec spec = align.getSpec();
        TableLayout layout = align.getLayout();
        return plansByJob
                .compute(spec.getName(), (job, cached) -> {
                    boolean isCurrent = cached != null
                            && cached.spec().equals(spec)
                            && cached.layout().equals(layout);
                    return new CachedPlan(
                            spec,
                            layout,
                            cached != null && isCurrent ? cached.plan() : StagingPlan.compilePlan(spec, layout));
                })
                .plan();
    }
}
