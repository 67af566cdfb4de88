package io.epochsink.storage;

import io.epochsink.protocol.Locations;
import io.epochsink.protocol.v1.StorageProperty;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Selects the storage by a location's scheme and a table's settings. */
final class RoutingStorage implements ObjectStorage {
    private final ObjectStorage localStorage;
    private final S3Clients clients;
    private final Supplier<S3Clients.Settings> settings;
    private final boolean ownsClients;

    RoutingStorage(Map<String, String> localProperties) {
        localStorage = new LocalStorage();
        clients = new S3Clients(localProperties);
        S3Clients.Settings localSettings = clients.resolveSettings(List.of());
        settings = () -> localSettings;
        ownsClients = true;
    }

    private RoutingStorage(RoutingStorage owner, Supplier<S3Clients.Settings> settings) {
        localStorage = owner.localStorage;
        clients = owner.clients;
        this.settings = settings;
        ownsClients = false;
    }

    @Override
    public ObjectStorage withProperties(List<StorageProperty> tableProperties) {
        S3Clients.Settings tableSettings = clients.resolveSettings(tableProperties);
        return new RoutingStorage(this, () -> tableSettings);
    }

    @Override
    public ObjectStorage withProperties(Supplier<List<StorageProperty>> tableProperties) {
        return new RoutingStorage(this, () -> clients.resolveSettings(tableProperties.get()));
    }

    @Override
    public boolean allowsDeletion() {
        return settings.get().table().allowsDeletion();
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
    public byte[] getObject(String location) {
        return selectStorage(location).getObject(location);
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        return selectStorage(location).getObjectSize(location);
    }

    @Override
    public Iterator<StoredObject> listObjects(String prefix, String startAfter) {
        return selectStorage(prefix).listObjects(prefix, startAfter);
    }

    @Override
    public Iterator<StoredObject> listObjectsAndUploads(String prefix, String startAfter) {
        return selectStorage(prefix).listObjectsAndUploads(prefix, startAfter);
    }

    @Override
    public void deleteObjects(Collection<String> locations) {
        locations.stream()
                .filter(location ->
                        clients.selectSettings(settings.get(), location).allowsDeletion())
                .collect(Collectors.groupingBy(this::selectStorage))
                .forEach(ObjectStorage::deleteObjects);
    }

    @Override
    public void close() {
        if (ownsClients) {
            clients.close();
        }
    }

    private ObjectStorage selectStorage(String location) {
        if (S3Location.hasS3Scheme(location)) {
            return clients.getClient(clients.selectSettings(settings.get(), location));
        }
        if (Locations.isOnFileSystem(location)) {
            return localStorage;
        }
        throw new IllegalArgumentException(
                "Cannot access " + location + ": the supported schemes are s3, s3a, s3n and file");
    }
}
