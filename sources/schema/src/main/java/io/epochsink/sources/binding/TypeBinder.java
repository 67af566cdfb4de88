package io.epochsink.sources.binding;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.epochsink.sources.schema.JsonTypes;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.sources.schema.SourceType.Union;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.Target;
import io.epochsink.writer.record.Target.Route;
import io.epochsink.writer.record.ValueConverter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one source type. The recursion follows columns and mappings, so it ends for a recursive type too. A type that does
 * not fit its column, or is ambiguous, refuses only the records that have a value of it.
 */
final class TypeBinder {
    private static final Map<String, String> OTHER_WIDTHS =
            Map.of("as_int", "as_long", "as_long", "as_int", "as_float", "as_double", "as_double", "as_float");

    final SchemaEdit edit;
    final Set<FieldIdentity> identities = new LinkedHashSet<>();
    /** Of the records of a union that would fill the column of another. */
    final List<InvalidValueException> sharingFailures = new ArrayList<>();

    private final TableColumns table;
    private final TopicFields topic;
    private final Set<Field> mappedColumns;
    private final boolean addsColumns;
    private final List<Struct> enclosingStructs = new ArrayList<>();
    private final SetMultimap<Integer, SourceType> secondaryOwnersByStructId = HashMultimap.create();
    /** Of the values so far, those that make a bad record unless a value around them gets a column. */
    private int unplacedCount;

    private boolean hasInexactName;
    /** The Protobuf messages that other versions have in the position of the value that is being bound. */
    private List<String> replacedMessages = List.of();
    /** Of the field that is being bound. */
    private Supplier<KnownFields.TypeHistory> fieldHistory = () -> new KnownFields.TypeHistory(false, false);

    /** Of the field that is being bound. */
    private SiblingColumns siblings;

    TypeBinder(TableColumns table, TopicFields topic, Set<Field> mappedColumns, boolean addsColumns) {
        this.table = table;
        this.topic = topic;
        this.mappedColumns = mappedColumns;
        this.addsColumns = addsColumns;
        edit = new SchemaEdit(table, topic.topic);
        siblings = new SiblingColumns(table.names, topic.columns, mappedColumns, enclosingStructs, List.of(), Set.of());
    }

    /** Returns whether a field has no column of exactly its name, so that a new column could change the binding. */
    boolean hasInexactName() {
        return hasInexactName;
    }

    Binding bindValue(SourceType type, Target target) {
        List<Binding> bindings = new ArrayList<>();
        for (Target part : splitByColumn(type, target)) {
            try {
                bindings.add(
                        type instanceof Union union
                                ? bindUnion(union, part, target.routes())
                                : bindOneColumn(type, part));
            } catch (InvalidValueException ambiguity) {
                hasInexactName = true;
                bindings.add(new Binding.NoColumn(part.path(), ambiguity));
            }
        }
        return bindings.size() == 1 ? bindings.get(0) : new Binding.Copies(bindings);
    }

    /** Like {@link Target#splitByColumn}, but a route into a column {@code COLUMN_as_TYPE} stays with the target of {@code COLUMN}. */
    private List<Target> splitByColumn(SourceType type, Target target) {
        List<Target> parts = target.splitByColumn();
        if (!(type instanceof Union union) || target.routes().isEmpty()) {
            return parts;
        }
        ListMultimap<Field, Route> routesByColumn = ArrayListMultimap.create();
        List<Route> otherRoutes = new ArrayList<>(target.routes());
        for (Target part : parts) {
            Field column = part.column();
            if (column == null || column.kind == FieldKind.STRUCT) {
                continue;
            }
            try {
                Collection<Field> siblingColumns = matchSiblings(topic.getKnownFields(union.members()), part, column)
                        .values();
                otherRoutes.stream()
                        .filter(route -> !route.names().isEmpty()
                                && siblingColumns.stream().anyMatch(sibling -> sibling.hasDescendant(route.column())))
                        .forEach(route -> routesByColumn.put(column, route));
                otherRoutes.removeAll(routesByColumn.get(column));
            } catch (InvalidValueException ambiguity) {
                // bindUnion throws it again.
            }
        }
        return target.withRoutes(otherRoutes).splitByColumn().stream()
                .map(part -> part.withRoutes(
                        Stream.concat(part.routes().stream(), routesByColumn.get(part.column()).stream())
                                .toList()))
                .toList();
    }

