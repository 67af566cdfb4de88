package io.epochsink.storage;

import com.google.common.base.CharMatcher;
import io.epochsink.protocol.v1.StorageProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The storage settings that a REST catalog sends. As in Iceberg's client, the precedence increases from the catalog's
 * defaults over the process's own properties and the catalog's overrides to the table's configuration.
 */
public final class StorageProperties {
    private static final String ENDPOINT = "s3.endpoint";
    private static final String REGION = "s3.region";
    private static final String CLIENT_REGION = "client.region";

    /** An allowlist, so that no credential is passed on. Each process authenticates with its own. */
    private static final Set<String> APPLIED_NAMES = Set.of(
            ENDPOINT,
            REGION,
            "s3.path-style-access",
            "s3.cross-region-access-enabled",
            "s3.sse.type",
            "s3.sse.key",
            "s3.acl",
            "s3.write.storage-class",
            S3Settings.DELETE_ENABLED);

    private StorageProperties() {}

    /**
     * Returns the settings that every process must apply to a table, sorted by name.
     *
     * @throws IllegalArgumentException if a setting can neither be applied nor safely be ignored
     */
    public static List<StorageProperty> selectProperties(
            Map<String, String> defaults, Map<String, String> overrides, Map<String, String> tableConfig) {
        Map<String, StorageProperty> selected = new TreeMap<>();
        addProperties(defaults, true, selected);
        addProperties(overrides, false, selected);
        addProperties(tableConfig, false, selected);
        return List.copyOf(selected.values());
    }

    /** Returns the properties with which a process that has {@code localProperties} accesses the table. */
    static Map<String, String> mergeProperties(
            Map<String, String> localProperties, List<StorageProperty> tableProperties) {
        Map<String, String> merged = normalizeRegion(localProperties);
        for (StorageProperty property : tableProperties) {
            if (!property.getIsDefault() || !merged.containsKey(property.getName())) {
                merged.put(property.getName(), property.getValue());
            }
        }
        if (!getEndpoint(merged).equals(getEndpoint(localProperties))) {
            // These gateways belong to the endpoint that was overridden.
            merged.remove("s3.endpoints");
        }
        return merged;
    }

    private static void addProperties(
            Map<String, String> properties, boolean isDefault, Map<String, StorageProperty> selected) {
        UnsupportedProperties.checkCatalogProperties(properties);
        normalizeRegion(properties).forEach((name, value) -> {
            if (APPLIED_NAMES.contains(name)) {
                selected.put(
                        name,
                        StorageProperty.newBuilder()
                                .setName(name)
                                .setValue(value.strip())
                                .setIsDefault(isDefault)
                                .build());
            }
        });
    }

    private static Map<String, String> normalizeRegion(Map<String, String> properties) {
        Map<String, String> normalized = new HashMap<>(properties);
        normalized.computeIfAbsent(REGION, name -> properties.get(CLIENT_REGION));
        return normalized;
    }

    private static String getEndpoint(Map<String, String> properties) {
        return CharMatcher.is('/').trimTrailingFrom(properties.getOrDefault(ENDPOINT, ""));
    }
}
