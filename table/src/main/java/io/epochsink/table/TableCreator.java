package io.epochsink.table;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.TableSettings;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogException;
import io.epochsink.table.catalog.CatalogTable;
import io.epochsink.table.definition.CopiedWatermarks;
import io.epochsink.table.definition.EventTimeColumn;
import io.epochsink.table.definition.SortByParser;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.metadata.TableLocations;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;

/** Creates and validates the tables of a job. */
final class TableCreator {
    private static final Set<Integer> REFUSAL_STATUSES = Set.of(400, 422);

    /** A table's location has its name, and readers end an object's key at these characters. */
    private static final CharMatcher URI_DELIMITERS = CharMatcher.anyOf("#?");

    private final CatalogClient catalog;
    private final Runnable beforeCreation;

    TableCreator(CatalogClient catalog) {
        this(catalog, () -> {});
    }

    TableCreator(CatalogClient catalog, Runnable beforeCreation) {
        this.beforeCreation = beforeCreation;
        this.catalog = catalog;
    }

    /** Returns the request for the settings that the table lacks. */
    Optional<TableRequest> createOrValidateTables(JobSpec job, ObjectStorage storage) {
        TableDefinition definition = TableDefinition.parse(job);
        if (URI_DELIMITERS.matchesAnyOf(job.getTable())
                && catalog.loadTable(definition.identifier(), null).isEmpty()) {
            throw new InvalidJobException(
                    "Cannot create table " + job.getTable() + ": Spark cannot read a table whose name has '#' or '?'");
        }
        CatalogTable loaded = loadOrCreateTable(definition);
        loaded.storageConfig().checkApplicable(job.getTable(), storage);
        TableMetadata table = loaded.metadata();
        TableChecks.checkNewJob(job.getTable(), table.schema(), table.properties());
        TableChecks.checkWritable(job.getTable(), table);
        TableChecks.checkJobColumns(definition, table);
        EventTimeColumn.resolveName(job, table);
        try {
            TableLocations.readFrom(table);
        } catch (IllegalArgumentException e) {
            throw new InvalidJobException(String.valueOf(e.getMessage()));
        }
        CopiedWatermarks.checkWatermarks(
                job.getTable(),
                table,
                () -> JobRecordStore.open(
                                storage.withProperties(loaded.storageConfig().getValidProperties(job.getTable())),
                                TableLocations.readFrom(table),
                                definition.identifier().toString(),
                                Runnable::run)
                        .readRecords()
                        .values());
        TableSettings settings = findMissingSettings(job, definition.identifier(), table);
        if (settings.equals(TableSettings.getDefaultInstance())) {
            return Optional.empty();
        }
        TableRequest.Builder request = TableRequest.newBuilder()
                .setTable(job.getTable())
                .setTableUuid(table.uuid())
                .setBaseSequenceNumber(table.lastSequenceNumber())
                .setSettings(settings);
        // Jobs that are submitted together, and the retries of one, share a request.
        return Optional.of(request.setId(
                        UUID.nameUUIDFromBytes(request.build().toByteArray()).toString())
                .build());
    }

    /** Returns the locations of the dead-letter table of {@code identifier}. */
    String createDeadLetterTable(TableIdentifier identifier) {
        TableDefinition definition = TableDefinition.defineDeadLetterTable(identifier.toString());
        CatalogTable loaded = loadOrCreateTable(definition);
        var unused = loaded.storageConfig()
                .getValidProperties(definition.identifier().toString());
        TableMetadata deadLetters = loaded.metadata();
        TableChecks.checkDeadLetterTable(definition.identifier().toString(), deadLetters);
        return TableLocations.readFrom(deadLetters).toJson();
    }

    private TableSettings findMissingSettings(JobSpec job, TableIdentifier identifier, TableMetadata table) {
        // Otherwise the default retention would delete what the job asks to keep. The table's own values win.
        TableSettings.Builder settings = TableSettings.newBuilder()
                .putAllDefaultProperties(new TreeMap<>(Maps.filterKeys(
                        job.getTablePropertiesMap(),
                        key -> MaintenanceSettings.isSetting(key)
                                && !table.properties().containsKey(key))));
        // An order that the table once had is accepted, so that a job file stays valid after another client changes it.
        if (job.getSortByCount() > 0 && !SortByParser.isKnownOrder(table, job.getSortByList())) {
            var unused = SortByParser.parseOrder(table.schema(), job.getSortByList());
            if (table.sortOrder().isSorted()) {
                throw new InvalidJobException("The sort order of table " + identifier
                        + " differs from sort_by; remove sort_by, or change the table's order");
            }
            settings.addAllSortBy(job.getSortByList());
        }
        if (job.getBadRecordPolicy() == BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER) {
            // The main table records them, so that one load yields a job's layout.
            String locations = createDeadLetterTable(identifier);
            if (!locations.equals(table.properties().get(TableLocations.DEAD_LETTER_PROPERTY))) {
                settings.setDeadLetterLocations(locations);
            }
        }
        return settings.build();
    }

    private CatalogTable loadOrCreateTable(TableDefinition definition) {
        TableIdentifier identifier = definition.identifier();
        Optional<CatalogTable> existing = catalog.loadTable(identifier, null);
        if (existing.isPresent()) {
            return existing.get();
        }
        beforeCreation.run();
        try {
            catalog.createTable(
                    identifier.namespace(),
                    catalog.findLedgerRoot()
                            .map(root -> definition.withDefaultProperty(TableLocations.LEDGER_PATH_PROPERTY, root))
                            .orElse(definition)
                            .toCreateRequest());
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
