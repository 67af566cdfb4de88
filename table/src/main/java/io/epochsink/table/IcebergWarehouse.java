package io.epochsink.table;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.Warehouse;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.ledger.EpochWriter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An Iceberg catalog and its object storage. */
public final class IcebergWarehouse implements Warehouse, AutoCloseable {
    private final CatalogClient catalog;
    private final ObjectStorage storage;
    private final BlockingCalls calls = new BlockingCalls();
    private final EpochWriter epochWriter;

    private IcebergWarehouse(CatalogClient catalog, ObjectStorage storage) {
        this.catalog = catalog;
        this.storage = storage;
        epochWriter = new EpochWriter(storage, calls);
    }

    /**
     * Performs no I/O, so it succeeds while the catalog is unreachable.
     *
     * @param catalogProperties Iceberg's standard catalog and {@code s3.*} properties
     * @throws IllegalArgumentException if a property is invalid
     */
    public static IcebergWarehouse open(Map<String, String> catalogProperties) {
        return new IcebergWarehouse(new CatalogClient(catalogProperties), ObjectStorage.create(catalogProperties));
    }

    @Override
    public CompletableFuture<Void> createOrValidateTable(JobSpec spec) {
        return calls.submitCall(() -> {
            new TableCreator(catalog).createOrValidateTables(spec);
            return null;
        });
    }

    @Override
    public CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch) {
        return calls.submitCall(() -> epochWriter.writeEpoch(epoch));
    }

    @Override
    public TableStore openTable(String table) {
        return new IcebergTableStore(table, catalog, storage, calls);
    }

    @Override
    public void close() {
        calls.close();
        catalog.close();
        storage.close();
    }
}
