package io.epochsink.writer.staging;

import com.fasterxml.jackson.core.io.SerializedString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * A field of a table's schema, with the lookups that decoders need per value.
 *
 * <p>The only child of a list is its element, and the only child of a map is a struct of key and value. This mirrors
 * the row representation of {@link io.epochsink.parquet}.
 */
final class Field {
    final FieldKind kind;
    final Type type;
    final int id;
    final String name;
    final SerializedString jsonName;
    /** The position in the parent struct. */
    final int index;

    final boolean isRequired;
    final Field[] children;

    private final String path;
    private final Map<String, Field> childrenByName = new HashMap<>();
    private final Map<Integer, Field> childrenById = new HashMap<>();

    private Field(NestedField field, int index, String path) {
        type = field.type();
        kind = FieldKind.classifyType(type);
        id = field.fieldId();
        name = field.name();
        jsonName = new SerializedString(name);
        isRequired = field.isRequired();
        this.index = index;
        this.path = path;
        List<NestedField> nested = type.isNestedType() ? type.asNestedType().fields() : List.of();
        if (kind == FieldKind.MAP) {
            children = new Field[] {new Field(NestedField.required(id, name, Types.StructType.of(nested)), 0, path)};
            return;
        }
        children = new Field[nested.size()];
        for (int position = 0; position < children.length; position++) {
            NestedField child = nested.get(position);
            children[position] = new Field(child, position, path.isEmpty() ? child.name() : path + "." + child.name());
            childrenByName.put(child.name(), children[position]);
            childrenById.put(child.fieldId(), children[position]);
        }
    }

    static Field createRoot(Schema schema) {
        return new Field(NestedField.required(-1, "record", schema.asStruct()), 0, "");
    }

    Field getChild(String childName) throws InvalidValueException {
        Field child = childrenByName.get(childName);
        if (child != null) {
            return child;
        }
        String problem = "the table has no field " + InvalidValueException.quoteText(childName);
        for (Field candidate : children) {
            if (candidate.name.equalsIgnoreCase(childName)) {
                problem += " (names are case-sensitive; it has \"" + candidate.name + "\")";
            }
        }
        throw new InvalidValueException(this, problem);
    }

    /** {@code expectedIndex} is a hint that saves the lookup when fields arrive in the order of the schema. */
    Field getChild(int childId, int expectedIndex) throws InvalidValueException {
        if (expectedIndex < children.length && children[expectedIndex].id == childId) {
            return children[expectedIndex];
        }
        Field child = childrenById.get(childId);
        if (child == null) {
            throw new InvalidValueException(this, "the table has no field with id " + childId);
        }
        return child;
    }

    void checkNullAllowed() throws InvalidValueException {
        if (isRequired) {
            throw new InvalidValueException(this, "a required value is null or missing");
        }
    }

    void checkRequiredChildren(@Nullable Object[] values) throws InvalidValueException {
        for (int position = 0; position < children.length; position++) {
            if (values[position] == null) {
                children[position].checkNullAllowed();
            }
        }
    }

    String describeField() {
        return path.isEmpty() ? "record" : "field " + path + (type.isPrimitiveType() ? " (" + type + ")" : "");
    }
}
