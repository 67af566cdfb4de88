package io.epochsink.sources.format;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.FormerField;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Finds the column that a field of a record fills when no mapping says otherwise. */
final class ColumnNames {
    private final Set<Field> mappedColumns;
    private final Map<List<Object>, Integer> formerIds = new HashMap<>();

    ColumnNames(Set<Field> mappedColumns, List<FormerField> formerFields) {
        this.mappedColumns = mappedColumns;
        formerFields.forEach(field -> formerIds.put(List.of(field.getParentId(), field.getName()), field.getFieldId()));
    }

    boolean isMapped(Field column) {
        return mappedColumns.contains(column);
    }

    /** An alias that is a column's comment, which is how a Protobuf field's number is kept, precedes all names. */
    @Nullable
    Field findColumn(Field struct, String name, Collection<String> aliases) throws InvalidValueException {
        if (struct.kind != FieldKind.STRUCT) {
            return null;
        }
        List<Types.NestedField> fields = struct.type.asStructType().fields();
        for (int index = 0; !aliases.isEmpty() && index < fields.size(); index++) {
            String comment = fields.get(index).doc();
            if (comment != null
                    && comment.startsWith(ProtobufSchema.COMMENT_PREFIX)
                    && aliases.contains(comment)
                    && !isMapped(struct.children[index])) {
                return struct.children[index];
            }
        }
        for (String candidate : Iterables.concat(List.of(name), aliases)) {
            Field child = struct.findChildIgnoringCase(candidate);
            child = child != null ? child : findRenamedChild(struct, candidate);
            if (child != null && !isMapped(child)) {
                return child;
            }
        }
        return null;
    }

    /** Returns whether {@code struct} has never had a field of this name, and can get one. */
    boolean isAvailable(Field struct, String name) throws InvalidValueException {
        return !name.isBlank()
                && !name.contains(".")
                && !MetadataColumns.isMetadataColumn(name.toLowerCase(Locale.ROOT))
                && struct.findChildIgnoringCase(name) == null
                && findFormerId(struct, name) == null;
    }

    private @Nullable Field findRenamedChild(Field struct, String formerName) {
        Integer id = findFormerId(struct, formerName);
        return id == null
                ? null
                : Stream.of(struct.children)
                        .filter(child -> child.id == id)
                        .findAny()
                        .orElse(null);
    }

    private @Nullable Integer findFormerId(Field struct, String name) {
        return formerIds.get(List.<Object>of(struct.id, name.toLowerCase(Locale.ROOT)));
    }
}
