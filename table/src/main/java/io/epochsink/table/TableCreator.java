package io.epochsink.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogException;
import io.epochsink.table.catalog.CatalogTable;
import io.epochsink.table.definition.SortByParser;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.metadata.TableLocations;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** Creates and validates the tables of a job. */
final class TableCreator {
    private static final Set<Integer> REFUSAL_STATUSES = Set.of(400, 422);

    private final CatalogClient catalog;

    TableCreator(CatalogClient catalog) {
        this.catalog = catalog;
    }

    void createOrValidateTables(JobSpec job, ObjectStorage storage) {
        TableDefinition definition = TableDefinition.parse(job);
        CatalogTable loaded = loadOrCreateTable(definition);
        loaded.storageConfig().checkApplicable(job.getTable(), storage);
        TableMetadata table = loaded.metadata();
        TableChecks.checkNewJob(job.getTable(), table.schema(), table.properties());
        TableChecks.checkWritable(job.getTable(), table);
        TableChecks.checkJobColumns(definition, table);
        TableChecks.checkEventTimeColumn(job, table.schema());
        try {
            TableLocations.readFrom(table);
        } catch (IllegalArgumentException e) {
            throw new InvalidJobException(String.valueOf(e.getMessage()));
        }
        applySortOrder(definition.identifier(), table, SortByParser.parseOrder(table.schema(), job.getSortByList()));
        // Otherwise the default retention would delete what the job asks to keep. The table's own values win.
        setProperties(
                definition.identifier(),
                table,
                Map.copyOf(Maps.filterKeys(
                        job.getTablePropertiesMap(),
                        key -> MaintenanceSettings.isSetting(key)
                                && !table.properties().containsKey(key))));
        if (job.getBadRecordPolicy() == BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER) {
            linkDeadLetterTable(definition.identifier(), table);
        }
    }

    /** Records the dead-letter table's locations in the main table, so that one load yields a job's layout. */
    void linkDeadLetterTable(TableIdentifier identifier, TableMetadata table) {
        TableDefinition definition = TableDefinition.defineDeadLetterTable(identifier.toString());
        CatalogTable loaded = loadOrCreateTable(definition);
        if (!loaded.storageConfig()
                .getValidProperties(definition.identifier().toString())
                .isEmpty()) {
            loadTable(identifier)
                    .storageConfig()
                    .checkIncludes(definition.identifier().toString(), loaded.storageConfig());
        }
        TableMetadata deadLetters = loaded.metadata();
        TableChecks.checkDeadLetterTable(definition.identifier().toString(), deadLetters);
        setProperties(
                identifier,
                table,
                Map.of(
                        TableLocations.DEAD_LETTER_PROPERTY,
                        TableLocations.readFrom(deadLetters).toJson()));
    }

    /** An order that the table once had is accepted, so that a job file stays valid after another client changes it. */
    private void applySortOrder(TableIdentifier identifier, TableMetadata table, SortOrder order) {
        if (order.isUnsorted() || table.sortOrders().stream().anyMatch(order::sameOrder)) {
            return;
        }
        if (table.sortOrder().isSorted()) {
            throw new InvalidJobException("The sort order of table " + identifier
                    + " differs from sort_by; remove sort_by, or change the table's order");
        }
        List<MetadataUpdate> changes = table.replaceSortOrder(order).changes();
        catalog.updateTable(
                identifier, new UpdateTableRequest(UpdateRequirements.forUpdateTable(table, changes), changes));
    }

    private void setProperties(TableIdentifier identifier, TableMetadata table, Map<String, String> properties) {
        if (table.properties().entrySet().containsAll(properties.entrySet())) {
            return;
        }
        catalog.updateTable(
                identifier,
                new UpdateTableRequest(
                        List.of(new UpdateRequirement.AssertTableUUID(table.uuid())),
                        List.of(new MetadataUpdate.SetProperties(properties))));
        checkState(
                loadTable(identifier).metadata().properties().entrySet().containsAll(properties.entrySet()),
                "The catalog acknowledged properties %s of table %s, but did not store them",
                properties.keySet(),
                identifier);
    }

    private CatalogTable loadOrCreateTable(TableDefinition definition) {
        TableIdentifier identifier = definition.identifier();
        Optional<CatalogTable> existing = catalog.loadTable(identifier, null);
        if (existing.isPresent()) {
            return existing.get();
        }
        try {
            catalog.createTable(identifier.namespace(), definition.toCreateRequest());
        } catch (CatalogException e) {
            throw REFUSAL_STATUSES.contains(e.getHttpStatus())
                    ? new InvalidJobException(String.valueOf(e.getMessage()))
                    : e;
        }
        return loadTable(identifier);
    }

    private CatalogTable loadTable(TableIdentifier identifier) {
        return catalog.loadTable(identifier, null)
                .orElseThrow(
                        () -> new IllegalStateException("Table " + identifier + " does not exist after its creation"));
    }
}
