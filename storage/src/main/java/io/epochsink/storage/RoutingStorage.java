package io.epochsink.storage;

import java.util.Collection;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the storage by a location's scheme. The AWS SDK is loaded only when an S3 location is first used. */
final class RoutingStorage implements ObjectStorage {
    private final S3Settings settings;
    private final ObjectStorage localStorage = new LocalStorage();
    private @Nullable ObjectStorage s3Storage;

    RoutingStorage(S3Settings settings) {
        this.settings = settings;
    }

    @Override
    public void putObject(String location, byte[] content) {
        selectStorage(location).putObject(location, content);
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
    public synchronized void close() {
        if (s3Storage != null) {
            s3Storage.close();
        }
    }

    private ObjectStorage selectStorage(String location) {
        if (S3Location.hasS3Scheme(location)) {
            return getS3Storage();
        }
        if (LocalStorage.isLocal(location)) {
            return localStorage;
        }
        throw new IllegalArgumentException(
                "Cannot access " + location + ": the supported schemes are s3, s3a, s3n and file");
    }

    private synchronized ObjectStorage getS3Storage() {
        if (s3Storage == null) {
            s3Storage = new S3Storage(settings);
        }
        return s3Storage;
    }
}
