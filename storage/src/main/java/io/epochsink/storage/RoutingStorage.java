package io.epochsink.storage;

import java.util.Collection;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Selects the storage by a location's scheme. */
final class RoutingStorage implements ObjectStorage {
    private final ObjectStorage localStorage = new LocalStorage();
    private final ObjectStorage s3Storage;

    RoutingStorage(S3Settings settings) {
        s3Storage = new S3Storage(settings);
    }

    @Override
    public void warmUp(String location) {
        selectStorage(location).warmUp(location);
    }

    @Override
    public byte[] getRange(String location, long offset, int length) {
        return selectStorage(location).getRange(location, offset, length);
    }

    @Override
    public ObjectUpload startUpload(String location) {
        return selectStorage(location).startUpload(location);
    }

    @Override
    public void putObject(String location, byte[] content) {
        selectStorage(location).putObject(location, content);
    }

    @Override
    public CompletableFuture<Void> putObjectAsync(String location, byte[] content, Executor blockingExecutor) {
        return selectStorage(location).putObjectAsync(location, content, blockingExecutor);
    }

    @Override
    public byte[] getObject(String location) {
        return selectStorage(location).getObject(location);
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        return selectStorage(location).getObjectSize(location);
    }

    @Override
    public Iterator<StoredObject> listObjects(String prefix) {
        return selectStorage(prefix).listObjects(prefix);
    }

    @Override
    public void deleteObjects(Collection<String> locations) {
        locations.stream().collect(Collectors.groupingBy(this::selectStorage)).forEach(ObjectStorage::deleteObjects);
    }

    @Override
    public void close() {
        s3Storage.close();
    }

    private ObjectStorage selectStorage(String location) {
        if (S3Location.hasS3Scheme(location)) {
            return s3Storage;
        }
        if (LocalStorage.isLocal(location)) {
            return localStorage;
        }
        throw new IllegalArgumentException(
                "Cannot access " + location + ": the supported schemes are s3, s3a, s3n and file");
    }
}
