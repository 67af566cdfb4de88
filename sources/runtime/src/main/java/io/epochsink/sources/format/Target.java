package io.epochsink.sources.format;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where one value of a record is written.
 *
 * @param path the value's field names in the record, separated by dots
 * @param column null if the table has none for the value as a whole
 * @param routes the job's mappings that lead into the value
 * @param ignoresUnknown whether a part without a column is dropped, instead of making a bad record
 */
record Target(
        String path, @Nullable Field column, List<Route> routes, ColumnNames columnNames, boolean ignoresUnknown) {
    /** A top-level column, and the remaining field names that lead to its value. */
    record Route(List<String> names, Field column) {}

    static Target createRoot(Field root, List<ColumnMapping> mappings, TableLayout layout, boolean ignoresUnknown)
            throws InvalidValueException {
        List<Route> routes = new ArrayList<>();
        Set<Field> mappedColumns = new HashSet<>();
        for (ColumnMapping mapping : mappings) {
            Field column = root.getChild(mapping.column());
            mappedColumns.add(column);
            if (mapping.origin() == ColumnMapping.Origin.VALUE) {
                routes.add(new Route(mapping.path(), column));
            }
        }
        return new Target(
                "", root, routes, new ColumnNames(mappedColumns, layout.getFormerFieldsList()), ignoresUnknown);
    }

    /** Returns the column that must be opened around the value's fields, or null at the root and without a column. */
    @Nullable
    Field getEnclosingStruct() {
        return path.isEmpty() ? null : column;
    }

    boolean hasKind(FieldKind kind) {
        return column != null && column.kind == kind;
    }

    /** Returns the target of a part of this value that no mapping can name, such as the element of a list. */
    Target withColumn(@Nullable Field part) {
        return new Target(path, part, List.of(), columnNames, ignoresUnknown);
    }

    /** Returns one or more targets for a field of this value: its mapped columns, and the column of its name or alias. */
    List<Target> resolveField(String name, Collection<String> aliases) throws InvalidValueException {
        String fieldPath = path.isEmpty() ? name : path + "." + name;
        List<Target> targets = new ArrayList<>();
        List<Route> innerRoutes = new ArrayList<>();
        for (Route route : routes) {
            if (!route.names.get(0).equals(name) && !aliases.contains(route.names.get(0))) {
                continue;
            }
            if (route.names.size() == 1) {
                targets.add(new Target(fieldPath, route.column, List.of(), columnNames, ignoresUnknown));
            } else {
                innerRoutes.add(new Route(route.names.subList(1, route.names.size()), route.column));
            }
        }
        Field named = column == null ? null : columnNames.findColumn(column, name, aliases);
        if (named != null) {
            targets.add(new Target(
                    fieldPath,
                    named,
                    named.kind == FieldKind.STRUCT ? innerRoutes : List.of(),
                    columnNames,
                    ignoresUnknown));
        }
        if (targets.isEmpty() || (!innerRoutes.isEmpty() && (named == null || named.kind != FieldKind.STRUCT))) {
            // Another target saves the whole value, if there is one.
            targets.add(new Target(fieldPath, null, innerRoutes, columnNames, ignoresUnknown || !targets.isEmpty()));
        }
        return targets;
    }

    /** Call it for a value other than null that has no column. */
    void checkDroppable() throws InvalidValueException {
        if (!ignoresUnknown) {
            throw new InvalidValueException(
                    DeadLetterReason.UNKNOWN_FIELD,
                    "record: the table has no field " + InvalidValueException.quoteText(path)
                            + "; add the column, or set on_unknown_field in the job");
        }
    }
}
