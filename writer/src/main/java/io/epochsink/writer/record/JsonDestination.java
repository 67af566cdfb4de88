package io.epochsink.writer.record;

import io.epochsink.writer.record.JsonBinding.Declaration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The target of a JSON value, and the targets of its parts, each resolved when it first occurs. Producers repeat their order
 * of keys, so each key predicts the next, which then costs one comparison of bytes.
 */
final class JsonDestination {
    private static final int MAX_CACHED_KEY_BYTES = 256;
    /** Many producers omit null values, so the keys after the predicted one are tried too. */
    private static final int MAX_SKIPPED_KEY_COUNT = 4;

    private static final int MAX_EXTRA_KEY_COUNT = 64;
    private static final Set<FieldKind> TIME_KINDS =
            Set.of(FieldKind.DATE, FieldKind.TIME, FieldKind.TIMESTAMP, FieldKind.TIMESTAMPTZ);

    private static final Set<FieldKind> NUMBER_KINDS =
            Set.of(FieldKind.INT, FieldKind.LONG, FieldKind.FLOAT, FieldKind.DOUBLE, FieldKind.DECIMAL);

    /** One spelling of a key. */
    static final class Key {
        /** One for each column that takes the value. */
        final JsonDestination[] destinations;
        /** The column, in the usual case that one primitive column takes the value as it is; otherwise null. */
        final @Nullable Field scalarColumn;
        /** Null if the value may be null. */
        final @Nullable InvalidValueException nullFailure;
        /** The result of {@link Target#listRoutesInFlattenedKey}. */
        final List<Target.Route> enteredRoutes;

        final String name;
        /** Whether it takes a column or mapping that belongs to a key in another letter case, if the object has that key too. */
        final boolean isInexact;

        /** From the opening quote to the colon. */
        private final byte[] jsonBytes;

        private @Nullable Key predictedNext;

        private Key(
                String name,
                boolean isInexact,
                JsonDestination[] destinations,
                @Nullable InvalidValueException nullFailure,
                List<Target.Route> enteredRoutes,
                byte[] jsonBytes) {
            this.enteredRoutes = enteredRoutes;
            this.name = name;
            this.isInexact = isInexact;
            this.destinations = destinations;
            this.nullFailure = nullFailure;
            this.jsonBytes = jsonBytes;
            Field only = (destinations.length == 1
                            && destinations[0].timeCount == null
                            && !destinations[0].refusesBase64
                            && enteredRoutes.isEmpty()
                            && !isInexact)
                    ? destinations[0].column
                    : null;
            scalarColumn = (only != null && only.children.length == 0) ? only : null;
        }
    }

    final Target target;
    final @Nullable Field column;
    final @Nullable Declaration declaration;
    final @Nullable TimeCount timeCount;
    /** Whether a string of digits could also be the Base64 form of the number. */
    final boolean refusesBase64;
    /** Null unless this object is a change event whose deletes the mappings cannot save. */
    private final @Nullable InvalidValueException deleteEventFailure;
    /** Also covers the events below this object, whose keys can be flattened into it. */
    final List<ChangeEventKeys.DeleteCheck> deleteChecks;
    /** Precedes the first key of an object. */
    final Key start = new Key("", false, new JsonDestination[0], null, List.of(), new byte[0]);

    private final JsonBinding binding;
    private final UnmatchedKeys unmatchedKeys;
    private final Map<String, Key> keysByName = new HashMap<>();
    private final Map<Declaration, JsonDestination> mapValuesByDeclaration = new HashMap<>();
    private @Nullable JsonDestination element;
    private @Nullable JsonDestination mapValue;

