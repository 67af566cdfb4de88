package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes that {@code on_unknown_field: add_column} makes, and those that it must not make. */
class AddedColumnsTest extends RegistryTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            [[7, 46], [7.5, 46.5]]             | [[7.0, 46.0], [7.5, 46.5]]
            [[{'a': 1}], [], [{'b': [true]}]]  | [[{a=1}], [], [{b=[true]}]]
            [{}, {'a': 1}, {'a': 'x'}]         | [{}, {a=1}, {a=x}]
            """)
    void newKeyTakesItsTypeFromAWholeValueThatIsNotEmpty(String value, String expected) throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        assertThat(job.stageValues(encodeLines("{'v': null}")).rows()).containsExactly(Map.of());
        assertThat(job.table.requestCount).isZero();
        assertThat(job.stageValues(encodeLines("{'v': " + value + "}")).rows()).hasToString("[{v=" + expected + "}]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            []                | [9, 10]            | []          | [9, 10]
            [null]            | [9]                | [null]      | [9]
            {}                | {'a': 1}           | {}          | {a=1}
            {'a': null}       | {'a': 1}           | {}          | {a=1}
            {'a': [{}]}       | {'a': [{'b': 1}]}  | {a=[{}]}    | {a=[{b=1}]}
            [{'a': []}]       | [{'a': [true]}]    | [{a=[]}]    | [{a=[true]}]
            """)
    void valueWithoutATypeIsADeadLetterUntilItsColumnExists(
            String untyped, String typed, String expectedUntyped, String expectedTyped) throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        List<byte[]> values = encodeLines("{'v': " + untyped + "}\n{'v': " + typed + "}");

        assertThat(job.getReason(values.get(0))).contains("gives it no type").endsWith("[unknown_field]");
        assertThat(job.table.requestCount).isZero();
        assertThat(job.stageValues(values).rows()).hasToString("[{v=%s}, {v=%s}]", expectedUntyped, expectedTyped);
    }

    @Test
    void recordWithAValueWithoutATypeAddsItsOtherColumns() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");

        assertThat(job.stageValues(encodeLines("{'a': [], 's': {'b': [1]}}\n{'a': [2], 's': {'b': []}}"))
                        .rows())
                .containsExactly(
                        Map.of("a", List.of(), "s", Map.of("b", List.of(1L))),
                        Map.of("a", List.of(2L), "s", Map.of("b", List.of())));
    }

    @Test
    void newKeyTakesItsDeclaredType() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        Producer producer = registerJson("{'properties': {'rate': {'type': 'number'}}}");
        assertThat(job.listRows(producer.encodeRecord("{'rate': 0}"))).containsExactly(Map.of("rate", 0.0));
    }

    @Test
    void keysThatDifferInLetterCaseGetAColumnEach() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        assertThat(job.stageValues(encodeLines("{'t': 1, 'T': 2, 'k': {'v': 3, 'V': 4}}\n{'T': 5}"))
                        .rows())
                .containsExactly(Map.of("t", 1L, "T_2", 2L, "k", Map.of("v", 3L, "V_2", 4L)), Map.of("T_2", 5L));
        assertThat(job.stageValues(encodeLines("{'K': 6, 'k': {'v': 7}}")).rows())
                .containsExactly(Map.of("K_2", 6L, "k", Map.of("v", 7L)));
    }

    @Test
    void widensOnlyTheColumnsThatARowNeeds() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "n int", "f float", "day date");
        assertThat(job.getReason(encodeLines("{'n': 5000000000, 'f': 1.5, 'extra': 1, 'day': 'never'}")
                        .get(0)))
                .contains("field day");
        assertThat(job.table.requestCount).isZero();

        job.stageValues(encodeLines("{'n': 5000000000, 'f': 1.5}"));
        assertThat(job.table.listLeafColumns()).containsExactlyInAnyOrder("n long", "f float", "day date");
    }

    @Test
    void neverAddsNamesThatAreEqualInAParquetFile() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        assertThat(job.stageValues(encodeLines("{'1st': 1}\n{'_1st': 2}\n{'s': {'a-b': 1, 'a_x2Db': 2}}"))
                        .reasons())
                .containsOnlyKeys(1L, 2L);
        assertThat(job.table.listLeafColumns()).containsExactlyInAnyOrder("id int", "1st long");
    }

    @Test
    void neverAddsTheNameOfAMetadataColumn() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        assertThat(job.stageValues(encodeLines("{'$path': 1}\n{'_Pos': 2}\n{'$browser': 3}"))
                        .reasons())
                .containsOnlyKeys(0L, 1L);
    }

    @Test
    void neverAddsTheNameOfAPartitionField() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "at timestamptz");
        job.table.metadata = job.table.metadata.updatePartitionSpec(
                PartitionSpec.builderFor(job.table.metadata.schema()).hour("at").build());
        byte[] value = encodeLines("{'at_hour': 1}").get(0);
        assertThat(job.getReason(value)).contains("partition field").endsWith("[unknown_field]");

        job.table.metadata = job.table.metadata.updatePartitionSpec(PartitionSpec.unpartitioned());
        assertThat(job.getReason(value)).contains("partition field");
    }

    @Test
    void structThatWasDroppedAndAddedAgainGetsItsKeys() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int", "size struct<a: int, b: int>");
        job.table.updateSchema(update -> update.deleteColumn("size"));
        job.table.updateSchema(update -> update.addColumn(
                "size", Types.StructType.of(Types.NestedField.optional(1, "a", Types.IntegerType.get()))));

        assertThat(job.stageValues(encodeLines("{'size': {'a': 1, 'b': 2}}")).rows())
                .containsExactly(Map.of("size", Map.of("a", 1, "b", 2L)));
    }

    @Test
    void oneRequestHoldsAllNewKeysOfAnEpoch() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        String lines = IntStream.range(0, 300).mapToObj("{'k%d': 1}"::formatted).collect(Collectors.joining("\n"));
        assertThat(job.stageValues(encodeLines(lines)).rows()).hasSize(300);
        assertThat(job.table.requestCount).isOne();
    }

    @Test
    void recordThatNeedsARefusedChangeIsADeadLetter() throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        job.table.schemaRefusal = "status 403";
        FormatFixture.Result result = job.stageValues(encodeLines("{'id': 1}\n{'extra': 1}"));
        assertThat(result.rows()).hasSize(1);
        assertThat(result.reasons().get(1L)).contains("status 403").endsWith("[schema_change_refused]");
        assertThat(job.table.requestCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'forbidden': 1}\n{'a': 2}\n{'b': 3}", "{'a': 2, 'b': null}\n{'forbidden': 1}\n{'b': 3}"})
    void refusedColumnMakesDeadLettersOnlyOfTheRecordsThatNeedIt(String lines) throws IOException {
        FormatFixture job = createJob("json", Map.of(), "id int");
        job.maxRequestCount = 6;

        FormatFixture.Result result = job.stageValues(encodeLines(lines));

        assertThat(result.rows()).containsExactly(Map.of("a", 2L), Map.of("b", 3L));
        assertThat(result.reasons().values())
                .singleElement()
                .asString()
                .contains("forbidden", "[schema_change_refused]");
    }

    @Test
    void newTimeOfDayIsAStringBecauseSparkHasNoSuchType() throws IOException {
        Producer producer = registerAvro("{'name': 'v', 'type': {'type': 'int', 'logicalType': 'time-millis'}}");
        assertThat(createJob("avro", Map.of(), "id int").listRows(producer.encodeRecord("{'v': 61001}")))
                .containsExactly(Map.of("v", "00:01:01.001"));
    }

    @Test
    void newTableHasNoTimeColumnAtAnyDepth() throws IOException {
        Producer producer = registerAvro("""
                {'name': 'plain', 'type': MILLIS},
                {'name': 'mapped', 'type': MICROS},
                {'name': 'items', 'type': {'type': 'array', 'items': MILLIS}},
                {'name': 'entries', 'type': {'type': 'map', 'values': MICROS}},
                {'name': 'choice', 'type': [MILLIS, 'string']}""".replace("MILLIS", "{'type': 'int', 'logicalType': 'time-millis'}")
                .replace("MICROS", "{'type': 'long', 'logicalType': 'time-micros'}"));
        FormatFixture job = createJob("avro", Map.of("opens", "value.mapped"));

        assertThat(job.listColumns()).hasSize(5).noneMatch(column -> column.matches(".*[ <]time\\b.*"));
        assertThat(job.listRows(producer.encodeRecord(
                        "{'plain': 61001, 'mapped': 1, 'items': [0], 'entries': {'a': 2}, 'choice': {'int': 3}}")))
                .containsExactly(Map.of(
                        "plain", "00:01:01.001",
                        "opens", "00:00:00.000001",
                        "items", List.of("00:00:00"),
                        "entries", Map.of("a", "00:00:00.000002"),
                        "choice", Map.of("as_int", "00:00:00.003")));
        assertThat(job.table.metadata.schemas()).hasSize(1);
    }

    @Test
    void unionThatGainsATypeGetsAColumnForIt() throws IOException {
        registerAvro("{'name': 'v', 'type': ['null', 'int']}");
        FormatFixture job = createJob("avro", Map.of());
        Producer producer = registerAvro("{'name': 'v', 'type': ['null', 'string', 'int']}");

        assertThat(job.listRows(
                        producer.encodeRecord("{'v': {'string': '7'}}"), producer.encodeRecord("{'v': {'int': 8}}")))
                .containsExactly(Map.of("v_as_string", "7"), Map.of("v", 8));
    }

    @Test
    void decimalThatGainsDigitsWidensItsColumn() throws IOException {
        Producer producer = registerAvro(
                "{'name': 'v', 'type': {'type': 'bytes', 'logicalType': 'decimal', 'precision': 8, 'scale': 2}}");
        FormatFixture job = createJob("avro", Map.of(), "v decimal(2,1)");

        assertThat(job.listRows(producer.encodeRecord("{'v': '\\u0004\\u00ce'}")))
                .containsExactly(Map.of("v", new BigDecimal("12.3")));
        assertThat(job.table.listLeafColumns()).containsExactly("v decimal(7, 1)");
    }

    @Test
    void emptyMessageThatGainsAFieldGetsAStruct() throws IOException {
        registerProtobuf("message Event { Ping ping = 1; } message Ping {}");
        FormatFixture job = createJob("protobuf", Map.of());
        Producer producer = registerProtobuf("message Event { Ping ping = 1; } message Ping { int32 hops = 1; }");

        assertThat(job.listRows(producer.encodeRecord("ping { hops: 3 }"), producer.encodeRecord("")))
                .containsExactly(Map.of("ping", true, "ping_as_Ping", Map.of("hops", 3)), Map.of());
    }

    @Test
    void protobufDecimalTakesItsDeclaredPrecision() throws IOException {
        Producer producer = registerProtobuf("""
                import 'confluent/meta.proto'; import 'confluent/type/decimal.proto';
                message Event { confluent.type.Decimal v = 1 [(confluent.field_meta) = {
                  params: [{key: 'precision', value: '9'}, {key: 'scale', value: '2'}]}]; }""");
        assertThat(createJob("protobuf", Map.of(), "id int")
                        .listRows(producer.encodeRecord("v { value: '{' scale: 2 }")))
                .containsExactly(Map.of("v", new BigDecimal("1.23")));
    }

    @Test
    void epochEndsWhenItsNewKeysExhaustThePlanningBudget() throws IOException {
        FormatFixture job = createWideJob(1_000);
        job.expectsPartialEpoch = true;
        Map<Long, String> reasons = job.stageValues(IntStream.range(0, 1_000)
                        .mapToObj(index -> ("{\"key_" + index + "\": 1}").getBytes(UTF_8))
                        .toList())
                .reasons();
        assertThat(reasons.keySet()).allMatch(offset -> offset < reasons.size());
    }

    @ParameterizedTest
    @CsvSource({"int, quantity", "float, quantity", "'decimal(9,2)', quantity", "long, Quantity"})
    void valuesThatFitNoWiderTypeDoNotShortenTheEpoch(String type, String key) throws IOException {
        FormatFixture job = new FormatFixture(
                directory,
                Map.of(),
                IntStream.range(0, 900)
                        .mapToObj(index -> index == 0 ? "quantity " + type : "column_" + index + " long")
                        .toArray(String[]::new));
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        byte[] value = ("{\"note\": null, \"" + key + "\": \"n/a\"}").getBytes(UTF_8);
        assertThat(job.stageValues(Collections.nCopies(1_000, value)).reasons()).hasSize(1_000);
    }

    @ParameterizedTest
    @CsvSource({"geo.latitude, engines could not read", "column_7, the table once had"})
    void keyWhoseNameGetsNoColumnDoesNotShortenTheEpoch(String key, String obstacle) throws IOException {
        FormatFixture job = createWideJob(900);
        job.table.updateSchema(update -> update.deleteColumn("column_7"));
        byte[] value = ("{\"column_0\": 1, \"" + key + "\": 2}").getBytes(UTF_8);

        assertThat(job.stageValues(Collections.nCopies(1_000, value)).reasons().values())
                .hasSize(1_000)
                .allSatisfy(reason -> assertThat(reason).contains(key, obstacle));
    }

    @Test
    void keyBeyondTheFieldLimitDoesNotShortenTheEpoch() throws IOException {
        FormatFixture job = createWideJob(1_000);
        job.expectsPartialEpoch = true;

        Map<Long, String> reasons = job.stageValues(Collections.nCopies(1_000, "{\"key\": 1}".getBytes(UTF_8)))
                .reasons();

        KnownIssue.expectFailure(
                "Under `add_column`, many bad records",
                () -> assertThat(reasons).hasSize(1_000));
    }

    private FormatFixture createWideJob(int columnCount) throws IOException {
        FormatFixture job = new FormatFixture(
                directory,
                Map.of(),
                IntStream.range(0, columnCount)
                        .mapToObj(index -> "column_" + index + " long")
                        .toArray(String[]::new));
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        return job;
    }
}