    private static boolean hasField(SourceType type, Route route, boolean entersItems) {
        return RouteMatcher.findField(type, route.names(), entersItems).isPresent();
    }

    private Binding bindOneColumn(SourceType type, Target target) throws InvalidValueException {
        Field column = target.column();
        if (type instanceof Struct struct
                && (column == null ? !target.routes().isEmpty() : column.kind == FieldKind.STRUCT)) {
            return wrapInStruct(column, bindFields(struct, target));
        }
        if (column == null) {
            hasInexactName = true;
            InvalidValueException mappingFailure = type.findItemType().isPresent()
                    ? target.findItemMappingFailure(route -> hasField(type, route, /* entersItems= */ true))
                    : null;
            if (mappingFailure != null) {
                return new Binding.NoColumn(target.path(), mappingFailure);
            }
            unplacedCount += target.ignoresUnknown() ? 0 : 1;
            return new Binding.NoColumn(
                    target.path(), target.ignoresUnknown() ? null : target.createUnknownFieldFailure(Optional.empty()));
        }
        if (type instanceof SourceType.ListOf list && (column.kind == FieldKind.LIST || column.kind == FieldKind.MAP)) {
            // Kafka Connect writes a map with other keys than strings as a list of entries.
            return new Binding.Items(column, bindValue(list.element(), target.enterItem(column.children[0])));
        }
        if (type instanceof SourceType.MapOf map && findEntry(column) != null) {
            Field entry = column.children[0];
            List<Binding> parts = List.of(
                    bindValue(map.key(), target.enterItem(entry.children[0])),
                    bindValue(map.value(), target.enterItem(entry.children[1])));
            return new Binding.Items(column, wrapInStruct(entry, new Binding.Fields(parts)));
        }
        if (type instanceof Struct object && object.getName().isEmpty() && column.kind == FieldKind.MAP) {
            Target value = target.enterItem(column.children[0].children[1]);
            return new Binding.Items(
                    column,
                    new Binding.Copies(JsonTypes.mergeValues(object).map(merged -> bindValue(merged, value)).stream()
                            .toList()));
        }
        return bindWholeValue(type, target, column);
    }

    /** Returns the entry of a map, or of a list of structs with a key and a value. */
    private static @Nullable Field findEntry(Field column) {
        Field entry = column.kind == FieldKind.MAP || column.kind == FieldKind.LIST ? column.children[0] : null;
        return entry != null
                        && entry.children.length == 2
                        && entry.children[0].name.equals("key")
                        && entry.children[1].name.equals("value")
                ? entry
                : null;
    }

    private Binding bindWholeValue(SourceType type, Target target, Field column) throws InvalidValueException {
        Binding whole = new Binding.Column(target.path(), type, column);
        if ((type instanceof Struct struct ? struct.findScalarForm() : type) instanceof Scalar scalar) {
            edit.addValueType(column, scalar);
            if (enclosingStructs.isEmpty()) {
                checkUnitOfKey(scalar, column);
            }
            topic.columns.createUnitEntry(column, scalar).ifPresent(identities::add);
        } else if (type instanceof Struct struct
                && column.kind == FieldKind.BOOLEAN
                && !struct.getName().isEmpty()
                && !struct.getFields().isEmpty()) {
            Member member = new Member("as_" + struct.getSimpleName(), struct);
            List<String> names = Stream.of(List.of(struct.getName()), struct.getAliases(), replacedMessages)
                    .flatMap(Collection::stream)
                    .map(name -> "as_" + name.substring(name.lastIndexOf('.') + 1))
                    .toList();
            Field sibling = siblings.findColumn(names, target, column);
            if (showsPresence(struct, column)) {
                return new Binding.Copies(List.of(whole, bindSibling(member, names, target, column, sibling)));
            }
            return sibling != null
                    ? bindSibling(member, names, target, column, sibling)
                    : new Binding.NoColumn(
                            target.path(),
                            ValueConverter.createMismatch(column, "the record or message " + struct.getName()));
        }
        return whole;
    }

