package io.epochsink.parquet;

import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ThreadPools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/**
 * Merges files that {@link ParquetFileWriter} wrote, column by column and without assembling rows. It decompresses
 * pages, concatenates their values, and computes the statistics again. It is thread-safe.
 */
public final class ParquetMerger implements AutoCloseable {
    private static final int MAX_CONCURRENT_READS = 64;
    /** Covers a GET latency of 30 ms at 1,000 files a second. */
    private static final int MAX_PREFETCHED_FILES = 32;

    private static final long MAX_PREFETCHED_BYTES = 16 << 20;

    private final ExecutorService readThreads = ThreadPools.createElasticPool("merge-read", MAX_CONCURRENT_READS);

    /** The merge fails unless the file has this size and row count. */
    public record Input(String location, long sizeBytes, long rowCount) {}

    /** {@code description} has no name and no partition. */
    public record MergedFile(String location, StagedFile description) {}

    /**
     * Blocks until the outputs are stored. There is one output for each schema among the inputs, normally just one, so
     * no value is ever converted. Rows keep their order within an output.
     *
     * @param currentSchema gives the column names to which {@code tableProperties} refer
     * @param outputLocations returns a new, unique location at each call
     * @throws org.apache.iceberg.exceptions.NotFoundException if an input is missing
     * @throws UncheckedIOException if storage fails, or an input is corrupt or was written by another program
     * @throws CancellationException if the thread is interrupted
     */
    public List<MergedFile> mergeFiles(
            ObjectStorage storage,
            List<Input> inputs,
            Schema currentSchema,
            Map<String, String> tableProperties,
            Supplier<String> outputLocations) {
        Map<String, MergeOutput> outputsBySchema = new LinkedHashMap<>();
        Prefetcher prefetcher = new Prefetcher(storage, inputs);
        try {
            for (Input input : inputs) {
                ParquetInput file = prefetcher.takeNextFile(input);
                try {
                    outputsBySchema
                            .computeIfAbsent(
                                    file.getSchemaJson(),
                                    json -> new MergeOutput(
                                            storage,
                                            outputLocations.get(),
                                            new ParquetLayout(
                                                    SchemaParser.fromJson(json), currentSchema, tableProperties)))
                            .appendFile(file);
                } catch (IOException e) {
                    throw convertFailure(input, e);
                }
            }
            List<MergedFile> merged = new ArrayList<>();
            outputsBySchema.values().forEach(output -> merged.add(output.finishFile()));
            return merged;
        } finally {
            prefetcher.cancelReads();
            outputsBySchema.values().forEach(MergeOutput::close);
        }
    }

    @Override
    public void close() {
        readThreads.shutdown();
    }

    private static UncheckedIOException convertFailure(Input input, IOException failure) {
        return new UncheckedIOException("Cannot merge " + input.location() + ": " + failure.getMessage(), failure);
    }

    /** Opens files ahead of the merge, within limits on their count and size. */
    private final class Prefetcher {
        private final ObjectStorage storage;
        private final List<Input> inputs;
        private final Deque<CompletableFuture<ParquetInput>> reads = new ArrayDeque<>();
        private int nextIndex;
        private long prefetchedBytes;

        Prefetcher(ObjectStorage storage, List<Input> inputs) {
            this.storage = storage;
            this.inputs = inputs;
        }

        ParquetInput takeNextFile(Input input) {
            while (nextIndex < inputs.size()
                    && reads.size() < MAX_PREFETCHED_FILES
                    && prefetchedBytes < MAX_PREFETCHED_BYTES) {
                Input next = inputs.get(nextIndex++);
                prefetchedBytes += next.sizeBytes();
                reads.add(CompletableFuture.supplyAsync(() -> openFile(next), readThreads));
            }
            prefetchedBytes -= input.sizeBytes();
            try {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                return reads.remove().get();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("Interrupted while merging " + input.location());
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
            }
        }

        void cancelReads() {
            reads.forEach(read -> read.cancel(false));
        }

        private ParquetInput openFile(Input input) {
            try {
                return new ParquetInput(storage, input);
            } catch (IOException e) {
                throw convertFailure(input, e);
            }
        }
    }
}
