package io.epochsink.storage;

import io.epochsink.protocol.v1.StorageProperty;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The S3 clients of a process, one for each distinct combination of its own settings and a table's. Thread-safe. */
final class S3Clients implements AutoCloseable {
    /** The settings for a table's own files, and for its objects in the state location. */
    record Settings(S3Settings table, S3Settings state) {}

    private final Map<String, String> localProperties;
    private final Optional<StateLocation> stateLocation;
    private final Map<List<StorageProperty>, Settings> settingsByProperties = new ConcurrentHashMap<>();
    private final Map<S3Settings, ObjectStorage> clientsBySettings = new ConcurrentHashMap<>();

    S3Clients(Map<String, String> localProperties) {
        this.localProperties = Map.copyOf(localProperties);
        stateLocation = StateLocation.parseProperties(localProperties);
    }

    /** Throws {@link IllegalArgumentException} if the combined properties are invalid. */
    Settings resolveSettings(List<StorageProperty> tableProperties) {
        return settingsByProperties.computeIfAbsent(tableProperties, properties -> {
            Map<String, String> merged = StorageProperties.mergeProperties(localProperties, properties);
            S3Settings table = S3Settings.parseProperties(merged);
            return new Settings(
                    table,
                    stateLocation
                            .map(state -> S3Settings.parseProperties(state.overrideProperties(merged)))
                            .orElse(table));
        });
    }

    S3Settings selectSettings(Settings settings, String location) {
        return stateLocation.filter(state -> state.containsLocation(location)).isPresent()
                ? settings.state()
                : settings.table();
    }

    ObjectStorage getClient(S3Settings settings) {
        return clientsBySettings.computeIfAbsent(settings, S3Storage::new);
    }

    @Override
    public void close() {
        clientsBySettings.values().forEach(ObjectStorage::close);
    }
}
