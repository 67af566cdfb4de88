package io.epochsink.storage;

import io.epochsink.protocol.v1.StorageProperty;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The S3 clients of a process, one for each distinct combination of its own settings and a table's. Thread-safe. */
final class S3Clients implements AutoCloseable {
    private final Map<String, String> localProperties;
    private final Map<List<StorageProperty>, S3Settings> settingsByProperties = new ConcurrentHashMap<>();
    private final Map<S3Settings, ObjectStorage> clientsBySettings = new ConcurrentHashMap<>();

    S3Clients(Map<String, String> localProperties) {
        this.localProperties = Map.copyOf(localProperties);
    }

    /** Throws {@link IllegalArgumentException} if the combined properties are invalid. */
    S3Settings resolveSettings(List<StorageProperty> tableProperties) {
        return settingsByProperties.computeIfAbsent(
                tableProperties,
                properties ->
                        S3Settings.parseProperties(StorageProperties.mergeProperties(localProperties, properties)));
    }

    ObjectStorage getClient(S3Settings settings) {
        return clientsBySettings.computeIfAbsent(settings, S3Storage::new);
    }

    @Override
    public void close() {
        clientsBySettings.values().forEach(ObjectStorage::close);
    }
}
