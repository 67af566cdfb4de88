package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.TimestampUnit;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column gets the value that was sent, or the record is a dead letter. An empty column is derived from the schema. */
class ValueConversionTest extends RegistryTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'long', 'connect.name': 'io.debezium.time.Timestamp'        | 1800000000000    | timestamptz | 2027-01-15T08:00Z
            'long', 'connect.name': 'io.debezium.time.MicroTimestamp'   | 1800000000000000 |             | 2027-01-15T08:00
            'long', 'connect.name': 'io.debezium.time.Timestamp'        | 1800000000000    | long        | 1800000000000
            'long', 'connect.name': 'io.debezium.time.NanoTime'         | 61000001000      | time        | 00:01:01.000001
            'int', 'connect.name': 'io.debezium.time.Date'              | 2                | date        | 1970-01-03
            'int', 'connect.name': 'io.debezium.time.Date'              | 2                | int         | 2
            'string', 'connect.name': 'io.debezium.time.ZonedTimestamp' | '2027-01-15T08:00:00Z' |       | 2027-01-15T08:00Z
            'string'                                                    | '420'            | int         | 420
            'string'                                                    | '00420'          | int         | [invalid_value]
            'string'                                                    | '+420'           | long        | [invalid_value]
            'double'                                                    | 7.0              | int         | 7
            'double'                                                    | 7.5              | long        | [invalid_value]
            'double'                                                    | 1e19             | long        | [invalid_value]
            'long'                                                      | 123456790        | float       | [invalid_value]
            'bytes', 'logicalType': 'decimal', 'precision': 64, 'scale': 8 | '\\u0000'     |             | 0.00000000
            'bytes', 'logicalType': 'big-decimal'                       | '\\u0002{\\u0004' |            | 1.23
            """)
    void convertsAnAvroValue(String type, String value, String column, String expected) throws IOException {
        Producer producer = registerAvro("{'name': 'v', 'type': {'type': " + type + "}}");
        assertOutcome("avro", column, producer.encodeRecord("{'v': " + value + "}"), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                       | '20270131'         | timestamptz | [invalid_value]
            {}                                       | '20270131235900'   | timestamptz | [invalid_value]
            {}                                       | '1800000000000000' | timestamptz | 2027-01-15T08:00Z
            {}                                       | '00420'            | long        | [invalid_value]
            {}                                       | 123456790          | float       | [invalid_value]
            {}                                       | 20000000           | float       | 2.0E7
            {'type': 'integer', 'title': 'io.debezium.time.Timestamp'} | 1800000000000 | timestamptz | 2027-01-15T08:00Z
            {'allOf': [{'properties': {'a': {'type': 'number'}}}, {'required': ['a']}]} | {'a': 1} | | {a=1.0}
            """)
    void convertsAJsonValue(String type, String value, String column, String expected) throws IOException {
        Producer producer = registerJson("{'properties': {'v': " + type + "}}");
        assertOutcome("json", column, producer.encodeRecord("{'v': " + value + "}"), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            message M { optional E v = 1; } enum E { A = 0; B = 010; C = 0x0A; } | 0808   |              | B
            import 'google/type/date.proto'; message M { optional google.type.Date v = 1; } | 0a0708eb0f1001181f | date | 2027-01-31
            import 'google/type/date.proto'; message M { optional google.type.Date v = 1; } | 0a041003180e | date | [invalid_value]
            import 'google/type/timeofday.proto'; message M { optional google.type.TimeOfDay v = 1; } | 0a06080c103b183b | string | 12:59:59
            import 'google/type/timeofday.proto'; message M { optional google.type.TimeOfDay v = 1; } | 0a06080c103b183c | string | [invalid_value]
            import 'google/type/timeofday.proto'; message M { optional google.type.TimeOfDay v = 1; } | 0a04080c104b | string | [invalid_value]
            import 'confluent/type/decimal.proto'; message M { optional confluent.type.Decimal v = 1; } | 0a050a017b1802 | decimal(9,3) | 1.230
            import 'google/type/phone_number.proto'; message M { optional google.type.PhoneNumber.ShortCode v = 1; } | 0a00 | binary | java.nio.HeapByteBuffer[pos=0 lim=0 cap=0]
            message M { map<int32, int32> v = 1; }                       | 0a04080110020a0408011003 | | {1=3}
            message M { repeated VEntry v = 1; message VEntry { option map_entry = true; optional int32 key = 1; optional int32 value = 2; } } | 0a0408011002 | | {1=2}
            message M { extensions 5 to max; } extend M { optional int32 v = 5; } | 2807 |               | 7
            """)
    void convertsAProtobufValue(String definitions, String hex, String column, String expected) throws IOException {
        int id = registry.registerSchema(subject, "PROTOBUF", definitions);
        assertOutcome(
                "protobuf",
                column,
                FakeRegistry.prependHeader(id, HexFormat.of().parseHex("00" + hex)),
                expected);
    }

    @Test
    void deleteEventIsADeadLetterUnlessTheEarlierRowIsMapped() throws IOException {
        byte[] avro = registerAvro("""
                {'name': 'before', 'type': ['null', {'type': 'record', 'name': 'V', 'fields': [{'name': 'id', 'type': 'int'}]}]},
                {'name': 'after', 'type': ['null', 'V']}""").encodeRecord("{'before': {'V': {'id': 4}}, 'after': null}");
        byte[] json = encodeLines("{'before': {'id': 4}, 'after': null}").get(0);
        for (Map.Entry<String, byte[]> value :
                Map.of("avro", avro, "json", json).entrySet()) {
            FormatFixture job = createJob(value.getKey(), Map.of("id", "value.after.id"), "id int", "old_id int");
            job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);

            assertThat(job.getReason(value.getValue())).endsWith("[delete_event]");
            assertThat(job.replaceSource(createSource(
                                    value.getKey(), Map.of("id", "value.after.id", "old_id", "value.before.id")))
                            .listRows(value.getValue()))
                    .containsExactly(Map.of("old_id", 4));
        }
    }

    @Test
    void columnHasItsOwnTimestampUnit() throws IOException {
        FormatFixture job = new FormatFixture(directory, Map.of(), "at timestamptz", "trip struct<at: timestamptz>");
        job.spec
                .setTimestampUnit(TimestampUnit.TIMESTAMP_UNIT_MILLISECONDS)
                .addColumnTimestampUnitsBuilder()
                .setColumn("trip.at")
                .setUnit(TimestampUnit.TIMESTAMP_UNIT_SECONDS);
        OffsetDateTime expected = OffsetDateTime.parse("2027-01-15T08:00Z");
        assertThat(job.stageValues(encodeLines("{'at': 1800000000000, 'trip': {'at': 1800000000}}"))
                        .rows())
                .containsExactly(Map.of("at", expected, "trip", Map.of("at", expected)));
    }

    private void assertOutcome(String format, String column, byte[] value, String expected) throws IOException {
        FormatFixture job = column == null ? createJob(format, Map.of()) : createJob(format, Map.of(), "v " + column);
        job.spec.setTimestampUnit(TimestampUnit.TIMESTAMP_UNIT_MICROSECONDS).clearUnknownFieldPolicy();
        if (expected.startsWith("[")) {
            assertThat(job.getReason(value)).endsWith(expected);
        } else {
            assertThat(job.listRows(value)).hasToString("[{v=" + expected + "}]");
        }
    }
}
