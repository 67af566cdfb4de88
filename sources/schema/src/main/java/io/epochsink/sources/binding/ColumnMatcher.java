package io.epochsink.sources.binding;

import com.google.common.collect.Iterables;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.ColumnNames;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type.TypeID;
import org.jspecify.annotations.Nullable;

/** Finds the columns that the fields of one record or message fill without a mapping. It refuses to choose between two. */
final class ColumnMatcher {
    private static final List<Set<TypeID>> PROMOTED_TYPES = List.of(
            Set.of(TypeID.INTEGER, TypeID.LONG, TypeID.FLOAT, TypeID.DOUBLE), Set.of(TypeID.STRING, TypeID.BINARY));

    /** A field that has filled {@code column}. {@code name} is empty if only the column's comment says so. */
    private record Claim(int number, String name, Field column) {}

    private final ColumnNames names;
    private final KnownFields known;
    private final ColumnFacts columnFacts;
    private final Field struct;
    private final boolean lacksHistory;
    /** The mapping syntax of the enclosing value, with a trailing dot. */
    private final String origin;

    private final String sourcePath;

    private final List<Claim> claims = new ArrayList<>();
    /** From comments that no history confirms or refutes. */
    private final List<Claim> unprovenClaims = new ArrayList<>();
    /** Of the messages that this one replaces. */
    private final List<Claim> replacedClaims = new ArrayList<>();

    /** {@code path} is that of the record or message, and {@code struct} is its column. */
    ColumnMatcher(ColumnNames names, TopicFields topic, KnownFields known, String path, Field struct)
            throws InvalidValueException {
        this.names = names;
        this.known = known;
        columnFacts = topic.columns;
        lacksHistory = topic.lacksHistory();
        this.struct = struct;
        sourcePath = path;
        origin = path.isEmpty() ? "value." : "value." + path + ".";
        addClaims(known.stored, claims);
        addClaims(known.replaced, replacedClaims);
        for (Field column : struct.children) {
            NumberComment comment = NumberComment.parseComment(column.comment).orElse(null);
            if (comment != null) {
                addComment(comment, column, topic);
            }
        }
    }

    /** Returns whether a field of the record or message has filled one of the struct's columns. */
    boolean hasFilledAColumn() {
        return !claims.isEmpty();
    }

    Set<Field> listFilledColumns() {
        return listColumns(claims, claim -> true);
    }

    /** Returns null if the field has no column. Throws if its identity and its name disagree. */
    @Nullable
    Field findColumn(Member field) throws InvalidValueException {
        Field column = field.number() == 0 ? findByAliases(field) : findByNumber(field);
        if (column != null) {
            checkNotBranchColumn(field, column);
            checkNumberNotReused(field, column);
            checkNameNotReused(field, column);
            known.checkMeaning(sourcePath, field, field.name(), column, false);
        }
        return column;
    }

    /** Like {@link #findColumn}, but returns null for an ambiguous field. */
    @Nullable
    Field findUnambiguousColumn(Member field) {
        try {
            return findColumn(field);
        } catch (InvalidValueException ambiguity) {
            return null;
        }
    }

    InvalidValueException createSharedColumnFailure(Member first, Member second, Field column) {
        return createFailure("the fields %s and %s both belong to column %s; choose one with source.mapping, as in %s"
                .formatted(first.name(), second.name(), column.getPath(), formatMapping(column, first)));
    }

    private void addClaims(List<FieldIdentity> identities, List<Claim> destination) throws InvalidValueException {
        for (FieldIdentity identity : identities) {
            String columnName = identity.column();
            if (columnName != null) {
                // If another column has taken the name since, both are claimed, and the field is ambiguous.
                Field named = names.findColumn(struct, columnName);
                // Release 0.3.0 stored no column ids, so the field can have filled any column that had the name.
                List<Field> filled = columnFacts
                        .findColumns(struct, columnName)
                        .orElseGet(() -> names.listReplacedColumns(struct, columnName));
                Stream.concat(filled.stream(), Stream.ofNullable(named))
                        .distinct()
                        .filter(column -> named == null || !isChangeOfType(column, named, columnName))
                        .forEach(column -> destination.add(new Claim(identity.number(), identity.name(), column)));
            }
        }
    }

    /** Returns whether {@code named} has replaced {@code column} to change its type, as in {@code RENAME a TO a_old; ADD a}. */
    private boolean isChangeOfType(Field column, Field named, String name) {
        return named.id > column.id
                && !named.type.equals(column.type)
                && named.type.isPrimitiveType()
                && known.struct.findProperty(column.name) == null
                && !columnFacts.hasOtherName(named, name);
    }

    private void checkNotBranchColumn(Member field, Field column) throws InvalidValueException {
        if (!columnFacts.listUnionColumnIds(column).isEmpty() && !columnFacts.isFilledByField(column)) {
            throw createFailure(
                    "field %s names column %s, which a branch of another field fills; decide with source.mapping: NEW_COLUMN: %s%1$s, or %s"
                            .formatted(field.name(), column.getPath(), origin, formatMapping(column, field)));
        }
    }

