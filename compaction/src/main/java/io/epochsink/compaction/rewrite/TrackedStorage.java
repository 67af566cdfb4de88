package io.epochsink.compaction.rewrite;

import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectUpload;
import io.epochsink.storage.StoredObject;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Reports the reads and writes of a rewrite to the {@link StallDetector}. It does not own {@code storage}. */
record TrackedStorage(ObjectStorage storage, StallDetector.Activity activity) implements ObjectStorage {
    @Override
    public ObjectStorage withProperties(List<StorageProperty> tableProperties) {
        return new TrackedStorage(storage.withProperties(tableProperties), activity);
    }

    @Override
    public ObjectStorage withProperties(Supplier<List<StorageProperty>> tableProperties) {
        return new TrackedStorage(storage.withProperties(tableProperties), activity);
    }

    @Override
    public boolean allowsDeletion() {
        return storage.allowsDeletion();
    }

    @Override
    public void putObject(String location, byte[] content) {
        activity.runAction(() -> storage.putObject(location, content));
    }

    @Override
    public byte[] getObject(String location) {
        return activity.runCall(() -> storage.getObject(location));
    }

    @Override
    public byte[] getRange(String location, long offset, int length) {
        return activity.runCall(() -> storage.getRange(location, offset, length));
    }

    @Override
    public ObjectUpload startUpload(String location) {
        ObjectUpload upload = activity.runCall(() -> storage.startUpload(location));
        return new ObjectUpload() {
            @Override
            public void writePart(byte[] content) {
                activity.runAction(() -> upload.writePart(content));
            }

            @Override
            public Runnable preparePart(byte[] content) {
                Runnable write = activity.runCall(() -> upload.preparePart(content));
                return () -> activity.runAction(write);
            }

            @Override
            public void completeUpload() {
                activity.runAction(upload::completeUpload);
            }

            @Override
            public void close() {
                upload.close();
            }
        };
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        return activity.runCall(() -> storage.getObjectSize(location));
    }

    @Override
    public Iterator<StoredObject> listObjects(String prefix, String startAfter) {
        return storage.listObjects(prefix, startAfter);
    }

    @Override
    public void deleteObjects(Collection<String> locations) {
        storage.deleteObjects(locations);
    }

    @Override
    public void close() {}
}
