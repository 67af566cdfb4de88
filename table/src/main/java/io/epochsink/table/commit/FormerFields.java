package io.epochsink.table.commit;

import static io.epochsink.table.metadata.ColumnHistory.ROOT_ID;

import io.epochsink.protocol.ReplacedFieldNames;
import io.epochsink.protocol.SourceFieldComments;
import io.epochsink.protocol.v1.FormerField;
import io.epochsink.table.metadata.ColumnHistory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/** Finds the field names that a table once had, so that writers follow a rename and never add a dropped name again. */
public final class FormerFields {
    private static final int PARTITION_FIELD_ID = -1;

    private FormerFields() {}

    /** The result is sorted, so that a layout does not change when another client removes a schema. */
    public static List<FormerField> listFields(TableMetadata metadata, ColumnHistory history) {
        List<FormerField> unusedNames = listUnusedNames(metadata, history);
        Set<FormerField> listedNames = new HashSet<>(unusedNames);
        ColumnHistory.listNames(metadata.schema()).forEach(entry -> listedNames.add(createField(entry)));
        return Stream.concat(unusedNames.stream(), listReplacedFields(history.names(), listedNames).stream())
                .toList();
    }

    private static List<FormerField> listUnusedNames(TableMetadata metadata, ColumnHistory history) {
        Map<FormerField, Integer> idsByName =
                new TreeMap<>(Comparator.comparingInt(FormerField::getParentId).thenComparing(FormerField::getName));
        history.names().forEach(entry -> idsByName.put(createName(entry.parentId(), entry.name()), entry.fieldId()));
        history.sourceNames().forEach(entry -> idsByName.put(createSourceName(entry), entry.fieldId()));
        // No new column can have the name of a field of any spec. A layout has the default spec itself.
        metadata.specs().stream()
                .filter(spec -> spec.specId() != metadata.defaultSpecId())
                .flatMap(spec -> spec.fields().stream())
                .forEach(field -> idsByName.putIfAbsent(createName(ROOT_ID, field.name()), PARTITION_FIELD_ID));
        ColumnHistory.listNames(metadata.schema())
                .forEach(entry -> idsByName.remove(createName(entry.parentId(), entry.name())));
        ColumnHistory.listSourceNames(metadata.schema()).forEach(entry -> idsByName.remove(createSourceName(entry)));
        return idsByName.entrySet().stream()
                .map(entry ->
                        entry.getKey().toBuilder().setFieldId(entry.getValue()).build())
                .toList();
    }

    /**
     * Returns the fields whose name a later field took, sorted by id and name. {@code listedNames} lacks a name that another field
     * has taken in another letter case.
     */
    private static List<FormerField> listReplacedFields(List<ColumnHistory.Name> names, Set<FormerField> listedNames) {
        Map<ColumnHistory.Name, Integer> lastIds = new HashMap<>();
        names.forEach(entry -> lastIds.put(removeFieldId(entry), entry.fieldId()));
        return names.stream()
                .filter(entry -> lastIds.getOrDefault(removeFieldId(entry), entry.fieldId()) != entry.fieldId()
                        || !listedNames.contains(createField(entry)))
                .map(entry -> FormerField.newBuilder()
                        .setParentId(entry.parentId())
                        .setName(ReplacedFieldNames.formatName(entry.fieldId(), entry.name()))
                        .setFieldId(entry.fieldId())
                        .build())
                .distinct()
                .sorted(Comparator.comparingInt(FormerField::getFieldId).thenComparing(FormerField::getName))
                .toList();
    }

    private static ColumnHistory.Name removeFieldId(ColumnHistory.Name entry) {
        return new ColumnHistory.Name(entry.parentId(), entry.name(), 0);
    }

    private static FormerField createField(ColumnHistory.Name entry) {
        return createName(entry.parentId(), entry.name()).toBuilder()
                .setFieldId(entry.fieldId())
                .build();
    }

    private static FormerField createName(int parentId, String name) {
        return FormerField.newBuilder()
                .setParentId(parentId)
                .setName(name.toLowerCase(Locale.ROOT))
                .build();
    }

    /** A source name keeps its letter case. Writers of release 0.3.0 look up only lower-case names, and so ignore it. */
    private static FormerField createSourceName(ColumnHistory.Name entry) {
        return FormerField.newBuilder()
                .setParentId(entry.parentId())
                .setName(SourceFieldComments.formatComment(entry.name()))
                .build();
    }
}
