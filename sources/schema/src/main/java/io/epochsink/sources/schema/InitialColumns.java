package io.epochsink.sources.schema;

import io.epochsink.protocol.v1.Column;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.KafkaOptions;
import java.util.List;
import java.util.Map;

/** Derives the columns of a new table from the schema of a job's source. */
public final class InitialColumns {
    private InitialColumns() {}

    /**
     * Returns the columns of the job's schema file, or else of its subject's latest version; none if it has neither.
     *
     * @throws SchemaException if the schema is unavailable or invalid, or lacks a mapped field
     */
    public static List<Column> deriveColumns(KafkaOptions source, Map<String, String> clientProperties) {
        FormatOptions format = source.format();
        RecordSchema schema;
        if (!format.schemaTexts().isEmpty()) {
            schema = RecordSchema.parseSchema(format.format(), format.schemaTexts());
        } else if (format.registryUrl().isPresent()) {
            schema = new RegistryClient(format.registryUrl().get(), clientProperties)
                    .fetchLatestSchema(format.subject().orElse(source.topics().get(0) + "-value"));
        } else {
            return List.of();
        }
        if (schema.getFormat() != format.format()) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID,
                    "the subject's schema is " + schema.getFormat() + ", but source.format is " + format.format());
        }
        List<Column> columns = schema.deriveRowType(format.messageName()).listColumns(format.mappings());
        for (ColumnMapping mapping : format.mappings()) {
            if (columns.stream().noneMatch(column -> column.getName().equals(mapping.column()))) {
                throw new SchemaException(
                        SchemaException.Reason.INVALID,
                        "the schema has no field " + String.join(".", mapping.path()) + " for source.mapping."
                                + mapping.column());
            }
        }
        return columns;
    }
}
