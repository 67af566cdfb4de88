package io.epochsink.compaction.rewrite.columns;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged files of a writer in another language, whose Parquet schema is not the one that Iceberg prescribes. */
class ForeignFileTest {
    private static final Schema LIST_SCHEMA =
            new Schema(optional(1, "value", Types.ListType.ofRequired(2, Types.LongType.get())));

    private TestFiles files;

    @TempDir
    Path directory;

    @BeforeEach
    void openFiles() {
        files = new TestFiles(directory, ColumnRewriter.SORT_BUFFER_BYTES, 0, 1);
    }

    @AfterEach
    void closeFiles() {
        files.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            fixed_len_byte_array(5) value (DECIMAL(10,2)) | 00000007cf | decimal(10,2) | 19.99
            fixed_len_byte_array(2) value (DECIMAL(4,2))  | f831       | decimal(4,2)  | -19.99
            fixed_len_byte_array(4) value (DECIMAL(9,2))  | fffff831   | decimal(30,2) | -19.99
            binary value (DECIMAL(18,2))                  | 07cf       | decimal(18,2) | 19.99
            int64 value (TIMESTAMP(MILLIS,true))          | 1500       | timestamptz   | 1500000
            int64 value (TIMESTAMP(NANOS,false))          | -2000      | timestamp     | -2
            int32 value (TIME(MILLIS,false))              | 1500       | time          | 1500000
            int32 value (INTEGER(32,false))               | 7          | long          | 7
            """)
    void valueIsKept(String column, String stored, String type, String expected) throws IOException {
        Schema schema = createSchema(type);

        DataFile output = rewriteFiles(schema, writeValue(column, stored));

        assertThat(readValues(output, schema)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int64 value (DECIMAL(10,3))          | 1999                | decimal(10,2)
            int64 value (DECIMAL(18,2))          | 100000              | decimal(5,2)
            int64 value                          | 1999                | decimal(10,2)
            int64 value (DECIMAL(10,2))          | 1999                | long
            int64 value (TIMESTAMP(NANOS,true))  | 1001                | timestamptz
            int64 value (TIMESTAMP(MILLIS,true)) | 9223372036854775807 | timestamptz
            int32 value (DATE)                   | 20000               | timestamp
            int32 value (INTEGER(32,false))      | -1                  | long
            int32 value                          | 1                   | double
            """)
    void valueWithoutAnExactEquivalentFailsTheRewrite(String column, String stored, String type) throws IOException {
        DataFile input = writeValue(column, stored);

        assertThatThrownBy(() -> rewriteFiles(createSchema(type), input))
                .hasMessageContainingAll(input.location(), "cannot convert");
    }

