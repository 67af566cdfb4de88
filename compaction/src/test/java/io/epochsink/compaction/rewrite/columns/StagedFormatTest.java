package io.epochsink.compaction.rewrite.columns;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochsink.parquet.LevelCodec;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.storage.ByteSink;
import io.epochsink.storage.LittleEndian;
import io.epochsink.table.api.InvalidJobException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A staged file is committed if Iceberg's readers read it correctly, and can then be compacted. */
class StagedFormatTest {
    private static final Type LONG = Types.LongType.get();
    private static final Map<String, Type> NESTED_TYPES = Map.of(
            "list", Types.ListType.ofRequired(2, LONG),
            "map", Types.MapType.ofRequired(2, 3, LONG, LONG),
            "struct", Types.StructType.of(optional(2, "a", LONG), optional(3, "b", LONG)));

    private TestFiles files;
    private Path path;

    @TempDir
    Path directory;

    /** An entry with the highest definition level has {@code value}. */
    private record Entry(int repetitionLevel, int definitionLevel, long value) {}

    @BeforeEach
    void openFiles() throws IOException {
        files = new TestFiles(directory, ColumnRewriter.SORT_BUFFER_BYTES, 0, 1);
        Path staging = Path.of(StagedFileNames.getStagingLocation(directory.toString(), "job"));
        path = Files.createDirectories(staging).resolve("file.parquet");
    }

