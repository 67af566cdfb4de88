package io.epochsink.table.catalog;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.table.api.UnreadableMetadataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/**
 * A catalog whose logic runs in this process, such as the JDBC catalog. Iceberg's REST request handlers check a
 * request's requirements and apply it with a compare-and-swap, so it has the same semantics as on a REST catalog.
 */
final class EmbeddedConnection implements CatalogConnection {
    private static final int MAX_PROBED_TABLE_COUNT = 32;

    private final Catalog catalog;
    private final String warehouse;
    private final Map<TableIdentifier, TableOperations> idleOperations = new ConcurrentHashMap<>();
    private final Map<TableIdentifier, StorageRequests> requestsByTable = new ConcurrentHashMap<>();

    EmbeddedConnection(Map<String, String> properties) {
        Map<String, String> settings = new HashMap<>(properties);
        settings.putIfAbsent(CatalogProperties.FILE_IO_IMPL, EmbeddedFileIO.class.getName());
        settings.putIfAbsent(CatalogProperties.CLIENT_POOL_SIZE, "8");
        if (settings.getOrDefault(CatalogProperties.URI, "").startsWith("jdbc:postgresql:")) {
            // In seconds. The driver's default is no timeout.
            settings.putIfAbsent("jdbc.socketTimeout", "30");
        }
        warehouse = settings.getOrDefault(CatalogProperties.WAREHOUSE_LOCATION, "");
        catalog = CatalogUtil.buildIcebergCatalog(settings.getOrDefault("catalog-name", "default"), settings, null);
    }

    @Override
    public CatalogTable loadTable(TableIdentifier table, @Nullable CatalogTable previous) {
        try {
            TableMetadata metadata =
                    getStorageRequests(table).runCatalogCall(() -> loadMetadata(table, previous != null));
            return new CatalogTable(metadata, null, StorageConfig.EMPTY);
        } catch (NoSuchTableException e) {
            throw new CatalogException(String.valueOf(e.getMessage()), NOT_FOUND);
        } catch (EmbeddedFileIO.ReadFailedException e) {
            throw new UnreadableMetadataException(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void createNamespace(Namespace namespace) {
        if (catalog instanceof SupportsNamespaces namespaces) {
            runCall(() -> namespaces.createNamespace(namespace));
        }
    }

    @Override
    public void createTable(Namespace namespace, CreateTableRequest request) {
        if (catalog instanceof SupportsNamespaces namespaces && !namespaces.namespaceExists(namespace)) {
            throw new CatalogException("Namespace " + namespace + " does not exist", NOT_FOUND);
        }
        checkStore(namespace);
        runCall(() -> CatalogHandlers.createTable(catalog, namespace, request));
    }

    @Override
    public void updateTable(TableIdentifier table, UpdateTableRequest request, TableMetadata base) {
        runCall(() ->
                getStorageRequests(table).runCatalogCall(() -> CatalogHandlers.updateTable(catalog, table, request)));
    }

    @Override
    public boolean isDelayedByStorage(TableIdentifier table) {
        return getStorageRequests(table).isDelayed();
    }

    @Override
    public long getClockOffsetMillis() {
        return 0;
    }

    @Override
    public void close() throws IOException {
        if (catalog instanceof Closeable closeable) {
            closeable.close();
        }
    }

    /**
     * This process stores a new table's first metadata file, also if it has another store than the catalog's other clients. Then it
     * finds the metadata file of no table in {@code warehouse}. A catalog without tables proves nothing.
     */
    private void checkStore(Namespace namespace) {
        Stream<Namespace> topLevel =
                catalog instanceof SupportsNamespaces namespaces ? namespaces.listNamespaces().stream() : Stream.of();
        Iterator<TableIdentifier> tables = Stream.concat(Stream.of(namespace), topLevel)
                .distinct()
                .flatMap(parent -> catalog.listTables(parent).stream())
                .limit(MAX_PROBED_TABLE_COUNT)
                .iterator();
        String error = "";
        while (tables.hasNext()) {
            TableIdentifier table = tables.next();
            try {
                catalog.loadTable(table);
                return;
            } catch (EmbeddedFileIO.ReadFailedException unknownExistence) {
                return;
            } catch (NotFoundException missing) {
                if (String.valueOf(missing.getMessage()).contains(warehouse)) {
                    error =
                            "This node finds the metadata of no table of the catalog, such as %s (%s); check its storage endpoint or mount, or drop the tables whose files were deleted"
                                    .formatted(table, missing.getMessage());
                }
            } catch (RuntimeException unsupportedOrDropped) {
                // Another client's table must not prevent the creation.
            }
        }
        checkState(error.isEmpty(), "%s", error);
    }

    /** A refresh reads the metadata file only if its location has changed. */
    private TableMetadata loadMetadata(TableIdentifier table, boolean mayRefresh) {
        // An instance is not thread-safe, so a load takes it out of the map.
        TableOperations operations = mayRefresh ? idleOperations.remove(table) : null;
        if (operations == null || !tryRefresh(operations)) {
            operations = ((HasTableOperations) catalog.loadTable(table)).operations();
        }
        TableMetadata metadata = operations.current();
        if (mayRefresh) {
            idleOperations.put(table, operations);
        }
        return metadata;
    }

    /** Returns false if the table was dropped, or has another UUID. */
    private static boolean tryRefresh(TableOperations operations) {
        try {
            return operations.refresh() != null;
        } catch (IllegalStateException | NoSuchTableException e) {
            return false;
        }
    }

    private StorageRequests getStorageRequests(TableIdentifier table) {
        return requestsByTable.computeIfAbsent(table, unused -> new StorageRequests());
    }

    private static void runCall(Runnable call) {
        try {
            call.run();
        } catch (CommitFailedException | AlreadyExistsException e) {
            throw new CatalogException(String.valueOf(e.getMessage()), CONFLICT);
        } catch (EmbeddedFileIO.ReadFailedException e) {
            throw new UnreadableMetadataException(String.valueOf(e.getMessage()));
        }
    }
}
