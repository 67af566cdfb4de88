package io.epochsink.writer.record;

import io.epochsink.storage.DeadLetterReason;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * A field of a table's schema, with the lookups that decoders need per value.
 *
 * <p>The only child of a list is its element, and the only child of a map is a struct of key and value.
 */
public final class Field {
    public final FieldKind kind;
    public final Type type;
    public final int id;
    public final String name;
    /** Empty if the field has none. */
    public final String comment;
    /** The position in the parent struct. */
    public final int index;

    public final boolean isRequired;
    public final Field[] children;

    /** Numbers the fields of a schema so that siblings are consecutive. */
    final int ordinal;

    final int firstChildOrdinal;
    /** Exceeds the ordinals of all descendants. */
    final int endOrdinal;
    // The leaf columns below this field.
    final int firstColumn;
    final int endColumn;
    /** Of a value that is present, or of a list or map that is empty. */
    final int definitionLevel;
    /** The number of enclosing lists and maps. */
    final int repetitionLevel;
    /** The buffered size of the levels of one entry in each leaf column. */
    final int levelBytes;

    private final String path;
    private final Map<String, Field> childrenByName = new HashMap<>();
    private final Map<String, List<Field>> childrenByLowerCaseName;
    private final Map<Integer, Field> childrenById = new HashMap<>();

    private static final class Counters {
        int nextOrdinal = 1;
        int nextColumn;
    }

    private record Position(String path, int index, int ordinal, int parentDefinitionLevel, int repetitionLevel) {}

    private Field(NestedField field, Position position, Counters counters) {
        type = field.type();
        kind = FieldKind.classifyType(type);
        id = field.fieldId();
        name = field.name();
        comment = Objects.requireNonNullElse(field.doc(), "");
        isRequired = field.isRequired();
        index = position.index();
        path = position.path();
        ordinal = position.ordinal();
        definitionLevel = position.parentDefinitionLevel() + (isRequired ? 0 : 1);
        repetitionLevel = position.repetitionLevel();
        List<NestedField> nested = type.isNestedType() ? type.asNestedType().fields() : List.of();
        if (kind == FieldKind.MAP) {
            nested = List.of(NestedField.required(id, name, Types.StructType.of(nested)));
        }
        children = new Field[nested.size()];
        firstChildOrdinal = counters.nextOrdinal;
        counters.nextOrdinal += children.length;
        firstColumn = type.isNestedType() ? counters.nextColumn : counters.nextColumn++;
        int addedLevels = kind == FieldKind.LIST || kind == FieldKind.MAP ? 1 : 0;
        int childLevelBytes = 0;
        for (int childIndex = 0; childIndex < children.length; childIndex++) {
            NestedField child = nested.get(childIndex);
            String childPath = path.isEmpty() ? child.name() : path + "." + child.name();
            Position childPosition = new Position(
                    kind == FieldKind.MAP ? path : childPath,
                    childIndex,
                    firstChildOrdinal + childIndex,
                    definitionLevel + addedLevels,
                    repetitionLevel + addedLevels);
            children[childIndex] = new Field(child, childPosition, counters);
            childrenByName.put(child.name(), children[childIndex]);
            childrenById.put(child.fieldId(), children[childIndex]);
            childLevelBytes += children[childIndex].levelBytes;
        }
        childrenByLowerCaseName =
                Stream.of(children).collect(Collectors.groupingBy(child -> child.name.toLowerCase(Locale.ROOT)));
        endOrdinal = counters.nextOrdinal;
        endColumn = counters.nextColumn;
        levelBytes = type.isNestedType() ? childLevelBytes : 1 + Integer.signum(repetitionLevel);
    }

    public static Field createRoot(Schema schema) {
        return new Field(
                NestedField.required(-1, "record", schema.asStruct()), new Position("", 0, 0, 0, 0), new Counters());
    }

    public boolean isRoot() {
        return ordinal == 0;
    }

    /** Returns the field's name in Iceberg's dotted syntax; empty for the root. */
    public String getPath() {
        return path;
    }

    public boolean isInListOrMap() {
        return repetitionLevel > 0;
    }

    public boolean hasDescendant(Field field) {
        return field.ordinal >= firstChildOrdinal && field.ordinal < endOrdinal;
    }

    public @Nullable Field findChild(String childName) {
        return childrenByName.get(childName);
    }

    public @Nullable Field findChild(int childId) {
        return childrenById.get(childId);
    }

    /** Returns the number of leaf columns below this field. */
    public int getColumnCount() {
        return endColumn - firstColumn;
    }

    /** Throws {@link IllegalArgumentException} if the field is missing, or is inside a list or a map. */
    public Field getDescendant(int fieldId) {
        return streamUnrepeatedFields()
                .filter(field -> field.id == fieldId)
                .findAny()
                .orElseThrow(() ->
                        new IllegalArgumentException("Cannot find field id " + fieldId + " outside lists and maps"));
    }

    private Stream<Field> streamUnrepeatedFields() {
        return kind == FieldKind.STRUCT ? Stream.of(children).flatMap(Field::streamUnrepeatedFields) : Stream.of(this);
    }

    /** Returns the child with exactly this name, or else the only one that differs in letter case, or else null. */
    public @Nullable Field findChildIgnoringCase(String childName) throws InvalidValueException {
        Field child = childrenByName.get(childName);
        if (child != null) {
            return child;
        }
        List<Field> matches = childrenByLowerCaseName.getOrDefault(childName.toLowerCase(Locale.ROOT), List.of());
        if (matches.size() > 1) {
            throw new InvalidValueException(
                    DeadLetterReason.AMBIGUOUS_FIELD,
                    this,
                    InvalidValueException.quoteText(childName) + " differs only in letter case from both \""
                            + matches.get(0).name + "\" and \"" + matches.get(1).name + '"');
        }
        return matches.isEmpty() ? null : matches.get(0);
    }

    public Field getChild(String childName) throws InvalidValueException {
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
        throw new InvalidValueException(DeadLetterReason.UNKNOWN_FIELD, this, problem);
    }

    /** {@code expectedIndex} is a hint that saves the lookup when fields arrive in the order of the schema. */
    Field getChild(int childId, int expectedIndex) throws InvalidValueException {
        if (expectedIndex < children.length && children[expectedIndex].id == childId) {
            return children[expectedIndex];
        }
        Field child = childrenById.get(childId);
        if (child == null) {
            throw new InvalidValueException(
                    DeadLetterReason.UNKNOWN_FIELD, this, "the table has no field with id " + childId);
        }
        return child;
    }

    void checkNullAllowed() throws InvalidValueException {
        if (isRequired) {
            throw new InvalidValueException(this, "a required value is null or missing");
        }
    }

    public void checkRequiredChildren(@Nullable Object[] values) throws InvalidValueException {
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