    @AfterEach
    void closeFiles() {
        files.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean       | boolean value = 1;
            int           | int32 value (INTEGER(8,true)) = 1;
            long          | int32 value = 1;
            long          | int64 value (INTEGER(64,true)) = 1;
            long          | int64 former_name = 1;
            long          | int64 dropped = 9;
            double        | float value = 1;
            date          | int32 value (DATE) = 1;
            time          | int64 value (TIME(MICROS,true)) = 1;
            timestamptz   | int64 value (TIMESTAMP(MICROS,false)) = 1;
            decimal(10,2) | fixed_len_byte_array(5) value (DECIMAL(10,2)) = 1;
            decimal(30,2) | int32 value (DECIMAL(5,2)) = 1;
            string        | binary value (STRING) = 1;
            binary        | binary value = 1;
            uuid          | fixed_len_byte_array(16) value = 1;
            uuid          | fixed_len_byte_array(16) value (UUID) = 1;
            list          | group value (LIST) = 1 { repeated group bag { required int64 item = 2; } }
            map           | group value (MAP) = 1 { repeated group map { required int64 k = 2; required int32 v = 3; } }
            struct        | group value = 1 { optional int64 b = 3; }
            """)
    void readableColumnPasses(String type, String column) throws IOException {
        writeNullRow(column);

        assertThatCode(() -> verifyFile(type, 1)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            timestamptz   | int64 value (TIMESTAMP(NANOS,true)) = 1;
            timestamptz   | int64 value (TIMESTAMP(MILLIS,true)) = 1;
            timestamptz   | int64 value = 1;
            timestamp     | int96 value = 1;
            time          | int32 value (TIME(MILLIS,false)) = 1;
            date          | int32 value = 1;
            int           | int64 value = 1;
            int           | int32 value (INTEGER(16,false)) = 1;
            long          | int64 value (INTEGER(64,false)) = 1;
            long          | int64 value (TIMESTAMP(MICROS,true)) = 1;
            float         | double value = 1;
            decimal(10,2) | int64 value (DECIMAL(12,2)) = 1;
            decimal(10,2) | int64 value (DECIMAL(10,1)) = 1;
            decimal(10,2) | binary value (DECIMAL(10,2)) = 1;
            string        | binary value = 1;
            string        | binary value (JSON) = 1;
            binary        | binary value (STRING) = 1;
            fixed[16]     | fixed_len_byte_array(16) value (UUID) = 1;
            uuid          | fixed_len_byte_array(8) value = 1;
            struct        | group value = 1 { optional int64 a (INTEGER(64,false)) = 2; }
            list          | group value (LIST) = 1 { repeated group list { required double element = 2; } }
            list          | group value (LIST) = 1 { repeated group list { required int64 element = 9; } }
            list          | group value (LIST) = 1 { repeated group array { required int64 element = 2; } }
            list          | group value = 1 { repeated group list { required int64 element = 2; } }
            map           | group value (MAP) = 1 { repeated group map { required int64 v = 3; required int64 k = 2; } }
            """)
    void columnThatAReaderMisreadsOrRefusesStopsTheJob(String type, String column) throws IOException {
        writeNullRow(column);

        assertRefusal(type, 1, "Iceberg's readers need");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int64 value = 9;                       | column value has the field id 9, expected 1
            int64 value = 1; optional int64 index; | column index lacks a field id
            """)
    void wrongFieldIdStopsTheJob(String columns, String expectedMessage) throws IOException {
        writeNullRow(columns);

        assertRefusal("long", 1, expectedMessage);
    }

    @ParameterizedTest
    @EnumSource(names = {"BROTLI", "LZO", "LZ4"})
    void codecThatAReaderLacksStopsTheJob(CompressionCodec codec) throws IOException {
        writeNullRow("int64 value = 1;");
        editFooter(footer ->
                footer.getRow_groups().get(0).getColumns().get(0).getMeta_data().setCodec(codec));

        assertRefusal("long", 1, "column value has the codec " + codec);
    }

    @ParameterizedTest
    @CsvSource({"RLE, BIT_PACKED", "RLE, PLAIN", "PLAIN, RLE"})
    void levelEncodingOtherThanRleStopsTheJob(Encoding repetitionEncoding, Encoding definitionEncoding)
            throws IOException {
        writePages("long", List.of(List.of(new Entry(0, 1, 7))), repetitionEncoding, definitionEncoding);

        assertRefusal("long", 1, "declares the level encoding");
    }

    /** Java readers take it for a value, and the decoder of compaction for a null. */
    @ParameterizedTest
    @ValueSource(strings = {"long", "struct"})
    void levelAboveTheMaximumStopsTheJob(String type) throws IOException {
        List<Entry> entries = new ArrayList<>(List.of(new Entry(0, 3, 0)));
        if (type.equals("struct")) {
            // Two different levels are bit-packed.
            entries.add(new Entry(0, 0, 0));
        }
        writePages(type, List.of(entries), Encoding.RLE, Encoding.RLE);

        assertRefusal(type, entries.size(), "the level 3");
    }

    @Test
    void rowGroupThatNoSplitSelectsStopsTheJob() throws IOException {
        writeNullRow("int64 value = 1;");
        editFooter(footer -> footer.getRow_groups().get(0).setTotal_compressed_size(1 << 20));

        assertRefusal("long", 1, "it has 0 rows, expected 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 7, 100})
    void rowsThatContinueOnLaterPagesAreKept(int pageEntryCount) throws IOException {
        List<List<Long>> rows = new ArrayList<>();
        List<Entry> entries = new ArrayList<>();
        for (int length : new int[] {3, 0, 1, 17, 1, 0, 0, 4, 9}) {
            int start = entries.size();
            List<Long> row = LongStream.range(start, start + length).boxed().toList();
            rows.add(row);
            row.forEach(value -> entries.add(new Entry(value == start ? 0 : 1, 2, value)));
            if (row.isEmpty()) {
                entries.add(new Entry(0, 1, 0));
            }
        }
        writePages("list", Lists.partition(entries, pageEntryCount), Encoding.RLE, Encoding.RLE);

        verifyFile("list", rows.size());
        assertThat(compactFile("list", rows.size())).isEqualTo(rows);
    }

    @Test
    void chunkThatStartsInsideARowStopsTheJob() throws IOException {
        writePages("list", List.of(List.of(new Entry(1, 2, 7), new Entry(0, 2, 8))), Encoding.RLE, Encoding.RLE);

        assertRefusal("list", 1, "starts inside a row");
    }

    @Test
    void emptyRowGroupsAreSkipped() throws IOException {
        writePages("long", List.of(List.of(new Entry(0, 1, 7))), Encoding.RLE, Encoding.RLE);
        editFooter(footer -> {
            RowGroup rows = footer.getRow_groups().get(0);
            RowGroup empty = rows.deepCopy().setNum_rows(0).setTotal_compressed_size(0);
            for (ColumnChunk chunk : empty.getColumns()) {
                chunk.getMeta_data().setNum_values(0).setTotal_compressed_size(0);
            }
            footer.setRow_groups(List.of(empty, empty, rows, empty));
        });

        verifyFile("long", 1);
        assertThat(compactFile("long", 1)).containsExactly(7L);
    }

    private static Schema createSchema(String type) {
        Type nested = NESTED_TYPES.get(type);
        return new Schema(optional(1, "value", nested != null ? nested : Types.fromPrimitiveString(type)));
    }

    private void assertRefusal(String type, int rowCount, String expectedMessage) {
        assertThatThrownBy(() -> verifyFile(type, rowCount))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expectedMessage);
    }

    private void verifyFile(String type, int rowCount) throws IOException {
        JobState.Builder job = JobState.newBuilder().setUuid("job");
        job.getLayoutBuilder()
                .setSchemaJson(SchemaParser.toJson(createSchema(type)))
                .setDataLocation("file:" + directory);
        Report report = Report.newBuilder()
                .addFiles(StagedFile.newBuilder()
                        .setName("file.parquet")
                        .setRowCount(rowCount)
                        .setSizeBytes(Files.size(path)))
                .build();
        new DecodingPageVerifier(files.storage).verifyPages(job.build(), report);
    }

    private List<Object> compactFile(String type, int rowCount) throws IOException {
        Schema schema = createSchema(type);
        DataFile input = DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath("file:" + path)
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(rowCount)
                .build();
        DataFile output = files.rewriteFiles(new OutputFormat(schema, SortOrder.unsorted(), Map.of()), input);
        return files.readRows(List.of(output), schema).stream()
                .map(row -> row.get(0, Object.class))
                .toList();
    }

    /** The check of a column's type must not depend on its values. */
    private void writeNullRow(String columns) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("message table { optional " + columns + " }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withConf(new Configuration(false))
                .withType(schema)
                .build()) {
            writer.write(new SimpleGroup(schema));
        }
    }

    /** Writes one row group, each of whose columns has {@code pages}. Levels are RLE, whatever the pages declare. */
    private void writePages(
            String type, List<List<Entry>> pages, Encoding repetitionEncoding, Encoding definitionEncoding)
            throws IOException {
        MessageType schema = ParquetSchemaUtil.convert(createSchema(type), "table");
        List<Entry> entries = pages.stream().flatMap(List::stream).toList();
        try (var writer = new ParquetFileWriter(
                new LocalOutputFile(path), schema, ParquetFileWriter.Mode.CREATE, 1 << 20, 0, 64, 64, false)) {
            writer.start();
            writer.startBlock(entries.stream()
                    .filter(entry -> entry.repetitionLevel() == 0)
                    .count());
            for (ColumnDescriptor column : schema.getColumns()) {
                writer.startColumn(column, entries.size(), CompressionCodecName.UNCOMPRESSED);
                for (List<Entry> page : pages) {
                    byte[] content = encodePage(page, column);
                    writer.writeDataPage(
                            page.size(),
                            content.length,
                            BytesInput.from(content),
                            Statistics.createStats(column.getPrimitiveType()),
                            1,
                            repetitionEncoding,
                            definitionEncoding,
                            Encoding.PLAIN);
                }
                writer.endColumn();
            }
            writer.endBlock();
            writer.end(Map.of());
        }
    }

    private static byte[] encodePage(List<Entry> entries, ColumnDescriptor column) {
        ByteSink repetitionLevels = new ByteSink(0);
        ByteSink definitionLevels = new ByteSink(0);
        for (Entry entry : entries) {
            repetitionLevels.write(entry.repetitionLevel());
            definitionLevels.write(entry.definitionLevel());
        }
        ByteSink page = new ByteSink(0);
        if (column.getMaxRepetitionLevel() > 0) {
            LevelCodec.encodeLevels(repetitionLevels.getArray(), entries.size(), column.getMaxRepetitionLevel(), page);
        }
        LevelCodec.encodeLevels(definitionLevels.getArray(), entries.size(), column.getMaxDefinitionLevel(), page);
        entries.stream()
                .filter(entry -> entry.definitionLevel() == column.getMaxDefinitionLevel())
                .forEach(entry -> page.writeLong(entry.value()));
        return page.toByteArray();
    }

    private void editFooter(Consumer<FileMetaData> edit) throws IOException {
        byte[] content = Files.readAllBytes(path);
        int footerEnd = content.length - Integer.BYTES - ParquetFileWriter.MAGIC.length;
        int footerStart = footerEnd - LittleEndian.getInt(content, footerEnd);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(content, footerStart, footerEnd));
        edit.accept(footer);
        ByteSink edited = new ByteSink(0);
        edited.write(content, 0, footerStart);
        Util.writeFileMetaData(footer, edited);
        edited.writeInt(edited.getSize() - footerStart);
        edited.write(ParquetFileWriter.MAGIC);
        Files.write(path, edited.toByteArray());
    }
}
