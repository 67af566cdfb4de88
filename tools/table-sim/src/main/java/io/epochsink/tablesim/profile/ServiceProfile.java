package io.epochsink.tablesim.profile;

import io.epochsink.tablesim.http.Handler;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** The catalog service whose behavior the simulator models. */
public enum ServiceProfile {
    /** Iceberg's own request handlers, unchanged. */
    REFERENCE,
    GLUE,
    S3_TABLES,
    POLARIS,
    LAKEKEEPER;

    /** Throws {@link IllegalArgumentException} if {@code name} is unknown. */
    public static ServiceProfile parseName(String name) {
        return Stream.of(values())
                .filter(profile -> profile.name()
                        .toLowerCase(Locale.ROOT)
                        .replace('_', '-')
                        .equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("Invalid profile \"" + name
                        + "\": expected reference, glue, s3-tables, polaris or lakekeeper"));
    }

    /**
     * Returns the catalog of this service on top of {@code reference}.
     *
     * @param externalStore the properties of a store with STS, which issues and enforces the vended credentials
     * @param workers may block
     */
    public Handler wrapCatalog(
            Handler reference, Map<String, String> externalStore, Duration credentialLifetime, Executor workers) {
        return switch (this) {
            case REFERENCE -> reference;
            case GLUE -> new ModeledCatalog(reference, new GlueModel(), workers);
            case S3_TABLES -> new ModeledCatalog(reference, new S3TablesModel(), workers);
            case POLARIS ->
                new ModeledCatalog(
                        reference, new PolarisModel(new CredentialVendor(externalStore, credentialLifetime)), workers);
            case LAKEKEEPER ->
                new ModeledCatalog(
                        reference,
                        new LakekeeperModel(new CredentialVendor(externalStore, credentialLifetime)),
                        workers);
        };
    }

    public Handler wrapStorage(Handler storage) {
        return this == S3_TABLES ? S3TablesModel.restrictTableBuckets(storage) : storage;
    }
}
