package io.epochsink.writer.record;

import com.google.common.base.Utf8;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.writer.record.JsonReader.Token;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes one JSON document to a row, or refuses it as a whole. Only a value that several columns take is read again. */
public final class JsonDecoder implements RecordDecoder {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final JsonReader reader = new JsonReader();
    private final JsonScalars scalars;
    private final JsonDestination root;
    private final UnmatchedKeys unmatchedKeys;
    private final boolean addsColumns;
    private boolean comparesKeys;
    private boolean hasReadInexactKey;
    private @Nullable Target untypedTarget;

    /** All calls of {@link #decodeRecord} must pass {@code row}. */
    public JsonDecoder(JobSpec spec, JsonBinding binding, RowBuilder row, UnmatchedKeys unmatchedKeys) {
        this.unmatchedKeys = unmatchedKeys;
        scalars = new JsonScalars(reader, row, spec);
        root = new JsonDestination(binding, unmatchedKeys, binding.root(), binding.declaration());
        addsColumns = spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN;
    }

    /** Returns the length of the registry header or byte order mark before the JSON text. */
    public static int measurePrefix(byte[] bytes, int offset, int length) {
        int markLength = BYTE_ORDER_MARK.length;
        boolean hasMark = length >= markLength
                && bytes[offset] == BYTE_ORDER_MARK[0]
                && Arrays.equals(bytes, offset, offset + markLength, BYTE_ORDER_MARK, 0, markLength);
        return hasMark ? markLength : RegistryHeader.measureHeader(bytes, offset, length);
    }

    @Override
    public void decodeRecord(byte[] bytes, int offset, int length, RowBuilder row) throws InvalidValueException {
        try {
            decodeDocument(bytes, offset, length, row, false);
        } catch (InvalidValueException e) {
            if (!hasReadInexactKey) {
                throw e;
            }
            row.restartRow();
            decodeDocument(bytes, offset, length, row, true);
        }
    }

    /** Returns whether the last document had a key in another letter case than its column or mapping. */
    public boolean hasReadInexactKey() {
        return hasReadInexactKey;
    }

    /**
     * Returns why the row of the last document is incomplete under {@code add_column}: a value such as {@code []} has no column, and
     * gives a new one no type. The caller throws it after the record's other columns are added, because records could otherwise each
     * lack the type that another one has.
     */
    public @Nullable InvalidValueException findUntypedValueFailure() {
        return untypedTarget == null
                ? null
                : untypedTarget.createUnknownFieldFailure(
                        Optional.of("a value without a scalar gives it no type; add the column, and replay"));
    }

    /**
     * Adds one document to the current row.
     *
     * @param comparesKeys whether a key leaves a column to the key of exactly its name in the same object. That costs another pass,
     *     so it is for a document that has failed without it, and {@link #hasReadInexactKey}.
     */
    public void decodeDocument(byte[] bytes, int offset, int length, RowBuilder row, boolean comparesKeys)
            throws InvalidValueException {
        this.comparesKeys = comparesKeys;
        hasReadInexactKey = false;
        untypedTarget = null;
        int prefixLength = measurePrefix(bytes, offset, length);
        reader.startRecord(bytes, offset, length, prefixLength);
        try {
            if (reader.countRemainingBytes() == 0) {
                throw InvalidValueException.ofMalformedRecord("the record is empty");
            }
            if (root.column != null && root.column.isRoot()) {
                checkObject(root.column, reader.readToken());
                readFields(root, row);
            } else {
                readValue(root, reader.readToken(), row);
            }
            int trailingBytes = reader.countRemainingBytes();
            if (trailingBytes > 0) {
                throw InvalidValueException.ofMalformedRecord(
                        "the record has " + trailingBytes + " bytes after its JSON object");
            }
        } catch (InvalidValueException e) {
            // A wrong encoding is the cause of whatever else was found.
            throw Utf8.isWellFormed(bytes, offset + prefixLength, length - prefixLength)
                    ? e
                    : InvalidValueException.ofMalformedRecord("the record is not valid UTF-8");
        }
    }

    @Override
    public Optional<Set<String>> getUnmatchedKeys() {
        return unmatchedKeys.getKeys();
    }

    private void readValue(JsonDestination destination, Token token, RowBuilder row) throws InvalidValueException {
        Field field = destination.column;
        if (token == Token.NULL) {
            row.getPathProgress().addNull(destination.target.routes());
        }
        if (field == null) {
            readValueWithoutColumn(destination, token, row);
        } else if (token == Token.NULL) {
            row.writeNull(field);
        } else if (destination.timeCount != null && scalars.isCount(field, token)) {
            scalars.writeTimeCount(field, token, destination.timeCount);
        } else if (field.children.length == 0) {
            if (destination.refusesBase64) {
                scalars.checkNotBase64(field, token);
            }
            scalars.writeToken(field, token);
        } else if (field.kind == FieldKind.STRUCT) {
            checkObject(field, token);
            row.startStruct(field);
            row.getPathProgress().addObject(destination.target.routes());
            readFields(destination, row);
            row.endStruct(field);
        } else if (field.kind == FieldKind.MAP && token == Token.OBJECT) {
            readMembers(destination, field, row);
        } else {
            readArray(destination, field, token, row);
        }
    }

    private void checkObject(Field struct, Token token) throws InvalidValueException {
        if (token != Token.OBJECT) {
            throw scalars.createMismatch(struct, "an object", token);
        }
    }

