package io.epochsink.sources.binding;

import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.Target;
import io.epochsink.writer.record.Target.Route;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the field that one name in a mapping's path means. {@code #NUMBER} and {@code =NAME} mean exactly that field. A plain
 * name also follows the field through a rename.
 */
final class RouteMatcher {
    private RouteMatcher() {}

    /** Returns the field of {@code known.struct} with which {@code route} continues. Throws if it could mean several. */
    static Optional<Member> findField(Route route, KnownFields known) throws InvalidValueException {
        String name = route.names().get(0);
        Optional<Member> named = findLiteralField(known.struct, name);

        boolean choosesName = choosesName(route);
        if (known.struct.getName().isEmpty() || (choosesName && named.isPresent())) {
            return named;
        }
        Set<Integer> numbers = known.listNumbers(name);
        Set<String> otherNames = named.isPresent() ? known.listLaterNames(name) : known.listOtherNames(name);
        List<Member> renamed = listFields(
                known.struct,
                field -> !field.name().equals(name)
                        && (otherNames.contains(field.name())
                                || (named.isPresent()
                                        ? field.number()
                                                == numbers.stream().findFirst().orElse(-1)
                                        : numbers.contains(field.number()))));
        if (renamed.isEmpty()) {
            Optional<Member> field = named.or(() -> findIgnoringCase(known.struct, name));
            List<Member> successors = listFields(
                    known.struct,
                    other -> known.replaced.stream()
                            .anyMatch(identity -> identity.name().equals(name) && identity.number() == other.number()));
            if (field.isEmpty() && !successors.isEmpty() && !choosesName) {
                throw createFailure(route, known.struct, successors.get(0));
            }
            if (field.isPresent()) {
                checkNameNotReused(route, known, field.get());
            }
            return field;
        }
        Member other = renamed.get(0);
        boolean isPlainRename = other.number() == 0
                || (known.hasOneNumber(name)
                        && known.hasOneNumber(other.name())
                        && !known.listNamesOfOtherFields(other.number(), other.name())
                                .contains(name));
        if (named.isEmpty() && renamed.size() == 1 && isPlainRename) {
            if (other.number() != 0 && known.lacksHistory && !known.isStored(other.name(), other.number())) {
                // Only the versions show whether one of them lacked the number.
                throw createFailure(route, known.struct, other).withMissingHistory();
            }
            checkNameNotReused(route, known, other);
            return Optional.of(other);
        }
        if (choosesName) {
            return Optional.empty();
        }
        throw createFailure(route, known.struct, other);
    }

    /** Throws if {@code route} names, or has followed, a renamed Avro field whose name {@code field} has reused. */
    private static void checkNameNotReused(Route route, KnownFields known, Member field) throws InvalidValueException {
        String name = route.names().get(0);
        for (String owner : known.listFormerOwners(field.name())) {
            if (owner.equals(name)
                    || (known.isStored(owner, 0) && known.listOtherNames(owner).contains(name))) {
                throw createFailure(
                        route, known.struct, field.name().equals(name) ? new Member(owner, field.type()) : field);
            }
        }
    }

    /** Like {@link ColumnMatcher#checkNotRenamed}, for a {@code route} that has no field. {@code lacksColumn} selects the candidates. */
    static void checkNotRenamed(Route route, KnownFields known, Predicate<Member> lacksColumn)
            throws InvalidValueException {
        if (!known.lacksHistory
                || known.struct.getName().isEmpty()
                || !known.isStored(route.names().get(0), 0)) {
            return;
        }
        List<String> innerPath = route.names().subList(1, route.names().size());
        for (Member field : listFields(known.struct, lacksColumn)) {
            if (!known.isStored(field.name(), 0)
                    && (innerPath.isEmpty()
                            ? ColumnMatcher.isResolvable(field.type(), route.column())
                            : findField(field.type(), innerPath).isPresent())) {
                throw createFailure(route, known.struct, field).withMissingHistory();
            }
        }
    }

    /** Returns whether {@code route} has a form whose only purpose is to settle an ambiguity. One that leads out of an envelope, the value of {@code target}, is needed anyway. */
    static boolean isExplicit(Route route, Target target) {
        return (choosesName(route) && route.parent().equals(target.findStruct()))
                || route.names().get(0).startsWith("=")
                || route.names().get(0).startsWith("#");
    }

    /** A mapping to the column of the field's own name has no purpose but to choose the name over the identity. */
    private static boolean choosesName(Route route) {
        return route.names().size() == 1
                && route.column().name.equals(route.names().get(0));
    }

    private static InvalidValueException createFailure(Route route, Struct struct, Member other) {
        return new InvalidValueException(
                DeadLetterReason.AMBIGUOUS_FIELD,
                "in %s, the name %s of source.mapping.%s may now mean the field %s; replace it with %s if it does, and otherwise with =%2$s"
                        .formatted(
                                struct.getName(),
                                route.names().get(0),
                                route.column().getPath(),
                                other.name(),
                                other.number() == 0 ? "=" + other.name() : "#" + other.number()));
    }

    /** Returns the field at {@code path}, which is not empty, in one version of a schema. */
    static Optional<Member> findField(SourceType type, List<String> path) {
        return findField(type, path, false);
    }

    /** If it {@code entersItems}, the path can lead through lists and maps. */
    static Optional<Member> findField(SourceType type, List<String> path, boolean entersItems) {
        if (entersItems && type.findItemType().isPresent()) {
            return findField(type.findItemType().get(), path, true);
        }
        if (type instanceof SourceType.Union union) {
            return findField(union.members(), path, entersItems)
                    .or(() -> union.members().getFields().stream()
                            .flatMap(member -> findField(member.type(), path, entersItems).stream())
                            .findFirst());
        }
        if (type instanceof Struct struct) {
            return findLiteralField(struct, path.get(0))
                    .or(() -> listFields(struct, field -> field.aliases().contains(path.get(0))).stream()
                            .findFirst())
                    .or(() -> findIgnoringCase(struct, path.get(0)))
                    .flatMap(field -> path.size() == 1
                            ? Optional.of(field)
                            : findField(field.type(), path.subList(1, path.size()), entersItems));
        }
        return Optional.empty();
    }

    /** Any character can start a JSON key, so only a named struct has the two prefixes. */
    private static Optional<Member> findLiteralField(Struct struct, String name) {
        return struct.getFields().stream()
                .filter(field -> name.equals(field.name())
                        || (!struct.getName().isEmpty()
                                && (name.equals("=" + field.name())
                                        || (field.number() != 0 && name.equals("#" + field.number())))))
                .findFirst();
    }

    private static Optional<Member> findIgnoringCase(Struct struct, String name) {
        List<Member> matches = listFields(struct, field -> field.name().equalsIgnoreCase(name));
        return matches.size() == 1 && !struct.getName().isEmpty() ? Optional.of(matches.get(0)) : Optional.empty();
    }

    private static List<Member> listFields(Struct struct, Predicate<Member> filter) {
        return struct.getFields().stream().filter(filter).toList();
    }
}
