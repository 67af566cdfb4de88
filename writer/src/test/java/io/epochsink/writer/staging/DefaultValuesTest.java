package io.epochsink.writer.staging;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Align;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultValuesTest {
    private static final Schema SCHEMA = new Schema(
            addDefault(NestedField.required("id").withId(1), 7),
            addDefault(NestedField.optional("count").withId(2), 8),
            optional(
                    3,
                    "box",
                    Types.StructType.of(addDefault(NestedField.optional("size").withId(4), 9))));
    private static final Align ALIGN = StagingFixture.createAlign(SCHEMA);
    private static final List<String> EXPECTED_ROWS =
            List.of("Record(7, 8, null)", "Record(7, null, null)", "Record(1, 2, null)", "Record(7, 8, Record(9))");

    @AutoClose
    private final StagingFixture fixture = new StagingFixture();

    @Test
    void missingKeyGetsTheDefaultAndNullStaysNull() {
        StagedEpoch epoch = fixture.stageJson(
                ALIGN, List.of("{}", "{\"count\":null}", "{\"id\":1,\"count\":2}", "{\"box\":{}}", "{\"id\":null}"));

        assertThat(fixture.readRows(epoch, SCHEMA)).map(Record::toString).isEqualTo(EXPECTED_ROWS);
        assertThat(fixture.readDeadLetters(epoch)).hasSize(1);
    }

    @Test
    void typedRowTellsAMissingFieldFromNull() {
        RowEncoder encoder = RowEncoder.create(ALIGN.getLayout());
        List<byte[]> payloads = List.of(
                encoder.selectColumns(List.of("box")).encodeValues((Object) null),
                encoder.encodeRow(Collections.singletonMap("count", null)),
                encoder.encodeValues(1, 2, null),
                encoder.encodeRow(Map.of("box", Map.of())));

        assertThat(fixture.readRows(fixture.stagePayloads(ALIGN, RecordEncoding.ROW, payloads), SCHEMA))
                .map(Record::toString)
                .isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void encoderFromBeforeTheDefaultTellsAMissingFieldFromNull() {
        RowEncoder encoder = RowEncoder.create(StagingFixture.createAlign(new Schema(
                        optional(2, "count", Types.IntegerType.get()),
                        optional(3, "box", Types.StructType.of(optional(4, "size", Types.IntegerType.get()))),
                        optional(5, "dropped", Types.IntegerType.get())))
                .getLayout());
        List<byte[]> payloads = List.of(
                encoder.encodeValues(null, Collections.singletonMap("size", null), null),
                encoder.encodeRow(Map.of("box", Map.of())));

        assertThat(fixture.readRows(fixture.stagePayloads(ALIGN, RecordEncoding.ROW, payloads), SCHEMA))
                .map(Record::toString)
                .containsExactly("Record(7, null, Record(null))", "Record(7, 8, Record(9))");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            boolean       | true                                   | true
            long          | -5                                     | -5
            float         | 1.5                                    | 1.5
            double        | 2.5                                    | 2.5
            decimal(30,2) | "-1.50"                                | "-1.50"
            date          | "2027-01-31"                           | "2027-01-31"
            time          | "12:30:00"                             | "12:30:00"
            timestamp     | "2027-01-31T12:30:00"                  | "2027-01-31T12:30:00"
            timestamptz   | "2027-01-31T12:30:00+00:00"            | "2027-01-31T12:30:00Z"
            string        | "é"                                    | "é"
            uuid          | "f79c3e09-677c-4bbd-a479-3f349cb785e7" | "f79c3e09-677c-4bbd-a479-3f349cb785e7"
            fixed[3]      | "616263"                               | "YWJj"
            binary        | "616263"                               | "YWJj"
            """)
    void defaultEqualsTheSameValueInARecord(String type, String defaultJson, String recordJson) {
        Schema schema = SchemaParser.fromJson("""
                {"type": "struct", "fields": [{"id": 1, "name": "value", "required": true, "type": "%s", "write-default": %s}]}
                """.formatted(type, defaultJson));

        List<Record> rows = fixture.readRows(
                fixture.stageJson(StagingFixture.createAlign(schema), List.of("{}", "{\"value\":" + recordJson + "}")),
                schema);

        assertThat(rows.get(0).get(0)).isNotNull().isEqualTo(rows.get(1).get(0));
    }

    private static NestedField addDefault(NestedField.Builder field, int value) {
        return field.ofType(Types.IntegerType.get())
                .withWriteDefault(Literal.of(value))
                .build();
    }
}
