package io.epochsink.compaction.rewrite.rows;

import io.epochsink.storage.ObjectStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.FileAppender;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one partition, and starts a new file whenever one has reached a size or a number of row groups. */
final class RollingWriter implements AutoCloseable {
    /** The size of an open file is a sum over its columns. */
    private static final int ROWS_PER_SIZE_CHECK = 1_000;

    private final ObjectStorage storage;
    private final OutputFormat format;
    private final RowRewriter.Output output;
    private final int maxRowGroupCount;
    private final List<DataFile> files = new ArrayList<>();
    private @Nullable OpenFile current;
    private long rowCount;
    private int rowGroupCount;

    private record OpenFile(UploadOutputFile upload, FileAppender<StructLike> appender) {}

    RollingWriter(ObjectStorage storage, OutputFormat format, RowRewriter.Output output) {
        this.storage = storage;
        this.format = format;
        this.output = output;
        maxRowGroupCount = OutputFormat.getMaxRowGroupCount(OutputFormat.countColumns(format.getSchema()));
    }

    void writeRow(StructLike row) throws IOException {
        if (current == null) {
            UploadOutputFile upload =
                    new UploadOutputFile(storage, output.locations().get());
            current = new OpenFile(upload, format.createAppender(upload));
            rowGroupCount = 0;
        }
        long writtenBytes = current.upload().getWrittenBytes();
        current.appender().add(row);
        // The appender writes only whole row groups.
        rowGroupCount += current.upload().getWrittenBytes() > writtenBytes ? 1 : 0;
        if (rowGroupCount >= maxRowGroupCount
                || (++rowCount % ROWS_PER_SIZE_CHECK == 0 && current.appender().length() >= output.maxFileBytes())) {
            finishFile(current);
        }
    }

    /** Returns the stored files, which are none if no row was written. */
    List<DataFile> finishFiles() throws IOException {
        if (current != null) {
            finishFile(current);
        }
        return files;
    }

    /** Discards an unfinished file. */
    @Override
    public void close() {
        if (current != null) {
            current.upload().close();
        }
    }

    private void finishFile(OpenFile file) throws IOException {
        file.appender().close();
        file.upload().completeUpload();
        files.add(output.partition()
                .withPath(file.upload().location())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.appender().length())
                .withMetrics(file.appender().metrics())
                .withSplitOffsets(file.appender().splitOffsets())
                .withSortOrder(format.getOrder())
                .build());
        current = null;
    }
}
