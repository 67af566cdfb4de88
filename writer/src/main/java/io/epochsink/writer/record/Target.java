package io.epochsink.writer.record;

import com.google.common.collect.ImmutableList;
import io.epochsink.protocol.SourceFieldComments;
import io.epochsink.storage.DeadLetterReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one value of a record is written.
 *
 * @param path the value's field names in the record, separated by dots
 * @param name the last of those names
 * @param parent the struct that has, or would have, the value's column; null for a record or an item, and inside a value
 *     without a column
 * @param openStruct the innermost struct around the value that is being written; null if it is outside the value's item
 * @param column null if the table has none for the value as a whole
 * @param routes the job's mappings that lead to the value or into it
 * @param ignoresUnknown whether a part without a column is dropped, instead of making a bad record
 * @param failure null unless the value is mapped to a column that it cannot reach
 */
public record Target(
        String path,
        String name,
        @Nullable Field parent,
        @Nullable Field openStruct,
        @Nullable Field column,
        List<Route> routes,
        boolean ignoresUnknown,
        @Nullable InvalidValueException failure) {
    /** A mapped {@code column} of the struct {@code parent}, and the remaining field names that lead to its value. */
    public record Route(List<String> names, Field parent, Field column) {
        public boolean startsWith(String name) {
            return !names.isEmpty() && names.get(0).equals(name);
        }

        /** Returns this route with {@code name} in place of its first {@code count} names. */
        public Route replaceNames(int count, String name) {
            return new Route(
                    ImmutableList.<String>builder()
                            .add(name)
                            .addAll(names.subList(count, names.size()))
                            .build(),
                    parent,
                    column);
        }

        public Route dropFirstName() {
            return new Route(names.subList(1, names.size()), parent, column);
        }

        InvalidValueException createUnreachableFailure() {
            return new InvalidValueException(
                    column,
                    "the path of source.mapping.%s does not lead through the value that fills %s, or leads through another list or map; map that value too, or use a top-level column"
                            .formatted(column.getPath(), parent.getPath()));
        }
    }

    /** Returns how many of the first {@code names} the JSON key {@code key} spells, joined by dots and in any letter case; or 0. */
    public static int countNamesOfKey(List<String> names, String key) {
        int length = -1;
        for (int count = 1; count <= names.size(); count++) {
            length += names.get(count - 1).length() + 1;
            if (length == key.length()) {
                return String.join(".", names.subList(0, count)).equalsIgnoreCase(key) ? count : 0;
            }
        }
        return 0;
    }

    /**
     * Returns the rest of each route that continues in an object which the JSON key {@code key} flattens, as {@code "a.b"} does
     * the object {@code a}, unless {@code key} takes that route.
     */
    List<Route> listRoutesInFlattenedKey(String key) {
        List<Route> entered = new ArrayList<>();
        for (Route route : routes) {
            if (countNamesOfKey(route.names, key) > 0) {
                continue;
            }
            for (int index = key.indexOf('.'); index >= 0; index = key.indexOf('.', index + 1)) {
                int count = countNamesOfKey(route.names, key.substring(0, index));
                if (count > 0 && count < route.names.size()) {
                    entered.add(new Route(route.names.subList(count, route.names.size()), route.parent, route.column));
                }
            }
        }
        return entered;
    }

    /** Returns the name under which {@link #adaptRoutes} asks whether an object has a value below the nested keys {@code names}. */
    static String formatNestedKey(List<String> names) {
        return String.join("\0", names);
    }

    /** Returns this JSON object's target, in which each route that {@code key} takes starts with exactly {@code key}. */
    public Target adaptRoutes(String key, Predicate<String> hasKey) {
        if (routes.isEmpty()) {
            return this;
        }
        return withRoutes(routes.stream()
                .map(route -> {
                    int count = countNamesOfKey(route.names, key);
                    return count > 0 && takesRoute(key, route, count, hasKey) ? route.replaceNames(count, key) : route;
                })
                .toList());
    }

    /** {@code key} spells {@code count} names of {@code route}, which it leaves to their exact keys if the object has those. */
    private boolean takesRoute(String key, Route route, int count, Predicate<String> hasKey) {
        String spelling = String.join(".", route.names.subList(0, count));
        if (!spelling.equals(key)) {
            // A struct is added with all its keys, so only a top-level column shows by itself that its key is a
            // different one.
            boolean isTopLevelValue = column != null && column.isRoot() && count == route.names.size();
            if (routes.stream().anyMatch(other -> other.startsWith(key))
                    || (hasColumnOfKey(key) && (isTopLevelValue || hasColumnOfKey(spelling)))
                    || hasKey.test(spelling)) {
                return false;
            }
        }
        return count == 1 || !hasKey.test(formatNestedKey(route.names));
    }

    private boolean hasColumnOfKey(String key) {
        return column != null && Stream.of(column.children).anyMatch(child -> hasSourceName(child, key));
    }

    private static boolean hasSourceName(Field child, String key) {
        return SourceFieldComments.parseSourceName(child.comment)
                .orElse(child.name)
                .equals(key);
    }

    public static Target createRoot(@Nullable Field column, List<Route> routes, boolean ignoresUnknown) {
        return new Target("", "", null, null, column, routes, ignoresUnknown, null);
    }

    public Target withRoutes(List<Route> newRoutes) {
        return new Target(path, name, parent, openStruct, column, newRoutes, ignoresUnknown, failure);
    }

    /** Returns the target of the same value in the column {@code columnName} of {@code struct}. That column may be missing. */
    public Target withColumn(Field struct, String columnName, @Nullable Field newColumn) {
        return new Target(path, columnName, struct, struct, newColumn, routes, ignoresUnknown, failure);
    }

    /** Returns the column if it is a struct. */
    public @Nullable Field findStruct() {
        return column != null && column.kind == FieldKind.STRUCT ? column : null;
    }

    /** Returns the target of a field, which has {@code ownColumn} and the routes that {@code leadsToField} accepts. */
    public Target enterField(String fieldName, @Nullable Field ownColumn, Predicate<Route> leadsToField) {
        Field struct = findStruct();
        return new Target(
                path.isEmpty() ? fieldName : path + "." + fieldName,
                fieldName,
                struct,
                struct == null ? openStruct : struct,
                ownColumn,
                routes.isEmpty()
                        ? routes
                        : routes.stream()
                                .filter(leadsToField)
                                .map(Route::dropFirstName)
                                .toList(),
                ignoresUnknown,
                null);
    }

    /** Returns the target of an element of a list, or of a part of a map. Only mappings of columns inside it apply. */
    public Target enterItem(Field item) {
        List<Route> innerRoutes = routes.stream()
                .filter(route -> item.hasDescendant(route.column))
                .toList();
        return new Target(path, name, null, null, item, innerRoutes, ignoresUnknown, null);
    }

    /** Returns one target for each column that takes the value. No route of theirs ends at the value. */
    public List<Target> splitByColumn() {
        if (routes.isEmpty()) {
            return List.of(this);
        }
        List<Target> targets = new ArrayList<>();
        List<Route> remaining = routes.stream()
                .filter(route -> !route.names.isEmpty())
                .collect(Collectors.toCollection(ArrayList::new));
        for (Route mapping : routes) {
            if (mapping.names.isEmpty() && isOpen(mapping.parent)) {
                List<Route> innerRoutes = removeRoutes(remaining, route -> mapping.column.hasDescendant(route.column));
                targets.add(new Target(
                        path, name, mapping.parent, mapping.parent, mapping.column, innerRoutes, ignoresUnknown, null));
            } else if (mapping.names.isEmpty()) {
                targets.add(
                        new Target(path, name, null, null, null, List.of(), false, mapping.createUnreachableFailure()));
            }
        }
        if (column != null) {
            targets.add(withRoutes(removeRoutes(
                    remaining, route -> column.kind == FieldKind.STRUCT || column.hasDescendant(route.column))));
        }
        if (!remaining.isEmpty()) {
            // Another target saves the whole value, if there is one.
            targets.add(new Target(
                    path, name, parent, openStruct, null, remaining, ignoresUnknown || !targets.isEmpty(), null));
        }
        return targets;
    }

    /** A column can be written only while its struct is open. */
    private boolean isOpen(Field struct) {
        return struct.isRoot()
                || (openStruct != null && (struct.equals(openStruct) || struct.hasDescendant(openStruct)));
    }

    private static List<Route> removeRoutes(List<Route> routes, Predicate<Route> filter) {
        List<Route> removed = routes.stream().filter(filter).toList();
        routes.removeAll(removed);
        return removed;
    }

    /** Returns the failure for a list or map that has no column here, if a route of a nested column {@code leadsIntoItems}. */
    public @Nullable InvalidValueException findItemMappingFailure(Predicate<Route> leadsIntoItems) {
        for (Route route : routes) {
            if (!route.parent.isRoot() && leadsIntoItems.test(route)) {
                return route.createUnreachableFailure();
            }
        }
        return null;
    }

    /** Returns the failure for a value without a column. {@code remedy} tells how it can get one. */
    public InvalidValueException createUnknownFieldFailure(Optional<String> remedy) {
        if (failure != null) {
            return failure;
        }
        return new InvalidValueException(
                DeadLetterReason.UNKNOWN_FIELD,
                (parent == null ? "record" : parent.describeField()) + ": the table has no field "
                        + InvalidValueException.quoteText(parent == null ? path : name) + "; "
                        + remedy.orElse("add the column, or set on_unknown_field in the job"));
    }

    /**
     * Returns the failure for a null in the field {@code fieldName}, if that marks a delete in change data capture, and the
     * mappings would turn it into a row of nulls.
     */
    public @Nullable InvalidValueException findDeleteEventFailure(String fieldName) {
        return fieldName.equals("after")
                        && routes.stream().anyMatch(route -> route.startsWith("after") && route.names.size() > 1)
                        && routes.stream().noneMatch(route -> route.startsWith("before"))
                ? new InvalidValueException(
                        DeadLetterReason.DELETE_EVENT,
                        "the field \"after\" is null, as in a delete event; to save such events, also map a field of \"before\"")
                : null;
    }
}
