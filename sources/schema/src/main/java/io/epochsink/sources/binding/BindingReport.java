package io.epochsink.sources.binding;

import io.epochsink.protocol.v1.ColumnTimestampUnit;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.schema.RegisteredSchema;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SourceType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;

/** What a command can tell of a job's binding before any record is read. */
public final class BindingReport {
    private final JobSpec spec;
    private final SourceOptions source;
    private final Map<String, RegisteredSchema> schemasByTopic = new LinkedHashMap<>();
    private final List<RegisteredSchema> keySchemas = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private Optional<SchemaException> registryError = Optional.empty();

    private BindingReport(JobSpec spec) {
        this.spec = spec;
        source = SourceSpecs.parseOptions(spec.getSource());
    }

    /** Reads the job's schema file, or the latest schema of each topic. {@code clientProperties} hold the credentials. */
    public static BindingReport readSchemas(JobSpec spec, Map<String, String> clientProperties) {
        BindingReport report = new BindingReport(spec);
        if (report.source instanceof KafkaOptions kafka) {
            SourceSchemas schemas = new SourceSchemas(kafka, clientProperties);
            kafka.topics().stream()
                    .takeWhile(topic -> report.registryError.isEmpty())
                    .forEach(topic -> report.readSchema(kafka, schemas, topic));
            if (report.registryError.isEmpty()
                    && kafka.format().mappings().stream()
                            .anyMatch(mapping -> mapping.origin() == ColumnMapping.Origin.KEY
                                    && !mapping.path().isEmpty())) {
                kafka.topics().forEach(topic -> schemas.tryFetchKeySchema(topic).ifPresent(report.keySchemas::add));
            }
        }
        return report;
    }

    /** Returns why the registry gave no usable schema. A subject that does not exist yet is no error. */
    public Optional<SchemaException> findRegistryError() {
        return registryError;
    }

    /** Returns the first mapping of a field that no version of any topic's schema has. */
    public Optional<String> findMappingError() {
        return findMappingError(ColumnMapping.Origin.VALUE, schemasByTopic.values())
                .or(() -> findMappingError(ColumnMapping.Origin.KEY, keySchemas));
    }

    private Optional<String> findMappingError(ColumnMapping.Origin origin, Collection<RegisteredSchema> schemas) {
        return source instanceof KafkaOptions kafka
                        && schemas.size() >= kafka.topics().size()
                ? findMappingError(source.format(), origin, schemas)
                : Optional.empty();
    }

    /** Returns the first mapping of a field of {@code origin} that neither {@code schemas} nor their histories have. */
    public static Optional<String> findMappingError(
            FormatOptions format, ColumnMapping.Origin origin, Collection<RegisteredSchema> schemas) {
        List<SourceType> types = listTypes(schemas);
        return format.mappings().stream()
                .flatMap(mapping -> SourceSchemas.findMissingField(mapping, origin, types).stream())
                .findFirst();
    }

    /** Returns whether a schema that this report has read declares the field of {@code mapping}. */
    public boolean declaresField(ColumnMapping mapping) {
        return switch (mapping.origin()) {
            case VALUE -> declaresField(mapping, schemasByTopic.values());
            case KEY -> declaresField(mapping, keySchemas);
            default -> false;
        };
    }

    /** Returns whether one of {@code schemas} or their histories declares the field of {@code mapping}, and does not just permit it. */
    public static boolean declaresField(ColumnMapping mapping, Collection<RegisteredSchema> schemas) {
        return !mapping.path().isEmpty()
                && Stream.concat(
                                listTypes(schemas).stream(),
                                schemas.stream().flatMap(schema -> schema.schema().listDeclaringTypes().stream()))
                        .anyMatch(type -> SourceSchemas.declaresField(
                                type, mapping.path(), mapping.column().contains(".")));
    }

    /** Returns whether the job of {@code spec} has a schema file that declares the field of {@code mapping}. */
    public static boolean isInSchemaFile(ColumnMapping mapping, JobSpec spec) {
        return mapping.origin() == ColumnMapping.Origin.VALUE
                && SourceSpecs.parseOptions(spec.getSource()) instanceof KafkaOptions kafka
                && declaresField(
                        mapping,
                        new SourceSchemas(kafka, Map.of())
                                .parseSchemaFile().stream().toList());
    }

