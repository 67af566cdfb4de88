package io.epochsink.writer.record;

import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.JsonReader.Token;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the inputs of a job's expressions from a JSON document, whatever the table's columns are. It validates the whole document. */
public final class JsonInputReader {
    private final JsonReader reader = new JsonReader();
    private final InputPath root;

    public JsonInputReader(InputPath root) {
        this.root = root;
    }

    public void readInputs(byte[] bytes, int offset, int length, InputValues values) throws InvalidValueException {
        if (root.children.isEmpty()) {
            return;
        }
        reader.startRecord(bytes, offset, length, JsonDecoder.measurePrefix(bytes, offset, length));
        if (reader.readToken() != Token.OBJECT) {
            throw InvalidValueException.ofMalformedRecord("the record is not a JSON object");
        }
        readMembers(root, values);
        if (reader.countRemainingBytes() > 0) {
            throw InvalidValueException.ofMalformedRecord(
                    "the record has " + reader.countRemainingBytes() + " bytes after its JSON object");
        }
    }

    private void readMembers(InputPath object, InputValues values) throws InvalidValueException {
        for (boolean isFirst = true; reader.moveToNextItem('}', isFirst); isFirst = false) {
            reader.readKey();
            InputPath member = findMember(object);
            Token token = reader.readToken();
            if (member == null) {
                reader.skipValue(token);
            } else {
                readValue(member, token, values);
            }
        }
    }

    private @Nullable InputPath findMember(InputPath object) {
        for (int index = 0; index < object.children.size(); index++) {
            byte[] name = object.children.get(index).nameBytes;
            if (name.length == reader.textLength
                    && Arrays.equals(
                            name, 0, name.length, reader.text, reader.textStart, reader.textStart + name.length)) {
                return object.children.get(index);
            }
        }
        return null;
    }

    private void readValue(InputPath path, Token token, InputValues values) throws InvalidValueException {
        checkNotRepeated(path, values);
        if (token == Token.NULL) {
            path.setNull(values);
            return;
        }
        if (path.getInputIndex() != InputPath.NO_INPUT) {
            values.setValue(path.getInputIndex(), convertToken(token));
        }
        if (token == Token.OBJECT) {
            readMembers(path, values);
        } else {
            reader.skipValue(token);
        }
    }

    private static void checkNotRepeated(InputPath path, InputValues values) throws InvalidValueException {
        if (path.getInputIndex() != InputPath.NO_INPUT
                && values.getValue(path.getInputIndex()) != InputValues.Marker.MISSING) {
            throw new InvalidValueException(
                    DeadLetterReason.INVALID_VALUE,
                    "the key " + InvalidValueException.quoteText(path.name) + " appears twice");
        }
        for (int index = 0; index < path.children.size(); index++) {
            checkNotRepeated(path.children.get(index), values);
        }
    }

    private Object convertToken(Token token) {
        return switch (token) {
            case STRING -> reader.getText();
            case BOOLEAN -> reader.text[reader.textStart] == 't';
            case NUMBER ->
                reader.scale == JsonReader.NO_SCALE
                        ? parseNumber()
                        : BigDecimal.valueOf(reader.unscaledValue, reader.scale);
            default -> InputValues.Marker.OPAQUE;
        };
    }

    private Object parseNumber() {
        try {
            return new BigDecimal(reader.getText());
        } catch (NumberFormatException notFinite) {
            return InputValues.Marker.OPAQUE;
        }
    }
}