    /** Returns whether the boolean {@code column} was made for {@code record} when it had no fields, or is mapped to show its presence. */
    private boolean showsPresence(Struct record, Field column) {
        KnownFields.TypeHistory history = fieldHistory.get();
        return !history.wasBoolean()
                && (history.wasEmptyRecord() || topic.mayHaveBeenEmpty(record) || mappedColumns.contains(column));
    }

    /** A key can be a scalar, which is no field of any record. */
    private void checkUnitOfKey(Scalar scalar, Field column) throws InvalidValueException {
        FieldIdentity key = new FieldIdentity("", new Member("key", scalar), null);
        String unit = topic.columns.findUnit(column).orElse(key.meaning());
        if (ColumnFacts.isCount(column, scalar) && !unit.equals(key.meaning())) {
            throw KnownFields.createUnitFailure("the key's schema", key, column, unit);
        }
    }

    private Binding bindFields(Struct struct, Target original) throws InvalidValueException {
        Target target = original;
        for (Member key : struct.getName().isEmpty() ? struct.getFields() : List.<Member>of()) {
            target = target.adaptRoutes(key.name(), name -> struct.findProperty(name) != null);
        }
        if (enclosingStructs.isEmpty() && struct.getFields().stream().anyMatch(field -> field.number() != 0)) {
            identities.add(
                    new FieldIdentity(TopicFields.VALUE_TYPES, new Member(struct.getName(), struct), struct.getName()));
            replacedMessages = topic.listReplacedValueTypes(struct);
        }
        List<String> ownReplacedMessages = replacedMessages;
        KnownFields known = topic.getKnownFields(struct, ownReplacedMessages);
        identities.addAll(topic.listRemovalEntries(struct));
        Map<Route, Member> fieldsByRoute = new HashMap<>();
        Set<String> mappedNames = new HashSet<>();
        for (Route route : target.routes()) {
            Optional<Member> field = RouteMatcher.findField(route, known);
            field.ifPresent(found -> fieldsByRoute.put(route, found));
            if (field.isPresent() && route.names().size() == 1) {
                known.checkMeaning(
                                target.path(),
                                field.get(),
                                route.names().get(0),
                                route.column(),
                                RouteMatcher.isExplicit(route, target))
                        .ifPresent(identities::add);
                mappedNames.add(field.get().name());
            }
        }
        Map<String, Field> columnsByName = matchColumns(known, target, mappedNames);
        for (Route route : addsColumns || target.ignoresUnknown() ? target.routes() : List.<Route>of()) {
            if (!fieldsByRoute.containsKey(route)) {
                RouteMatcher.checkNotRenamed(
                        route,
                        known,
                        field -> !fieldsByRoute.containsValue(field) && !columnsByName.containsKey(field.name()));
            }
        }
        Field ownStruct = target.findStruct();
        if (ownStruct != null
                && !struct.getName().isEmpty()
                && struct.getFields().stream().allMatch(field -> field.number() == 0)) {
            topic.columns
                    .createOwnerEntry(ownStruct, struct, secondaryOwnersByStructId.containsEntry(ownStruct.id, struct))
                    .ifPresent(identities::add);
        }
        // A mapping can name a field by its number, or by an earlier name.
        Target resolved = target.withRoutes(target.routes().stream()
                .map(route -> fieldsByRoute.containsKey(route)
                        ? route.replaceNames(1, fieldsByRoute.get(route).name())
                        : route)
                .toList());
        List<Binding> bindings = new ArrayList<>();
        enclosingStructs.add(struct);
        SiblingColumns outerSiblings = siblings;
        Set<Integer> filledColumnIds = Stream.concat(columnsByName.values().stream(), mappedColumns.stream())
                .map(column -> column.id)
                .collect(Collectors.toSet());
        for (Member field : struct.getFields()) {
            Field column = columnsByName.get(field.name());
            hasInexactName |= column == null || !column.name.equals(field.name());
            if (!struct.getName().isEmpty()) {
                identities.add(new FieldIdentity(struct.getName(), field, column == null ? null : column.name));
                Optional.ofNullable(column)
                        .flatMap(topic.columns::createNameEntry)
                        .ifPresent(identities::add);
            }
            replacedMessages = known.listMeanings(field);
            fieldHistory = () -> known.getTypeHistory(field);
            List<String> otherNames = listOtherNames(field, known);
            siblings = new SiblingColumns(
                    table.names,
                    topic.columns,
                    mappedColumns,
                    enclosingStructs,
                    otherNames.stream()
                            .filter(name -> struct.findProperty(name) == null)
                            .toList(),
                    filledColumnIds);
            Target fieldTarget =
                    target.enterField(field.name(), column, route -> field.equals(fieldsByRoute.get(route)));
            Binding binding = wasDropped(otherNames, fieldTarget)
                    ? bindValue(field.type(), fieldTarget)
                    : bindMember(field, fieldTarget);
            InvalidValueException nullFailure = resolved.findDeleteEventFailure(field.name());
            bindings.add(nullFailure == null ? binding : new Binding.NotNull(binding, nullFailure));
        }
        replacedMessages = ownReplacedMessages;
        siblings = outerSiblings;
        enclosingStructs.remove(enclosingStructs.size() - 1);
        return new Binding.Fields(bindings);
    }

