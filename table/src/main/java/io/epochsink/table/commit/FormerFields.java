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

    private FormerFields() {}

    public static List<FormerField> listFields(TableMetadata metadata) {
        Map<FormerField, Integer> idsByName = new LinkedHashMap<>();
        metadata.schemas().stream()
                .sorted(Comparator.comparingInt(Schema::schemaId))
                .forEach(schema -> visitFields(ROOT_ID, schema.asStruct(), idsByName::put));
        visitFields(ROOT_ID, metadata.schema().asStruct(), (name, id) -> idsByName.remove(name));
        return idsByName.entrySet().stream()
                .map(entry ->
                        entry.getKey().toBuilder().setFieldId(entry.getValue()).build())
                .toList();
    }

    private static void visitFields(int parentId, Type parent, BiConsumer<FormerField, Integer> visitor) {
        if (parent.isNestedType()) {
            for (Types.NestedField field : parent.asNestedType().fields()) {
                visitor.accept(
                        FormerField.newBuilder()
                                .setParentId(parentId)
                                .setName(field.name().toLowerCase(Locale.ROOT))
                                .build(),
                        field.fieldId());
                visitFields(field.fieldId(), field.type(), visitor);
            }
        }
    }
}
