package io.epochsink.sources.binding;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochsink.protocol.v1.FormerField;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.storage.MetadataColumnNames;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The columns that a table lacks for one source type, and the wider types that its values may need. */
final class SchemaEdit {
    /** The limit of the table's committer, nested fields included. */
    private static final int MAX_FIELD_COUNT = 1_000;

    private final TableColumns table;
    private final NewColumns newColumns;
    private final Map<Field, SiblingNames> namesByStruct = new HashMap<>();
    private final ListMultimap<Field, NestedField> additionsByStruct = ArrayListMultimap.create();
    /** Of the added columns whose JSON key also matches an existing column, in another letter case. */
    private final Set<Integer> caseVariantIds = new HashSet<>();

    private final Map<Field, Type> widerTypes = new HashMap<>();
    /** By the reason of a value without a column. */
    private final Map<String, InvalidValueException> explanations = new HashMap<>();

    SchemaEdit(TableColumns table, String topic) {
        this.table = table;
        newColumns = new NewColumns(topic, false, table.lastFieldId);
    }

    /** Adds a column for {@code field} to {@code struct}, or notes why {@code target} cannot have one. */
    void addColumn(Field struct, Member field, List<Struct> enclosing, Target target) {
        Optional<String> remedy = tryAddColumn(struct, field, enclosing)
                .map(SchemaEdit::describeRemedy)
                .or(() -> Optional.of(
                        "the new columns would exceed " + MAX_FIELD_COUNT + " fields, or have ambiguous names"));
        explanations.put(
                target.createUnknownFieldFailure(Optional.empty()).getReason(),
                target.createUnknownFieldFailure(remedy));
    }

    /** Returns {@code failure}, which no change removes, with the reason why its field gets no column. */
    InvalidValueException explainFailure(InvalidValueException failure) {
        return explanations.getOrDefault(failure.getReason(), failure);
    }

    static String describeRemedy(String obstacle) {
        return "it is not added because " + obstacle + "; add a column of another name, and map the field to it";
    }

    /** Returns why {@code struct} gets no column {@code name}, whatever the record. */
    static Optional<String> findNameObstacle(TableColumns table, Field struct, String name) {
        if (table.isPartitionName(struct, name)) {
            return Optional.of("a partition field has that name");
        }
        if (table.names.findFormerId(struct, name) != null) {
            return Optional.of("the table once had that name");
        }
        if (!SiblingNames.isPortable(name) || (struct.isRoot() && MetadataColumnNames.isReserved(name))) {
            return Optional.of("engines could not read a column of that name");
        }
        return Optional.empty();
    }

    /** Returns the obstacle, if there is one. */
    private Optional<String> tryAddColumn(Field struct, Member field, List<Struct> enclosing) {
        Optional<String> nameObstacle = findNameObstacle(table, struct, field.name());
        if (nameObstacle.isPresent()) {
            return nameObstacle;
        }
        newColumns.setDepth(struct.isRoot() ? 0 : CharMatcher.is('.').countIn(struct.getPath()) + 1);
        try {
            Optional<NestedField> column =
                    newColumns.defineColumn(field, enclosing, namesByStruct.computeIfAbsent(struct, this::listNames));
            column.ifPresent(added -> additionsByStruct.put(struct, added));
            if (column.isPresent()
                    && !enclosing.isEmpty()
                    && enclosing.get(enclosing.size() - 1).getName().isEmpty()
                    && Stream.of(struct.children).anyMatch(child -> child.name.equalsIgnoreCase(field.name()))) {
                caseVariantIds.add(column.get().fieldId());
            }
            return column.isPresent() ? Optional.empty() : Optional.of("engines could not tell it from another column");
        } catch (SchemaException tooLarge) {
            return Optional.of(String.valueOf(tooLarge.getMessage()));
        }
    }