    /** A mapping settles an ambiguous field, which then fills only its mapped column. */
    private Map<String, Field> matchColumns(KnownFields known, Target target, Set<String> mappedNames)
            throws InvalidValueException {
        Field struct = target.findStruct();
        if (struct == null) {
            return Map.of();
        }
        ColumnMatcher matcher = new ColumnMatcher(table.names, topic, known, target.path(), struct);
        Map<Field, Member> fieldsByColumn = new HashMap<>();
        for (Member field : known.struct.getFields()) {
            boolean isMapped = mappedNames.contains(field.name());
            Field column = isMapped ? matcher.findUnambiguousColumn(field) : matcher.findColumn(field);
            if (column == null || mappedColumns.contains(column)) {
                continue;
            }
            Member other = fieldsByColumn.get(column);
            if (other == null || (!isMapped && mappedNames.contains(other.name()))) {
                fieldsByColumn.put(column, field);
            } else if (!isMapped) {
                throw matcher.createSharedColumnFailure(other, field, column);
            }
        }
        for (Member field : addsColumns ? known.struct.getFields() : List.<Member>of()) {
            if (!mappedNames.contains(field.name()) && !fieldsByColumn.containsValue(field)) {
                matcher.checkNotRenamed(field, Sets.union(fieldsByColumn.keySet(), mappedColumns));
            }
        }
        Map<String, Field> columnsByName = new HashMap<>();
        fieldsByColumn.forEach((column, field) -> columnsByName.put(field.name(), column));
        return columnsByName;
    }

    private static List<String> listOtherNames(Member field, KnownFields known) {
        Set<String> names = field.number() == 0 ? known.listOtherNames(field.name()) : known.listNames(field.number());
        return names.stream().filter(name -> !name.equals(field.name())).toList();
    }

    /** A dropped column does not return under another name of its field. */
    private boolean wasDropped(List<String> otherNames, Target target) {
        Field struct = target.parent();
        return struct != null
                && otherNames.stream()
                        .map(name -> table.names.findFormerId(struct, name))
                        .anyMatch(id -> id != null && id >= 0 && struct.findChild(id) == null);
    }

    /** Binds a field or a branch, and requests a column for it if it, or a part of it, has none. */
    private Binding bindMember(Member member, Target target) {
        int earlierCount = unplacedCount;
        Binding binding = bindValue(member.type(), target);
        Field parent = target.parent();
        if (addsColumns && parent != null && unplacedCount > earlierCount) {
            unplacedCount = earlierCount;
            if (target.column() == null) {
                edit.addColumn(parent, member, enclosingStructs, target);
            }
        }
        return binding;
    }

