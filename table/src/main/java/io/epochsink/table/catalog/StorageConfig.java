package io.epochsink.table.catalog;

import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StorageProperties;
import io.epochsink.table.api.InvalidJobException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.jspecify.annotations.Nullable;

/**
 * The storage settings that a catalog sent for a table. It holds no credential.
 *
 * @param validationError why they cannot be obeyed; null if they can
 */
public record StorageConfig(
        List<StorageProperty> properties, @Nullable String validationError) {
    static final StorageConfig EMPTY = new StorageConfig(List.of(), null);

    static StorageConfig parseResponses(ConfigResponse catalogConfig, Map<String, String> tableConfig) {
        try {
            return new StorageConfig(
                    StorageProperties.selectProperties(
                            Maps.filterValues(catalogConfig.defaults(), Objects::nonNull),
                            Maps.filterValues(catalogConfig.overrides(), Objects::nonNull),
                            tableConfig),
                    null);
        } catch (IllegalArgumentException e) {
            return new StorageConfig(List.of(), e.getMessage());
        }
    }

    /** Throws {@link InvalidJobException} if the settings cannot be obeyed. */
    public List<StorageProperty> getValidProperties(String table) {
        if (validationError != null) {
            throw createRefusal(table, validationError);
        }
        return properties;
    }

    /** Throws {@link InvalidJobException} unless {@code storage} can apply the settings on top of its own. */
    public void checkApplicable(String table, ObjectStorage storage) {
        List<StorageProperty> validProperties = getValidProperties(table);
        try {
            storage.withProperties(validProperties);
        } catch (IllegalArgumentException e) {
            throw createRefusal(table, String.valueOf(e.getMessage()));
        }
    }

    private static InvalidJobException createRefusal(String table, String reason) {
        return new InvalidJobException("Cannot obey the catalog's storage settings for table " + table + ": " + reason);
    }
}
