package io.epochsink.compaction.rewrite.columns;

import io.epochsink.runtime.DaemonThreads;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ThreadPools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;

/** Rewrites data files into final files: without their deleted rows, in the current schema, and sorted. Thread-safe. */
public final class ColumnRewriter implements AutoCloseable {
    public static final long SORT_BUFFER_BYTES = 32 << 20;

    private static final int MAX_CONCURRENT_READS = 256;
    /** Spills are compressed once they exceed this multiple of the size of the inputs. */
    private static final int MAX_UNCOMPRESSED_SPILL_RATIO = 2;

    private final ExecutorService readThreads = ThreadPools.createElasticPool("rewrite-read", MAX_CONCURRENT_READS);
    /** Each rewrite uses at most two of them. */
    private final ExecutorService transferThreads =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("rewrite-transfer"));

    private final long sortBufferBytes;

    public record Input(DataFile file, BitSet deletedPositions) {}

    /**
     * Where the rows go.
     *
     * @param partition a builder that holds the files' partition
     * @param locations returns a new, unique location at each call
     */
    public record Output(DataFiles.Builder partition, Supplier<String> locations, long maxFileBytes) {}

    private interface RowGroupConsumer {
        void accept(InputFile.RowGroup rowGroup, InputDecoder decoder) throws IOException;
    }

    public ColumnRewriter() {
        this(SORT_BUFFER_BYTES);
    }

    ColumnRewriter(long sortBufferBytes) {
        this.sortBufferBytes = sortBufferBytes;
    }

    /**
     * Blocks until the outputs are stored. Rows with equal sort keys keep the order of {@code inputs}.
     *
     * @param onDecodedBytes receives the size in memory of each page and of the sort keys, and may throw to end the rewrite
     */
    public List<DataFile> rewriteFiles(
            ObjectStorage storage,
            List<Input> inputs,
            OutputFormat format,
            Output output,
            LongConsumer onDecodedBytes) {
        try (RollingWriter writer = new RollingWriter(
                format, output, location -> new UploadOutputFile(storage, location, transferThreads))) {
            Optional<RowGroupCopier> copier = RowGroupCopier.openInput(storage, inputs, format);
            if (copier.isPresent()) {
                copier.get().writeLiveRows(new InputDecoder(format.getColumns(), onDecodedBytes), writer);
            } else if (format.getOrder().isSorted()) {
                long inputBytes = inputs.stream()
                        .mapToLong(input -> input.file().fileSizeInBytes())
                        .sum();
                SpillCodec codec = new SpillCodec(MAX_UNCOMPRESSED_SPILL_RATIO * inputBytes);
                try (RowSorter sorter = new RowSorter(format, sortBufferBytes, codec, onDecodedBytes)) {
                    readInputs(storage, inputs, format, onDecodedBytes, sorter::addRows);
                    sorter.writeSortedRows(writer);
                }
            } else {
                RowBatch batch = RowBatch.create(format.getColumns());
                readInputs(
                        storage,
                        inputs,
                        format,
                        onDecodedBytes,
                        (rowGroup, decoder) -> decoder.decodeRowGroup(rowGroup, batch, Long.MAX_VALUE, writer));
            }
            return writer.finishFiles();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot rewrite " + inputs.size() + " data files: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        readThreads.shutdown();
        transferThreads.shutdown();
    }

    private void readInputs(
            ObjectStorage storage,
            List<Input> inputs,
            OutputFormat format,
            LongConsumer onDecodedBytes,
            RowGroupConsumer consumer)
            throws IOException {
        InputDecoder decoder = new InputDecoder(format.getColumns(), onDecodedBytes);
        try (InputRowGroups rowGroups = new InputRowGroups(storage, inputs, transferThreads, readThreads)) {
            for (var next = rowGroups.takeNext(); next.isPresent(); next = rowGroups.takeNext()) {
                consumer.accept(next.get(), decoder);
            }
        }
    }
}
