package io.epochsink.storage;

import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.storage.credentials.CredentialCache;
import io.epochsink.storage.credentials.VendedCredential;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The S3 clients of a process, one for each distinct combination of its own settings and a table's. Thread-safe. */
final class S3Clients implements AutoCloseable {
    /**
     * The settings for a table's own files, and for its objects in the state location.
     *
     * @param credentialTables the tables whose vended credentials apply
     */
    record Settings(S3Settings table, S3Settings state, List<String> credentialTables) {}

    private record VendedScope(S3Settings settings, String table, String prefix) {}

    private final Map<String, String> localProperties;
    private final Optional<StateLocation> stateLocation;
    private final Map<List<StorageProperty>, Settings> settingsByProperties = new ConcurrentHashMap<>();
    private final Map<S3Settings, S3Storage> clientsBySettings = new ConcurrentHashMap<>();
    private final Map<VendedScope, S3Storage> viewsByScope = new ConcurrentHashMap<>();
    private final CredentialCache credentials;

    S3Clients(Map<String, String> localProperties, CredentialCache credentials) {
        this.credentials = credentials;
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
                            .orElse(table),
                    StorageProperties.listCredentialTables(properties));
        });
    }

    S3Settings selectSettings(Settings settings, String location) {
        return isInStateLocation(location) ? settings.state() : settings.table();
    }

    /** Blocks while the table's vended credentials are fetched. The process's own apply to a location that they do not cover. */
    ObjectStorage getClient(Settings settings, String location) {
        S3Storage client = clientsBySettings.computeIfAbsent(selectSettings(settings, location), S3Storage::new);
        if (settings.credentialTables().isEmpty() || isInStateLocation(location)) {
            return client;
        }
        for (String table : settings.credentialTables()) {
            Optional<VendedCredential> credential = S3Storage.callService(
                    "access", location, () -> VendedS3Client.findCredential(credentials, table, location, ""));
            if (credential.isPresent()) {
                return viewsByScope.computeIfAbsent(
                        new VendedScope(
                                settings.table(), table, credential.get().prefix()),
                        scope -> client.withClientDecorator(
                                shared -> new VendedS3Client(shared, credentials, table, scope.prefix())));
            }
        }
        return client;
    }

    private boolean isInStateLocation(String location) {
        return stateLocation.filter(state -> state.containsLocation(location)).isPresent();
    }

    @Override
    public void close() {
        clientsBySettings.values().forEach(ObjectStorage::close);
    }
}
