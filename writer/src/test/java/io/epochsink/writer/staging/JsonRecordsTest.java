package io.epochsink.writer.staging;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.TimestampUnit;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of docs/records.md. */
class JsonRecordsTest {
    private static final Schema NESTED_SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "name", Types.StringType.get()),
            optional(3, "tags", Types.ListType.ofRequired(6, Types.StringType.get())),
            optional(4, "counts", Types.MapType.ofOptional(7, 8, Types.IntegerType.get(), Types.LongType.get())),
            optional(5, "location", Types.StructType.of(required(9, "latitude", Types.DoubleType.get()))));

    @AutoClose
    private final StagingFixture fixture = new StagingFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            long          | 9223372036854775807                     | 9223372036854775807
            long          | -9223372036854775808                    | -9223372036854775808
            long          | 9007199254740993.0                      | 9007199254740993
            int           | 1e3                                     | 1000
            double        | 0.1                                     | 0.1
            double        | 12345678901234567000                    | 1.2345678901234567E19
            double        | -0.0                                    | -0.0
            double        | NaN                                     | NaN
            float         | "-Infinity"                             | -Infinity
            decimal(38,2) | 123456789012345678901234567890123456.78 | 123456789012345678901234567890123456.78
            decimal(5,2)  | "19.9"                                  | 19.90
            decimal(5,2)  | 1.2300                                  | 1.23
            decimal(2,2)  | 0e999999999                             | 0.00
            string        | "Zürich 東京 \\ud83d\\ude00 😀?"        | Zürich 東京 😀 😀?
            timestamptz   | "2027-01-31T23:59:00Z"                  | 2027-01-31T23:59Z
            timestamptz   | "2027-01-31T23:59:00.5+05:45"           | 2027-01-31T18:14:00.500Z
            timestamptz   | "2027-01-31 23:59:00,123456-08"         | 2027-02-01T07:59:00.123456Z
            timestamptz   | "2027-01-31 23:59:00 +0100"             | 2027-01-31T22:59Z
            timestamptz   | "20270131T235900-0030"                  | 2027-02-01T00:29Z
            timestamptz   | "2027-01-31t23:59z"                     | 2027-01-31T23:59Z
            timestamptz   | "1969-12-31T23:59:59.999999000000Z"     | 1969-12-31T23:59:59.999999Z
            timestamptz   | "2027-01-07 08:02:11 UTC"               | 2027-01-07T08:02:11Z
            timestamptz   | "2027-01-07 09:02:11 GMT+01:00"         | 2027-01-07T08:02:11Z
            timestamptz   | "2027-01-07T09:02+01:00[Europe/Zurich]" | 2027-01-07T08:02Z
            long          | "12"                                    | 12
            double        | "-1.5e3"                                | -1500.0
            boolean       | "false"                                 | false
            string        | {"a": [1, "\\n"]}                       | {"a": [1, "\\n"]}
            string        | []                                      | []
            string        | 1.50                                    | 1.50
            timestamp     | "2028-02-29T00:00:01"                   | 2028-02-29T00:00:01
            date          | "0001-01-01"                            | 0001-01-01
            time          | "23:59:59.000001"                       | 23:59:59.000001
            uuid          | "F79C3E09-677C-4BBD-A479-3F349CB785E7"  | f79c3e09-677c-4bbd-a479-3f349cb785e7
            """)
    void convertsAValueExactly(String type, String json, String expected) {
        Schema schema = createSchema(type);
        StagedEpoch epoch = fixture.stageJson(StagingFixture.createAlign(schema), List.of("{\"value\":" + json + "}"));
        assertThat(fixture.readDeadLetters(epoch)).isEmpty();
        assertThat(fixture.readRows(epoch, schema).get(0).get(0)).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            long         | 9223372036854775808                 | 9223372036854775808 is out of range
            long         | 1e999999999                         | out of range
            long         | 1e-999999999                        | expected an integer
            long         | 1.5                                 | expected an integer, but found 1.5
            long         | "1x"                                | expected an integer, but found the string "1x"
            long         | ""                                  | expected an integer
            long         | "1.5"                               | expected an integer
            long         | NaN                                 | expected an integer
            int          | 2147483648                          | 2147483648 is out of range
            boolean      | 1                                   | expected true or false
            boolean      | "yes"                               | expected true or false
            double       | 1e999                               | out of range
            double       | 1e-999                              | out of range
            double       | 9007199254740993                    | would lose digits
            double       | "1.5d"                              | expected a number
            float        | 1e39                                | out of range
            float        | 16777217                            | would lose digits
            decimal(5,2) | 1.234                               | after the decimal point
            decimal(5,2) | 1000                                | before the decimal point
            decimal(5,2) | 1e-999999999                        | after the decimal point
            decimal(5,2) | "1,5"                               | expected a finite number
            timestamptz  | "2027-01-31T23:59:00"               | has no UTC offset
            timestamptz  | "2027-01-31"                        | is not an ISO 8601 value
            timestamptz  | "2027-01-31T23:59:00.1234567Z"      | finer than a microsecond
            timestamptz  | "2027-01-31T23:59:00.0000000001Z"   | finer than a microsecond
            timestamptz  | "2027-02-30T00:00:00Z"              | is not valid
            timestamptz  | "2027-01-31T23:59:00+25:00"         | is not valid
            timestamptz  | 1800000000                          | set timestamp_unit in the job
            timestamptz  | "2027-01-31T23:59:00[Europe/Paris]" | is not an ISO 8601 value
            timestamptz  | "2027-01-31 23:59:00 CST"           | is not an ISO 8601 value
            timestamp    | "2027-01-31 23:59:00 UTC"           | has a UTC offset
            timestamp    | "2027-01-31T23:59:00Z"              | has a UTC offset
            date         | "2027-01-31T00:00:00Z"              | is not an ISO 8601 value
            time         | "24:00:01"                          | is not valid
            uuid         | "1-2-3-4-5"                         | expected a UUID
            binary       | "not base64"                        | expected a Base64 string
            fixed[3]     | "AAAAAA=="                          | expected 3 bytes, but found 4
            """)
    void refusesAValueThatItWouldHaveToChange(String type, String json, String expectedReason) {
        assertThat(getReason(createSchema(type), ("{\"value\":" + json + "}").getBytes(UTF_8)))
                .startsWith("field value (")
                .contains(expectedReason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"id":1,"weight":2}                       | record: the table has no field "weight"
            {"idle":1}                                | record: the table has no field "idle"
            {"id":1,"id":2}                           | field id (long): the key appears twice
            {"Id":1,"ID":2}                           | field id (long): the key appears twice
            {"id":1,"ID":2}                           | record: the table has no field "ID"
            {"id":1,"location":{"latitude":1,"x":2}}  | field location: the table has no field "x"
            {"id":1,"location":{}}                    | field location.latitude (double): a required value
            {"name":"a"}                              | field id (long): a required value is null or missing
            {"id":null}                               | field id (long): a required value is null or missing
            {"id":1,"name":null,"name":"a"}           | field name (string): the key appears twice
            {"id":1,"counts":{"1":1,"1.0":2}}         | field counts: duplicate key
            {"id":1,"counts":{"one":1}}               | field counts.key (int)
            {"id":1,"tags":["a",null]}                | field tags.element (string): a required value
            {"id":1,"tags":"a"}                       | field tags: expected an array
            {"id":1,"name":"\\ud83d"}                 | surrogate
            {"id":1}{"id":2}                          | 8 bytes after its JSON object
            {"id":1},                                 | 1 bytes after its JSON object
            {"id":1,"tags":["a"                       | invalid JSON at byte
            {'id':1}                                  | invalid JSON at byte
            [{"id":1}]                                | record: expected an object, but found an array
            null                                      | record: expected an object, but found null
            ` `                                       | the record is empty
            """)
    void refusesAMalformedRecord(String json, String expectedReason) {
        assertThat(getReason(NESTED_SCHEMA, json.getBytes(UTF_8))).contains(expectedReason);
    }

    @Test
    void refusesOtherEncodings() {
        assertThat(getReason(NESTED_SCHEMA, "{\"id\":1,\"name\":\"é\"}".getBytes(ISO_8859_1)))
                .contains("not valid UTF-8");
        assertThat(getReason(NESTED_SCHEMA, "\uFEFF{\"id\":1}".getBytes(UTF_16LE)))
                .contains("not valid UTF-8");
    }

    @Test
    void refusesDeepNestingAndHugeNumbersQuickly() {
        assertThat(getReason(NESTED_SCHEMA, ("{\"tags\":" + "[".repeat(1_000_000)).getBytes(UTF_8)))
                .contains("the nesting depth exceeds the maximum of 64");
        assertThat(getReason(NESTED_SCHEMA, ("{\"id\":" + "9".repeat(1_000_000) + "}").getBytes(UTF_8)))
                .contains("exceeds the maximum");
    }

    @Test
    void acceptsByteOrderMarkWhiteSpaceAndAbsentFields() {
        StagedEpoch epoch = fixture.stageJson(
                StagingFixture.createAlign(NESTED_SCHEMA),
                List.of(
                        "\uFEFF{\"id\":1}\r",
                        " { \"name\" : null , \"tags\" : [ ] , \"id\" : 2 } \t\r\n",
                        "{\"\\u0069d\":3,\"counts\":[{\"key\":5,\"value\":null}]}"));
        assertThat(fixture.readRows(epoch, NESTED_SCHEMA))
                .map(Record::toString)
                .containsExactly(
                        "Record(1, null, null, null, null)",
                        "Record(2, null, [], null, null)",
                        "Record(3, null, null, {5=null}, null)");
    }

    @Test
    void truncatesTimestampsIfTheJobAllowsIt() {
        Schema schema = createSchema("timestamptz");
        Align.Builder align = StagingFixture.createAlign(schema).toBuilder();
        align.getSpecBuilder().setTruncateTimestamps(true);
        StagedEpoch epoch =
                fixture.stageJson(align.build(), List.of("{\"value\":\"1969-12-31T23:59:59.9999999999Z\"}"));
        assertThat(fixture.readRows(epoch, schema).get(0).get(0)).hasToString("1969-12-31T23:59:59.999999Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SECONDS      | 1800000000          | 2027-01-15T08:00Z
            SECONDS      | 1800000000.123456   | 2027-01-15T08:00:00.123456Z
            SECONDS      | -0.25               | 1969-12-31T23:59:59.750Z
            MILLISECONDS | 1800000000123       | 2027-01-15T08:00:00.123Z
            MILLISECONDS | "1800000000123"     | 2027-01-15T08:00:00.123Z
            MILLISECONDS | 1.800000000123e12   | 2027-01-15T08:00:00.123Z
            MILLISECONDS | -1                  | 1969-12-31T23:59:59.999Z
            MILLISECONDS | "20270115T0800Z"    | 2027-01-15T08:00Z
            MICROSECONDS | 1800000000123456    | 2027-01-15T08:00:00.123456Z
            NANOSECONDS  | 1800000000123456000 | 2027-01-15T08:00:00.123456Z
            NANOSECONDS  | 1800000000123456789 | the value is finer than a microsecond
            SECONDS      | 1.0000000000001     | the value is finer than a microsecond
            SECONDS      | 1800000000123       | the year is outside 0000 to 9999
            SECONDS      | 1e25                | the year is outside 0000 to 9999
            SECONDS      | 1e-999999999        | is out of range
            """)
    void convertsANumberInTheTimestampUnit(String unit, String json, String expectedValueOrReason) {
        Schema schema = createSchema("timestamptz");
        Align.Builder align = StagingFixture.createAlign(schema).toBuilder();
        align.getSpecBuilder().setTimestampUnit(TimestampUnit.valueOf("TIMESTAMP_UNIT_" + unit));
        StagedEpoch epoch = fixture.stageJson(align.build(), List.of("{\"value\":" + json + "}"));
        Object actual = epoch.files().isEmpty()
                ? fixture.readDeadLetters(epoch).get(0).getField("reason")
                : fixture.readRows(epoch, schema).get(0).get(0);
        assertThat(actual.toString()).contains(expectedValueOrReason);
    }

    @Test
    void matchesKeysInAnyOrderAndLetterCaseAndSkipsUnknownNulls() {
        StagedEpoch epoch = fixture.stageJson(
                StagingFixture.createAlign(NESTED_SCHEMA),
                List.of(
                        "{\"ID\":1,\"Name\":\"a\",\"weight\":null}",
                        "{\"ID\":2,\"Name\":\"b\",\"weight\":3}",
                        "{\"ID\":3,\"Names\":null,\"LOCATION\":{\"Latitude\":1,\"x\":null}}",
                        "{\"Name\":\"d\",\"ID\" :4}"));
        assertThat(fixture.readRows(epoch, NESTED_SCHEMA))
                .map(Record::toString)
                .containsExactly(
                        "Record(1, a, null, null, null)",
                        "Record(3, null, null, null, Record(1.0))",
                        "Record(4, d, null, null, null)");
    }

    @Test
    void ignoresUnknownFieldsIfTheJobAllowsItButNotAmbiguousOrMalformedOnes() {
        Schema schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "ID", Types.LongType.get()));
        Align.Builder align = StagingFixture.createAlign(schema).toBuilder();
        align.getSpecBuilder().setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        StagedEpoch epoch = fixture.stageJson(
                align.build(), List.of("{\"x\":{\"id\":[7,\"}\"]},\"ID\":2,\"y\":3}", "{\"Id\":1}", "{\"x\":[1,]}"));
        assertThat(fixture.readRows(epoch, schema)).map(Record::toString).containsExactly("Record(null, 2)");
        assertThat(fixture.readDeadLetters(epoch))
                .map(row -> row.getField("reason"))
                .containsExactly(
                        "record: \"Id\" differs only in letter case from both \"id\" and \"ID\" [ambiguous_field]",
                        "invalid JSON at byte 8: expected a value [malformed_record]");
    }

    private static Schema createSchema(String type) {
        return new Schema(optional(1, "value", Types.fromPrimitiveString(type)));
    }

    /** Also checks that the record reaches only the dead-letter table, with all its bytes. */
    private String getReason(Schema schema, byte[] record) {
        Align align = StagingFixture.createAlign(schema);
        StagedEpoch epoch = fixture.stagePayloads(align, RecordEncoding.JSON, List.of(record));
        assertThat(epoch.files()).isEmpty();
        Record deadLetter = fixture.readDeadLetters(epoch).get(0);
        assertThat(deadLetter.getField("raw_bytes")).isEqualTo(ByteBuffer.wrap(record));
        return (String) deadLetter.getField("reason");
    }
}
