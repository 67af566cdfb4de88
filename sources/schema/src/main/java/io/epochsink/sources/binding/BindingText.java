package io.epochsink.sources.binding;

import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;

/** Prints a binding, with a line for each value that has no parts of its own. */
final class BindingText {
    private final RecordBinding binding;
    private final Schema currentSchema;

    private BindingText(RecordBinding binding, Schema currentSchema) {
        this.binding = binding;
        this.currentSchema = currentSchema;
    }

    /** A column that {@code currentSchema} lacks is marked as new. */
    static List<String> listLines(RecordBinding binding, Schema currentSchema) {
        return new BindingText(binding, currentSchema)
                .streamLines(binding.getRoot())
                .distinct()
                .toList();
    }

    static String formatLine(String origin, String outcome) {
        return "  " + origin + " -> " + outcome;
    }

    static String describeColumn(Field column) {
        return column.getPath() + (column.type.isPrimitiveType() ? " (" + column.type + ")" : "");
    }

    private Stream<String> streamLines(Binding part) {
        if (part instanceof Binding.Column whole) {
            boolean isNew = currentSchema.findField(whole.column().id) == null;
            return Stream.of(formatValue(whole.path(), (isNew ? "new column " : "") + describeColumn(whole.column())));
        }
        if (part instanceof Binding.NoColumn none) {
            InvalidValueException failure = none.failure();
            return Stream.of(formatValue(
                    none.path(),
                    failure == null
                            ? "dropped"
                            : "bad record: " + binding.explainFailure(failure).getReason()));
        }
        return listParts(part).stream().flatMap(this::streamLines);
    }

    private static List<Binding> listParts(Binding binding) {
        if (binding instanceof Binding.Fields struct) {
            return struct.fields();
        }
        if (binding instanceof Binding.Branches union) {
            return union.members();
        }
        if (binding instanceof Binding.Copies copies) {
            return copies.bindings();
        }
        if (binding instanceof Binding.Items items) {
            return List.of(items.item());
        }
        return List.of(
                binding instanceof Binding.InStruct nested ? nested.content() : ((Binding.NotNull) binding).value());
    }

    private static String formatValue(String path, String outcome) {
        return formatLine(path.isEmpty() ? "value" : "value." + path, outcome);
    }
}
