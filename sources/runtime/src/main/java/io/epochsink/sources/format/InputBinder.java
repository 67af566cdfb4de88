package io.epochsink.sources.format;

import io.epochsink.sources.binding.Binding;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InputPath;
import io.epochsink.writer.record.InputValues;
import io.epochsink.writer.record.InputValues.Marker;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowBuilder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Binds the paths that a job's expressions read to the columns of a private row, so that the table's Avro and Protobuf readers also
 * read them. A path selects fields by their exact names.
 */
final class InputBinder {
    /**
     * One position in the schema at which {@code path} can occur. A union has one for each branch.
     *
     * @param scalar null for a record or message, whose column shows its presence
     */
    private record Slot(InputPath path, @Nullable Scalar scalar) {}

    /** A first pass finds the slots, and binds them to this column. */
    private static final Field PLACEHOLDER = Field.createRoot(new Schema());

    private static final Binding SKIPPED = new Binding.NoColumn("", null);

    private final List<Slot> slots = new ArrayList<>();
    private final Set<InputPath> declaredPaths = new LinkedHashSet<>();
    private final RowBuilder row;
    private final Binding binding;
    private Field[] columns = {};

    InputBinder(SourceType type, InputPath root, RowBuilder tableRow) {
        var unused = bindValue(type, root);
        List<NestedField> fields = new ArrayList<>();
        for (Slot slot : slots) {
            fields.add(NestedField.optional(
                    fields.size() + 1, slot.path().name + "#" + fields.size(), selectColumnType(slot.scalar())));
        }
        // A row needs a column, also if the schema has no input.
        fields.add(NestedField.optional(fields.size() + 1, "unused", Types.BooleanType.get()));
        row = tableRow.createTrialBuilder(new Schema(fields));
        columns = row.getRoot().children;
        slots.clear();
        binding = bindValue(type, root);
    }

    RowBuilder getRow() {
        return row;
    }

    Binding getBinding() {
        return binding;
    }

    /** Is called after a reader has filled the row. A path that the schema lacks stays missing. */
    void copyValues(InputValues values) {
        for (InputPath path : declaredPaths) {
            values.setValue(path.getInputIndex(), Marker.NULL);
        }
        for (int index = 0; index < slots.size(); index++) {
            Object value = InputValues.readColumn(row, columns[index]);
            Slot slot = slots.get(index);
            if (value != Marker.NULL) {
                values.setValue(slot.path().getInputIndex(), convertValue(value, slot.scalar()));
            }
        }
    }

    private Binding bindValue(SourceType type, InputPath path) {
        boolean isInput = path.getInputIndex() != InputPath.NO_INPUT;
        if (isInput) {
            declaredPaths.add(path);
        }
        if (type instanceof SourceType.Union union) {
            return new Binding.Branches(
                    union.members().getFields().stream()
                            .map(member -> bindValue(member.type(), path))
                            .toList(),
                    null);
        }
        if (type instanceof SourceType.Struct struct) {
            Binding fields = new Binding.Fields(struct.getFields().stream()
                    .map(field -> {
                        InputPath child = path.findChild(field.name());
                        return child == null ? SKIPPED : bindValue(field.type(), child);
                    })
                    .toList());
            return isInput ? new Binding.Copies(List.of(addSlot(type, path, struct.findScalarForm()), fields)) : fields;
        }
        if (type instanceof Scalar scalar) {
            return isInput ? addSlot(type, path, scalar) : SKIPPED;
        }
        return new Binding.NoColumn(
                path.name,
                new InvalidValueException(
                        DeadLetterReason.EXPRESSION_ERROR, "an expression cannot read the list or map " + path.name));
    }

    private Binding addSlot(SourceType type, InputPath path, @Nullable Scalar scalar) {
        slots.add(new Slot(path, scalar));
        return new Binding.Column(path.name, type, columns.length == 0 ? PLACEHOLDER : columns[slots.size() - 1]);
    }

    private static Type selectColumnType(@Nullable Scalar scalar) {
        return scalar == null ? Types.BooleanType.get() : scalar.columnType();
    }

    private static Object convertValue(Object value, @Nullable Scalar scalar) {
        if (scalar == null) {
            return Marker.OPAQUE;
        }
        return scalar.textOrigin() == Scalar.TextOrigin.DECIMAL_DIGITS && value instanceof String digits
                ? new BigDecimal(digits)
                : value;
    }
}
