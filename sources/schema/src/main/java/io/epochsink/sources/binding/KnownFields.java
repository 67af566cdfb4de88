package io.epochsink.sources.binding;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;

/** The names, numbers and aliases of one record's or message's fields, in every known version and from the oldest. */
final class KnownFields {
    final Struct struct;
    final List<FieldIdentity> stored;
    /** The stored fields of the messages that this one replaces. The wire format cannot tell whether it only renames them. */
    final List<FieldIdentity> replaced;

    final boolean lacksHistory;

    private final List<FieldIdentity> registered;

    private final RemovedFields removed;

    /** The record or message in each version of the history that has it. */
    private final List<Struct> versions;

    /** The records of the bound schema that have the simple name of {@link #struct}. */
    private final List<Struct> structsWithSameName;

    private final ColumnFacts columns;
    private final SetMultimap<String, Integer> numbersByName = LinkedHashMultimap.create();
    private final SetMultimap<Integer, String> namesByNumber = LinkedHashMultimap.create();
    private final SetMultimap<String, String> aliasesByName = LinkedHashMultimap.create();
    private final SetMultimap<String, String> namesByAlias = LinkedHashMultimap.create();
    /** See {@link #listFormerOwners}. */
    private final SetMultimap<String, String> formerOwnersByName;

    KnownFields(
            Struct struct,
            List<FieldIdentity> stored,
            List<FieldIdentity> registered,
            List<Struct> versions,
            List<Struct> structsWithSameName,
            ColumnFacts columns,
            List<FieldIdentity> replaced,
            RemovedFields removed,
            boolean lacksHistory) {
        this.lacksHistory = lacksHistory;
        this.removed = removed;
        this.registered = registered;
        this.versions = versions;
        this.structsWithSameName = structsWithSameName;
        this.columns = columns;
        this.replaced = replaced;
        this.struct = struct;
        this.stored = stored;
        stored.forEach(this::addIdentity);
        registered.forEach(this::addIdentity);
        struct.getFields().forEach(field -> addIdentity(new FieldIdentity(struct.getName(), field, null)));
        // The versions of a union are those of all unions.
        formerOwnersByName = namesByAlias.isEmpty() || struct.getName().equals(Struct.UNION_NAME)
                ? ImmutableSetMultimap.of()
                : findFormerOwners(struct, versions);
    }

    /** Returns each {@link FieldIdentity#meaning} that is stored for {@code field}, from the oldest. */
    List<String> listMeanings(Member field) {
        return listMeanings(field, Stream.concat(stored.stream(), replaced.stream()));
    }

    private List<String> listMeanings(Member field, Stream<FieldIdentity> identities) {
        Set<String> otherNames = listOtherNames(field.name());
        return identities
                .filter(identity -> !identity.meaning().isEmpty() && identity.number() == field.number())
                .filter(identity -> field.number() != 0
                        || identity.name().equals(field.name())
                        || otherNames.contains(identity.name()))
                .map(FieldIdentity::meaning)
                .toList();
    }

    /**
     * Throws if {@code column} would mix counts of time in two units, or an enum's symbols with its numbers.
     *
     * @param structPath the source path of {@link #struct}, which is empty at the top level
     * @param mappedName the name by which a mapping has found {@code field}, or else its own
     * @param isConfirmed whether a mapping states that the earlier rows of the table have the meaning of the job's first record
     * @return the identity to store if the mapping confirms a unit for a column that has the unit of another job
     */
    Optional<FieldIdentity> checkMeaning(
            String structPath, Member field, String mappedName, Field column, boolean isConfirmed)
            throws InvalidValueException {
        FieldIdentity identity = new FieldIdentity(struct.getName(), field, null);
        String unit = identity.meaning();
        Field leaf = column;
        // The unit of a branch's column applies only to that branch, which is checked separately. A map's entry is a
        // struct too.
        boolean isBranchColumn = false;
        while (leaf.children.length > 0) {
            Field child = leaf.children[leaf.children.length - 1];
            isBranchColumn |= leaf.kind == FieldKind.STRUCT && !child.name.equals("value");
            leaf = child;
        }
        boolean doubtsEarlierValues = !isConfirmed && columns.mayHaveEarlierValues(leaf);
        if (field.number() != 0 && leaf.kind == FieldKind.STRING) {
            checkEnum(
                    structPath,
                    field,
                    mappedName,
                    column,
                    unit.equals(FieldIdentity.ENUM_MEANING),
                    doubtsEarlierValues);
        }
        if (field.number() != 0 || unit.isEmpty() || (leaf.kind != FieldKind.INT && leaf.kind != FieldKind.LONG)) {
            return Optional.empty();
        }
        Optional<FieldIdentity> confirmation =
                isConfirmed && !isBranchColumn ? columns.createConfirmationEntry(leaf, unit) : Optional.empty();
        Optional<String> firstUnit = (isBranchColumn || confirmation.isPresent()
                        ? Optional.<String>empty()
                        : columns.findUnit(leaf))
                .or(() -> findStoredUnit(field, unit));
        if (!firstUnit.orElse(unit).equals(unit)) {
            throw createUnitFailure(struct.getName(), identity, column, firstUnit.get());
        }
        if (firstUnit.isEmpty()
                && doubtsEarlierValues
                && !listMeanings(field, registered.stream()).stream().allMatch(unit::equals)) {
            throw createEarlierRowsFailure(structPath, field, column, "has different units", "counts of " + unit);
        }
        if (firstUnit.isEmpty() && doubtsEarlierValues && lacksHistory) {
            throw createEarlierRowsFailure(structPath, field, column, "has unknown units", "counts of " + unit)
                    .withMissingHistory();
        }
        return confirmation;
    }

