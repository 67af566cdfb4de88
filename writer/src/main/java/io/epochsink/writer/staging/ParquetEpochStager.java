package io.epochsink.writer.staging;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSortedMap;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.DaemonThreads;
import io.epochsink.storage.HedgedUploader;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.writer.record.RecordDecoderFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stager of a process, shared by all its writers and jobs. */
public final class ParquetEpochStager implements EpochStager, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ParquetEpochStager.class);

    /** Each part has a fixed cost, so an epoch gets only those that leave the next one time to finish. */
    private static final ImmutableSortedMap<Long, Duration> LEAD_TIMES_BY_MIN_BYTES = ImmutableSortedMap.of(
            256L << 10, Duration.ofMillis(60), 1L << 20, Duration.ofMillis(200), 4L << 20, Duration.ofMillis(500));

    private final ObjectStorage storage;
    private final boolean ownsStorage;
    private final StagingTask.Resources resources;
    private final Set<StagingTask> pendingTasks = ConcurrentHashMap.newKeySet();
    /** It needs no shutdown, because its threads end when they are idle. */
    private final Executor probeExecutor = Executors.newCachedThreadPool(DaemonThreads.createFactory("state-probe"));

    private volatile boolean isClosed;

    ParquetEpochStager(ObjectStorage storage, boolean ownsStorage, MemoryBudget budget, RecordDecoderFactory decoders) {
        this.storage = storage;
        this.ownsStorage = ownsStorage;
        resources = new StagingTask.Resources(
                new StagingMemory(budget.getStagingBytes()),
                new EncoderPool(budget, Runtime.getRuntime().availableProcessors()),
                new PlanCache(budget.getPlanCacheBytes(), decoders),
                new HedgedUploader(),
                new SecureRandom(),
                new StateAccessCheck(storage, probeExecutor));
    }

    /** Returns a stager for the storage that Iceberg's standard properties describe. It performs no I/O. */
    public static ParquetEpochStager create(Map<String, String> catalogProperties) {
        return create(catalogProperties, RecordDecoderFactory.NONE);
    }

    public static ParquetEpochStager create(Map<String, String> catalogProperties, RecordDecoderFactory decoders) {
        return new ParquetEpochStager(
                ObjectStorage.create(catalogProperties), true, MemoryBudget.ofProcess(), decoders);
    }

    /** Returns a stager that leaves {@code storage} open when it is closed. */
    public static ParquetEpochStager create(ObjectStorage storage) {
        return create(storage, RecordDecoderFactory.NONE);
    }

    /** Returns a stager that leaves {@code storage} open when it is closed. */
    public static ParquetEpochStager create(ObjectStorage storage, RecordDecoderFactory decoders) {
        return new ParquetEpochStager(storage, false, MemoryBudget.ofProcess(), decoders);
    }

    @Override
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request) {
        return stageEpoch(request, encoded -> {});
    }

    @Override
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request, Consumer<StagedEpoch> onEncoded) {
        return startTask(request, onEncoded, StagingTask::requestLease);
    }

    @Override
    public List<Duration> listLeadTimes(long payloadBytes) {
        return LEAD_TIMES_BY_MIN_BYTES.headMap(payloadBytes, true).values().asList();
    }

    @Override
    public Optional<OpenEpoch> openEpoch() {
        return resources
                .memory()
                .tryAcquireSpareLease(StagingTask.MIN_LEASE_BYTES)
                .map(lease -> new OpenAttempt(new StagingAttempt(resources, storage, lease, Long.MAX_VALUE)));
    }

    private CompletableFuture<StagedEpoch> startTask(
            StagingRequest request, Consumer<StagedEpoch> onEncoded, Consumer<StagingTask> firstStep) {
        StagingTask task = new StagingTask(resources, storage, request, onEncoded);
        pendingTasks.add(task);
        var unused = task.getResult().whenComplete((staged, failure) -> pendingTasks.remove(task));
        if (isClosed) {
            task.getResult().cancel(false);
        }
        firstStep.accept(task);
        return task.getResult();
    }

    @Override
    public boolean isThrottled() {
        return resources.uploader().isThrottled();
    }

    @Override
    public CompletableFuture<?> warmUp(Align align) {
        resources.stateAccess().checkAccess(align.getLayout());
        CompletableFuture<Void> connection = new CompletableFuture<>();
        return resources
                .pool()
                .runTasks(align, 1, () -> prepareJob(align, () -> connection.complete(null)))
                .thenCompose(ignored -> connection)
                .exceptionally(failure -> {
                    LOG.debug(
                            "Cannot prepare job {}; staging will report the cause",
                            align.getSpec().getName(),
                            failure);
                    return null;
                });
    }

    /** A writer may not delete objects. Orphan removal deletes the files of epoch 0. */
    @Override
    public CompletableFuture<?> probeUpload(Align align) {
        TableLayout layout = align.getLayout();
        String location = StagedFileNames.getStagingLocation(layout.getDataLocation(), align.getJobUuid())
                + new StagedFileNames(RoundId.getDefaultInstance(), 0, 0)
                        .createName(resources.random().nextLong());
        return CompletableFuture.runAsync(
                () -> {
                    checkState(resources.stateAccess().checkAccess(layout), "The state location is denied");
                    storage.withProperties(layout.getStoragePropertiesList()).putObject(location, new byte[0]);
                },
                probeExecutor);
    }

    /** Blocks while a file is being written. A write can outlast its request, if that fails or a duplicate write wins. */
    public void awaitFileWrites() {
        resources.uploader().awaitRequests();
    }

    /** Cancels the requests that are not complete. */
    @Override
    public void close() {
        isClosed = true;
        pendingTasks.forEach(task -> task.getResult().cancel(false));
        resources.pool().close();
        resources.uploader().close();
        if (ownsStorage) {
            storage.close();
        }
    }

    long getLeasedBytes() {
        return resources.memory().getUsedBytes();
    }

    private void prepareJob(Align align, Runnable onConnected) {
        TableLayout layout = align.getLayout();
        resources
                .uploader()
                .warmUp(
                        storage.withProperties(layout.getStoragePropertiesList()),
                        layout.getDataLocation() + "/",
                        onConnected);
        // Any file loads the encoder's classes.
        new FileBuilder(resources.plans().getPlan(align).parquetLayout(), List.of()).encodeFile();
    }

    private final class OpenAttempt implements OpenEpoch {
        private final StagingAttempt attempt;

        OpenAttempt(StagingAttempt attempt) {
            this.attempt = attempt;
        }

        @Override
        public CompletableFuture<Void> addRecords(StagingRequest part) {
            return attempt.stageEarlyPart(part);
        }

        @Override
        public CompletableFuture<StagedEpoch> finishEpoch(
                StagingRequest request, List<StagingInput> remainingInputs, Consumer<StagedEpoch> onEncoded) {
            return startTask(request, onEncoded, task -> task.continueAttempt(attempt, remainingInputs));
        }

        @Override
        public void discardEpoch() {
            attempt.abandonAttempt();
        }
    }
}