    private void readFields(JsonDestination object, RowBuilder row) throws InvalidValueException {
        Set<String> names = comparesKeys ? readKeyNames(object.target.routes()) : null;
        ChangeEventKeys[] events = ChangeEventKeys.createForChecks(object.deleteChecks);
        JsonDestination.Key key = object.start;
        for (boolean isFirst = true; reader.moveToNextItem('}', isFirst); isFirst = false) {
            key = object.readKey(key, reader);
            int valueStart = reader.getPosition();
            Token token = reader.readToken();
            for (ChangeEventKeys event : events) {
                event.addKey(key.name, token, reader);
            }
            if (key.scalarColumn != null && token != Token.NULL) {
                scalars.writeToken(key.scalarColumn, token);
            } else {
                hasReadInexactKey |= key.isInexact;
                if (key.isInexact
                        && names == null
                        && token == Token.OBJECT
                        && Arrays.stream(key.destinations)
                                .anyMatch(part -> !part.target.routes().isEmpty())) {
                    // The exact key may lack the mapped value, and then causes no failure. This one starts the second
                    // pass.
                    throw InvalidValueException.ofMalformedRecord("the keys must be compared");
                }
                readValueOfKey(
                        key.isInexact && names != null ? object.resolveBesideKeys(key, names) : key,
                        token,
                        valueStart,
                        row);
            }
        }
        for (int index = 0; index < events.length; index++) {
            if (events[index].lacksNewRow()) {
                throw object.deleteChecks.get(index).failure();
            }
        }
    }

    /** Returns the keys of the object that has just started, also the nested ones along {@code routes}, and keeps the reader's position. */
    private Set<String> readKeyNames(List<Target.Route> routes) throws InvalidValueException {
        int braceIndex = reader.getPosition() - 1;
        Set<String> names = new HashSet<>();
        for (boolean isFirst = true; reader.moveToNextItem('}', isFirst); isFirst = false) {
            reader.readKey();
            String name = reader.getText();
            names.add(name);
            Token token = reader.readToken();
            List<Target.Route> innerRoutes = routes.stream()
                    .filter(route -> route.startsWith(name) && route.names().size() > 1)
                    .map(Target.Route::dropFirstName)
                    .toList();
            if (token == Token.OBJECT && !innerRoutes.isEmpty()) {
                readKeyNames(innerRoutes).forEach(inner -> names.add(Target.formatNestedKey(List.of(name, inner))));
            }
            reader.skipValue(token);
        }
        reader.rewindTo(braceIndex);
        reader.readToken();
        return names;
    }

    private void readValueOfKey(JsonDestination.Key key, Token token, int valueStart, RowBuilder row)
            throws InvalidValueException {
        if (token == Token.NULL && key.nullFailure != null) {
            throw key.nullFailure;
        }
        row.getPathProgress().addObject(key.enteredRoutes);
        readValue(key.destinations[0], token, row);
        for (int index = 1; index < key.destinations.length; index++) {
            reader.rewindTo(valueStart);
            readValue(key.destinations[index], reader.readToken(), row);
        }
    }

    /** A null loses nothing, so it is skipped under every policy. */
    private void readValueWithoutColumn(JsonDestination destination, Token token, RowBuilder row)
            throws InvalidValueException {
        Target target = destination.target;
        if (token == Token.OBJECT && !target.routes().isEmpty()) {
            row.getPathProgress().addObject(destination.target.routes());
            readFields(destination, row);
            return;
        }
        boolean hasScalar = reader.skipValue(token);
        if (hasScalar) {
            // Like an object without the next name, a scalar or a list refutes the routes that continue in it.
            row.getPathProgress().addObject(target.routes());
        } else if (token == Token.ARRAY) {
            row.getPathProgress().addNull(target.routes());
        }
        InvalidValueException mappingFailure =
                token == Token.ARRAY && hasScalar ? target.findItemMappingFailure(route -> true) : null;
        if (mappingFailure != null) {
            throw mappingFailure;
        }
        if (token == Token.NULL || target.ignoresUnknown()) {
            return;
        }
        if (hasScalar || !addsColumns || destination.declaration != null) {
            InvalidValueException failure = target.createUnknownFieldFailure(Optional.empty());
            throw addsColumns && target.failure() == null ? failure.withUnknownKey(target) : failure;
        }
        untypedTarget = target;
    }

    private void readArray(JsonDestination array, Field list, Token token, RowBuilder row)
            throws InvalidValueException {
        if (token != Token.ARRAY) {
            throw scalars.createMismatch(list, list.kind == FieldKind.MAP ? "an object" : "an array", token);
        }
        JsonDestination element = array.getElement(list);
        row.startList(list);
        boolean isFirst = true;
        for (; reader.moveToNextItem(']', isFirst); isFirst = false) {
            row.startElement(list);
            readValue(element, reader.readToken(), row);
        }
        if (isFirst) {
            row.getPathProgress().addNull(array.target.routes());
        }
        row.endList(list);
    }

    private void readMembers(JsonDestination object, Field map, RowBuilder row) throws InvalidValueException {
        Field entry = map.children[0];

        row.startList(map);
        boolean isFirst = true;
        for (; reader.moveToNextItem('}', isFirst); isFirst = false) {
            row.startElement(map);
            row.startStruct(entry);
            reader.readKey();
            JsonDestination value = object.getMapValue(entry, reader);
            scalars.writeToken(entry.children[0], Token.KEY);
            readValue(value, reader.readToken(), row);
            row.endStruct(entry);
        }
        if (isFirst) {
            row.getPathProgress().addNull(object.target.routes());
        }
        row.endList(map);
    }
}