    @Test
    void consecutiveFilesMayHaveDifferentTimeUnits() throws IOException {
        Schema schema = createSchema("timestamptz");

        DataFile output = rewriteFiles(
                schema,
                writeValue("int64 value (TIMESTAMP(MICROS,true))", "1"),
                writeValue("int64 value (TIMESTAMP(MILLIS,true))", "1"));

        assertThat(readValues(output, schema)).containsExactly("1", "1000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"repeated group list { required int64 element; }", "repeated int64 element = 2;"})
    void listWithoutAnElementIdOrWithTwoLevelsFailsTheRewrite(String content) throws IOException {
        DataFile input = writeRow("optional group value (LIST) = 1 { " + content + " }", Map.of(), row -> {
            Group list = row.addGroup(0);
            (list.getType().getType(0).isPrimitive() ? list : list.addGroup(0)).add(0, 7L);
        });

        assertThatThrownBy(() -> rewriteFiles(LIST_SCHEMA, input)).hasMessageContainingAll(input.location(), "element");
    }

    @Test
    void additionalColumnWithoutAFieldIdIsIgnored() throws IOException {
        DataFile input = writeRow(
                "optional int64 value = 1; optional int64 index;",
                Map.of(),
                row -> row.append("value", 7L).append("index", 0L));
        Schema schema = createSchema("long");

        assertThat(readValues(rewriteFiles(schema, input), schema)).containsExactly("7");
    }

    /** Field id 1 has become that of the other column, or one that {@code iceberg.schema} lacks. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void damagedFieldIdFailsTheRewrite(int fieldId) throws IOException {
        Schema schema =
                new Schema(optional(1, "value", Types.LongType.get()), optional(3, "other", Types.LongType.get()));
        DataFile input = writeRow(
                "optional int64 value = " + fieldId + "; optional int64 other = 3;",
                Map.of("iceberg.schema", SchemaParser.toJson(schema)),
                row -> row.append("value", 7L).append("other", 8L));

        assertThatThrownBy(() -> rewriteFiles(schema, input))
                .hasMessageContainingAll(input.location(), "field id " + fieldId);
    }

    @Test
    void invalidUtf8FailsTheRewrite() throws IOException {
        DataFile input = writeValue("binary value (STRING)", "ff");

        assertThatThrownBy(() -> rewriteFiles(createSchema("string"), input))
                .hasMessageContainingAll(input.location(), "UTF-8");
    }

    @Test
    void mapWithMoreValuesThanKeysFailsTheRewriteUntilItsRowIsDeleted() throws IOException {
        Schema schema = new Schema(
                optional(1, "value", Types.MapType.ofOptional(2, 3, Types.IntegerType.get(), Types.IntegerType.get())));
        ParquetLayout layout = new ParquetLayout(schema, Map.of());
        ColumnBatch batch = new ColumnBatch(layout);
        for (int row = 0; row < 3; row++) {
            batch.getColumn(0).writeInt(0, row);
            batch.getColumn(1).writeInt(0, 100 + row);
            if (row == 1) {
                batch.getColumn(1).writeInt(1, 8);
            }
            batch.commitRow(0);
        }
        ParquetFileWriter writer = new ParquetFileWriter(layout);
        writer.writeBlocks(batch.drainBlocks());
        Path path = Files.write(
                directory.resolve("input.parquet"), writer.finishFile().content());
        DataFile input = DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath("file:" + path)
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(3)
                .build();

        assertThatThrownBy(() -> rewriteFiles(schema, input))
                .hasMessageContainingAll(input.location(), "the levels of column");

        BitSet deletedRows = new BitSet();
        deletedRows.set(1);
        List<DataFile> outputs = files.rewriteFiles(
                new OutputFormat(schema, SortOrder.unsorted(), Map.of()),
                List.of(new ColumnRewriter.Input(input, deletedRows)),
                Long.MAX_VALUE);
        assertThat(readValues(outputs.get(0), schema)).containsExactly("{0=100}", "{2=102}");
    }

    private static Schema createSchema(String type) {
        return new Schema(optional(1, "value", Types.fromPrimitiveString(type)));
    }

    private DataFile rewriteFiles(Schema schema, DataFile... inputs) {
        return files.rewriteFiles(new OutputFormat(schema, SortOrder.unsorted(), Map.of()), inputs);
    }

    private List<String> readValues(DataFile file, Schema schema) throws IOException {
        return files.readRows(List.of(file), schema).stream()
                .map(row -> String.valueOf(row.get(0, Object.class)))
                .toList();
    }

    /** {@code stored} is a decimal integer, or the hexadecimal digits of a byte array. */
    private DataFile writeValue(String column, String stored) throws IOException {
        return writeRow("optional " + column + " = 1;", Map.of(), row -> {
            switch (row.getType().getType(0).asPrimitiveType().getPrimitiveTypeName()) {
                case INT32 -> row.add(0, Integer.parseInt(stored));
                case INT64 -> row.add(0, Long.parseLong(stored));
                default ->
                    row.add(0, Binary.fromConstantByteArray(HexFormat.of().parseHex(stored)));
            }
        });
    }

    private DataFile writeRow(String fields, Map<String, String> metadata, Consumer<Group> fillRow) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("message table { " + fields + " }");
        Path path = directory.resolve(UUID.randomUUID() + ".parquet");
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withConf(new Configuration(false))
                .withType(schema)
                .withExtraMetaData(metadata)
                .build()) {
            Group row = new SimpleGroup(schema);
            fillRow.accept(row);
            writer.write(row);
        }
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath("file:" + path)
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(1)
                .build();
    }
}
