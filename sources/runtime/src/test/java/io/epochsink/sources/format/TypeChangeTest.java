package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One field changes from each type of its format to each other, which includes every change of type that a registry accepts. Each value must
 * be saved exactly, or be a dead letter. The values of the first type must remain rows.
 */
class TypeChangeTest extends RegistryTest {
    /**
     * Each line has a type and its values, separated by bars. After {@code =>} follow the forms, separated by {@code or}, in which a
     * column may hold a value. The default is its own text.
     */
    private static final Map<String, String> TYPES_BY_FORMAT = Map.of("avro", """
            'boolean' | true
            'int' | 7 | -16777217
            'long' | 7 | 9007199254740993
            'float' | 7 | 0.5 | 0.1 => 0.1 or 0.10000000149011612
            'double' | 7 | 0.1234567890123 | 1e300
            'string' | 'A' | '7' | '007' | 'é'
            'bytes' | 'A' | '\\u00ff' => 0xff
            {'type': 'fixed', 'name': 'F', 'size': 1} | 'A' | '\\u00ff' => 0xff
            {'type': 'enum', 'name': 'E', 'symbols': ['A', 'B']} | 'A' | 'B'
            {'type': 'enum', 'name': 'E', 'symbols': ['C', 'B', 'A']} | 'A' | 'C'
            {'type': 'bytes', 'logicalType': 'decimal', 'precision': 4, 'scale': 2} | 'A' => 0.65
            {'type': 'bytes', 'logicalType': 'decimal', 'precision': 12, 'scale': 2} | 'A' => 0.65 | 'AAA' => 42765.45
            {'type': 'bytes', 'logicalType': 'decimal', 'precision': 12, 'scale': 3} | 'A' => 0.065 | 'F' => 0.07
            {'type': 'int', 'logicalType': 'date'} | 7 => 1970-01-08 or 7
            {'type': 'int', 'logicalType': 'time-millis'} | 7000 => 00:00:07 or 7000
            {'type': 'long', 'logicalType': 'timestamp-millis'} | 7000 => 1970-01-01T00:00:07Z or 7000
            {'type': 'long', 'logicalType': 'timestamp-micros'} | 7000 => 1970-01-01T00:00:00.007Z or 7000
            {'type': 'array', 'items': 'int'} | [7] => 7 | [7, 8] => 7;8
            {'type': 'array', 'items': 'double'} | [7, 0.5] => 0.5;7
            {'type': 'map', 'values': 'int'} | {'k': 7} => 7
            {'type': 'map', 'values': 'long'} | {'k': 9007199254740993} => 9007199254740993
            ['null', 'int', 'string'] | {'int': 7} => 7 | {'string': '007'} => 007
            """, "protobuf", """
            bool v = 2; | true => true or 1
            int32 v = 2; | 1 | 7 | -16777217
            uint32 v = 2; | 7 | 4294967295
            int64 v = 2; | -7 | 9007199254740993
            uint64 v = 2; | 7 | 18446744073709551615
            sint32 v = 2; | -7
            sint64 v = 2; | -9007199254740993
            fixed32 v = 2; | 4294967295
            sfixed32 v = 2; | -1
            float v = 2; | 7 | 0.1 => 0.1 or 0.10000000149011612
            double v = 2; | 0.1234567890123
            string v = 2; | 'A' | '007'
            bytes v = 2; | 'A' | '\\377' => 0xff
            E v = 2; enum E { A = 0; B = 1; } | B => B or 1
            repeated int32 v = 2; | [7] => 7 | [7, 8] => 7;8
            repeated string v = 2; | ['A', 'B'] => A;B
            oneof choice { int32 v = 2; } | 0 | 7
            map<string, int32> v = 2; | {key: 'k' value: 7} => 7
            M v = 2; message M { int32 n = 1; } | {n: 7} => 7 or 0x0807 or 7;true
            """, "json", """
            {'type': 'boolean'} | true
            {'type': 'integer'} | 7 | 9007199254740993
            {'type': 'number'} | 7 | 0.1234567890123
            {'type': 'string'} | 'A' | '007'
            {'type': ['integer', 'string']} | 7 | '007'
            {'type': 'string', 'enum': ['A', 'B']} | 'B'
            {'type': 'string', 'format': 'date'} | '1970-01-08'
            {'type': 'string', 'format': 'date-time'} | '1970-01-01T00:00:07Z'
            {'type': 'integer', 'title': 'org.apache.kafka.connect.data.Timestamp'} | 7000 => 1970-01-01T00:00:07Z or 7000
            {'type': 'array', 'items': {'type': 'integer'}} | [7,8] => 7;8 or [7,8]
            {'type': 'array', 'items': {'type': 'number'}} | [7,0.5] => 0.5;7 or [7,0.5]
            """);

