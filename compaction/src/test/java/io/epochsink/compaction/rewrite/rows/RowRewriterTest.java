package io.epochsink.compaction.rewrite.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.definition.SortByParser;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.rows.StoredParquetFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderComparators;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowRewriterTest {
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "text", Types.StringType.get()),
            optional(3, "count", Types.IntegerType.get()),
            optional(4, "ratio", Types.DoubleType.get()),
            optional(5, "weight", Types.FloatType.get()),
            optional(6, "flag", Types.BooleanType.get()),
            optional(7, "amount", Types.DecimalType.of(38, 2)),
            optional(8, "bytes", Types.BinaryType.get()),
            optional(9, "event time", Types.TimestampType.withZone()),
            optional(10, "uuid", Types.UUIDType.get()),
            optional(11, "fixed", Types.FixedType.ofLength(2)),
            optional(12, "tags", Types.ListType.ofOptional(20, Types.StringType.get())),
            optional(
                    13,
                    "prices",
                    Types.MapType.ofOptional(21, 22, Types.IntegerType.get(), Types.DecimalType.of(9, 2))),
            optional(14, "depot", Types.StructType.of(optional(23, "opened", Types.DateType.get()))),
            optional(15, "time", Types.TimeType.get()));

    /** About 100 rows, so that a sort spills many times. */
    private static final long SORT_BUFFER_BYTES = 12_000;

    private final ObjectStorage storage = ObjectStorage.create(Map.of());
    private final RowRewriter rewriter = new RowRewriter(SORT_BUFFER_BYTES);
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @AfterEach
    void closeRewriter() {
        rewriter.close();
        storage.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "text; count desc",
                "text desc nulls first; flag",
                "ratio; weight desc",
                "amount nulls last",
                "amount desc",
                "bytes; fixed desc",
                "bucket(4, text); hour(event time) desc",
                "depot.opened; time"
            })
    void sortsAsIcebergComparesAndKeepsEveryValue(String sortBy) throws IOException {
        SortOrder order = SortByParser.parseOrder(SCHEMA, Splitter.on(';').splitToList(sortBy));
        List<StructLike> rows = createRows(2_000);

        DataFile output =
                rewriteFiles(order, Map.of(), writeFile(rows.subList(0, 900)), writeFile(rows.subList(900, 2_000)));

        assertThat(readFile(output, SCHEMA))
                .isEqualTo(rows.stream()
                        .sorted(SortOrderComparators.forSchema(SCHEMA, order))
                        .toList());
        assertThat(output.sortOrderId()).isEqualTo(order.orderId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"zstd", "gzip", "snappy", "uncompressed"})
    void obeysWriteProperties(String codec) throws IOException {
        DataFile output = rewriteFiles(
                SortOrder.unsorted(),
                Map.of(
                        "write.parquet.compression-codec",
                        codec,
                        "write.parquet.bloom-filter-enabled.column.id",
                        "true",
                        "write.parquet.row-group-size-bytes",
                        "30000",
                        "write.metadata.metrics.column.count",
                        "none"),
                writeFile(createRows(5_000)));

        try (ParquetFileReader reader = ParquetFileReader.open(new StoredParquetFile(storage, output))) {
            assertThat(reader.getRowGroups()).hasSizeGreaterThan(1).hasSameSizeAs(output.splitOffsets());
            List<ColumnChunkMetaData> columns = reader.getRowGroups().get(0).getColumns();
            assertThat(columns.get(1).getCodec()).isEqualTo(CompressionCodecName.fromConf(codec));
            assertThat(columns.get(1).hasDictionaryPage()).isTrue();
            assertThat(reader.readColumnIndex(columns.get(1))).isNotNull();
            assertThat(reader.readBloomFilter(columns.get(0))).isNotNull();
            assertThat(reader.readBloomFilter(columns.get(9))).isNull();
            assertThat(columns.get(9).getStatistics().hasNonNullValue())
                    .as("bounds of the UUID column")
                    .isFalse();
        }
        assertThat(output.lowerBounds()).containsKeys(1, 2, 4).doesNotContainKeys(3, 10);
        assertThat(output.nanValueCounts().get(4)).isPositive();
        assertThat(rewriteFiles(SortOrder.unsorted(), Map.of(), output).recordCount())
                .isEqualTo(5_000);
    }

    @Test
    void convertsToTheCurrentSchemaAndOmitsDeletedRows() throws IOException {
        Schema evolved =
                new Schema(optional(3, "renamed", Types.LongType.get()), optional(30, "text", Types.StringType.get()));
        List<StructLike> rows = createRows(3);
        rows.get(0).set(2, 7);
        rows.get(2).set(2, 9);

        List<DataFile> outputs = rewriter.rewriteFiles(
                storage,
                List.of(new RowRewriter.Input(writeFile(rows), BitSet.valueOf(new long[] {0b010}))),
                new OutputFormat(evolved, SortOrder.unsorted(), Map.of()),
                createOutput(),
                byteCount -> {});

        assertThat(readFile(outputs.get(0), evolved))
                .containsExactly(
                        createStruct(evolved.asStruct(), 7L, null), createStruct(evolved.asStruct(), 9L, null));
    }

    @Test
    void readsAndWritesLargeFilesInParts() throws IOException {
        List<StructLike> rows = createRows(200);
        for (StructLike row : rows) {
            row.set(7, createRandomBytes(100_000));
        }
        assertThat(readFile(rewriteFiles(SortOrder.unsorted(), Map.of(), writeFile(rows)), SCHEMA))
                .isEqualTo(rows);
    }

    @Test
    void largeRowsAfterManySmallOnesDoNotOverfillARowGroup() throws IOException {
        List<StructLike> rows = createRows(1_300);
        for (StructLike row : rows.subList(1_000, 1_300)) {
            row.set(7, createRandomBytes(50_000));
        }

        DataFile output = rewriteFiles(
                SortOrder.unsorted(), Map.of("write.parquet.row-group-size-bytes", "1000000"), writeFile(rows));

        try (ParquetFileReader reader = ParquetFileReader.open(new StoredParquetFile(storage, output))) {
            assertThat(reader.getRowGroups()).allMatch(rowGroup -> rowGroup.getTotalByteSize() < 2_000_000);
        }
    }

    @Test
    void fileEndsAtTheLimitOnRowGroups() throws IOException {
        int limit = OutputFormat.getMaxRowGroupCount(OutputFormat.countColumns(SCHEMA));
        List<StructLike> rows = createRows(limit + 10);

        List<DataFile> outputs = rewriter.rewriteFiles(
                storage,
                List.of(new RowRewriter.Input(writeFile(rows), new BitSet())),
                new OutputFormat(
                        SCHEMA,
                        SortOrder.unsorted(),
                        Map.of(
                                "write.parquet.row-group-size-bytes",
                                "1",
                                "write.parquet.compression-codec",
                                "uncompressed")),
                createOutput(),
                byteCount -> {});

        assertThat(outputs).map(file -> file.splitOffsets().size()).containsExactly(limit, 10);
        assertThat(readFile(outputs.get(1), SCHEMA)).isEqualTo(rows.subList(limit, limit + 10));
    }

    @Test
    void columnOfAWideTableKeepsALargeDictionaryIfTheOthersNeedLittle() throws IOException {
        Schema wide = new Schema(IntStream.rangeClosed(1, 100)
                .mapToObj(id -> optional(id, "c" + id, Types.StringType.get()))
                .toList());
        DataFile input;
        try (RollingWriter writer =
                new RollingWriter(storage, new OutputFormat(wide, SortOrder.unsorted(), Map.of()), createOutput())) {
            for (int index = 0; index < 30_000; index++) {
                writer.writeRow(GenericRecord.create(wide)
                        .copy(
                                "c1",
                                UUID.nameUUIDFromBytes(Ints.toByteArray(index % 10_000))
                                        .toString()));
            }
            input = writer.finishFiles().get(0);
        }

        List<DataFile> outputs = rewriter.rewriteFiles(
                storage,
                List.of(new RowRewriter.Input(input, new BitSet())),
                new OutputFormat(wide, SortOrder.unsorted(), Map.of()),
                createOutput(),
                byteCount -> {});

        try (ParquetFileReader reader = ParquetFileReader.open(new StoredParquetFile(storage, outputs.get(0)))) {
            assertThat(reader.getRowGroups()
                            .get(0)
                            .getColumns()
                            .get(0)
                            .getEncodingStats()
                            .hasNonDictionaryEncodedPages())
                    .isFalse();
        }
    }

    @Test
    void damagedPageFailsTheRewriteAndLeavesNoOutput() throws IOException {
        DataFile input = writeFile(createRows(2_000));
        byte[] content = storage.getObject(input.location());
        content[500] ^= 1;
        storage.putObject(input.location(), content);

        assertThatThrownBy(() -> rewriteFiles(SortOrder.unsorted(), Map.of(), input))
                .isInstanceOf(DamagedFileException.class)
                .hasMessageContaining("checksum");
        assertThat(storage.listObjects("file:" + directory + "/")).toIterable().hasSize(1);
    }

    private DataFile rewriteFiles(SortOrder order, Map<String, String> properties, DataFile... files) {
        List<RowRewriter.Input> inputs = Stream.of(files)
                .map(file -> new RowRewriter.Input(file, new BitSet()))
                .toList();
        return Iterables.getOnlyElement(rewriter.rewriteFiles(
                storage, inputs, new OutputFormat(SCHEMA, order, properties), createOutput(), byteCount -> {}));
    }

    private DataFile writeFile(List<StructLike> rows) throws IOException {
        OutputFormat format = new OutputFormat(
                SCHEMA, SortOrder.unsorted(), Map.of("write.parquet.compression-codec", "uncompressed"));
        try (RollingWriter writer = new RollingWriter(storage, format, createOutput())) {
            for (StructLike row : rows) {
                writer.writeRow(row);
            }
            return writer.finishFiles().get(0);
        }
    }

    private List<StructLike> readFile(DataFile file, Schema schema) throws IOException {
        try (CloseableIterable<StructLike> rows = Parquet.read(
                        new ObjectStorageFileIO(storage).newInputFile(file.location()))
                .project(schema)
                .createReaderFunc(fileSchema -> InternalReader.create(schema, fileSchema))
                .build()) {
            return Lists.newArrayList(rows);
        }
    }

    private RowRewriter.Output createOutput() {
        return new RowRewriter.Output(
                DataFiles.builder(PartitionSpec.unpartitioned()),
                () -> "file:" + directory.resolve(UUID.randomUUID() + ".parquet"),
                Long.MAX_VALUE);
    }

    private List<StructLike> createRows(int rowCount) {
        return LongStream.range(0, rowCount).mapToObj(this::createRow).toList();
    }

    private StructLike createRow(long id) {
        return createStruct(
                SCHEMA.asStruct(),
                id,
                drawValue("", "a", "a\0", "a\0b", "ab", "é", "\uFFFD", "\uD83D\uDE9A"),
                drawValue(Integer.MIN_VALUE, -1, 0, 255, 256, Integer.MAX_VALUE),
                drawValue(Double.NEGATIVE_INFINITY, -2.0, -1.5, -0.0, 0.0, 1e300, Double.NaN),
                drawValue(-3f, 0.1f, Float.NaN),
                drawValue(true, false),
                drawValue(
                        new BigDecimal("-" + "9".repeat(36) + ".99"),
                        new BigDecimal("-1.29"),
                        new BigDecimal("-0.01"),
                        new BigDecimal("0.00"),
                        new BigDecimal("1.28")),
                drawValue(
                        ByteBuffer.wrap(new byte[0]),
                        ByteBuffer.wrap(new byte[1]),
                        ByteBuffer.wrap(new byte[2]),
                        ByteBuffer.wrap(new byte[] {-1})),
                drawValue(-1L, 1L, 1_800_000_000_000_001L),
                drawValue(new UUID(random.nextLong(), random.nextLong())),
                drawValue(ByteBuffer.wrap(new byte[] {0, 1}), ByteBuffer.wrap(new byte[] {-128, 0})),
                drawValue(List.of(), Arrays.asList("a", null)),
                drawValue(Map.of(), Map.of(1, new BigDecimal("2.50"))),
                drawValue(createStruct(SCHEMA.findType("depot").asStructType(), drawValue(-1, 20_000))),
                drawValue(0L, 86_399_999_999L));
    }

    private ByteBuffer createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    /** Returns null or one of {@code values}. */
    private @Nullable Object drawValue(Object... values) {
        int index = random.nextInt(values.length + 1);
        return index == values.length ? null : values[index];
    }

    private static StructLike createStruct(Types.StructType type, @Nullable Object... values) {
        StructLike struct = GenericRecord.create(type);
        for (int index = 0; index < values.length; index++) {
            struct.set(index, values[index]);
        }
        return struct;
    }
}
