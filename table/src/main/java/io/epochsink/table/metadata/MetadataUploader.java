package io.epochsink.table.metadata;

import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.storage.HedgedUploader;
import io.epochsink.storage.ObjectStorage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Stores the objects that are on the commit path: in parallel, and with a second PUT beside one that is slow. */
public final class MetadataUploader implements AutoCloseable {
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
        UploadBatch batch = openBatch(0);
        objects.forEach(batch::addObject);
        batch.awaitUploads();
    }

    /** Like {@link #storeObjects}, but sends each object twice at once and waits for the faster PUT; see journal/close-to-saved.md. */
    public void storeUrgentObjects(Map<String, byte[]> objects) {
        UploadBatch batch = new UploadBatch(storage, (location, content) -> {
            CompletableFuture<Void> upload = startUpload(location, content, 0);
            CompletableFuture<Void> duplicate = startUpload(location, content, 0);
            var unused = duplicate.thenAccept(upload::complete);
            unused = upload.whenComplete((ignored, failure) -> duplicate.cancel(false));
            return upload;
        });
        objects.forEach(batch::addObject);
        batch.awaitUploads();
    }

    /** {@code extraRequestRatio} is as in {@link HedgedUploader}. */
    public UploadBatch openBatch(double extraRequestRatio) {
        return new UploadBatch(storage, (location, content) -> startUpload(location, content, extraRequestRatio));
    }

    private CompletableFuture<Void> startUpload(String location, byte[] content, double extraRequestRatio) {
        return uploader.uploadObject(this, storage, location, content, extraRequestRatio, failureCount -> true);
    }

    @Override
    public void close() {
        uploader.close();
    }
}
