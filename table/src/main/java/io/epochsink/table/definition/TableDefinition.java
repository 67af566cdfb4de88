package io.epochsink.table.definition;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.Manifests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/**
 * A table as a job defines it.
 *
 * @param schema has no columns if the job relies on an existing table
 */
public record TableDefinition(
        TableIdentifier identifier, Schema schema, PartitionSpec spec, Map<String, String> properties) {
    /** Other clients' commits must land between several of ours a second, which Iceberg's 4 retries do not ensure. */
    public static final Map<String, String> RETRY_PROPERTIES =
            Map.of(TableProperties.COMMIT_NUM_RETRIES, "20", TableProperties.COMMIT_MAX_RETRY_WAIT_MS, "1000");

    public static final String NO_COLUMNS_REASON = "does not exist, and the job has no columns from which to create it";

    private static final Map<String, String> DEFAULT_PROPERTIES = ImmutableMap.<String, String>builder()
            .put(TableProperties.FORMAT_VERSION, Integer.toString(Manifests.TABLE_FORMAT_VERSION))
            .putAll(RETRY_PROPERTIES)
            .buildOrThrow();

    /**
     * Parses and checks the table section of a job, without I/O.
     *
     * @throws InvalidJobException naming the invalid value
     */
    public static TableDefinition parse(JobSpec job) {
        TableIdentifier identifier = parseIdentifier(job.getTable());
        Schema schema = parseSchema(job.getColumnsList());
        Map<String, String> properties = new TreeMap<>(DEFAULT_PROPERTIES);
        properties.putAll(job.getTablePropertiesMap());
        for (String key : job.getTablePropertiesMap().keySet()) {
            if (key.startsWith(JobWatermark.PROPERTY_PREFIX) || key.equals(Lineage.PROPERTY)) {
                throw new InvalidJobException("The table property " + key + " is reserved");
            }
        }
        TableChecks.checkFormatVersion(job.getTable(), properties.getOrDefault(TableProperties.FORMAT_VERSION, ""));
        TableChecks.checkProperties(job.getTable(), properties);
        TableChecks.checkNewJob(job.getTable(), schema, properties);
        MaintenanceSettings.parseProperties(properties);
        if (schema.columns().isEmpty()) {
            return new TableDefinition(identifier, schema, PartitionSpec.unpartitioned(), properties);
        }
        TableChecks.checkColumnTypes(job.getTable(), schema);
        EventTimeColumn.checkColumn(job, schema);
        SortByParser.parseOrder(schema, job.getSortByList());
        PartitionSpec spec = parseSpec(schema, job.getPartitionByList());
        TableChecks.checkPartitionSpec(job.getTable(), spec);
        return new TableDefinition(identifier, schema, spec, properties);
    }

    /** Returns the definition of the dead-letter table of {@code table}. */
    public static TableDefinition defineDeadLetterTable(String table) {
        return new TableDefinition(
                parseIdentifier(DeadLetterTable.getTableName(table)),
                DeadLetterTable.SCHEMA,
                PartitionSpec.unpartitioned(),
                DEFAULT_PROPERTIES);
    }

    /** Throws {@link InvalidJobException} unless {@code table} is a namespace and a name, separated by dots. */
    public static TableIdentifier parseIdentifier(String table) {
        List<String> parts = Splitter.on('.').splitToList(table);
        if (parts.size() < 2 || !parts.stream().allMatch(part -> part.matches("[^\\s\\p{Cntrl}/\\\\]+"))) {
            throw new InvalidJobException(
                    "Invalid table '" + table + "': expected NAMESPACE.NAME, without white space or slashes");
        }
        return TableIdentifier.of(parts.toArray(String[]::new));
    }

    /** Returns this definition with the table property {@code key}, unless it has that. */
    public TableDefinition withDefaultProperty(String key, String value) {
        Map<String, String> extended = new TreeMap<>(properties);
        extended.putIfAbsent(key, value);
        return new TableDefinition(identifier, schema, spec, extended);
    }

    public CreateTableRequest toCreateRequest() {
        if (schema.columns().isEmpty()) {
            throw new InvalidJobException("Table " + identifier + " " + NO_COLUMNS_REASON);
        }
        return CreateTableRequest.builder()
                .withName(identifier.name())
                .withSchema(schema)
                .withPartitionSpec(spec)
                .setProperties(new HashMap<>(properties))
                .build();
    }

    private static Schema parseSchema(List<Column> columns) {
        AtomicInteger lastFieldId = new AtomicInteger();
        List<Types.NestedField> fields = new ArrayList<>();
        for (Column column : columns) {
            try {
                checkArgument(!column.getName().isBlank(), "the name is empty");
                fields.add(TypeParser.parseColumn(column.getName(), column.getType(), lastFieldId::incrementAndGet));
            } catch (IllegalArgumentException e) {
                throw new InvalidJobException("Invalid column '%s' of type '%s': %s"
                        .formatted(column.getName(), column.getType(), e.getMessage()));
            }
        }
        try {
            Schema schema = new Schema(fields);
            // Engines that ignore letter case cannot read a table whose names differ only in case.
            TypeUtil.indexByLowerCaseName(schema.asStruct());
            return schema;
        } catch (ValidationException | IllegalArgumentException e) {
            throw new InvalidJobException("Invalid columns: " + e.getMessage());
        }
    }

    private static PartitionSpec parseSpec(Schema schema, List<String> transforms) {
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        try {
            transforms.forEach(transform -> PartitionParser.addField(spec, transform));
            return spec.build();
        } catch (ValidationException | IllegalArgumentException e) {
            throw new InvalidJobException("Invalid partition_by " + transforms + ": " + e.getMessage());
        }
    }
}
