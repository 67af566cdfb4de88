package io.epochsink.table.rows;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import io.epochsink.table.metadata.DamagedFileException;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.io.CloseableIterator;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.ParquetRuntimeException;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.HadoopParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a Parquet file, projected by field id, in Iceberg's internal representation. Unlike Iceberg's own file
 * reader, it verifies page checksums and the row count, so that a rewrite cannot turn a damaged file into a valid one.
 */
public final class RowReader extends AbstractIterator<StructLike> implements CloseableIterator<StructLike> {
    /** Without Hadoop's defaults, which would be parsed from XML for each file. */
    private static final HadoopParquetConfiguration CONFIGURATION =
            new HadoopParquetConfiguration(new Configuration(false));

    private final StoredParquetFile file;
    private final ParquetFileReader reader;
    private final ParquetValueReader<StructLike> values;
    private long remainingRowCount;

    public RowReader(StoredParquetFile file, Schema projection) {
        this.file = file;
        try {
            reader = ParquetFileReader.open(
                    file,
                    ParquetReadOptions.builder(CONFIGURATION)
                            .usePageChecksumVerification()
                            .build());
        } catch (IOException e) {
            throw new DamagedFileException(file.toString(), e);
        }
        MessageType fileSchema = reader.getFileMetaData().getSchema();
        checkState(ParquetSchemaUtil.hasIds(fileSchema), "Cannot read %s: its columns have no field ids", file);
        if (reader.getRecordCount() != file.getRowCount()) {
            throw new DamagedFileException(
                    file.toString(),
                    "it has %d rows, expected %d".formatted(reader.getRecordCount(), file.getRowCount()));
        }
        reader.setRequestedSchema(ParquetSchemaUtil.pruneColumns(fileSchema, projection));
        values = InternalReader.create(projection, fileSchema);
    }

    /** Returns the mean compressed size of a value, for each column of the first row group. */
    public List<Double> getCompressedValueSizes() {
        return reader.getRowGroups().stream()
                .limit(1)
                .flatMap(rowGroup -> rowGroup.getColumns().stream())
                .map(chunk -> (double) chunk.getTotalSize() / Math.max(1, chunk.getValueCount()))
                .toList();
    }

    public long getUncompressedBytes() {
        return reader.getRowGroups().stream()
                .mapToLong(BlockMetaData::getTotalByteSize)
                .sum();
    }

    @Override
    protected @Nullable StructLike computeNext() {
        while (remainingRowCount == 0) {
            PageReadStore rowGroup = readRowGroup();
            if (rowGroup == null) {
                return endOfData();
            }
            values.setPageSource(rowGroup);
            remainingRowCount = rowGroup.getRowCount();
        }
        remainingRowCount--;
        return values.read(null);
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private @Nullable PageReadStore readRowGroup() {
        try {
            return reader.readNextRowGroup();
        } catch (IOException | ParquetRuntimeException e) {
            throw new DamagedFileException(file.toString(), String.valueOf(e.getMessage()));
        }
    }
}
