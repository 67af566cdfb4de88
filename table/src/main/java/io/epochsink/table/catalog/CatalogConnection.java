package io.epochsink.table.catalog;

import java.io.Closeable;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/** One kind of catalog. Methods block, and report an error that has a status with {@link CatalogException}. */
interface CatalogConnection extends Closeable {
    int NOT_FOUND = 404;
    int CONFLICT = 409;

    /** Returns {@code previous} if the table has not changed since. */
    CatalogTable loadTable(TableIdentifier table, @Nullable CatalogTable previous);

    void createNamespace(Namespace namespace);

    void createTable(Namespace namespace, CreateTableRequest request);

    void updateTable(TableIdentifier table, UpdateTableRequest request, TableMetadata base);

    /** Returns whether object storage delays the calls for {@code table}, which only a catalog in this process can tell. It does not block. */
    default boolean isDelayedByStorage(TableIdentifier table) {
        return false;
    }

    /** Returns how far the catalog's clock is ahead of the local one, or 0 if the difference is small or unknown. */
    long getClockOffsetMillis();
}
