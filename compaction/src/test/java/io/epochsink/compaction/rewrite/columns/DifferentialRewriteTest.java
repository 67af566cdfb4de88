package io.epochsink.compaction.rewrite.columns;

import static io.epochsink.compaction.rewrite.columns.RandomRows.drawElement;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochsink.parquet.LeafColumn;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.storage.ByteSink;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderComparators;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.internal.column.columnindex.OffsetIndex;
import org.apache.parquet.schema.PrimitiveType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares rewrites of random tables with what Iceberg's own reader, comparator and writer make of the same inputs. The system
 * property {@code rewrite.seeds} sets the number of seeds.
 */
class DifferentialRewriteTest {
    private static final String ROW_GROUP_BYTES = TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES;

    @TempDir
    Path directory;

    private Random random;
    private TestFiles files;
    private boolean mayBeCopy;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("rewrite.seeds", 60));
    }

    @AfterEach
    void closeFiles() {
        files.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rewriteEqualsThatOfIceberg(int seed) throws IOException {
        random = new Random(new SplittableRandom(seed).nextLong());
        // Runs are in files, in slabs or in both.
        long slabBytes = List.of(0L, 1L << 20, 32L << 20).get(seed % 3);
        files = new TestFiles(
                directory, drawElement(List.of(2_000, 30_000, 10_000_000), random), slabBytes, 1 + seed % 4);
        RandomSchemas schemas = new RandomSchemas(random);
        Schema schema = schemas.drawSchema();
        List<DataFile> inputs = new ArrayList<>();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            List<StructLike> rows = new RandomRows(random).drawRows(schema, 1 + random.nextInt(600));
            inputs.add(files.writeFile(drawFormat(schema, SortOrder.unsorted()), rows));
            schema = random.nextBoolean() ? schemas.evolveSchema(schema) : schema;
        }
        OutputFormat format = drawFormat(schema, schemas.drawOrder(schema));

        List<DataFile> outputs = rewriteAndCompare(inputs, format);

        // A purge or a consolidation of final files.
        if (random.nextInt(3) == 0) {
            // With the same schema, copied row groups would keep the former properties.
            schema = TypeUtil.join(
                    schemas.evolveSchema(schema), new Schema(optional(9_999, "added", Types.LongType.get())));
            format = drawFormat(schema, schemas.drawOrder(schema));
        }
        mayBeCopy = outputs.size() == 1;
        rewriteAndCompare(outputs, format);
        assertThat(files.slabs.getAvailableBytes()).isEqualTo(slabBytes);
    }

    private OutputFormat drawFormat(Schema schema, SortOrder order) {
        Map<String, String> properties = new HashMap<>();
        drawProperty(properties, TableProperties.PARQUET_COMPRESSION, "zstd", "gzip", "snappy", "uncompressed");
        drawProperty(properties, TableProperties.PARQUET_PAGE_VERSION, "v1", "v2");
        drawProperty(properties, TableProperties.PARQUET_PAGE_ROW_LIMIT, "7", "50", "200");
        drawProperty(properties, TableProperties.PARQUET_DICT_SIZE_BYTES, "100", "1000");
        drawProperty(properties, TableProperties.DEFAULT_WRITE_METRICS_MODE, "none", "counts", "truncate(3)", "full");
        drawProperty(properties, TableProperties.PARQUET_BLOOM_FILTER_ADAPTIVE_ENABLED, "true");
        properties.put(TableProperties.PARQUET_BLOOM_FILTER_MAX_BYTES, "4096");
        if (random.nextBoolean()) {
            properties.put(ROW_GROUP_BYTES, drawElement(List.of("5000", "20000"), random));
            drawProperty(properties, TableProperties.PARQUET_PAGE_SIZE_BYTES, "300");
        }
        for (LeafColumn column : new ParquetLayout(schema, Map.of()).getColumns()) {
            String name = schema.findColumnName(column.fieldId());
            drawProperty(properties, TableProperties.PARQUET_BLOOM_FILTER_COLUMN_ENABLED_PREFIX + name, "true");
            drawProperty(properties, TableProperties.PARQUET_BLOOM_FILTER_COLUMN_NDV_PREFIX + name, "300");
            drawProperty(properties, TableProperties.PARQUET_BLOOM_FILTER_COLUMN_FPP_PREFIX + name, "0.2");
            if (random.nextInt(4) == 0) {
                drawProperty(properties, TableProperties.PARQUET_COLUMN_STATS_ENABLED_PREFIX + name, "false");
                drawProperty(properties, TableProperties.PARQUET_DICT_ENCODING_ENABLED_COLUMN_PREFIX + name, "false");
                drawProperty(properties, TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + name, "none", "full");
            }
        }
        return new OutputFormat(schema, order, properties);
    }

    /** The property may also stay unset. */
    private void drawProperty(Map<String, String> properties, String key, String... values) {
        int index = random.nextInt(values.length + 1);
        if (index < values.length) {
            properties.put(key, values[index]);
        }
    }

    private List<DataFile> rewriteAndCompare(List<DataFile> inputFiles, OutputFormat format) throws IOException {
        Schema schema = format.getSchema();
        List<ColumnRewriter.Input> inputs = new ArrayList<>();
        List<StructLike> expected = new ArrayList<>();
        for (DataFile file : inputFiles) {
            double deletedShare = drawElement(List.of(0.0, 0.003, 0.003, 0.003, 0.3, 0.9, 1.0), random);
            List<StructLike> rows = files.readRows(List.of(file), schema);
            BitSet deleted = new BitSet();
            for (int position = 0; position < rows.size(); position++) {
                if (random.nextDouble() < deletedShare) {
                    deleted.set(position);
                } else {
                    expected.add(rows.get(position));
                }
            }
            inputs.add(new ColumnRewriter.Input(file, deleted));
        }
        if (format.getOrder().isSorted()) {
            expected.sort(SortOrderComparators.forSchema(schema, format.getOrder()));
        }

        List<DataFile> outputs = files.rewriteFiles(
                format, inputs, hasSizeLimits(format) && random.nextInt(3) == 0 ? 15_000 : Long.MAX_VALUE);

        assertThat(files.readRows(outputs, schema)).containsExactlyElementsOf(expected);
        for (DataFile output : outputs) {
            compareFile(output, format);
        }
        return outputs;
    }

    private void compareFile(DataFile output, OutputFormat format) throws IOException {
        List<StructLike> rows = files.readRows(List.of(output), format.getSchema());
        OutputFormat singleRowGroup = new OutputFormat(
                format.getSchema(),
                format.getOrder(),
                Maps.filterKeys(format.getProperties(), key -> !key.equals(ROW_GROUP_BYTES)));
        assertThat(output.sortOrderId()).isEqualTo(format.getOrder().orderId());
        assertThat(describeMetrics(output))
                .containsExactlyInAnyOrderEntriesOf(describeMetrics(files.writeFile(singleRowGroup, rows)));
        byte[] content = files.storage.getObject(output.location());
        try (ParquetFileReader actual = files.openReader(output)) {
            assertThat(output.splitOffsets())
                    .isEqualTo(Lists.transform(actual.getRowGroups(), BlockMetaData::getStartingPos));
            int firstRow = 0;
            for (BlockMetaData rowGroup : actual.getRowGroups()) {
                int endRow = firstRow + (int) rowGroup.getRowCount();
                try (ParquetFileReader expected =
                        files.openReader(files.writeFile(singleRowGroup, rows.subList(firstRow, endRow)))) {
                    compareRowGroup(actual, rowGroup, expected, !hasSizeLimits(format));
                }
                for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
                    checkOffsetIndex(actual, chunk, rowGroup.getRowCount(), content);
                }
                firstRow = endRow;
            }
        }
    }

    /** The two writers measure sizes differently, so their pages have the same rows only without such limits. */
    private static boolean hasSizeLimits(OutputFormat format) {
        return format.getProperties().containsKey(ROW_GROUP_BYTES);
    }

    private static Map<String, Object> describeMetrics(DataFile file) {
        return Map.of(
                "rows", file.recordCount(),
                "sized columns", file.columnSizes().keySet(),
                "values", file.valueCounts(),
                "nulls", file.nullValueCounts(),
                "NaNs", file.nanValueCounts(),
                "lower bounds", file.lowerBounds(),
                "upper bounds", file.upperBounds());
    }

    private void compareRowGroup(
            ParquetFileReader actual, BlockMetaData rowGroup, ParquetFileReader expected, boolean hasSamePages)
            throws IOException {
        assertThat(actual.getFileMetaData().getSchema())
                .isEqualTo(expected.getFileMetaData().getSchema());
        assertThat(actual.getFileMetaData().getKeyValueMetaData())
                .isEqualTo(expected.getFileMetaData().getKeyValueMetaData());
        Iterator<ColumnChunkMetaData> expectedChunks =
                Iterables.getOnlyElement(expected.getRowGroups()).getColumns().iterator();
        for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
            ColumnChunkMetaData expectedChunk = expectedChunks.next();
            assertThat(describeChunk(chunk)).as("%s", chunk).isEqualTo(describeChunk(expectedChunk));
            // parquet-java drops these optional statistics when it copies a chunk.
            if (!mayBeCopy || chunk.getSizeStatistics() != null) {
                assertThat(describeSizes(chunk.getSizeStatistics()))
                        .isEqualTo(describeSizes(expectedChunk.getSizeStatistics()));
            }
            if (hasSamePages) {
                assertThat(describePages(actual, chunk))
                        .as("%s", chunk)
                        .isEqualTo(describePages(expected, expectedChunk));
            }
            // A chunk whose dictionary has all values gets no filter.
            if (chunk.getPrimitiveType().getPrimitiveTypeName() != PrimitiveType.PrimitiveTypeName.BOOLEAN
                    && ParquetUtil.hasNonDictionaryPages(chunk) == ParquetUtil.hasNonDictionaryPages(expectedChunk)) {
                assertThat(readBloomFilter(actual, chunk))
                        .as("%s", chunk)
                        .isEqualTo(readBloomFilter(expected, expectedChunk));
            }
        }
    }

    private static List<Object> describeChunk(ColumnChunkMetaData chunk) {
        return List.of(
                chunk.getCodec(),
                chunk.getValueCount(),
                chunk.getStatistics(),
                chunk.getStatistics().hasNonNullValue());
    }

    private static List<Object> describeSizes(SizeStatistics sizes) {
        return List.of(
                sizes.getUnencodedByteArrayDataBytes(),
                sizes.getRepetitionLevelHistogram(),
                sizes.getDefinitionLevelHistogram());
    }

    private static List<Object> describePages(ParquetFileReader reader, ColumnChunkMetaData chunk) throws IOException {
        OffsetIndex offsets = reader.readOffsetIndex(chunk);
        return List.of(
                IntStream.range(0, offsets.getPageCount())
                        .mapToObj(offsets::getFirstRowIndex)
                        .toList(),
                Optional.ofNullable(reader.readColumnIndex(chunk))
                        .map(index -> List.of(
                                index.getBoundaryOrder(),
                                index.getNullPages(),
                                index.getNullCounts(),
                                index.getMinValues(),
                                index.getMaxValues())));
    }

    private static byte[] readBloomFilter(ParquetFileReader reader, ColumnChunkMetaData chunk) throws IOException {
        ByteSink bits = new ByteSink(0);
        BloomFilter filter = reader.readBloomFilter(chunk);
        if (filter != null) {
            filter.writeTo(bits);
        }
        return bits.toByteArray();
    }

    private static void checkOffsetIndex(
            ParquetFileReader reader, ColumnChunkMetaData chunk, long rowCount, byte[] content) throws IOException {
        OffsetIndex index = reader.readOffsetIndex(chunk);
        long offset = chunk.getFirstDataPageOffset();
        for (int page = 0; page < index.getPageCount(); page++) {
            assertThat(index.getOffset(page)).isEqualTo(offset);
            ByteArrayInputStream stream =
                    new ByteArrayInputStream(content, (int) offset, index.getCompressedPageSize(page));
            PageHeader header = Util.readPageHeader(stream);
            assertThat(header.getCompressed_page_size()).isEqualTo(stream.available());
            assertThat(header.isSetCrc()).isTrue();
            if (chunk.getValueCount() == rowCount) {
                assertThat(index.getLastRowIndex(page, rowCount) + 1 - index.getFirstRowIndex(page))
                        .isEqualTo(
                                header.isSetData_page_header()
                                        ? header.getData_page_header().getNum_values()
                                        : header.getData_page_header_v2().getNum_rows());
            }
            offset += index.getCompressedPageSize(page);
        }
        assertThat(offset).isEqualTo(chunk.getStartingPos() + chunk.getTotalSize());
    }
}