    /** Notes that {@code column} takes values of {@code valueType}. A decimal can gain digits only before its point. */
    void addValueType(Field column, Scalar valueType) {
        Type.PrimitiveType wider = valueType.columnType();
        if (column.type instanceof Types.DecimalType current && wider instanceof Types.DecimalType value) {
            int precision = value.precision() - value.scale() + current.scale();
            wider = Types.DecimalType.of(Math.min(precision, Scalar.MAX_DECIMAL_PRECISION), current.scale());
        } else if (column.type instanceof Types.DecimalType current
                && valueType.textOrigin() == Scalar.TextOrigin.DECIMAL_DIGITS) {
            wider = Types.DecimalType.of(Scalar.MAX_DECIMAL_PRECISION, current.scale());
        }
        if (!wider.equals(column.type)
                && TypeUtil.isPromotionAllowed(widerTypes.getOrDefault(column, column.type), wider)) {
            widerTypes.put(column, wider);
        }
    }

    /**
     * Returns the table's schema with the new columns, and with a wider type for {@code narrowColumn}. Returns nothing if
     * that is no change, or one that the committer would refuse.
     */
    Optional<Schema> applyEdit(@Nullable Field narrowColumn) {
        return createSchema(narrowColumn, Set.of());
    }

    /**
     * Like {@link #applyEdit}, but adds a column for a JSON key in another letter case only if nothing else is left to change. The
     * type of a record merges the items of its lists and maps, so the two keys may never occur in one object.
     */
    Optional<Schema> applyNextEdit(@Nullable Field narrowColumn) {
        return (caseVariantIds.isEmpty() ? Optional.<Schema>empty() : createSchema(narrowColumn, caseVariantIds))
                .or(() -> applyEdit(narrowColumn));
    }

    private Optional<Schema> createSchema(@Nullable Field narrowColumn, Set<Integer> omittedIds) {
        if (additionsByStruct.isEmpty() && !widerTypes.containsKey(narrowColumn)) {
            return Optional.empty();
        }
        Types.StructType changed =
                applyEdit(table.root, narrowColumn, omittedIds).asStructType();
        if (changed.equals(table.root.type)
                || (!additionsByStruct.isEmpty() && TypeUtil.indexById(changed).size() > MAX_FIELD_COUNT)) {
            return Optional.empty();
        }
        try {
            // A nested name can equal that of a column or partition field with a dot in it.
            TypeUtil.indexByLowerCaseName(changed);
            Schema schema = new Schema(changed.fields());
            return Optional.of(schema).filter(table::keepsPartitionNames);
        } catch (ValidationException | IllegalArgumentException collision) {
            return Optional.empty();
        }
    }

    /** Iceberg does not change the key of a map. */
    private Type applyEdit(Field column, @Nullable Field narrowColumn, Set<Integer> omittedIds) {
        if (column.type instanceof Types.ListType list) {
            Type element = applyEdit(column.children[0], narrowColumn, omittedIds);
            return list.isElementOptional()
                    ? Types.ListType.ofOptional(list.elementId(), element)
                    : Types.ListType.ofRequired(list.elementId(), element);
        }
        if (column.type instanceof Types.MapType map) {
            Type value = applyEdit(column.children[0].children[1], narrowColumn, omittedIds);
            return map.isValueOptional()
                    ? Types.MapType.ofOptional(map.keyId(), map.valueId(), map.keyType(), value)
                    : Types.MapType.ofRequired(map.keyId(), map.valueId(), map.keyType(), value);
        }
        if (column.type instanceof Types.StructType struct) {
            List<NestedField> fields = new ArrayList<>();
            for (Field child : column.children) {
                fields.add(NestedField.from(struct.fields().get(child.index))
                        .ofType(applyEdit(child, narrowColumn, omittedIds))
                        .build());
            }
            additionsByStruct.get(column).stream()
                    .filter(added -> !omittedIds.contains(added.fieldId()))
                    .forEach(fields::add);
            return Types.StructType.of(fields);
        }
        return column.equals(narrowColumn) ? widerTypes.getOrDefault(column, column.type) : column.type;
    }

    private SiblingNames listNames(Field struct) {
        Stream<String> formerNames = table.layout.getFormerFieldsList().stream()
                .filter(former -> former.getParentId() == struct.id)
                .map(FormerField::getName);
        return new SiblingNames(Stream.concat(Stream.of(struct.children).map(child -> child.name), formerNames)
                .toList());
    }
}
