package io.epochsink.table.rows;

import com.google.common.collect.AbstractIterator;
import io.epochsink.table.metadata.DamagedFileException;
import java.io.IOException;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.io.CloseableIterator;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.parquet.ParquetRuntimeException;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a Parquet file, projected by field id, in Iceberg's internal representation. Unlike Iceberg's own file
 * reader, it verifies page checksums and the row count, so that a rewrite cannot turn a damaged file into a valid one.
 */
public final class RowReader extends AbstractIterator<StructLike> implements CloseableIterator<StructLike> {
    private final StoredParquetFile file;
    private final ParquetFileReader reader;
    private final ParquetValueReader<StructLike> values;
    private long remainingRowCount;

    public RowReader(StoredParquetFile file, Schema projection) {
        this.file = file;
        reader = file.openReader(options -> options);
        MessageType fileSchema = reader.getFileMetaData().getSchema();
        reader.setRequestedSchema(ParquetSchemaUtil.pruneColumns(fileSchema, projection));
        values = InternalReader.create(projection, fileSchema);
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