    private static List<SourceType> listTypes(Collection<RegisteredSchema> schemas) {
        List<SourceType> types = new ArrayList<>();
        for (RegisteredSchema schema : schemas) {
            types.addAll(schema.schema().listRecordTypes());
            schema.history().versions().forEach(types::addAll);
        }
        return types;
    }

    /** Returns the first column that the job names, and that {@code layout} lacks. */
    public Optional<String> findColumnError(TableLayout layout) {
        Schema schema = SchemaParser.fromJson(layout.getSchemaJson());
        return TableBinder.findLayoutError(spec, source, layout)
                .or(() -> spec.getColumnTimestampUnitsList().stream()
                        .map(ColumnTimestampUnit::getColumn)
                        .filter(name -> !schema.idToName().containsValue(name)
                                || schema.findType(name).typeId() != Type.TypeID.TIMESTAMP)
                        .findFirst()
                        .map(name -> "column_timestamp_units names " + name + ", which is no timestamp column of table "
                                + spec.getTable()));
    }

    /** Returns the first topic with an Avro union whose records would share a column of {@code layout}. */
    public Optional<String> findSharingError(TableLayout layout) {
        if (TableBinder.findLayoutError(spec, source, layout).isPresent()) {
            return Optional.empty();
        }
        return schemasByTopic.entrySet().stream()
                .flatMap(entry -> bindAfterChanges(
                        entry.getValue().schema().deriveRecordType(Optional.empty()),
                        entry.getKey(),
                        entry.getValue(),
                        layout)
                        .findSharingFailure()
                        .map(failure ->
                                "topic %s would give bad records: %s".formatted(entry.getKey(), failure.getMessage()))
                        .stream())
                .findFirst();
    }

    /** Returns lines that tell where each field goes. {@code layout} must have no {@link #findColumnError}. */
    public List<String> describeBinding(TableLayout layout) {
        List<String> lines = new ArrayList<>(notes);
        schemasByTopic.forEach((topic, latest) -> {
            lines.add("Topic " + topic + ":");
            lines.addAll(describeTopic(topic, latest, layout));
        });
        TableBinder binder = TableBinder.createBinder(spec, source, layout);
        for (ColumnMapping mapping : source.format().mappings()) {
            if (mapping.origin() != ColumnMapping.Origin.VALUE || schemasByTopic.isEmpty()) {
                lines.add(BindingText.formatLine(
                        mapping.formatSource(), BindingText.describeColumn(binder.getColumn(mapping))));
            }
        }
        return lines;
    }

    private void readSchema(KafkaOptions kafka, SourceSchemas schemas, String topic) {
        try {
            schemas.fetchValueSchema(kafka.getValueSubject(topic))
                    .or(schemas::parseSchemaFile)
                    .ifPresent(latest -> schemasByTopic.put(topic, latest));
        } catch (SchemaException e) {
            if (e.getReason() == SchemaException.Reason.NOT_FOUND) {
                notes.add("Topic " + topic + ": " + e.getMessage());
            } else {
                registryError = Optional.of(e);
            }
        }
    }

    private List<String> describeTopic(String topic, RegisteredSchema latest, TableLayout layout) {
        SourceType type;
        try {
            type = latest.schema().deriveRecordType(source.format().messageName());
        } catch (SchemaException lacksMessage) {
            return List.of("  " + lacksMessage.getMessage());
        }
        return BindingText.listLines(
                bindAfterChanges(type, topic, latest, layout), SchemaParser.fromJson(layout.getSchemaJson()));
    }

    /** Returns the binding to {@code layout} with the changes that the job would make. */
    private RecordBinding bindAfterChanges(SourceType type, String topic, RegisteredSchema latest, TableLayout layout) {
        RecordBinding binding =
                TableBinder.createBinder(spec, source, layout).bindRecord(type, topic, latest.history());
        return binding.findNextLayout()
                .map(next -> bindAfterChanges(type, topic, latest, next))
                .orElse(binding);
    }
}