    private record SentValue(String description, ByteString record, List<String> expectedForms) {}

    static Stream<Arguments> listFirstTypes() {
        return new TreeMap<>(TYPES_BY_FORMAT)
                .entrySet().stream()
                        .flatMap(format -> format.getValue().lines().map(line -> Arguments.of(format.getKey(), line)));
    }

    @ParameterizedTest
    @MethodSource("listFirstTypes")
    void eachValueIsSavedExactlyOrIsADeadLetter(String format, String firstType) throws IOException {
        List<SentValue> firstValues = registerType(format, firstType);
        List<FormatFixture> jobs = List.of(createJob(format, Map.of()), createJob(format, Map.of("mapped", "value.v")));
        List<SentValue> values = new ArrayList<>(firstValues);
        for (String type : TYPES_BY_FORMAT.get(format).lines().toList()) {
            values.addAll(registerType(format, type));
        }

        for (FormatFixture job : jobs) {
            for (SentValue value : values) {
                job.stageValues(value.record.toByteArray()).rows().forEach(row -> checkRow(job, value, row));
            }
            for (SentValue value : firstValues) {
                checkRow(job, value, job.listRows(value.record.toByteArray()).get(0));
            }
        }
    }

    private List<SentValue> registerType(String format, String line) throws IOException {
        List<String> parts = Splitter.on('|').trimResults().splitToList(line);
        Producer producer = switch (format) {
            case "avro" -> registerAvro("{'name': 'v', 'type': " + parts.get(0) + "}");
            case "json" -> registerJson("{'properties': {'v': " + parts.get(0) + "}}");
            default -> registerProtobuf("message Event { " + parts.get(0) + " }");
        };
        List<SentValue> values = new ArrayList<>();
        for (String part : parts.subList(1, parts.size())) {
            List<String> texts = Splitter.on("=>").trimResults().splitToList(part);
            values.add(new SentValue(
                    texts.get(0) + " of " + parts.get(0),
                    ByteString.copyFrom(producer.encodeRecord(
                            format.equals("protobuf") ? "v: " + texts.get(0) : "{'v': " + texts.get(0) + "}")),
                    Splitter.on(" or ")
                            .splitToStream(Iterables.getLast(texts).replace("'", ""))
                            .map(TypeChangeTest::normalizeNumber)
                            .toList()));
        }
        return values;
    }

    private static void checkRow(FormatFixture job, SentValue value, Object row) {
        List<String> columns = job.table.listLeafColumns();
        List<String> expectedForms = new ArrayList<>(value.expectedForms);
        // In a column with fractions, padded digits are an amount and no identifier.
        if (expectedForms.contains("007") && columns.get(0).matches(".* (double|decimal.*[^0]\\))")) {
            expectedForms.add("7");
        }
        assertThat(formatValue(row)).as("%s in %s", value.description, columns).isIn(expectedForms);
    }

    /** Returns the leaves of {@code value}, in order and separated by semicolons. */
    private static String formatValue(Object value) {
        if (value instanceof Map<?, ?> map) {
            return formatValue(map.values());
        }
        if (value instanceof Collection<?> parts) {
            return parts.stream().map(TypeChangeTest::formatValue).sorted().collect(Collectors.joining(";"));
        }
        if (value instanceof ByteBuffer buffer) {
            ByteString bytes = ByteString.copyFrom(buffer.duplicate());
            return bytes.isValidUtf8() && CharMatcher.javaIsoControl().matchesNoneOf(bytes.toStringUtf8())
                    ? bytes.toStringUtf8()
                    : "0x" + HexFormat.of().formatHex(bytes.toByteArray());
        }
        return normalizeNumber(value.toString());
    }

    /** Digits after a leading zero are text. */
    private static String normalizeNumber(String text) {
        return text.matches("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?")
                ? new BigDecimal(text).stripTrailingZeros().toPlainString()
                : text;
    }
}
