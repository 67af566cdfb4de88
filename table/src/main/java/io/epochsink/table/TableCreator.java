package io.epochsink.table;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogException;
import io.epochsink.table.catalog.CatalogTable;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.format.TableLocations;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** Creates and validates the tables of a job. */
final class TableCreator {
    private static final Set<Integer> REFUSAL_STATUSES = Set.of(400, 422);

    private final CatalogClient catalog;

    TableCreator(CatalogClient catalog) {
        this.catalog = catalog;
    }

    void createOrValidateTables(JobSpec job) {
        TableDefinition definition = TableDefinition.parse(job);
        TableMetadata table = loadOrCreateTable(definition);
        TableChecks.checkWritable(job.getTable(), table);
        TableChecks.checkJobColumns(definition, table);
        TableChecks.checkEventTimeColumn(job, table.schema());
        TableLocations.readFrom(table);
        if (job.getBadRecordPolicy() == BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER) {
            linkDeadLetterTable(definition.identifier(), table);
        }
    }

    /** Records the dead-letter table's locations in the main table, so that one load yields a job's layout. */
    void linkDeadLetterTable(TableIdentifier identifier, TableMetadata table) {
        TableDefinition definition = TableDefinition.defineDeadLetterTable(identifier.toString());
        TableMetadata deadLetters = loadOrCreateTable(definition);
        TableChecks.checkDeadLetterTable(definition.identifier().toString(), deadLetters);
        String locations = TableLocations.readFrom(deadLetters).toJson();
        if (locations.equals(table.properties().get(TableLocations.DEAD_LETTER_PROPERTY))) {
            return;
        }
        catalog.updateTable(
                identifier,
                new UpdateTableRequest(
                        List.of(new UpdateRequirement.AssertTableUUID(table.uuid())),
                        List.of(new MetadataUpdate.SetProperties(
                                Map.of(TableLocations.DEAD_LETTER_PROPERTY, locations)))));
        checkState(
                locations.equals(loadTable(identifier).properties().get(TableLocations.DEAD_LETTER_PROPERTY)),
                "The catalog acknowledged property %s of table %s, but did not store it",
                TableLocations.DEAD_LETTER_PROPERTY,
                identifier);
    }

    private TableMetadata loadOrCreateTable(TableDefinition definition) {
        TableIdentifier identifier = definition.identifier();
        Optional<CatalogTable> existing = catalog.loadTable(identifier, null);
        if (existing.isPresent()) {
            return existing.get().metadata();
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

    private TableMetadata loadTable(TableIdentifier identifier) {
        return catalog.loadTable(identifier, null)
                .orElseThrow(
                        () -> new IllegalStateException("Table " + identifier + " does not exist after its creation"))
                .metadata();
    }
}