    /** {@code valueRoutes} also has the routes of the value's other targets. */
    private Binding bindUnion(Union union, Target target, List<Route> valueRoutes) throws InvalidValueException {
        Field column = target.column();
        Field struct = target.findStruct();
        KnownFields known = topic.getKnownFields(union.members());
        Map<String, Field> memberColumns = matchMemberColumns(known, target);
        Map<Member, Field> siblingsByMember =
                column == null || struct != null ? Map.of() : matchSiblings(known, target, column);
        List<Member> unmatched = union.members().getFields().stream()
                .filter(member -> !memberColumns.containsKey(member.name()))
                .toList();
        UnionOwners ownership = new UnionOwners(
                table.names,
                topic,
                mappedColumns,
                addsColumns,
                Iterables.getLast(enclosingStructs, null),
                target.name());
        UnionOwners.Owners owners =
                column == null ? new UnionOwners.Owners(unmatched) : ownership.listOwners(unmatched, column);
        if (column != null) {
            owners.secondary().forEach(member -> secondaryOwnersByStructId.put(column.id, member.type()));
        }
        Map<String, Field> branchColumns = new HashMap<>(memberColumns);
        siblingsByMember.forEach((member, sibling) -> branchColumns.put(member.name(), sibling));
        List<Binding> branches = new ArrayList<>();
        for (Member member : union.members().getFields()) {
            Target branch = target.withRoutes(listRoutesOfBranch(union, member, target, branchColumns));
            Field memberColumn = memberColumns.get(member.name());
            Field sibling = siblingsByMember.get(member);
            if (!member.aliases().isEmpty()) {
                identities.add(new FieldIdentity(Struct.UNION_NAME, member, null));
            }
            if (struct != null && owners.conflicting().contains(member)) {
                branches.add(refuseSharedColumns(
                        member, target, struct, ownership.listSharedColumns(member, unmatched, struct)));
            } else if (column == null || (owners.contains(member) && sibling == null)) {
                branches.add(bindValue(member.type(), branch));
            } else if (struct != null
                    && memberColumn == null
                    && !addsColumns
                    && !owners.primary().isEmpty()
                    && member.type() instanceof Struct
                    && target.routes().stream().noneMatch(route -> route.startsWith(member.name()))) {
                branches.add(refuseSharedColumns(
                        member, target, struct, ownership.listSharedColumns(member, unmatched, struct)));
            } else if (struct != null) {
                branches.add(wrapInStruct(
                        struct, bindMember(member, branch.withColumn(struct, member.name(), memberColumn))));
            } else if (sibling != null && isSharedWithOtherType(member, siblingsByMember)) {
                branches.add(refuseSharedSibling(member, target, sibling));
            } else if (sibling == null
                    && valueRoutes.stream().anyMatch(route -> route.names().equals(List.of(member.name())))) {
                // The target of the branch's mapping saves it.
                branches.add(new Binding.NoColumn(target.path(), null));
            } else {
                branches.add(bindSibling(member, listOtherBranchNames(member, known), branch, column, sibling));
            }
        }
        hasInexactName |= branches.size() > 1;
        return new Binding.Branches(branches, column);
    }

    /** Two widths of a number mean the same, so they can share a column that each has filled in an earlier version. */
    private static boolean isSharedWithOtherType(Member member, Map<Member, Field> siblingsByMember) {
        return siblingsByMember.entrySet().stream()
                .anyMatch(other -> other.getValue().equals(siblingsByMember.get(member))
                        && !other.getKey().equals(member)
                        && !other.getKey().name().equals(OTHER_WIDTHS.get(member.name())));
    }

    private Binding refuseSharedColumns(Member member, Target target, Field struct, List<Field> sharedColumns) {
        String origin = target.path().isEmpty() ? "value." : "value." + target.path() + ".";
        InvalidValueException failure = new InvalidValueException(
                DeadLetterReason.AMBIGUOUS_FIELD,
                struct,
                "another record of the union fills a column of this one; add the field %s to it, or confirm each shared column with source.mapping: {%s}"
                        .formatted(
                                member.name(),
                                sharedColumns.stream()
                                        .map(column -> column.getPath() + ": " + origin + column.name)
                                        .collect(Collectors.joining(", "))));
        sharingFailures.add(failure);
        return new Binding.NoColumn(target.path(), failure);
    }

    /** A branch that is widened keeps its column, unless the union has both widths. */
    private Map<String, Field> matchMemberColumns(KnownFields known, Target target) throws InvalidValueException {
        Struct members = known.struct;
        Map<String, Field> columns = new HashMap<>(matchColumns(known, target, Set.of()));
        Field struct = target.findStruct();
        for (Member member : members.getFields()) {
            String otherName = OTHER_WIDTHS.get(member.name());
            Field other = (struct == null || otherName == null || members.findProperty(otherName) != null)
                    ? null
                    : struct.findChild(otherName);
            if (other != null && !mappedColumns.contains(other) && !columns.containsKey(member.name())) {
                known.checkMeaning(target.path(), member, member.name(), other, false);
                columns.put(member.name(), other);
            }
        }
        return columns;
    }