    /** Throws unless the history of the field's number shows that its other names were those of the same field. */
    private void checkNumberNotReused(Member field, Field column) throws InvalidValueException {
        if (field.number() == 0 || column.equals(findByName(field.name()))) {
            return;
        }
        boolean isUnknown = lacksHistory && !claims.contains(new Claim(field.number(), field.name(), column));
        if (findByNames(known.listNamesOfOtherFields(field.number(), field.name()))
                .contains(column)) {
            throw createDoubtFailure(field, column);
        }
        if (isUnknown) {
            throw createDoubtFailure(field, column).withMissingHistory();
        }
    }

    /** Throws if {@code column} belongs to a renamed Avro field whose name {@code field} has reused. */
    private void checkNameNotReused(Member field, Field column) throws InvalidValueException {
        for (String owner : known.listFormerOwners(field.name())) {
            if (claims.contains(new Claim(0, owner, column)) || column.equals(findByName(owner))) {
                throw createFailure(
                        "field %s has reused an earlier name of field %s, to which column %s belongs; decide with source.mapping: NEW_COLUMN: %s=%1$s, or %s"
                                .formatted(
                                        field.name(), owner, column.getPath(), origin, formatMapping(column, field)));
            }
        }
    }

    /**
     * Throws if the Avro {@code field}, which is new and has no column, can continue a field that its record lacks. Only the history
     * shows the alias of a version of which the job has read no record.
     */
    void checkNotRenamed(Member field, Set<Field> takenColumns) throws InvalidValueException {
        if (!lacksHistory
                || field.number() != 0
                || known.stored.stream().anyMatch(identity -> identity.name().equals(field.name()))) {
            return;
        }
        for (Claim claim : claims) {
            if (known.struct.findProperty(claim.name) == null
                    && !takenColumns.contains(claim.column)
                    && isResolvable(field.type(), claim.column)) {
                throw createFailure(
                                "field %s is new and field %s is missing, and the versions of the subject that could show an alias are unreadable; decide with source.mapping: %s, or add a column %1$s"
                                        .formatted(field.name(), claim.name, formatMapping(claim.column, field)))
                        .withMissingHistory();
            }
        }
    }

    /** Returns whether Avro could resolve values of {@code type} against the field that has filled {@code column}. */
    static boolean isResolvable(SourceType type, Field column) {
        if (type instanceof SourceType.Union union) {
            return union.members().getFields().stream().anyMatch(member -> isResolvable(member.type(), column));
        }
        if (type instanceof SourceType.Scalar scalar) {
            List<TypeID> typeIds = List.of(scalar.columnType().typeId(), column.type.typeId());
            return typeIds.get(0) == typeIds.get(1)
                    || PROMOTED_TYPES.stream().anyMatch(group -> group.containsAll(typeIds));
        }
        return UnionOwners.fitsColumn(type, column);
    }

    private InvalidValueException createDoubtFailure(Member field, Field other) {
        return createFailure(
                "field %s has the number of column %s, but may be another field; decide with source.mapping: %s, or %s"
                        .formatted(
                                field.name(), other.getPath(), formatMapping(other, field), formatOwnMapping(field)));
    }

    /** Returns the columns that have the field's number, but may belong to another field. */
    private Set<Field> listDoubtfulColumns(Member field, Set<Field> numbered, @Nullable Field named) {
        if (!numbered.isEmpty()) {
            return (named != null || known.hasOneNumber(field.name())) ? Set.of() : numbered;
        }
        Set<Field> columns = listColumns(unprovenClaims, claim -> claim.number == field.number());
        columns.addAll(
                listColumns(replacedClaims, claim -> !claim.column.equals(named) && claim.number == field.number()));
        return columns;
    }

    /** A comment holds for a topic whose history has its number under the column's name. Two Kafka clusters can have topics of one name. */
    private void addComment(NumberComment comment, Field column, TopicFields topic) throws InvalidValueException {
        Claim claim = new Claim(comment.number(), "", column);
        if (!comment.messageName().equals(known.struct.getName())) {
            boolean isOfTopic = comment.topic().isEmpty()
                    ? topic.isRegistered(comment.messageName())
                    : comment.topic().equals(topic.topic);
            if (isOfTopic && (!struct.isRoot() || topic.isReplacedBy(comment.messageName(), known.struct))) {
                replacedClaims.add(claim);
            }
        } else if (comment.topic().isEmpty() || comment.topic().equals(topic.topic)) {
            boolean namesTopic = !comment.topic().isEmpty();
            if ((namesTopic && !topic.hasHistory)
                    || findByNames(known.listNames(comment.number())).contains(column)) {
                claims.add(claim);
            } else if (namesTopic || !topic.hasHistory) {
                unprovenClaims.add(claim);
            }
        }
    }

