package io.epochsink.table.metadata;

import static java.util.Objects.requireNonNull;

import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.storage.HedgedUploader;
import io.epochsink.storage.ObjectStorage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Stores the objects that are on the commit path: in parallel, and with a second PUT beside one that is slow. */
public final class MetadataUploader implements AutoCloseable {
    private static final Duration HEDGING_TIMEOUT = Duration.ofSeconds(3);
    /** Limits the time that an upload is queued, which counts against {@link #HEDGING_TIMEOUT}. */
    private static final int MAX_UPLOADS_PER_CALL = 48;

    private final ObjectStorage storage;
    private final HedgedUploader uploader;

    public MetadataUploader(ObjectStorage storage) {
        this(storage, new HedgedUploader());
    }

    private MetadataUploader(ObjectStorage storage, HedgedUploader uploader) {
        this.storage = storage;
        this.uploader = uploader;
    }

    /** Returns a view that applies a table's storage settings. It gets its own share of this uploader's threads, and it must not be closed. */
    public MetadataUploader withProperties(Supplier<List<StorageProperty>> tableProperties) {
        return new MetadataUploader(storage.withProperties(tableProperties), uploader);
    }

    /** Blocks until every object is stored. The keys are locations. */
    public void storeObjects(Map<String, byte[]> objects) {
        runUploads(objects, this::startUpload);
    }

    /** Like {@link #storeObjects}, but sends each object twice at once and waits for the faster PUT; see journal/close-to-saved.md. */
    public void storeUrgentObjects(Map<String, byte[]> objects) {
        runUploads(objects, (location, content) -> {
            CompletableFuture<Void> upload = startUpload(location, content);
            CompletableFuture<Void> duplicate = startUpload(location, content);
            var unused = duplicate.thenAccept(upload::complete);
            unused = upload.whenComplete((ignored, failure) -> duplicate.cancel(false));
            return upload;
        });
    }

    private CompletableFuture<Void> startUpload(String location, byte[] content) {
        return uploader.uploadObject(this, storage, location, content);
    }

    private void runUploads(
            Map<String, byte[]> objects, BiFunction<String, byte[], CompletableFuture<Void>> startUpload) {
        Map<String, CompletableFuture<Void>> uploads = new LinkedHashMap<>();
        Semaphore permits = new Semaphore(MAX_UPLOADS_PER_CALL);
        AtomicBoolean hasFailed = new AtomicBoolean();
        objects.forEach((location, content) -> {
            permits.acquireUninterruptibly();
            if (hasFailed.getAndSet(false)) {
                finishUploads(uploads, objects);
            }
            uploads.put(
                    location,
                    startUpload
                            .apply(location, content)
                            .orTimeout(HEDGING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                            .whenComplete((ignored, failure) -> {
                                hasFailed.compareAndSet(false, failure != null);
                                permits.release();
                            }));
        });
        finishUploads(uploads, objects);
    }

    /** Waits for {@code uploads}, and clears it. */
    private void finishUploads(Map<String, CompletableFuture<Void>> uploads, Map<String, byte[]> objects) {
        uploads.forEach((location, upload) -> {
            try {
                upload.join();
            } catch (CompletionException e) {
                // The uploader retries without reporting why. A plain PUT fails with the cause.
                storage.putObject(location, requireNonNull(objects.get(location)));
            }
        });
        uploads.clear();
    }

    @Override
    public void close() {
        uploader.close();
    }
}
