package io.epochsink.replay;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogException;
import io.epochsink.table.catalog.CatalogTable;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.metadata.TableLocations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/**
 * Lets Iceberg's library read a table, and append to it together with a compare-and-swap of one property.
 *
 * <p>A catalog cannot assert a property. But every append asserts the head of {@code main} that was loaded with the
 * property, and the property changes only with an append.
 */
final class ReplayOperations implements TableOperations {
    private static final int CONFLICT = 409;

    /** {@code expected} is null if the property must be absent. {@code value} is unique. */
    record PropertySwap(String key, @Nullable String expected, String value) {}

    private final CatalogClient catalog;
    private final TableIdentifier identifier;
    private final ObjectStorage storage;
    private TableMetadata current;
    private @Nullable PropertySwap swap;

    ReplayOperations(CatalogClient catalog, ObjectStorage sharedStorage, String table) {
        this.catalog = catalog;
        identifier = TableDefinition.parseIdentifier(table);
        CatalogTable loaded = loadTable(catalog, identifier);
        current = loaded.metadata();
        storage = sharedStorage.withProperties(loaded.storageConfig().getValidProperties(table));
    }

    ObjectStorage getStorage() {
        return storage;
    }

    Table getTable() {
        return new BaseTable(this, identifier.toString());
    }

    void appendFiles(List<DataFile> files, PropertySwap propertySwap) {
        swap = propertySwap;
        try {
            AppendFiles append = getTable().newFastAppend();
            files.forEach(append::appendFile);
            append.commit();
        } finally {
            swap = null;
        }
    }

    @Override
    public void commit(TableMetadata base, TableMetadata changed) {
        List<MetadataUpdate> updates = new ArrayList<>(changed.changes());
        if (swap != null) {
            if (swap.value.equals(base.properties().get(swap.key))) {
                // An earlier attempt was applied, and the HTTP client's repetition of it got the conflict.
                return;
            }
            if (!Objects.equals(swap.expected, base.properties().get(swap.key))) {
                throw createUncertainFailure(new IllegalStateException("another replay of the job has committed"));
            }
            updates.add(new MetadataUpdate.SetProperties(Map.of(swap.key, swap.value)));
        }
        try {
            catalog.updateTable(
                    identifier, new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, updates), updates));
        } catch (RuntimeException e) {
            throw e instanceof CatalogException refusal && refusal.getHttpStatus() == CONFLICT
                    ? new CommitFailedException(e, "Table %s has changed", identifier)
                    : createUncertainFailure(e);
        }
    }

    @Override
    public TableMetadata current() {
        return current;
    }

    @Override
    public TableMetadata refresh() {
        current = loadTable(catalog, identifier).metadata();
        return current;
    }

    @Override
    public FileIO io() {
        FileIO files = new ObjectStorageFileIO(storage);
        return new FileIO() {
            @Override
            public InputFile newInputFile(String location) {
                return files.newInputFile(location);
            }

            @Override
            public OutputFile newOutputFile(String location) {
                return files.newOutputFile(location);
            }

            /** An attempt that seems to have failed may have been applied, so its files must stay. */
            @Override
            public void deleteFile(String location) {}
        };
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return TableLocations.readFrom(current).metadata() + "/" + fileName;
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(current.location(), current.properties());
    }

    private IllegalStateException createUncertainFailure(RuntimeException cause) {
        return new IllegalStateException(
                "cannot commit to table " + identifier + "; it is safe to repeat the command", cause);
    }

    private static CatalogTable loadTable(CatalogClient catalog, TableIdentifier identifier) {
        return catalog.loadTable(identifier, null)
                .orElseThrow(() -> new IllegalArgumentException("table " + identifier + " does not exist"));
    }
}