    /** Returns the first unit that is stored for {@code field}, except those of a record in another namespace. */
    private Optional<String> findStoredUnit(Member field, String unit) {
        List<String> storedUnits = listMeanings(field);
        // Without a unit by column id, a unit that release 0.3.0 stored can be that of either record.
        return storedUnits.stream()
                .filter(storedUnit -> storedUnit.equals(unit)
                        || !(storedUnits.contains(unit) || columns.hasColumnWithUnit(storedUnit))
                        || !isUnitInOtherNamespace(field, storedUnit))
                .findFirst();
    }

    private boolean isUnitInOtherNamespace(Member field, String unit) {
        return structsWithSameName.stream()
                .map(other -> other.findProperty(field.name()))
                .anyMatch(type -> type != null
                        && FieldIdentity.describeMeaning(type, false).equals(unit));
    }

    private InvalidValueException createEarlierRowsFailure(
            String structPath, Member field, Field column, String conflict, String content) {
        String mapping = structPath.isEmpty()
                ? "%s: value.%1$s or COLUMN: value.=%1$s".formatted(field.name())
                : "%s: value.%s.=%s".formatted(column.getPath(), structPath, field.name());
        return new InvalidValueException(
                DeadLetterReason.AMBIGUOUS_FIELD,
                "in %s, field %s %s in the versions of its subject, and the table has rows of unknown versions; if column %s holds only %s, confirm that with source.mapping, as in %s, and otherwise give the field another column"
                        .formatted(struct.getName(), field.name(), conflict, column.getPath(), content, mapping));
    }

    static InvalidValueException createUnitFailure(
            String schemaName, FieldIdentity field, Field column, String columnUnit) {
        return new InvalidValueException(
                DeadLetterReason.AMBIGUOUS_FIELD,
                "in %s, the unit of field %s is %s, but column %s counts %s; give the field a column of a date or time type with source.mapping"
                        .formatted(schemaName, field.name(), field.meaning(), column.getPath(), columnUnit));
    }

    private void checkEnum(
            String structPath,
            Member field,
            String mappedName,
            Field column,
            boolean isEnum,
            boolean doubtsEarlierValues)
            throws InvalidValueException {
        Optional<Boolean> wasEnum = stored.stream()
                .filter(identity -> identity.number() == field.number()
                        && (identity.name().equals(field.name())
                                || identity.name().equals(mappedName)
                                || column.name.equals(identity.column())))
                .findFirst()
                .map(identity -> identity.meaning().equals(FieldIdentity.ENUM_MEANING));
        if (wasEnum.isEmpty()
                && doubtsEarlierValues
                && registered.stream()
                        .anyMatch(identity -> identity.number() == field.number()
                                && identity.meaning().equals(FieldIdentity.ENUM_MEANING) != isEnum)) {
            throw createEarlierRowsFailure(
                    structPath,
                    field,
                    column,
                    "is not always an enum",
                    isEnum ? "symbols" : "other values than symbols");
        }
        if (wasEnum.orElse(isEnum) != isEnum) {
            throw new InvalidValueException(
                    DeadLetterReason.AMBIGUOUS_FIELD,
                    "in %s, field %s is an enum in only some versions, so column %s would mix symbols and numbers; give the field an integer column with source.mapping"
                            .formatted(struct.getName(), field.name(), column.getPath()));
        }
    }

    /** What a field, a branch of its union or its items are in any known version. */
    record TypeHistory(boolean wasBoolean, boolean wasEmptyRecord) {}

    TypeHistory getTypeHistory(Member field) {
        List<SourceType> types = Stream.concat(
                        Stream.of(field),
                        versions.stream()
                                .flatMap(version -> version.getFields().stream())
                                .filter(other -> field.number() == 0
                                        ? other.name().equals(field.name())
                                        : other.number() == field.number()))
                .flatMap(member -> streamItemTypes(member.type()))
                .toList();
        // The stored meaning of a Protobuf field is empty unless it is an enum or a message.
        boolean wasScalar = field.number() != 0
                && stored.stream()
                        .anyMatch(identity -> identity.number() == field.number()
                                && (identity.meaning().isEmpty()
                                        || identity.meaning().equals("google.protobuf.BoolValue")));
        return new TypeHistory(
                wasScalar
                        || types.stream()
                                .anyMatch(type -> type instanceof SourceType.Scalar scalar
                                        && scalar.columnType().typeId() == Type.TypeID.BOOLEAN),
                types.stream()
                        .anyMatch(type -> type instanceof Struct record
                                && record.getFields().isEmpty()));
    }