    /** A mapping names one member, or fills the column of one, or else applies to all. It enters no list or map beside a record that has its field. */
    private static List<Route> listRoutesOfBranch(
            Union union, Member member, Target target, Map<String, Field> branchColumns) {
        return target.routes().stream()
                .filter(route ->
                        (route.column().isInListOrMap() && !route.parent().equals(target.column()))
                                || member.type().findItemType().isEmpty()
                                || route.startsWith(member.name())
                                || !hasField(union, route, /* entersItems= */ false))
                .filter(route -> branchColumns.entrySet().stream()
                        .allMatch(other -> other.getKey().equals(member.name())
                                || !other.getValue().hasDescendant(route.column())))
                .filter(route -> route.startsWith(member.name())
                        || union.members().findProperty(route.names().get(0)) == null)
                .map(route -> route.startsWith(member.name()) ? route.dropFirstName() : route)
                .toList();
    }

    /** Returns the existing columns beside {@code column} of the members that have one, under their names in any version. */
    private Map<Member, Field> matchSiblings(KnownFields known, Target target, Field column)
            throws InvalidValueException {
        Map<Member, Field> siblingsByMember = new HashMap<>();
        for (Member member : known.struct.getFields()) {
            Field sibling = siblings.findColumn(List.of(member.name()), target, column);
            if (sibling == null) {
                sibling = findSiblingOfOtherName(member, known, target, column);
            }
            if (sibling != null) {
                siblingsByMember.put(member, sibling);
            }
        }
        return siblingsByMember;
    }

    private @Nullable Field findSiblingOfOtherName(Member member, KnownFields known, Target target, Field column)
            throws InvalidValueException {
        Field sibling = siblings.findColumn(listOtherBranchNames(member, known), target, column);
        return sibling != null && UnionOwners.fitsColumn(member.type(), sibling) ? sibling : null;
    }

    private static List<String> listOtherBranchNames(Member member, KnownFields known) {
        return Stream.concat(
                        known.listOtherNames(member.name()).stream(),
                        Stream.ofNullable(OTHER_WIDTHS.get(member.name())))
                .filter(name -> known.struct.findProperty(name) == null)
                .toList();
    }

    /**
     * Binds a type that {@code column} cannot hold to the column {@code COLUMN_as_TYPE} beside it, which is {@code sibling} or new.
     *
     * @param otherNames those of {@code member} in other versions
     */
    private Binding bindSibling(
            Member member, List<String> otherNames, Target target, Field column, @Nullable Field sibling) {
        if (target.parent() == null) {
            return new Binding.NoColumn(
                    target.path(), new InvalidValueException(column, "an item has no column " + member.name()));
        }
        if (sibling != null) {
            topic.columns.createBranchEntry(sibling, column, member.name()).ifPresent(identities::add);
        }
        String name = column.name + "_" + member.name();
        List<Route> routes = target.routes().stream()
                .filter(route -> sibling != null && sibling.hasDescendant(route.column()))
                .toList();
        Target siblingTarget = target.withColumn(target.parent(), name, sibling).withRoutes(routes);
        return sibling == null
                        && siblings.wasDropped(Iterables.concat(List.of(member.name()), otherNames), target, column)
                ? bindValue(member.type(), siblingTarget)
                : bindMember(new Member(name, member.type()), siblingTarget);
    }

    private static Binding refuseSharedSibling(Member member, Target target, Field sibling) {
        return new Binding.NoColumn(
                target.path(),
                new InvalidValueException(
                        DeadLetterReason.AMBIGUOUS_FIELD,
                        sibling,
                        "several branches of the union could fill it; choose one with source.mapping, as in %s: value.%s.%s"
                                .formatted(sibling.getPath(), target.path(), member.name())));
    }

    private static Binding wrapInStruct(@Nullable Field struct, Binding content) {
        return struct == null || struct.isRoot() ? content : new Binding.InStruct(struct, content);
    }
}
