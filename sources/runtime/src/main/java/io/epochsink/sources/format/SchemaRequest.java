package io.epochsink.sources.format;

import com.google.common.base.Strings;
import io.epochsink.sources.schema.ColumnType;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.SchemaChangeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Finds the columns that a table needs to hold a record's type: new fields, and Iceberg's legal widenings. */
final class SchemaRequest {
    /** The limit of the table's sequencer, which stops a job that requests more. */
    private static final int MAX_FIELD_COUNT = 1_000;

    private final Map<Field, Map<String, ColumnType>> additionsByStruct = new HashMap<>();
    private final Map<Field, Type> widenedTypes = new HashMap<>();
    private int lastFieldId;

    private SchemaRequest() {}

    /**
     * Throws {@link SchemaChangeException} if the table can and must change. Otherwise a value that does not fit makes a
     * bad record, so that no record can stop the job with an impossible request.
     */
    static void requestMissingColumns(ColumnType rowType, Target root) throws InvalidValueException {
        SchemaRequest request = new SchemaRequest();
        request.collectChanges(rowType, root);
        if (request.additionsByStruct.isEmpty() && request.widenedTypes.isEmpty()) {
            return;
        }
        Field table = Objects.requireNonNull(root.column());
        request.lastFieldId =
                Collections.max(TypeUtil.indexById(table.type.asStructType()).keySet());
        Types.StructType changed = request.applyChanges(table).asStructType();
        if (TypeUtil.indexById(changed).size() <= MAX_FIELD_COUNT) {
            throw new SchemaChangeException(new Schema(changed.fields()));
        }
    }

    /** Returns false if the value, or a part of it, has no column because the value itself has none. */
    private boolean collectChanges(ColumnType type, Target target) throws InvalidValueException {
        Field column = target.column();
        if (type.isStruct() && (column == null || column.kind == FieldKind.STRUCT)) {
            return collectFields(type, target);
        }
        if (column == null) {
            return false;
        }
        if (type.fields().isEmpty()) {
            Type.PrimitiveType primitive = Types.fromPrimitiveString(type.text());
            if (!primitive.equals(column.type) && TypeUtil.isPromotionAllowed(column.type, primitive)) {
                widenedTypes.put(column, primitive);
            }
        } else if (!type.isStruct() && (column.kind == FieldKind.LIST || column.kind == FieldKind.MAP)) {
            Field content = getContent(column);
            ColumnType contentType = type.fields().get(content.name);
            if (contentType != null) {
                collectChanges(contentType, target.withColumn(content));
            }
        }
        return true;
    }

    private boolean collectFields(ColumnType struct, Target target) throws InvalidValueException {
        Field column = target.column();
        boolean isComplete = true;
        for (Map.Entry<String, ColumnType> field : struct.fields().entrySet()) {
            for (Target part :
                    target.resolveField(field.getKey(), field.getValue().aliases())) {
                if (collectChanges(field.getValue(), part) || part.ignoresUnknown()) {
                    continue;
                }
                isComplete = false;
                if (column != null && target.columnNames().isAvailable(column, field.getKey())) {
                    additionsByStruct
                            .computeIfAbsent(column, unused -> new LinkedHashMap<>())
                            .put(field.getKey(), field.getValue());
                }
            }
        }
        return isComplete || column != null;
    }

    private static Field getContent(Field listOrMap) {
        return listOrMap.kind == FieldKind.LIST ? listOrMap.children[0] : listOrMap.children[0].children[1];
    }

    private Type applyChanges(Field column) {
        if (column.type instanceof Types.ListType list) {
            Type element = applyChanges(getContent(column));
            return list.isElementOptional()
                    ? Types.ListType.ofOptional(list.elementId(), element)
                    : Types.ListType.ofRequired(list.elementId(), element);
        }
        if (column.type instanceof Types.MapType map) {
            Type value = applyChanges(getContent(column));
            return map.isValueOptional()
                    ? Types.MapType.ofOptional(map.keyId(), map.valueId(), map.keyType(), value)
                    : Types.MapType.ofRequired(map.keyId(), map.valueId(), map.keyType(), value);
        }
        if (column.type instanceof Types.StructType struct) {
            List<Types.NestedField> fields = new ArrayList<>();
            for (Field child : column.children) {
                fields.add(Types.NestedField.from(struct.fields().get(child.index))
                        .ofType(applyChanges(child))
                        .build());
            }
            fields.addAll(createFields(additionsByStruct.getOrDefault(column, Map.of())));
            return Types.StructType.of(fields);
        }
        return widenedTypes.getOrDefault(column, column.type);
    }

    /** Leaves out a name that engines could not tell from another: one with a dot, or that differs only in letter case. */
    private List<Types.NestedField> createFields(Map<String, ColumnType> types) {
        Set<String> names = new HashSet<>();
        List<Types.NestedField> fields = new ArrayList<>();
        types.forEach((name, type) -> {
            if (!name.isBlank() && !name.contains(".") && names.add(name.toLowerCase(Locale.ROOT))) {
                fields.add(Types.NestedField.optional(
                        allocateFieldId(), name, createType(type), Strings.emptyToNull(type.comment())));
            }
        });
        return fields;
    }

    private Type createType(ColumnType type) {
        if (type.isStruct()) {
            List<Types.NestedField> fields = createFields(type.fields());
            return fields.isEmpty() ? Types.StringType.get() : Types.StructType.of(fields);
        }
        List<Type> parts = type.fields().values().stream().map(this::createType).toList();
        return switch (parts.size()) {
            case 0 -> Types.fromPrimitiveString(type.text());
            case 1 -> Types.ListType.ofOptional(allocateFieldId(), parts.get(0));
            default -> Types.MapType.ofOptional(allocateFieldId(), allocateFieldId(), parts.get(0), parts.get(1));
        };
    }

    private int allocateFieldId() {
        return ++lastFieldId;
    }
}
