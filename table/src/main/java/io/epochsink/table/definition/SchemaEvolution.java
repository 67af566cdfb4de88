package io.epochsink.table.definition;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.metadata.ColumnHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Computes the metadata that a table gets when writers ask for new columns or wider types. */
public final class SchemaEvolution {
    /** Nested fields included. It keeps records with generated keys from growing the metadata without bound. */
    private static final int MAX_FIELD_COUNT = 1_000;

    /** A field's name in the form in which two must differ: engines ignore letter case, and files store Avro names. */
    private record NameKey(int parentId, String name) {}

    /** Receives the result of Iceberg's own update, which has by then rebuilt every partition spec and sort order. */
    private static final class LocalOperations extends StaticTableOperations {
        private TableMetadata committed;

        LocalOperations(TableMetadata base) {
            super(base, null, null);
            committed = base;
        }

        @Override
        public void commit(TableMetadata base, TableMetadata changed) {
            committed = changed;
        }
    }

    private SchemaEvolution() {}

    /**
     * Returns {@code metadata} with the union by name of its schema and {@code requestedJsons}, in which each added field is optional. A name mapping gains the added fields.
     *
     * @throws InvalidJobException if that changes nothing, does more than add fields and widen types, or fails Iceberg's validation
     */
    public static TableMetadata evolveTable(String table, TableMetadata metadata, List<String> requestedJsons) {
        try {
            TableMetadata evolved = metadata;
            for (String json : requestedJsons) {
                evolved = applyUnion(table, evolved, SchemaParser.fromJson(json));
            }
            checkChange(metadata, evolved.schema());
            TableChecks.checkNewJob(table, evolved.schema(), Map.of());
            TableChecks.checkColumnTypes(table, evolved.schema());
            return evolved;
        } catch (RuntimeException e) {
            // Iceberg reports an invalid schema with several kinds of exception, and nothing here performs I/O.
            throw new InvalidJobException(
                    "Cannot change the schema of table %s as a writer requests: %s".formatted(table, e.getMessage()));
        }
    }

    /** Returns the lower-case names and source names of the optional fields that {@code later} adds to {@code earlier}; empty if it differs in any other way. */
    public static Optional<Set<String>> findAddedNames(Schema earlier, Schema later) {
        Set<Integer> addedIds = Set.copyOf(
                Sets.difference(later.idToName().keySet(), earlier.idToName().keySet()));
        boolean onlyAdds = earlier.identifierFieldIds().equals(later.identifierFieldIds())
                && extendsType(earlier.asStruct(), later.asStruct());
        return onlyAdds
                ? Optional.of(addedIds.stream()
                        .map(later::findField)
                        .flatMap(field ->
                                Stream.concat(Stream.of(field.name()), ColumnHistory.findSourceName(field).stream()))
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .collect(Collectors.toSet()))
                : Optional.empty();
    }

    /** Returns false if {@code later} has a lower last field id than {@code earlier}, or has regained, narrowed or reassigned one of its field ids. */
    public static boolean isReachable(TableMetadata earlier, TableMetadata later) {
        if (later.lastColumnId() < earlier.lastColumnId()) {
            return false;
        }
        if (later.schema().sameSchema(earlier.schema())) {
            return true;
        }
        Map<Integer, Integer> earlierParentIds =
                TypeUtil.indexParents(earlier.schema().asStruct());
        Map<Integer, Integer> laterParentIds =
                TypeUtil.indexParents(later.schema().asStruct());
        return later.schema().idToName().keySet().stream()
                .filter(id -> id <= earlier.lastColumnId())
                .allMatch(id -> earlier.schema().findField(id) != null
                        && Objects.equals(earlierParentIds.get(id), laterParentIds.get(id))
                        && isFieldReachable(
                                earlier.schema().findField(id), later.schema().findField(id)));
    }

    private static boolean isFieldReachable(Types.NestedField earlier, Types.NestedField later) {
        return (earlier.isRequired() || later.isOptional())
                && (later.type().isPrimitiveType()
                        ? TypeUtil.isPromotionAllowed(
                                earlier.type(), later.type().asPrimitiveType())
                        : earlier.type().typeId() == later.type().typeId());
    }

    /** Returns the names of two columns of one struct that Parquet files, or engines that ignore letter case, cannot tell apart. */
    public static Optional<List<String>> findCollidingNames(Schema schema) {
        Map<NameKey, Integer> idsByName = new HashMap<>();
        for (Map.Entry<Integer, NameKey> field : new TreeMap<>(indexNames(schema)).entrySet()) {
            Integer otherId = idsByName.put(field.getValue(), field.getKey());
            if (otherId != null) {
                return Optional.of(List.of(schema.findColumnName(otherId), schema.findColumnName(field.getKey())));
            }
        }
        return Optional.empty();
    }

    /** A field that is added before another counts as a move of that one. */
    private static boolean extendsType(Type earlier, Type later) {
        if (!earlier.isNestedType() || earlier.typeId() != later.typeId()) {
            return earlier.equals(later);
        }
        List<Types.NestedField> kept = earlier.asNestedType().fields();
        List<Types.NestedField> fields = later.asNestedType().fields();
        return kept.size() <= fields.size()
                && Streams.zip(
                                kept.stream(),
                                fields.stream(),
                                (before, after) -> extendsType(before.type(), after.type())
                                        && Types.NestedField.from(after)
                                                .ofType(before.type())
                                                .build()
                                                .equals(before))
                        .allMatch(Boolean::booleanValue)
                && fields.stream()
                        .skip(kept.size())
                        .allMatch(field -> field.isOptional() && field.writeDefault() == null);
    }

    private static TableMetadata applyUnion(String table, TableMetadata metadata, Schema requested) {
        LocalOperations operations = new LocalOperations(metadata);
        new BaseTable(operations, table)
                .updateSchema()
                .unionByNameWith(requested)
                .commit();
        return operations.committed;
    }

    private static void checkChange(TableMetadata metadata, Schema evolved) {
        Schema current = metadata.schema();
        checkArgument(!evolved.sameSchema(current), "the requested schema has no new field and no wider type");
        Set<NameKey> usedNames = new HashSet<>();
        ColumnHistory.readFrom(metadata)
                .names()
                .forEach(entry -> usedNames.add(createKey(entry.parentId(), entry.name())));
        int fieldCount = evolved.idToName().size();
        indexNames(evolved).forEach((id, key) -> {
            String name = evolved.findColumnName(id);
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
                    usedNames.add(key),
                    "the table has or once had a column named '%s', in some letter case or encoding; add or rename the column yourself",
                    name);
        });
    }

    private static Map<Integer, NameKey> indexNames(Schema schema) {
        Map<Integer, Integer> parentIds = TypeUtil.indexParents(schema.asStruct());
        return Maps.asMap(
                schema.idToName().keySet(),
                id -> createKey(
                        parentIds.getOrDefault(id, ColumnHistory.ROOT_ID),
                        schema.findField(id).name()));
    }

    private static NameKey createKey(int parentId, String name) {
        return new NameKey(
                parentId,
                AvroSchemaUtil.makeCompatibleName(name.toLowerCase(Locale.ROOT)).toLowerCase(Locale.ROOT));
    }
}
