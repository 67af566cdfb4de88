package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one partition, and starts a new file whenever one is full. A cancelled thread may write while another closes it. */
final class RollingWriter implements RowBatch.Sink, AutoCloseable {
    private final OutputFormat format;
    private final ColumnRewriter.Output output;
    private final Function<String, UploadOutputFile> uploadFactory;
    private final List<DataFile> files = new ArrayList<>();
    private final ParallelLoop loop;
    private @Nullable FinalFileWriter current;
    private boolean isClosed;

    /** {@code uploadFactory} takes a location. */
    RollingWriter(
            OutputFormat format,
            ColumnRewriter.Output output,
            Function<String, UploadOutputFile> uploadFactory,
            ParallelLoop loop) {
        this.loop = loop;
        this.format = format;
        this.output = output;
        this.uploadFactory = uploadFactory;
    }

    @Override
    public synchronized void drainBatch(RowBatch batch) throws IOException {
        checkState(!isClosed, "The writer is closed");
        for (int row = 0; row < batch.getRowCount(); ) {
            row = openFile().writeRows(batch, row);
        }
        batch.clearRows();
    }

    /** Returns a file that is not full. The caller must write a row to it. */
    FinalFileWriter openFile() throws IOException {
        if (current != null && current.isFull()) {
            finishFiles();
        }
        if (current == null) {
            current = new FinalFileWriter(
                    format, uploadFactory.apply(output.locations().get()), output.maxFileBytes(), loop);
        }
        return current;
    }

    /** Returns the stored files, which are none if no row was written. */
    List<DataFile> finishFiles() throws IOException {
        if (current != null) {
            files.add(current.finishFile(output.partition()));
            current = null;
        }
        return files;
    }

    /** Discards an unfinished file. */
    @Override
    public synchronized void close() {
        isClosed = true;
        if (current != null) {
            current.close();
        }
    }
}
