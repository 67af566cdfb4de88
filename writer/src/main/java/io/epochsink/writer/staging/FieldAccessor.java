package io.epochsink.writer.staging;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one field, at the top level or inside structs, from a decoded row. */
final class FieldAccessor {
    private final Field[] path;

    /** Throws {@link IllegalArgumentException} if the field is missing, or is inside a list or a map. */
    FieldAccessor(Field root, int fieldId) {
        List<Field> found = new ArrayList<>();
        if (!findPath(root, fieldId, found)) {
            throw new IllegalArgumentException("Cannot find field id " + fieldId + " outside lists and maps");
        }
        path = found.toArray(Field[]::new);
    }

    private static boolean findPath(Field struct, int fieldId, List<Field> found) {
        for (Field child : struct.children) {
            if (child.id == fieldId || (child.kind == FieldKind.STRUCT && findPath(child, fieldId, found))) {
                found.add(0, child);
                return true;
            }
        }
        return false;
    }

    Field getField() {
        return path[path.length - 1];
    }

    @Nullable
    Object getValue(@Nullable Object[] row) {
        Object value = row;
        for (int depth = 0; depth < path.length && value != null; depth++) {
            value = ((Object[]) value)[path[depth].index];
        }
        return value;
    }
}
