package io.epochsink.parquet;

import org.jspecify.annotations.Nullable;

/** Splits the values of one field into the columns below it, with repetition and definition levels. */
final class FieldShredder {
    enum Shape {
        PRIMITIVE,
        STRUCT,
        /** A list or a map. Its only child is the element, or the struct of key and value. */
        REPEATED
    }

    private final Shape shape;
    private final FieldShredder[] children;
    private final int firstColumn;
    private final int endColumn;
    private final int definitionLevel;
    private final int childRepetitionLevel;

    /** {@code definitionLevel} is that of a value that is present, or of a list or map that is empty. */
    FieldShredder(
            Shape shape,
            FieldShredder[] children,
            int firstColumn,
            int endColumn,
            int definitionLevel,
            int childRepetitionLevel) {
        this.shape = shape;
        this.children = children;
        this.firstColumn = firstColumn;
        this.endColumn = endColumn;
        this.definitionLevel = definitionLevel;
        this.childRepetitionLevel = childRepetitionLevel;
    }

    void shredValue(@Nullable Object value, int repetitionLevel, ColumnWriter[] columns) {
        if (value == null) {
            writeNulls(repetitionLevel, definitionLevel - 1, columns);
        } else if (shape == Shape.PRIMITIVE) {
            columns[firstColumn].writeValue(repetitionLevel, value);
        } else if (shape == Shape.STRUCT) {
            Object[] fields = (Object[]) value;
            for (int index = 0; index < children.length; index++) {
                children[index].shredValue(fields[index], repetitionLevel, columns);
            }
        } else {
            Object[] elements = (Object[]) value;
            if (elements.length == 0) {
                writeNulls(repetitionLevel, definitionLevel, columns);
            }
            for (int index = 0; index < elements.length; index++) {
                children[0].shredValue(elements[index], index == 0 ? repetitionLevel : childRepetitionLevel, columns);
            }
        }
    }

    private void writeNulls(int repetitionLevel, int nullDefinitionLevel, ColumnWriter[] columns) {
        for (int index = firstColumn; index < endColumn; index++) {
            columns[index].writeLevels(repetitionLevel, nullDefinitionLevel);
        }
    }
}
