package io.epochsink.compaction.rewrite.columns;

import com.google.common.collect.Iterables;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.rows.StoredParquetFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.data.parquet.InternalWriter;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.parquet.hadoop.ParquetFileReader;

/** Writes and reads Parquet files in a directory with Iceberg's own classes, and rewrites them with ours. */
final class TestFiles implements AutoCloseable {
    final ObjectStorage storage = ObjectStorage.create(Map.of());
    final SlabPool slabs;
    private final int threadCount;
    private final Path directory;
    private final ColumnRewriter rewriter;

    TestFiles(Path directory, long sortBufferBytes, long slabBytes, int threadCount) {
        this.directory = directory;
        this.threadCount = threadCount;
        slabs = new SlabPool(slabBytes);
        rewriter = new ColumnRewriter(slabs, sortBufferBytes);
    }

    DataFile writeFile(OutputFormat format, List<StructLike> rows) throws IOException {
        Path path = directory.resolve(UUID.randomUUID() + ".parquet");
        FileAppender<StructLike> appender = Parquet.write(org.apache.iceberg.Files.localOutput(path.toFile()))
                .schema(format.getSchema())
                .set(TableProperties.PARQUET_COMPRESSION, TableProperties.PARQUET_COMPRESSION_DEFAULT_SINCE_1_4_0)
                // Otherwise the first page has 100 rows, whatever its limit.
                .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT, "1")
                .setAll(format.getProperties())
                .metricsConfig(format.getMetricsConfig())
                .createWriterFunc(InternalWriter::createWriter)
                .build();
        try (appender) {
            appender.addAll(rows);
        }
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath("file:" + path)
                .withFileSizeInBytes(appender.length())
                .withMetrics(appender.metrics())
                .build();
    }

    List<StructLike> readRows(List<DataFile> files, Schema schema) throws IOException {
        List<StructLike> rows = new ArrayList<>();
        for (DataFile file : files) {
            try (CloseableIterable<StructLike> reader = Parquet.read(
                            new ObjectStorageFileIO(storage).newInputFile(file.location()))
                    .project(schema)
                    .createReaderFunc(fileSchema -> InternalReader.create(schema, fileSchema))
                    .build()) {
                reader.forEach(rows::add);
            }
        }
        return rows;
    }

    ParquetFileReader openReader(DataFile file) {
        return new StoredParquetFile(storage, file).openReader(options -> options);
    }

    DataFile rewriteFiles(OutputFormat format, DataFile... files) {
        return Iterables.getOnlyElement(rewriteFiles(
                format,
                Stream.of(files)
                        .map(file -> new ColumnRewriter.Input(file, new BitSet()))
                        .toList(),
                Long.MAX_VALUE));
    }

    List<DataFile> rewriteFiles(OutputFormat format, List<ColumnRewriter.Input> inputs, long maxFileBytes) {
        ColumnRewriter.Output output = new ColumnRewriter.Output(
                DataFiles.builder(PartitionSpec.unpartitioned()),
                () -> "file:" + directory.resolve(UUID.randomUUID() + "-f.parquet"),
                maxFileBytes);
        return rewriter.rewriteFiles(
                inputs, format, output, new ColumnRewriter.Resources(storage, "table", threadCount, byteCount -> {}));
    }

    @Override
    public void close() {
        rewriter.close();
        storage.close();
    }
}