    private static Stream<SourceType> streamItemTypes(SourceType type) {
        if (type instanceof SourceType.Union union) {
            return union.members().getFields().stream().flatMap(member -> streamItemTypes(member.type()));
        }
        return type.findItemType().map(KnownFields::streamItemTypes).orElse(Stream.of(type));
    }

    boolean isStored(String name, int number) {
        return stored.stream().anyMatch(identity -> identity.name().equals(name) && identity.number() == number);
    }

    Set<Integer> listNumbers(String name) {
        return numbersByName.get(name);
    }

    Set<String> listNames(int number) {
        return namesByNumber.get(number);
    }

    /**
     * Returns the names that {@code number} has had for other fields than {@code name}. A version without the number lies between
     * the two, which a rename does not need.
     */
    Set<String> listNamesOfOtherFields(int number, String name) {
        Set<String> removedNames = removed.listNamesOfOtherFields(number, name);
        if (!removedNames.isEmpty()) {
            return removedNames;
        }
        List<Set<String>> runs = new ArrayList<>();
        Set<String> run = null;
        for (Struct version : versions) {
            Optional<Member> field = version.getFields().stream()
                    .filter(member -> member.number() == number)
                    .findFirst();
            if (field.isEmpty()) {
                run = null;
                continue;
            }
            if (run == null) {
                run = new HashSet<>();
                runs.add(run);
            }
            run.add(field.get().name());
        }
        Set<String> ownNames = new HashSet<>();
        Set<String> otherNames = new HashSet<>();
        runs.forEach(names -> (names.contains(name) ? ownNames : otherNames).addAll(names));
        return ownNames.isEmpty() ? Set.of() : Sets.difference(otherNames, ownNames);
    }

    /** Returns whether no version gives the Protobuf field {@code name} another number. */
    boolean hasOneNumber(String name) {
        return listNumbers(name).size() == 1;
    }

    /** Returns the names to which aliases have renamed the Avro field {@code name}. */
    Set<String> listLaterNames(String name) {
        return followAliases(namesByAlias, name);
    }

    /** Returns the earlier and later names of the Avro field {@code name}. */
    Set<String> listOtherNames(String name) {
        return Sets.union(followAliases(aliasesByName, name), listLaterNames(name));
    }

    /**
     * Returns the names of a field that was renamed before the Avro field {@code name} reused its name, if {@link #struct} lacks
     * that field. The aliases alone cannot tell the two fields apart.
     */
    Set<String> listFormerOwners(String name) {
        Set<String> owners = new LinkedHashSet<>(formerOwnersByName.get(name));
        formerOwnersByName.get(name).forEach(owner -> owners.addAll(listLaterNames(owner)));
        return owners.stream().anyMatch(owner -> struct.findProperty(owner) != null) ? Set.of() : owners;
    }

    /** Returns, for each reused name, the renamed fields that had it, as of the last of {@code versions} with the field names of {@code struct}. */
    private static SetMultimap<String, String> findFormerOwners(Struct struct, List<Struct> versions) {
        SetMultimap<String, String> renames = LinkedHashMultimap.create();
        SetMultimap<String, String> owners = LinkedHashMultimap.create();
        SetMultimap<String, String> result = ImmutableSetMultimap.of();
        for (Struct version : versions) {
            for (Member field : version.getFields()) {
                for (String alias : field.aliases()) {
                    if (renames.put(alias, field.name())) {
                        owners.putAll(field.name(), List.copyOf(owners.get(alias)));
                    }
                }
            }
            // A name is reused if a version has it beside the field that has taken it as an alias.
            for (String name : renames.keySet()) {
                if (version.findProperty(name) != null) {
                    owners.putAll(
                            name,
                            Sets.filter(followAliases(renames, name), later -> version.findProperty(later) != null));
                }
            }
            if (version.getFields().size() == struct.getFields().size()
                    && version.getFields().stream().allMatch(field -> struct.findProperty(field.name()) != null)) {
                result = ImmutableSetMultimap.copyOf(owners);
            }
        }
        return result;
    }

    private static Set<String> followAliases(SetMultimap<String, String> edges, String name) {
        return Sets.difference(
                ImmutableSet.copyOf(Traverser.<String>forGraph(edges::get).breadthFirst(name)), Set.of(name));
    }

    private void addIdentity(FieldIdentity identity) {
        if (identity.number() != 0) {
            numbersByName.put(identity.name(), identity.number());
            namesByNumber.put(identity.number(), identity.name());
        }
        for (String alias : identity.aliases()) {
            aliasesByName.put(identity.name(), alias);
            namesByAlias.put(alias, identity.name());
        }
    }
}
