package io.epochsink.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.admin.JobFile;
import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.writer.expression.RecordProgram;
import io.epochsink.writer.record.ColumnNames;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JsonBinding;
import io.epochsink.writer.record.JsonDecoder;
import io.epochsink.writer.record.RecordDecoder;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.RowDecoder;
import io.epochsink.writer.record.RowHeader;
import io.epochsink.writer.record.UnmatchedKeys;
import io.epochsink.writer.staging.RowEncoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expressions from a job file to a row. Only this module has both the parser and the decoders. */
class ExpressionTest {
    private static final String RECORD = """
            {"type":"charge","grams":1500,"price":0.1,"test":false,"none":null,"list":[1],"a b":{"c":"2.50"},"huge":1e999999999}""";

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            value.grams / 1000                       ; decimal(10,3) ; 1.500
            value.price + 0.2                        ; decimal(38,30); 0.300000000000000000000000000000
            -value.price * -1.000000000000000000001  ; string        ; 0.1000000000000000000001
            value.grams / 3 - 7 % 4                  ; int           ; 497
            value.grams * 1.0                        ; long          ; 1500
            value.price * 3                          ; double        ; 0.3
            round(2 / 3, 2)                          ; decimal(3,2)  ; 0.67
            round(-0.125, 2)                         ; decimal(3,2)  ; -0.13
            2 / 3                                    ; decimal(38,37); [invalid_value]
            round(2 / 60 * 0.15, 2)                  ; decimal(3,2)  ; 0.01
            round(0.15 * (2 / -60), 2)               ; decimal(3,2)  ; -0.01
            1 / 3 + 1 / 6 - 1 / 7 / (2 / 7)          ; long          ; 0
            decimal(10 / 3) % 1 * 3                  ; long          ; 1
            1 / -3 < 0 && 1 / 3 < 1 / 2 && 1 / 3 * 3 == 1 ; boolean  ; true
            1 / 3                                    ; double        ; 0.3333333333333333
            size(string(1 / 3))                      ; int           ; 102
            1 / 3 / 0                                ; long          ; division by zero
            1 / 3 + value.type                       ; long          ; expected a number, but found the string
            value.grams                              ; time          ; expected an ISO 8601 string
            1701011212                               ; timestamp     ; timestamp_unit
            value.grams / 1000                       ; long          ; [invalid_value]
            decimal(value['a b'].c) * 2              ; decimal(4,2)  ; 5.00
            value.type + '-' + string(value.grams)   ; string        ; charge-1500
            size('a😀') + 0.5                        ; string        ; 2.5
            value.none + 1                           ; long          ; null
            value.none.inner == null                 ; boolean       ; true
            has(value.other) ? value.other : 7       ; long          ; 7
            has(value.list) && !has(value.none)      ; boolean       ; true
            value.type in ['refund', 'charge']       ; boolean       ; true
            value.type != 'charge'                   ; boolean       ; false
            value.type.startsWith('ch') && value.type.endsWith('e') ; boolean ; true
            value.grams > 1499.9 && value.grams >= 1500 && value.grams <= 1500 && !(value.grams < 1500) ; boolean ; true
            value.other > 1 && value.test            ; boolean       ; false
            value.other > 1 || value.test            ; boolean       ; the record has no value.other
            value.grams == '1500'                    ; boolean       ; expected a number, but found the string "1500" [expression_error]
            value.none < 1                           ; boolean       ; expected a number, but found null
            value.list == 1                          ; boolean       ; value.list is not a string
            value.grams / 0                          ; long          ; division by zero
            value.huge + 1                           ; string        ; more than 400 digits
            """)
    void computesColumn(String expression, String columnType, String expected) {
        String result = decodeRecord(createSpec("", columnType, "{expression: \"" + expression + "\"}"), RECORD);

        assertThat(result)
                .matches(
                        text -> text.equals(expected)
                                || (text.endsWith("]") && expected.length() > 10 && text.contains(expected)),
                        expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {"type":"charge","test":false}             ; 1
            {"type":"charge","test":true}              ; filtered
            {"type":"scan","result":"x","other":[{}]}  ; filtered
            {"type":null}                              ; filtered
            {"type":"charge"}                          ; [expression_error]
            {"Type":"charge","test":false}             ; [expression_error]
            {"type":"charge","test":false,"other":1}   ; [unknown_field]
            {"type":"charge","type":"scan"}            ; [invalid_value]
            {"type":"scan"}{"type":"charge"}           ; [malformed_record]
            {"type":"scan",                            ; [malformed_record]
            """)
    void filterRunsBeforeTheCheckForUnknownFields(String json, String expected) {
        JobSpec spec = createSpec("filter: value.type == 'charge' && !value.test", "long", "{constant: 1}").toBuilder()
                .setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_DEAD_LETTER)
                .build();

        assertThat(decodeRecord(spec, json)).endsWith(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            value.a ==                  ; line 1, column 11
            type == 'charge'            ; column 1 of the expression: expected value.PATH, but found type
            value.a > 1 && key == 'x'   ; column 16 of the expression: expected value.PATH, but found key
            value.a * 2                 ; column 9 of the expression: expected a boolean, but found a number
            size(value.a) == 'x'        ; column 18 of the expression: expected a number, but found a string
            value.a.matches('x')        ; unknown function matches
            value.a.all(x, x > 1)       ; unknown function all
            round(value.a, value.b) > 1 ; expected a constant count of digits
            value.a > 1e99              ; at most 38 digits
            !value.a == true            ; put an expression that starts with ! or & in quotes
            """)
    void refusesInvalidFilter(String filter, String expectedError) {
        assertThatThrownBy(() -> createSpec("filter: " + filter, "long", "{constant: 1}"))
                .hasMessageStartingWith("job:1: filter: ")
                .hasMessageContaining(expectedError);
    }

    @Test
    void deepestExpressionFitsTheRecursionLimitOfProtobuf() throws IOException {
        JobSpec spec = createSpec("", "long", "{expression: 1" + " + 1".repeat(32) + "}");

        assertThat(decodeRecord(JobSpec.parseFrom(spec.toByteArray()), "{}")).isEqualTo("33");
        assertThatThrownBy(() -> createSpec("", "long", "{expression: 1" + " + 1".repeat(33) + "}"))
                .hasMessageContaining("nested more than 32 deep");
    }

    @Test
    void filtersTypedRowsByTheirColumns() {
        JobSpec spec = createSpec("filter: value.id > 1", "long", "{expression: value.id * 2}");
        TableLayout layout = createLayout(spec);
        RowEncoder encoder = RowEncoder.create(layout);
        int headerBytes = RowHeader.encodeHeader(layout).length;

        assertThat(Stream.of(
                                encoder.encodeRow(Map.of("id", 1L)),
                                encoder.encodeRow(Map.of("id", 2L)),
                                encoder.encodeValues(3L, null))
                        .map(row -> decodeRecord(spec, Arrays.copyOfRange(row, headerBytes, row.length), true)))
                .containsExactly("filtered", "4", "6");
    }

    private static JobSpec createSpec(String filterLine, String columnType, String mapping) {
        return JobFile.parse("""
                        %s
                        name: a
                        table: db.events
                        writers: 1
                        on_unknown_field: ignore
                        columns: {id: long, result: "%s"}
                        source: {type: application, slices: 1, mapping: {result: %s}}
                        """.formatted(filterLine, columnType, mapping), Path.of(""))
                .buildSpec(Instant.EPOCH);
    }

    private static TableLayout createLayout(JobSpec spec) {
        return TableLayout.newBuilder()
                .setSchemaJson(SchemaParser.toJson(TableDefinition.parse(spec).schema()))
                .build();
    }

    private static String decodeRecord(JobSpec spec, String json) {
        return decodeRecord(spec, json.getBytes(UTF_8), false);
    }

    /** Returns the value of the column {@code result}, "filtered", or the reason of a dead letter. */
    private static String decodeRecord(JobSpec spec, byte[] payload, boolean isTypedRow) {
        Schema schema = TableDefinition.parse(spec).schema();
        Field root = Field.createRoot(schema);
        RowBuilder row = new RowBuilder(root, new ColumnBatch(new ParquetLayout(schema, Map.of())), () -> {});
        RecordProgram program = new RecordProgram(spec, createLayout(spec), root);
        RecordDecoder decoder = isTypedRow
                ? new RowDecoder(program.getComputedColumns())
                : new JsonDecoder(
                        spec,
                        JsonBinding.createPlain(root, new ColumnNames(List.of()), spec),
                        row,
                        new UnmatchedKeys());
        row.startRow();
        try {
            if (!program.createRunner(row).tryDecodeRecord(decoder, payload, 0, payload.length)) {
                return "filtered";
            }
            row.endRow();
        } catch (InvalidValueException e) {
            return e.getReason();
        }
        Object value = row.getValue(root.children[1]);
        return value instanceof byte[] bytes ? new String(bytes, UTF_8) : String.valueOf(value);
    }
}
