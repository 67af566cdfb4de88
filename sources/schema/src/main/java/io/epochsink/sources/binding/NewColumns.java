package io.epochsink.sources.binding;

import com.google.common.base.Strings;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.writer.record.ColumnNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Defines the columns that hold fields of a source, with provisional field ids. */
final class NewColumns {
    /** Named types that refer to one another can expand exponentially. */
    private static final int MAX_FIELD_COUNT = 10_000;
    /** PyIceberg cannot load a table with 70 levels. */
    private static final int MAX_DEPTH = 40;

    private final String topic;
    private final boolean isNewTable;
    private final int lastExistingId;
    private int fieldCount;
    private int depth;

    NewColumns(String topic, boolean isNewTable, int lastExistingId) {
        this.topic = topic;
        this.isNewTable = isNewTable;
        this.lastExistingId = lastExistingId;
    }

    /**
     * Returns the column of {@code field}, unless {@code siblings} leave it no name.
     *
     * @param enclosing the structs around the field, from the outermost
     * @throws SchemaException if the columns exceed the limit
     */
    Optional<NestedField> defineColumn(Member field, List<Struct> enclosing, SiblingNames siblings) {
        return siblings.allocateName(field.name()).map(name -> {
            List<String> comments = new ArrayList<>();
            if (!name.equals(field.name())) {
                comments.add(ColumnNames.formatComment(field.name()));
            }
            if (field.number() != 0) {
                String messageName = enclosing.get(enclosing.size() - 1).getName();
                comments.add(new NumberComment(field.number(), messageName, topic).formatComment());
            }
            return NestedField.optional(
                    allocateId(),
                    name,
                    defineType(field.type(), enclosing),
                    Strings.emptyToNull(String.join(". ", comments)));
        });
    }

    List<NestedField> defineColumns(Collection<Member> fields, List<Struct> enclosing, SiblingNames siblings) {
        return fields.stream()
                .filter(field -> isNewTable || SiblingNames.isPortable(field.name()))
                .flatMap(field -> defineColumn(field, enclosing, siblings).stream())
                .toList();
    }

    /** Sets the number of structs, lists and maps around the columns that are defined next, without the table's root. */
    void setDepth(int newDepth) {
        depth = newDepth;
    }

    Type defineType(SourceType type, List<Struct> enclosing) {
        if (depth > MAX_DEPTH) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID, "it needs more than " + MAX_DEPTH + " levels of nested columns");
        }
        depth++;
        try {
            return convertType(type, enclosing);
        } finally {
            depth--;
        }
    }

    private Type convertType(SourceType type, List<Struct> enclosing) {
        if (type instanceof Scalar scalar) {
            // Spark cannot read a table with a time column.
            return scalar.columnType().typeId() == Type.TypeID.TIME ? Types.StringType.get() : scalar.columnType();
        }
        if (type instanceof SourceType.ListOf list) {
            return Types.ListType.ofOptional(allocateId(), defineType(list.element(), enclosing));
        }
        if (type instanceof SourceType.MapOf map) {
            return Types.MapType.ofOptional(
                    allocateId(), allocateId(), defineType(map.key(), enclosing), defineType(map.value(), enclosing));
        }
        if (type instanceof SourceType.Union union) {
            List<Member> members = union.members().getFields();
            return members.size() == 1
                    ? convertType(members.get(0).type(), enclosing)
                    : defineStruct(members, enclosing);
        }
        if (!(type instanceof Struct struct)) {
            return Types.StringType.get();
        }
        Scalar scalarForm = struct.findScalarForm();
        if (scalarForm != null) {
            return convertType(scalarForm, enclosing);
        }
        // No column type is recursive, so a struct inside itself keeps its encoding. Parquet has no empty struct.
        if (enclosing.contains(struct) || struct.getFields().isEmpty()) {
            return !struct.getFields().isEmpty()
                    ? Types.BinaryType.get()
                    : struct.getName().isEmpty() ? Types.StringType.get() : Types.BooleanType.get();
        }
        List<Struct> inner = new ArrayList<>(enclosing);
        inner.add(struct);
        return defineStruct(struct.getFields(), inner);
    }

    /** A string column takes the text of a JSON object none of whose keys can be a column. */
    private Type defineStruct(List<Member> fields, List<Struct> enclosing) {
        List<NestedField> columns = defineColumns(fields, enclosing, new SiblingNames(List.of()));
        return columns.isEmpty() ? Types.StringType.get() : Types.StructType.of(columns);
    }

    private int allocateId() {
        if (++fieldCount > MAX_FIELD_COUNT) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID, "it needs more than " + MAX_FIELD_COUNT + " columns");
        }
        return lastExistingId + fieldCount;
    }
}
