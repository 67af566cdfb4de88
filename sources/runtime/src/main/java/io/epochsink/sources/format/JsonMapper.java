package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JsonDecoder;
import io.epochsink.writer.record.RowBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Applies a job's mappings to a JSON record. It copies the bytes of each value under its column's name, so that {@link
 * JsonDecoder} converts mapped and other values alike.
 */
final class JsonMapper {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    /** A copy, so that its symbol table is released with this mapper. */
    private final JsonFactory factory = JSON.copy();

    private final ByteReader input;
    private final RowBuilder row;
    private final JsonDecoder decoder;
    private final Target root;

    JsonMapper(ByteReader input, RowBuilder row, JobSpec spec, Target root) {
        this.input = input;
        this.row = row;
        this.decoder = new JsonDecoder(spec);
        this.root = root;
    }

    /** Returns a parser of the input, after its registry header or byte order mark. */
    JsonParser createParser() throws IOException, InvalidValueException {
        if (RegistryHeader.isPresent(input.bytes, input.position, input.end - input.position)) {
            input.skipBytes(RegistryHeader.BYTES);
        }
        if (input.end - input.position >= BYTE_ORDER_MARK.length
                && Arrays.equals(
                        input.bytes,
                        input.position,
                        input.position + BYTE_ORDER_MARK.length,
                        BYTE_ORDER_MARK,
                        0,
                        BYTE_ORDER_MARK.length)) {
            input.skipBytes(BYTE_ORDER_MARK.length);
        }
        return factory.createParser(input.bytes, input.position, input.end - input.position);
    }

    void readRecord() throws InvalidValueException {
        ObjectText mapped = new ObjectText();
        try (JsonParser parser = createParser()) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw InvalidValueException.ofMalformedRecord("the record is not a JSON object");
            }
            copyFields(parser, root, mapped, mapped);
            if (parser.nextToken() != null) {
                throw InvalidValueException.ofMalformedRecord("the record has bytes after its JSON object");
            }
        } catch (IOException e) {
            throw InvalidValueException.ofMalformedRecord("invalid JSON: "
                    + (e instanceof JsonProcessingException invalid ? invalid.getOriginalMessage() : e.getMessage()));
        }
        byte[] text = mapped.finishObject();
        decoder.decodeRecord(text, 0, text.length, row);
    }

    private void copyFields(JsonParser parser, Target parent, ObjectText parentText, ObjectText rootText)
            throws IOException, InvalidValueException {
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            List<Target> targets = parent.resolveField(parser.currentName(), List.of());
            JsonToken token = parser.nextToken();
            int start = input.position + (int) parser.currentTokenLocation().getByteOffset();
            // Only the last target can have routes.
            Target last = targets.get(targets.size() - 1);
            ObjectText filtered =
                    token == JsonToken.START_OBJECT && !last.routes().isEmpty() ? new ObjectText() : null;
            if (filtered != null) {
                copyFields(parser, last, filtered, rootText);
            } else {
                parser.skipChildren().finishToken();
            }
            int end = input.position + (int) parser.currentLocation().getByteOffset();
            for (Target target : targets) {
                Field column = target.column();
                byte[] value = filtered != null && !target.routes().isEmpty() ? filtered.finishObject() : null;
                if (column != null) {
                    (root.columnNames().isMapped(column) ? rootText : parentText)
                            .addField(column.name, value != null ? value : Arrays.copyOfRange(input.bytes, start, end));
                } else if (value == null && token != JsonToken.VALUE_NULL) {
                    target.checkDroppable();
                }
            }
        }
    }

    private static final class ObjectText {
        private final ByteArrayOutputStream text = new ByteArrayOutputStream();

        ObjectText() {
            text.write('{');
        }

        void addField(String name, byte[] value) {
            text.writeBytes((text.size() == 1 ? "\"" : ",\"").getBytes(UTF_8));
            text.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(name));
            text.write('"');
            text.write(':');
            text.writeBytes(value);
        }

        byte[] finishObject() {
            text.write('}');
            return text.toByteArray();
        }
    }
}
