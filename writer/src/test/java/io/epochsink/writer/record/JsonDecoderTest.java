package io.epochsink.writer.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.v1.JobSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Compares the decoder with Jackson and the JDK on seeded random input. */
class JsonDecoderTest {
    private static final Schema SCHEMA = new Schema(
            optional(1, "string", Types.StringType.get()),
            optional(2, "double", Types.DoubleType.get()),
            optional(3, "float", Types.FloatType.get()),
            optional(4, "long", Types.LongType.get()));
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final List<String> STRING_PARTS = List.of(
            "a",
            "parcel",
            "0123456789abcdef",
            " !#[]",
            "\177",
            "é¢",
            "東",
            "😀",
            "\\\"",
            "\\\\",
            "\\/",
            "\\b\\f\\n\\r\\t",
            "\\u0000",
            "\\u00E9",
            "\\u6771",
            "\\ud83d\\ude00");
    private static final String SYNTAX_CHARACTERS = "\"\\{}[],:.-+eEu0 \n";

    private final Random random = new Random(1);
    private final ColumnBatch batch = new ColumnBatch(new ParquetLayout(SCHEMA, Map.of()));
    private final RowBuilder row = new RowBuilder(Field.createRoot(SCHEMA), batch, () -> {});
    private final JsonDecoder decoder = new JsonDecoder(
            JobSpec.getDefaultInstance(),
            JsonBinding.createPlain(row.getRoot(), new ColumnNames(List.of()), JobSpec.getDefaultInstance()),
            row,
            new UnmatchedKeys());

    @Test
    void acceptsExactlyWhatJacksonAcceptsWithTheSameValue() throws IOException {
        int validCount = 0;
        for (int index = 0; index < 100_000; index++) {
            byte[] json = generateValue(0).getBytes(UTF_8);
            for (int mutation = random.nextInt(3); mutation > 0; mutation--) {
                json[random.nextInt(json.length)] = (byte)
                        (random.nextBoolean()
                                ? random.nextInt(256)
                                : SYNTAX_CHARACTERS.charAt(random.nextInt(SYNTAX_CHARACTERS.length())));
            }
            Optional<JsonNode> expected = parseWithJackson(json).filter(node -> !node.isNull());
            Optional<String> actual = decodeValue("string", json).map(bytes -> new String((byte[]) bytes, UTF_8));
            assertThat(actual.isPresent()).as(() -> new String(json, UTF_8)).isEqualTo(expected.isPresent());
            if (expected.isPresent()) {
                validCount++;
                assertThat(actual)
                        .contains(
                                expected.get().isTextual() ? expected.get().asText() : new String(json, UTF_8).strip());
            }
        }
        assertThat(validCount).isBetween(30_000, 70_000);
    }

    @Test
    void roundsNumbersAsTheJdkDoes() {
        for (int index = 0; index < 100_000; index++) {
            String text = generateFraction();
            assertThat(decodeValue("double", text.getBytes(UTF_8))).as(text).contains(Double.parseDouble(text));
            assertThat(decodeValue("float", text.getBytes(UTF_8))).as(text).contains(Float.parseFloat(text));
            long integer = generateInteger();
            assertThat(decodeValue("long", Long.toString(integer).getBytes(UTF_8)))
                    .contains(integer);
        }
    }

    /** Returns nothing for a null or a bad record. Quotes follow the record, as other bytes do in a log. */
    private Optional<Object> decodeValue(String column, byte[] json) {
        ByteBuffer record = ByteBuffer.allocate(json.length + 32);
        int length = record.put(("{\"" + column + "\":").getBytes(UTF_8))
                .put(json)
                .put((byte) '}')
                .position();
        record.put("\"}\"}\"}\"}".getBytes(UTF_8));
        batch.rollBackRow();
        row.startRow();
        try {
            decoder.decodeRecord(record.array(), 0, length, row);
            return Optional.ofNullable(row.getValue(row.getRoot().getChild(column)));
        } catch (InvalidValueException e) {
            return Optional.empty();
        }
    }

    /** Jackson itself accepts malformed UTF-8 and unpaired surrogates, so the JDK checks those. */
    private static Optional<JsonNode> parseWithJackson(byte[] json) {
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString();
            try (JsonParser parser = MAPPER.createParser(text)) {
                for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                    if (!UTF_8.newEncoder().canEncode(parser.getText())) {
                        return Optional.empty();
                    }
                }
            }
            return Optional.of(MAPPER.readTree(text)).filter(node -> !node.isMissingNode());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private String generateValue(int depth) {
        String space = random.nextInt(4) == 0 ? " \t\r\n".substring(random.nextInt(4)) : "";
        return space
                + switch (random.nextInt(depth < 3 ? 8 : 6)) {
                    case 0 -> List.of("true", "false", "null").get(random.nextInt(3));
                    case 1 -> generateFraction();
                    case 2 -> Long.toString(generateInteger());
                    case 6 -> "[" + joinItems(",", () -> generateValue(depth + 1)) + "]";
                    case 7 ->
                        "{" + joinItems(",", () -> generateString() + space + ":" + generateValue(depth + 1)) + "}";
                    default -> generateString();
                }
                + space;
    }

    private String generateString() {
        return '"' + joinItems("", () -> STRING_PARTS.get(random.nextInt(STRING_PARTS.size()))) + '"';
    }

    private String joinItems(String separator, Supplier<String> generator) {
        return Stream.generate(generator).limit(random.nextInt(6)).collect(Collectors.joining(separator));
    }

    private long generateInteger() {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private String generateFraction() {
        String integerPart =
                random.nextInt(8) == 0 ? "-0" : Long.toString(generateInteger() >> random.nextInt(Long.SIZE));
        String fraction = "0".repeat(random.nextInt(4)) + (random.nextLong() >>> random.nextInt(1, Long.SIZE));
        return integerPart + "." + fraction + (random.nextInt(4) == 0 ? "e" + random.nextInt(-9, 9) : "");
    }
}
