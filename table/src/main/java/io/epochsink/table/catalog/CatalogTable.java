package io.epochsink.table.catalog;

import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A table as the catalog returned it.
 *
 * @param entityTag the HTTP ETag of the response, if it had one
 */
public record CatalogTable(TableMetadata metadata, @Nullable String entityTag, StorageConfig storageConfig) {}
