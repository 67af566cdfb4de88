package io.epochsink.table.commit;

import io.epochsink.protocol.v1.FormerField;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Finds the field names that a table once had, so that writers follow a rename and never add a dropped name again. */
public final class FormerFields {
    private static final int ROOT_ID = -1;
    private static final int PARTITION_FIELD_ID = -1;

    private FormerFields() {}

    public static List<FormerField> listFields(TableMetadata metadata) {
        Map<FormerField, Integer> idsByName = new LinkedHashMap<>();
        metadata.schemas().stream()
                .sorted(Comparator.comparingInt(Schema::schemaId))
                .forEach(schema -> visitFields(ROOT_ID, schema.asStruct(), idsByName::put));
        // No new column can have the name of a field of any spec. A layout has the default spec itself.
        metadata.specs().stream()
                .filter(spec -> spec.specId() != metadata.defaultSpecId())
                .flatMap(spec -> spec.fields().stream())
                .forEach(field -> idsByName.putIfAbsent(createName(ROOT_ID, field.name()), PARTITION_FIELD_ID));
        visitFields(ROOT_ID, metadata.schema().asStruct(), (name, id) -> idsByName.remove(name));
        return idsByName.entrySet().stream()
                .map(entry ->
                        entry.getKey().toBuilder().setFieldId(entry.getValue()).build())
                .toList();
    }

    private static FormerField createName(int parentId, String name) {
        return FormerField.newBuilder()
                .setParentId(parentId)
                .setName(name.toLowerCase(Locale.ROOT))
                .build();
    }

    private static void visitFields(int parentId, Type parent, BiConsumer<FormerField, Integer> visitor) {
        if (parent.isNestedType()) {
            for (Types.NestedField field : parent.asNestedType().fields()) {
                visitor.accept(createName(parentId, field.name()), field.fieldId());
                visitFields(field.fieldId(), field.type(), visitor);
            }
        }
    }
}
