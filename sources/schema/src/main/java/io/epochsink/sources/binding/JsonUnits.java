package io.epochsink.sources.binding;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.SetMultimap;
import io.epochsink.sources.schema.JsonTypes;
import io.epochsink.sources.schema.SchemaHistory;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JsonBinding;
import io.epochsink.writer.record.JsonDecoder;
import io.epochsink.writer.record.Target;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the counts of time in one integer column to one unit, for the records of one JSON Schema. The unit of a field's first
 * record is stored with the job's field identities. Earlier rows can have the unit of any version of the subject.
 */
public final class JsonUnits {
    /** Under this name, the stored identities list the paths of the JSON values that are counts of time. */
    private static final String STRUCT_NAME = "#json";

    private final JsonBinding initialBinding;
    private final Collection<FieldIdentity> stored;
    private final ColumnFacts columns;
    private final List<FieldIdentity> identities = new ArrayList<>();
    private final Set<Field> excludedColumns;
    private final Map<List<String>, InvalidValueException> failuresByPath = new LinkedHashMap<>();
    private final SetMultimap<Field, String> declaredUnits = HashMultimap.create();
    private final SchemaHistory history;
    private @Nullable List<JsonUnits> versions;

    JsonUnits(
            JsonBinding binding,
            SourceType declaredType,
            Collection<FieldIdentity> storedOfTopic,
            ColumnFacts columns,
            SchemaHistory history) {
        this.history = history;
        this.columns = columns;
        initialBinding = binding;
        stored = storedOfTopic;
        excludedColumns = new HashSet<>(binding.mappedColumns());
        visitValue(declaredType, binding.root(), List.of(), false);
    }

    public JsonBinding createBinding() {
        return new JsonBinding(
                initialBinding.root(), initialBinding.names(), excludedColumns, initialBinding.declaration());
    }

    /** Throws if the JSON text has a value whose unit differs from that of its column. */
    public void checkRecord(byte[] bytes, int start, int length) throws InvalidValueException {
        if (failuresByPath.isEmpty()) {
            return;
        }
        int prefixLength = JsonDecoder.measurePrefix(bytes, start, length);
        SourceType type = JsonTypes.inferType(bytes, start + prefixLength, length - prefixLength)
                .orElse(null);
        for (Map.Entry<List<String>, InvalidValueException> failure : failuresByPath.entrySet()) {
            if (type == null || hasValue(type, failure.getKey())) {
                throw failure.getValue();
            }
        }
    }

    List<FieldIdentity> getIdentities() {
        return identities;
    }

    private static boolean hasValue(@Nullable SourceType type, List<String> path) {
        if (type == null || path.isEmpty()) {
            return type != null;
        }
        return type instanceof SourceType.ListOf list
                ? hasValue(list.element(), path)
                : type instanceof SourceType.Struct object
                        && hasValue(object.findProperty(path.get(0)), path.subList(1, path.size()));
    }

    /** {@code path} has the keys that lead to the value, up to the first map. */
    private void visitValue(SourceType type, Target target, List<String> path, boolean isInMap) {
        List<Target> parts = target.splitByColumn();
        for (Target part : parts) {
            Field column = part.column();
            FieldKind kind = column == null ? null : column.kind;
            if (type instanceof SourceType.Struct object) {
                object.getFields().forEach(field -> visitField(object, field, part, path, isInMap));
            } else if (column != null && kind == FieldKind.LIST && type instanceof SourceType.ListOf list) {
                visitValue(list.element(), part.enterItem(column.children[0]), path, isInMap);
            } else if (column != null && kind == FieldKind.MAP && type instanceof SourceType.MapOf map) {
                visitValue(map.value(), part.enterItem(column.children[0].children[1]), path, true);
            } else if (column != null
                    && type.timeCount() != null
                    && (kind == FieldKind.INT || kind == FieldKind.LONG)) {
                addCount(
                        new FieldIdentity(STRUCT_NAME, new SourceType.Member(part.path(), type), column.getPath()),
                        type,
                        column,
                        path,
                        parts.size() > 1);
            }
        }
    }

    private void visitField(
            SourceType.Struct parent, SourceType.Member field, Target object, List<String> path, boolean isInMap) {
        try {
            visitValue(
                    field.type(),
                    initialBinding.resolveKey(object, field.name(), name -> parent.findProperty(name) != null),
                    isInMap
                            ? path
                            : ImmutableList.<String>builder()
                                    .addAll(path)
                                    .add(field.name())
                                    .build(),
                    isInMap);
        } catch (InvalidValueException ambiguity) {
            // The decoder throws it for each record that has the key.
        }
    }

    /** A mapping settles the conflict in a field's own column, which the field then does not fill. */
    private void addCount(FieldIdentity count, SourceType type, Field column, List<String> path, boolean isMapped) {
        declaredUnits.put(column, count.meaning());
        Optional<String> storedUnit = columns.findUnit(column)
                .or(() -> stored.stream()
                        .filter(identity -> identity.structName().equals(STRUCT_NAME))
                        .filter(identity -> identity.name().equals(count.name())
                                || column.getPath().equals(identity.column()))
                        .map(FieldIdentity::meaning)
                        .findFirst());
        String firstUnit = storedUnit.orElse(count.meaning());
        boolean isUnknown = storedUnit.isEmpty() && mayHaveOtherUnit(column, count.meaning());
        if (firstUnit.equals(count.meaning()) && !isUnknown) {
            identities.add(count);
            columns.createUnitEntry(column, type).ifPresent(identities::add);
        } else if (isMapped && !initialBinding.mappedColumns().contains(column)) {
            excludedColumns.add(column);
        } else if (isUnknown) {
            failuresByPath.put(
                    path,
                    new InvalidValueException(
                            DeadLetterReason.AMBIGUOUS_FIELD,
                            "in the JSON Schema, field %s has different units in the versions of its subject, and the table has rows of unknown versions; if column %s holds only counts of %s, confirm that with an entry of source.mapping for that column, and otherwise give the field another column"
                                    .formatted(count.name(), column.getPath(), count.meaning())));
        } else {
            failuresByPath.put(path, KnownFields.createUnitFailure("the JSON Schema", count, column, firstUnit));
        }
    }

    /** A mapping of {@code column}, or of the list or map that contains it, confirms {@code unit} for its earlier rows. */
    private boolean mayHaveOtherUnit(Field column, String unit) {
        if (!columns.mayHaveEarlierValues(column)
                || initialBinding.mappedColumns().stream()
                        .anyMatch(mapped ->
                                mapped.equals(column) || (column.isInListOrMap() && mapped.hasDescendant(column)))) {
            return false;
        }
        if (versions == null) {
            versions = history.versions().stream()
                    .flatMap(List::stream)
                    .map(type -> new JsonUnits(initialBinding, type, stored, columns, SchemaHistory.UNKNOWN))
                    .toList();
        }
        return versions.stream()
                .flatMap(version -> version.declaredUnits.get(column).stream())
                .anyMatch(other -> !other.equals(unit));
    }
}
