package io.epochsink.table.metadata;

import com.google.common.primitives.Ints;
import io.epochsink.storage.ObjectStorage;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Uploads objects while one thread produces them. It bounds the number and the bytes of those in flight. */
public final class UploadBatch {
    private static final Duration HEDGING_TIMEOUT = Duration.ofSeconds(3);
    /** Limits the time that an upload is queued, which counts against {@link #HEDGING_TIMEOUT}. */
    private static final int PERMIT_COUNT = 48;

    private static final int BYTES_PER_PERMIT = 128 << 10;
    /** Three large data files leave permits for their manifest and ledger entry. */
    private static final int MAX_PERMITS_PER_OBJECT = 12;

    private final ObjectStorage storage;
    private final BiFunction<String, byte[], CompletableFuture<Void>> uploadStarter;
    private final Semaphore permits = new Semaphore(PERMIT_COUNT);
    private final Queue<Map.Entry<String, byte[]>> failedObjects = new ConcurrentLinkedQueue<>();

    UploadBatch(ObjectStorage storage, BiFunction<String, byte[], CompletableFuture<Void>> uploadStarter) {
        this.storage = storage;
        this.uploadStarter = uploadStarter;
    }

    /** Blocks until the upload has started. It throws if an earlier object cannot be stored. */
    public void addObject(String location, byte[] content) {
        int permitCount = Ints.constrainToRange(content.length / BYTES_PER_PERMIT, 1, MAX_PERMITS_PER_OBJECT);
        permits.acquireUninterruptibly(permitCount);
        storeFailedObjects();
        var unused = uploadStarter
                .apply(location, content)
                .orTimeout(HEDGING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((ignored, failure) -> {
                    if (failure != null) {
                        failedObjects.add(Map.entry(location, content));
                    }
                    permits.release(permitCount);
                });
    }

    /** Blocks until every object is stored. The batch cannot be used afterwards. */
    public void awaitUploads() {
        permits.acquireUninterruptibly(PERMIT_COUNT);
        storeFailedObjects();
    }

    /** The uploader retries without reporting why. A plain PUT fails with the cause. */
    private void storeFailedObjects() {
        for (var object = failedObjects.poll(); object != null; object = failedObjects.poll()) {
            storage.putObject(object.getKey(), object.getValue());
        }
    }
}
