package io.epochsink.writer.record;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What decides the columns of a JSON document's keys.
 *
 * @param mappedColumns those that only their mapping fills
 * @param declaration null if the document has no schema
 */
public record JsonBinding(
        Target root,
        ColumnNames names,
        Set<Field> mappedColumns,
        @Nullable Declaration declaration) {
    /** What a JSON Schema says of one value. */
    public interface Declaration {
        /** Returns the declaration of a key of this object, or null if it has none. */
        default @Nullable Declaration findProperty(String name) {
            return null;
        }

        /** Like {@link #findProperty}, but also for a key that only a pattern or {@code additionalProperties} declares. */
        default @Nullable Declaration findMember(String name) {
            return null;
        }

        /** Returns the declaration of the elements of this array, or of the values of this map. */
        default @Nullable Declaration findItem() {
            return null;
        }

        default @Nullable TimeCount timeCount() {
            return null;
        }

        /** Returns whether {@link #timeCount} is only one alternative, so that a column of another type than a time ignores it. */
        default boolean hasAlternatives() {
            return false;
        }

        /** Returns whether the value is a decimal of Kafka Connect, whose converter writes it as Base64 by default. */
        default boolean isConnectDecimal() {
            return false;
        }
    }

    /** Returns the binding of records without a schema or mappings. */
    public static JsonBinding createPlain(Field root, ColumnNames names, JobSpec spec) {
        boolean ignoresUnknown = spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE;
        return new JsonBinding(Target.createRoot(root, List.of(), ignoresUnknown), names, Set.of(), null);
    }

    /** {@code hasKey} tells whether the object has another key, which then keeps the column and the mappings of its exact name. */
    public Target resolveKey(Target original, String name, Predicate<String> hasKey) throws InvalidValueException {
        Target object = original.adaptRoutes(name, hasKey);
        Field struct = object.findStruct();
        Field column = struct == null ? null : names.findKeyColumn(struct, name, object.routes());
        if (column != null
                && !column.name.equals(name)
                && column.name.equalsIgnoreCase(name)
                && hasKey.test(column.name)) {
            column = null;
        }
        return object.enterField(
                name,
                column == null || mappedColumns.contains(column) ? null : column,
                route -> route.startsWith(name));
    }
}
