package io.epochsink.table.definition;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.table.api.InvalidJobException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/** Computes the schema that a table gets when a writer asks for new columns or wider types. */
public final class SchemaEvolution {
    /** Nested fields included. It keeps records with generated keys from growing the metadata without bound. */
    private static final int MAX_FIELD_COUNT = 1_000;

    private SchemaEvolution() {}

    /**
     * Returns the union by name of the table's schema and {@code requestedJson}, in which each added field is optional.
     *
     * @throws InvalidJobException if that changes nothing, or does more than add fields and widen types
     */
    public static Schema evolveSchema(String table, TableMetadata metadata, String requestedJson) {
        try {
            Schema evolved = new BaseTable(new StaticTableOperations(metadata, null, null), table)
                    .updateSchema()
                    .unionByNameWith(SchemaParser.fromJson(requestedJson))
                    .apply();
            checkChange(metadata, evolved);
            TableChecks.checkNewJob(table, evolved, Map.of());
            TableChecks.checkColumnTypes(table, evolved);
            Schema.checkCompatibility(evolved, metadata.formatVersion());
            return evolved;
        } catch (RuntimeException e) {
            // Iceberg reports an invalid schema with several kinds of exception, and nothing here performs I/O.
            throw new InvalidJobException(
                    "Cannot change the schema of table %s as a writer requests: %s".formatted(table, e.getMessage()));
        }
    }

    private static void checkChange(TableMetadata metadata, Schema evolved) {
        Schema current = metadata.schema();
        checkArgument(!evolved.sameSchema(current), "the requested schema has no new field and no wider type");
        Set<String> usedNames = metadata.schemas().stream()
                .flatMap(schema -> schema.idToName().values().stream())
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toCollection(HashSet::new));
        int fieldCount = evolved.idToName().size();
        evolved.idToName().forEach((id, name) -> {
            Types.NestedField existing = current.findField(id);
            if (existing != null) {
                checkArgument(
                        existing.isRequired() == evolved.findField(id).isRequired(),
                        "column '%s' would become optional",
                        name);
                return;
            }
            checkArgument(
                    fieldCount <= MAX_FIELD_COUNT,
                    "the table would have %s fields, and the limit is %s",
                    fieldCount,
                    MAX_FIELD_COUNT);
            checkArgument(
                    usedNames.add(name.toLowerCase(Locale.ROOT)),
                    "the table has or once had a column named '%s', in some letter case; add or rename the column yourself",
                    name);
        });
    }
}
