package io.epochsink.compaction.rewrite.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialDefaultsTest {
    /** Each argument is empty, or a further field. */
    private static final String SCHEMA_JSON = """
            {"type": "struct", "fields": [
              {"id": 1, "name": "box", "required": false, "type": {"type": "struct", "fields": [
                {"id": 2, "name": "size", "required": false, "type": "int"} %s]}},
              {"id": 3, "name": "boxes", "required": false, "type": {"type": "list", "element-id": 4, "element-required": false,
                "element": {"type": "struct", "fields": [{"id": 5, "name": "size", "required": false, "type": "int"} %s]}}}
              %s]}
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            boolean       | true                                   | true
            boolean       | false                                  | false
            int           | -5                                     | false
            long          | 5                                      | true
            float         | 1.5                                    | false
            double        | 2.5                                    | false
            decimal(5,2)  | "-1.50"                                | false
            decimal(15,2) | "-1.50"                                | false
            decimal(30,2) | "-1.50"                                | true
            date          | "2027-01-31"                           | false
            time          | "12:30:00"                             | false
            timestamptz   | "2027-01-31T12:30:00+00:00"            | false
            string        | ""                                     | false
            string        | "é"                                    | true
            uuid          | "f79c3e09-677c-4bbd-a479-3f349cb785e7" | false
            fixed[3]      | "616263"                               | false
            binary        | "616263"                               | false
            """)
    void rewriteStoresWhatIcebergReadsForAMissingColumn(String type, String defaultJson, boolean isRequired)
            throws IOException {
        String field =
                ", {\"id\": %%d, \"name\": \"added\", \"required\": %s, \"type\": \"%s\", \"initial-default\": %s}"
                        .formatted(isRequired, type, defaultJson);
        Schema oldSchema = SchemaParser.fromJson(SCHEMA_JSON.formatted("", "", ""));
        Schema newSchema = SchemaParser.fromJson(
                SCHEMA_JSON.formatted(field.formatted(6), field.formatted(7), field.formatted(8)));
        Record box = GenericRecord.create((Types.StructType) oldSchema.findType("box"));
        Record row = GenericRecord.create(oldSchema);
        List<StructLike> rows = List.of(
                row,
                row.copy("box", box, "boxes", List.of()),
                row.copy("box", box.copy("size", 1), "boxes", Arrays.asList(box, null, box.copy("size", 2))));

        try (TestFiles files = new TestFiles(directory, ColumnRewriter.SORT_BUFFER_BYTES, 8 << 20, 4)) {
            DataFile input = files.writeFile(createFormat(oldSchema), rows);
            DataFile output = files.rewriteFiles(createFormat(newSchema), input);

            assertThat(files.openReader(output).getFileMetaData().getSchema().getColumns())
                    .hasSize(5);
            assertThat(files.readRows(List.of(output), newSchema)).isEqualTo(files.readRows(List.of(input), newSchema));
        }
    }

    private static OutputFormat createFormat(Schema schema) {
        return new OutputFormat(schema, SortOrder.unsorted(), Map.of());
    }
}
