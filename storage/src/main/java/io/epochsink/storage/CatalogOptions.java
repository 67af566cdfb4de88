package io.epochsink.storage;

import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin that collects Iceberg's catalog and storage properties. */
public final class CatalogOptions {
    @Option(
            names = "--catalog-properties",
            paramLabel = "FILE",
            description = "A Java properties file, in UTF-8, of Iceberg's catalog and s3.* properties.")
    private @Nullable Path propertiesFile;

    @Option(names = "--catalog", paramLabel = "KEY=VALUE", description = "Adds or overrides one catalog property.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    /**
     * Returns the file's properties with the overrides applied.
     *
     * @throws IllegalArgumentException if the file cannot be read
     */
    public Map<String, String> loadProperties() {
        Map<String, String> properties = new TreeMap<>();
        if (propertiesFile != null) {
            properties.putAll(PropertiesFiles.readProperties("--catalog-properties", propertiesFile));
        }
        properties.putAll(overrides);
        return Collections.unmodifiableMap(properties);
    }
}