    private @Nullable Field findByNumber(Member field) throws InvalidValueException {
        Set<Field> numbered = listColumns(claims, claim -> claim.number == field.number());
        if (numbered.size() == 1
                && claims.stream()
                        .anyMatch(claim -> claim.number == field.number() && claim.name.equals(field.name()))) {
            // A column that another job has added under the field's name since then does not take it.
            return Iterables.getOnlyElement(numbered);
        }
        Field named = findByName(field.name());
        if (named != null
                && numbered.isEmpty()
                && Stream.concat(claims.stream(), replacedClaims.stream())
                        .anyMatch(claim ->
                                claim.column.equals(named) && claim.number != 0 && claim.number != field.number())) {
            throw createFailure(
                    "field %s has number %d, but column %s belongs to another number; decide with source.mapping: %s, or NEW_COLUMN: %s#%d"
                            .formatted(
                                    field.name(),
                                    field.number(),
                                    named.getPath(),
                                    formatMapping(named, field),
                                    origin,
                                    field.number()));
        }
        Field column = selectColumn(field, numbered, named);
        Set<Field> doubtful = listDoubtfulColumns(field, numbered, named);
        if (!doubtful.isEmpty()) {
            throw createDoubtFailure(field, doubtful.iterator().next());
        }
        if (column != null || !known.hasOneNumber(field.name())) {
            return column;
        }
        List<String> otherNames = known.listNames(field.number()).stream()
                .filter(known::hasOneNumber)
                .toList();
        Set<Field> renamed = findByNames(otherNames);
        renamed.removeAll(listColumns(claims, claim -> true));
        return selectColumn(field, renamed, null);
    }

    private @Nullable Field findByAliases(Member field) throws InvalidValueException {
        Set<String> laterNames = known.listLaterNames(field.name());
        for (String name : laterNames) {
            if (known.struct.findProperty(name) != null
                    && known.listLaterNames(name).contains(field.name())) {
                throw createFailure(
                        "the fields %s and %s have exchanged their names; decide with source.mapping, as in %s"
                                .formatted(field.name(), name, formatOwnMapping(field)));
            }
        }
        // Beside the field that took over its name's values, a name starts a new field.
        boolean isNewField = laterNames.stream().anyMatch(name -> known.struct.findProperty(name) != null);
        Set<Field> own = listColumns(claims, claim -> claim.name.equals(field.name()));
        if (!own.isEmpty()) {
            Set<String> newAliases = new HashSet<>(field.aliases());
            known.stored.stream()
                    .filter(stored -> stored.name().equals(field.name()))
                    .forEach(stored -> newAliases.removeAll(stored.aliases()));
            own.addAll(listColumns(
                    claims,
                    claim -> newAliases.contains(claim.name) || (!isNewField && laterNames.contains(claim.name))));
            return selectColumn(field, own, null);
        }
        Set<String> otherNames =
                isNewField && field.aliases().isEmpty() ? Set.of() : known.listOtherNames(field.name());
        Field column = selectColumn(
                field, listColumns(claims, claim -> otherNames.contains(claim.name)), findByName(field.name()));
        return column != null ? column : selectColumn(field, findByNames(otherNames), null);
    }

    private @Nullable Field selectColumn(Member field, Set<Field> byIdentity, @Nullable Field named)
            throws InvalidValueException {
        Set<Field> candidates = new LinkedHashSet<>(byIdentity);
        if (named != null) {
            candidates.add(named);
        }
        if (candidates.size() > 1) {
            throw createFailure("field %s could fill %s; decide with source.mapping: %s"
                    .formatted(
                            field.name(),
                            candidates.stream()
                                    .map(column -> "column " + column.getPath())
                                    .collect(Collectors.joining(" or ")),
                            candidates.stream()
                                    .map(column -> formatMapping(column, field))
                                    .collect(Collectors.joining(", or "))));
        }
        return Iterables.getFirst(candidates, null);
    }

    /** A column in another letter case belongs to the field that has exactly its name, if there is one. */
    private @Nullable Field findByName(String name) throws InvalidValueException {
        Field column = names.findColumn(struct, name);
        boolean isTaken = column != null
                && !column.name.equals(name)
                && column.name.equalsIgnoreCase(name)
                && known.struct.findProperty(column.name) != null;
        return isTaken ? null : column;
    }

    private Set<Field> findByNames(Iterable<String> fieldNames) throws InvalidValueException {
        Set<Field> columns = new LinkedHashSet<>();
        for (String name : fieldNames) {
            Field column = findByName(name);
            if (column != null) {
                columns.add(column);
            }
        }
        return columns;
    }

    private static Set<Field> listColumns(List<Claim> claims, Predicate<Claim> filter) {
        return claims.stream().filter(filter).map(Claim::column).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private String formatMapping(Field column, Member field) {
        String name = (field.number() == 0 || column.name.equals(field.name())) ? field.name() : "#" + field.number();
        return column.getPath() + ": " + origin + name;
    }

    private String formatOwnMapping(Member field) {
        return (struct.isRoot() ? "" : struct.getPath() + ".") + field.name() + ": " + origin + field.name();
    }

    private InvalidValueException createFailure(String problem) {
        return new InvalidValueException(
                DeadLetterReason.AMBIGUOUS_FIELD, "in " + known.struct.getName() + ", " + problem);
    }
}