    JsonDestination(
            JsonBinding binding, UnmatchedKeys unmatchedKeys, Target target, @Nullable Declaration declaration) {
        this.binding = binding;
        this.unmatchedKeys = unmatchedKeys;
        this.target = target;
        this.declaration = declaration;
        column = target.column();
        refusesBase64 = declaration != null
                && column != null
                && NUMBER_KINDS.contains(column.kind)
                && declaration.isConnectDecimal();
        deleteEventFailure = target.findDeleteEventFailure("after");
        deleteChecks = ChangeEventKeys.listChecks(target);
        boolean isTimeColumn = column != null && TIME_KINDS.contains(column.kind);
        timeCount = declaration == null || (declaration.hasAlternatives() && !isTimeColumn)
                ? null
                : declaration.timeCount();
    }

    JsonDestination getElement(Field list) {
        if (element == null) {
            element = createItem(list.children[0]);
        }
        return element;
    }

    /** Returns the destination of the value of the key that {@code reader} has just read. */
    JsonDestination getMapValue(Field entry, JsonReader reader) {
        Declaration member = declaration == null || (declaration.findItem() != null && !declaration.hasAlternatives())
                ? null
                : declaration.findMember(reader.getText());
        if (member != null) {
            return mapValuesByDeclaration.computeIfAbsent(
                    member,
                    unused -> new JsonDestination(binding, unmatchedKeys, target.enterItem(entry.children[1]), member));
        }
        if (mapValue == null) {
            mapValue = createItem(entry.children[1]);
        }
        return mapValue;
    }

    Key readKey(Key previous, JsonReader reader) throws InvalidValueException {
        Key predicted = previous.predictedNext;
        for (int count = 0; predicted != null && count <= MAX_SKIPPED_KEY_COUNT; count++) {
            if (reader.trySkipBytes(predicted.jsonBytes)) {
                return predicted;
            }
            predicted = predicted.predictedNext;
        }
        return lookUpKey(previous, reader);
    }

    private Key lookUpKey(Key previous, JsonReader reader) throws InvalidValueException {
        int keyStart = reader.readKey();
        String name = reader.getText();
        Key key = keysByName.get(name);
        if (key == null) {
            List<String> exactNames = new ArrayList<>();
            // The binding asks only for names that differ from the key in letter case, and for the nested form of a key
            // with dots.
            JsonDestination[] destinations = resolveKey(name, exactName -> {
                boolean isDeclared = declaration != null
                        && declaration.findProperty(name) != null
                        && declaration.findProperty(exactName) != null;
                exactNames.add(exactName);
                return isDeclared;
            });
            key = new Key(
                    name,
                    !exactNames.isEmpty(),
                    destinations,
                    name.equalsIgnoreCase("after") ? deleteEventFailure : null,
                    target.listRoutesInFlattenedKey(name),
                    reader.copyBytesFrom(keyStart));
            int boundKeyCount = target.routes().size() + (column == null ? 0 : column.children.length);
            if (key.jsonBytes.length > MAX_CACHED_KEY_BYTES
                    || keysByName.size() >= boundKeyCount + MAX_EXTRA_KEY_COUNT) {
                return key;
            }
            keysByName.put(name, key);
        }
        previous.predictedNext = key;
        return key;
    }

    /** Returns {@code key} as it is resolved in an object with the keys {@code names}. */
    Key resolveBesideKeys(Key key, Set<String> names) throws InvalidValueException {
        return new Key(
                key.name,
                false,
                resolveKey(key.name, names::contains),
                key.nullFailure,
                key.enteredRoutes,
                key.jsonBytes);
    }

    private JsonDestination[] resolveKey(String name, Predicate<String> hasKey) throws InvalidValueException {
        if (column != null && column.findChild(name) == null) {
            unmatchedKeys.addKey(name);
        }
        Declaration property = declaration == null ? null : declaration.findMember(name);
        List<Target> targets = binding.resolveKey(target, name, hasKey).splitByColumn();
        JsonDestination[] destinations = new JsonDestination[targets.size()];
        for (int index = 0; index < destinations.length; index++) {
            destinations[index] = new JsonDestination(binding, unmatchedKeys, targets.get(index), property);
        }
        return destinations;
    }

    private JsonDestination createItem(Field item) {
        return new JsonDestination(
                binding, unmatchedKeys, target.enterItem(item), declaration == null ? null : declaration.findItem());
    }
}
