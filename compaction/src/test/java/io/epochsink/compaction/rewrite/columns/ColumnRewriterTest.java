package io.epochsink.compaction.rewrite.columns;

import static java.util.Objects.requireNonNull;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.table.metadata.DamagedFileException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits and failures. {@link DifferentialRewriteTest} covers the content of the files. */
class ColumnRewriterTest {
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "bytes", Types.BinaryType.get()),
            optional(3, "uuid", Types.UUIDType.get()));
    private static final OutputFormat FORMAT = createFormat(SCHEMA, Map.of());

    private final Random random = new Random(1);
    private TestFiles files;

    @TempDir
    Path directory;

    @BeforeEach
    void openFiles() {
        files = new TestFiles(directory, ColumnRewriter.SORT_BUFFER_BYTES, 8 << 20, 4);
    }

    @AfterEach
    void closeFiles() {
        files.close();
    }

    @Test
    void uuidColumnHasNoBounds() throws IOException {
        DataFile output = files.rewriteFiles(FORMAT, files.writeFile(FORMAT, createRows(100, 1)));

        assertThat(output.lowerBounds()).containsOnlyKeys(1, 2);
        assertThat(listRowGroups(output).get(0).getColumns())
                .map(chunk -> chunk.getStatistics().hasNonNullValue())
                .containsExactly(true, true, false);
    }

    /** The manifest's bounds come from those that the writer retains for each chunk. */
    @ParameterizedTest
    @ValueSource(strings = {"string", "binary"})
    void longValueIsNotRetainedAsABound(String type) throws IOException {
        Schema schema = new Schema(optional(1, "value", Types.fromPrimitiveString(type)));
        OutputFormat format = createFormat(schema, Map.of("write.metadata.metrics.default", "truncate(1000000)"));
        String text = "a" + "€".repeat(100_000);
        ByteBuffer bytes = StandardCharsets.UTF_8.encode(text);
        StructLike row = GenericRecord.create(schema).copy("value", type.equals("string") ? text : bytes.duplicate());

        DataFile output = files.rewriteFiles(format, files.writeFile(format, List.of(row)));

        ByteBuffer lowerBound = output.lowerBounds().get(1);
        ByteBuffer upperBound = output.upperBounds().get(1);
        assertThat(lowerBound.remaining() + upperBound.remaining()).isLessThan(4_096);
        assertThat(lowerBound).isEqualTo(bytes.slice(0, lowerBound.remaining()));
        assertThat(Comparators.unsignedBytes().compare(upperBound, bytes)).isPositive();
    }

    /** The writer keeps a buffer of each column's largest page, and a reader holds one page of each column. */
    @Test
    void largeValuesInDifferentColumnsEndThePagesOfAllColumns() throws IOException {
        Schema wide = createWideSchema();
        OutputFormat format = createFormat(wide, Map.of());
        List<StructLike> rows = createRowsWithOneLargeValue(wide, 50);

        DataFile output = files.rewriteFiles(format, files.writeFile(format, rows));

        long firstPageBytes = 0;
        try (ParquetFileReader reader = files.openReader(output)) {
            PageReadStore rowGroup = reader.readNextRowGroup();
            for (ColumnDescriptor column : reader.getFileMetaData().getSchema().getColumns()) {
                firstPageBytes += rowGroup.getPageReader(column).readPage().getUncompressedSize();
            }
        }
        assertThat(firstPageBytes).isLessThan(OutputFormat.MAX_OPEN_PAGE_BYTES + (8 << 20));
        assertThat(files.readRows(List.of(output), wide).equals(rows)).isTrue();
    }

    @Test
    void fullMetricsOfLargeValuesStayWithinTheMemoryOfTheOpenPages() throws IOException {
        Schema wide = createWideSchema();
        DataFile input = files.writeFile(createFormat(wide, Map.of()), createRowsWithOneLargeValue(wide, 15));

        DataFile output =
                files.rewriteFiles(createFormat(wide, Map.of("write.metadata.metrics.default", "full")), input);

        long boundBytes = Stream.concat(output.lowerBounds().values().stream(), output.upperBounds().values().stream())
                .mapToLong(ByteBuffer::remaining)
                .sum();
        KnownIssue.expectFailure(
                "Hundreds of columns have values of megabytes",
                () -> assertThat(boundBytes).isLessThan(OutputFormat.MAX_OPEN_PAGE_BYTES));
    }

    @Test
    void uuidsAreSortedAsUnsignedBytes() throws IOException {
        SortOrder order = SortOrder.builderFor(SCHEMA).asc("uuid").build();

        DataFile output = files.rewriteFiles(
                new OutputFormat(SCHEMA, order, Map.of()), files.writeFile(FORMAT, createRows(100, 1)));

        assertThat(files.readRows(List.of(output), SCHEMA))
                .map(row -> row.get(2, UUID.class).toString())
                .hasSize(100)
                .isSorted();
    }

    @Test
    void structWhoseFieldsWereAllReplacedKeepsItsNulls() throws IOException {
        Schema before = new Schema(optional(
                1,
                "depot",
                Types.StructType.of(optional(2, "tags", Types.ListType.ofRequired(3, Types.LongType.get())))));
        Schema after =
                new Schema(optional(1, "depot", Types.StructType.of(optional(4, "city", Types.StringType.get()))));
        Object depot = GenericRecord.create(before.findType(1).asStructType()).copy("tags", List.of(1L, 2L));
        DataFile input = files.writeFile(
                createFormat(before, Map.of()),
                List.of(GenericRecord.create(before).copy("depot", depot), GenericRecord.create(before)));

        DataFile output = files.rewriteFiles(createFormat(after, Map.of()), input);

        assertThat(files.readRows(List.of(output), after))
                .map(row -> row.get(0, Object.class))
                .containsExactly(GenericRecord.create(after.findType(1).asStructType()), null);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 9})
    void rowWithoutAValueForARequiredFieldFailsTheRewrite(int fieldId) throws IOException {
        DataFile input =
                files.writeFile(FORMAT, List.of(GenericRecord.create(SCHEMA).copy("id", 1L)));
        OutputFormat format = createFormat(new Schema(required(fieldId, "bytes", Types.BinaryType.get())), Map.of());

        assertThatThrownBy(() -> files.rewriteFiles(format, input))
                .hasMessageContainingAll(input.location(), "required field of column bytes");
    }

    @Test
    void readsAndWritesLargeFilesInParts() throws IOException {
        List<StructLike> rows = createRows(400, 100_000);

        DataFile output = files.rewriteFiles(FORMAT, files.writeFile(FORMAT, rows));

        assertThat(output.fileSizeInBytes()).isGreaterThan(32 << 20);
        assertThat(files.readRows(List.of(output), SCHEMA)).isEqualTo(rows);
    }

    @Test
    void largeRowsAfterManySmallOnesDoNotOverfillARowGroupOrAFile() throws IOException {
        DataFile input = files.writeFile(
                FORMAT,
                Stream.concat(createRows(1_000, 1).stream(), createRows(300, 50_000).stream())
                        .toList());

        List<DataFile> outputs = files.rewriteFiles(
                createFormat(SCHEMA, Map.of("write.parquet.row-group-size-bytes", "1000000")),
                List.of(new ColumnRewriter.Input(input, new BitSet())),
                5_500_000);

        assertThat(outputs).hasSize(3).allSatisfy(output -> {
            assertThat(output.fileSizeInBytes()).isLessThan(5_700_000);
            assertThat(listRowGroups(output)).allMatch(rowGroup -> rowGroup.getTotalByteSize() < 2_000_000);
        });
    }

    @Test
    void fileEndsAtTheLimitOnRowGroups() throws IOException {
        Schema wide = createWideSchema();
        int limit = OutputFormat.getMaxRowGroupCount(OutputFormat.countColumns(wide), Map.of());
        List<StructLike> rows = new RandomRows(random).drawRows(wide, limit + 10);

        List<DataFile> outputs = files.rewriteFiles(
                createFormat(
                        wide,
                        Map.of(
                                "write.parquet.row-group-size-bytes",
                                "1",
                                "write.parquet.compression-codec",
                                "uncompressed")),
                List.of(new ColumnRewriter.Input(files.writeFile(createFormat(wide, Map.of()), rows), new BitSet())),
                Long.MAX_VALUE);

        assertThat(outputs).map(file -> file.splitOffsets().size()).containsExactly(limit, 10);
        assertThat(files.readRows(outputs.subList(1, 2), wide)).isEqualTo(rows.subList(limit, limit + 10));
    }

    @Test
    void fileEndsBeforeItsBloomFiltersExceedTheirMemory() throws IOException {
        List<StructLike> rows = createRows(12, 1);
        OutputFormat format = createFormat(SCHEMA, createBloomFilterProperties(16 << 20));

        List<DataFile> outputs = files.rewriteFiles(
                format, List.of(new ColumnRewriter.Input(files.writeFile(FORMAT, rows), new BitSet())), Long.MAX_VALUE);

        assertThat(outputs).map(file -> file.splitOffsets().size()).containsExactly(8, 4);
        assertThat(files.readRows(outputs, SCHEMA)).isEqualTo(rows);
    }

    @Test
    void bloomFiltersCountTowardsTheFileSize() throws IOException {
        DataFile input = files.writeFile(FORMAT, createRows(12, 1));
        OutputFormat format = createFormat(SCHEMA, createBloomFilterProperties(1 << 20));

        List<DataFile> outputs =
                files.rewriteFiles(format, List.of(new ColumnRewriter.Input(input, new BitSet())), 4 << 20);

        KnownIssue.expectFailure(
                "A table has Bloom filters",
                () -> assertThat(outputs).map(DataFile::fileSizeInBytes).allMatch(size -> size < 6 << 20));
    }

    @Test
    void sortOfRepeatedValuesNeedsThreeTimesItsInputsOnDisk() throws IOException {
        List<StructLike> distinctRows = createRows(3_000, 200);
        DataFile input = files.writeFile(
                FORMAT,
                random.ints(100_000, 0, distinctRows.size())
                        .<StructLike>mapToObj(index -> GenericRecord.create(SCHEMA)
                                .copy("id", 0L, "bytes", distinctRows.get(index).get(1, ByteBuffer.class)))
                        .toList());
        OutputFormat format =
                new OutputFormat(SCHEMA, SortOrder.builderFor(SCHEMA).asc("id").build(), Map.of());
        AtomicLong temporaryBytes = new AtomicLong();
        // The output is opened after all runs have been written.
        Supplier<String> locations = () -> {
            temporaryBytes.set(sumTemporaryFileBytes());
            return "file:" + directory.resolve("sorted-f.parquet");
        };

        try (ColumnRewriter rewriter = new ColumnRewriter(new SlabPool(0), 1 << 20)) {
            rewriter.rewriteFiles(
                    List.of(new ColumnRewriter.Input(input, new BitSet())),
                    format,
                    new ColumnRewriter.Output(
                            DataFiles.builder(PartitionSpec.unpartitioned()), locations, Long.MAX_VALUE),
                    new ColumnRewriter.Resources(files.storage, "table", 1, byteCount -> {}));
        }

        KnownIssue.expectFailure(
                "A sorted table has long values",
                () -> assertThat(temporaryBytes).hasValueLessThanOrEqualTo(3 * input.fileSizeInBytes()));
    }

    @Test
    void columnOfAWideTableKeepsALargeDictionaryIfTheOthersNeedLittle() throws IOException {
        Schema wide = createWideSchema();
        List<StructLike> rows = IntStream.range(0, 30_000)
                .<StructLike>mapToObj(index -> GenericRecord.create(wide)
                        .copy(
                                "c1",
                                UUID.nameUUIDFromBytes(Ints.toByteArray(random.nextInt(10_000)))
                                        .toString()))
                .toList();
        OutputFormat format = createFormat(wide, Map.of());

        DataFile output = files.rewriteFiles(format, files.writeFile(format, rows));

        assertThat(listRowGroups(output)
                        .get(0)
                        .getColumns()
                        .get(0)
                        .getEncodingStats()
                        .hasNonDictionaryEncodedPages())
                .isFalse();
    }

    @Test
    void columnGetsADictionaryWithinEightRowGroupsOnceItsValuesRepeat() throws IOException {
        long uniqueCount = 60_000;
        List<StructLike> rows = createRows(100_000, 100);
        rows.subList((int) uniqueCount, rows.size()).forEach(row -> row.set(0, uniqueCount));
        OutputFormat format = createFormat(SCHEMA, Map.of("write.parquet.row-group-size-bytes", "300000"));

        DataFile output = files.rewriteFiles(format, files.writeFile(FORMAT, rows));

        assertThat(files.readRows(List.of(output), SCHEMA)).isEqualTo(rows);
        assertThat(listRowGroups(output).stream()
                        .map(rowGroup -> rowGroup.getColumns().get(0))
                        .filter(chunk -> chunk.getStatistics().genericGetMin().equals(uniqueCount))
                        .skip(7))
                .isNotEmpty()
                .allMatch(chunk -> chunk.hasDictionaryPage());
    }

    /** The codec shows which row groups were encoded again. */
    @Test
    void purgeEncodesOnlyTheRowGroupsWithDeletedRows() throws IOException {
        List<StructLike> rows = new ArrayList<>(createRows(1_000, 12_000));
        DataFile input = files.rewriteFiles(
                createFormat(
                        SCHEMA,
                        Map.of(
                                "write.parquet.row-group-size-bytes",
                                "3500000",
                                "write.parquet.compression-codec",
                                "snappy")),
                files.writeFile(FORMAT, rows));
        BitSet deleted = new BitSet();
        deleted.set(400);
        rows.remove(400);

        List<DataFile> outputs =
                files.rewriteFiles(FORMAT, List.of(new ColumnRewriter.Input(input, deleted)), Long.MAX_VALUE);

        assertThat(listRowGroups(outputs.get(0)))
                .map(rowGroup -> rowGroup.getColumns().get(0).getCodec().name())
                .containsExactly("SNAPPY", "ZSTD", "SNAPPY", "SNAPPY");
        assertThat(files.readRows(outputs, SCHEMA)).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedPageFailsTheRewriteAndLeavesNoOutput(boolean isCopied) throws IOException {
        DataFile original = files.writeFile(FORMAT, createRows(2_000, 10));
        DataFile input = isCopied ? files.rewriteFiles(FORMAT, original) : original;
        byte[] content = files.storage.getObject(input.location());
        content[500] ^= 1;
        files.storage.putObject(input.location(), content);

        assertThatThrownBy(() -> files.rewriteFiles(FORMAT, input))
                .isInstanceOf(DamagedFileException.class)
                .hasMessageContaining("checksum");
        assertThat(files.storage.listObjects("file:" + directory + "/"))
                .toIterable()
                .hasSize(isCopied ? 2 : 1);
    }

    private List<BlockMetaData> listRowGroups(DataFile file) throws IOException {
        try (ParquetFileReader reader = files.openReader(file)) {
            return reader.getRowGroups();
        }
    }

    private static OutputFormat createFormat(Schema schema, Map<String, String> properties) {
        return new OutputFormat(schema, SortOrder.unsorted(), properties);
    }

    /** Each row gets a row group, with a filter of {@code filterBytes}. */
    private static Map<String, String> createBloomFilterProperties(int filterBytes) {
        return Map.of(
                "write.parquet.row-group-size-bytes", "1",
                "write.parquet.bloom-filter-enabled.column.id", "true",
                "write.parquet.bloom-filter-max-bytes", Integer.toString(filterBytes));
    }

    /** A sort's files have no name, so only the process's descriptors show them. */
    private static long sumTemporaryFileBytes() {
        long totalBytes = 0;
        for (File descriptor : requireNonNull(new File("/proc/self/fd").listFiles())) {
            try {
                if (Files.readSymbolicLink(descriptor.toPath()).toString().contains("epochsink-sort-")) {
                    totalBytes += descriptor.length();
                }
            } catch (IOException e) {
                // The descriptor was closed after the listing.
            }
        }
        return totalBytes;
    }

    private static Schema createWideSchema() {
        return new Schema(IntStream.rangeClosed(1, 100)
                .mapToObj(id -> optional(id, "c" + id, Types.StringType.get()))
                .toList());
    }

    /** Each row has a value above the page size, in a column of its own. */
    private static List<StructLike> createRowsWithOneLargeValue(Schema wide, int rowCount) {
        String value = "v".repeat(1_100_000);
        return IntStream.rangeClosed(1, rowCount)
                .<StructLike>mapToObj(id -> GenericRecord.create(wide).copy("c" + id, value))
                .toList();
    }

    private List<StructLike> createRows(int rowCount, int valueBytes) {
        return LongStream.range(0, rowCount)
                .<StructLike>mapToObj(id -> {
                    byte[] bytes = new byte[valueBytes];
                    random.nextBytes(bytes);
                    return GenericRecord.create(SCHEMA)
                            .copy(
                                    "id",
                                    id,
                                    "bytes",
                                    ByteBuffer.wrap(bytes),
                                    "uuid",
                                    new UUID(random.nextLong(), random.nextLong()));
                })
                .toList();
    }
}
