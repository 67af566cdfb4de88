package io.epochsink.compaction.rewrite.rows;

import static java.util.Objects.requireNonNull;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.rows.RowReader;
import io.epochsink.table.rows.StoredParquetFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;

/** Rewrites data files row by row: without their deleted rows, in the current schema, and sorted. Thread-safe. */
public final class RowRewriter implements AutoCloseable {
    public static final long SORT_BUFFER_BYTES = 48 << 20;
    private static final int MAX_CONCURRENT_READS = 128;
    private static final Prefetcher.Window READ_WINDOW = new Prefetcher.Window(64, 16 << 20);

    private final ExecutorService readThreads = ThreadPools.createElasticPool("rewrite-read", MAX_CONCURRENT_READS);
    private final long sortBufferBytes;

    public record Input(DataFile file, BitSet deletedPositions) {}

    /**
     * Where the rows go.
     *
     * @param partition a builder that holds the files' partition
     * @param locations returns a new, unique location at each call
     */
    public record Output(DataFiles.Builder partition, Supplier<String> locations, long maxFileBytes) {}

    private interface RowConsumer {
        void accept(StructLike row) throws IOException;
    }

    public RowRewriter() {
        this(SORT_BUFFER_BYTES);
    }

    RowRewriter(long sortBufferBytes) {
        this.sortBufferBytes = sortBufferBytes;
    }

    /**
     * Blocks until the outputs are stored. Rows with equal sort keys keep the order of {@code inputs}.
     *
     * @param onDecodedBytes receives the uncompressed size of each input and of each sorted row, and may throw to end the rewrite
     */
    public List<DataFile> rewriteFiles(
            ObjectStorage storage,
            List<Input> inputs,
            OutputFormat format,
            Output output,
            LongConsumer onDecodedBytes) {
        try (RollingWriter writer = new RollingWriter(
                storage,
                format.limitDictionaries(() -> sampleValueSizes(storage, inputs, format.getSchema())),
                output)) {
            if (format.getOrder().isSorted()) {
                try (RowSorter sorter = new RowSorter(format.getSchema(), format.getOrder(), sortBufferBytes)) {
                    readLiveRows(
                            storage,
                            inputs,
                            format.getSchema(),
                            onDecodedBytes,
                            row -> onDecodedBytes.accept(sorter.addRow(row)));
                    sorter.writeSortedRows(writer);
                }
            } else {
                readLiveRows(storage, inputs, format.getSchema(), onDecodedBytes, writer::writeRow);
            }
            return writer.finishFiles();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot rewrite " + inputs.size() + " data files: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        readThreads.shutdown();
    }

    private static List<Double> sampleValueSizes(ObjectStorage storage, List<Input> inputs, Schema schema) {
        DataFile largest = inputs.stream()
                .map(Input::file)
                .max(Comparator.comparingLong(DataFile::fileSizeInBytes))
                .orElseThrow();
        try (RowReader reader = new RowReader(new StoredParquetFile(storage, largest), schema)) {
            return reader.getCompressedValueSizes();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + largest.location(), e);
        }
    }

    private void readLiveRows(
            ObjectStorage storage, List<Input> inputs, Schema schema, LongConsumer onDecodedBytes, RowConsumer consumer)
            throws IOException {
        try (Prefetcher<Input, StoredParquetFile> files = new Prefetcher<>(
                inputs,
                input -> input.file().fileSizeInBytes(),
                input -> new StoredParquetFile(storage, input.file()),
                READ_WINDOW,
                readThreads)) {
            for (Input input : inputs) {
                try (RowReader rows = new RowReader(files.takeNext(), schema)) {
                    onDecodedBytes.accept(rows.getUncompressedBytes());
                    for (int position = 0; rows.hasNext(); position++) {
                        StructLike row = requireNonNull(rows.next());
                        if (!input.deletedPositions().get(position)) {
                            consumer.accept(row);
                        }
                    }
                }
            }
        }
    }
}
