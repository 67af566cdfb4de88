package io.epochsink.parquet;

import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.storage.ElasticThreadPool;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/**
 * Merges files that {@link ParquetFileWriter} wrote, column by column and without assembling rows. It decompresses
 * pages, concatenates their values, and computes the statistics again. It is thread-safe.
 */
public final class ParquetMerger implements AutoCloseable {
    private static final int SHARED_READ_THREAD_COUNT = 256;

    /** Files are merged in order, so the window must cover the slowest GET in it; see journal/compaction-data-plane.md. */
    private static final Prefetcher.Window READ_WINDOW = new Prefetcher.Window(384, 16 << 20);

    private final ElasticThreadPool readThreads =
            ThreadPools.createFairPool("merge-read", SHARED_READ_THREAD_COUNT, 3 * SHARED_READ_THREAD_COUNT);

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
     * @throws UncheckedIOException if storage fails, or an input is corrupt
     * @throws ForeignFileException if another program wrote an input
     * @throws CancellationException if the thread is interrupted
     */
    public List<MergedFile> mergeFiles(
            ObjectStorage storage,
            List<Input> inputs,
            Schema currentSchema,
            Map<String, String> tableProperties,
            Supplier<String> outputLocations) {
        return mergeFiles(storage, inputs, currentSchema, tableProperties, outputLocations, "", byteCount -> {});
    }

    /**
     * As the method above, for one of several tables.
     *
     * @param table identifies the owner of a fair share of the read threads
     * @param onDecodedBytes receives the uncompressed size of each row group before it is read, and may throw to end the merge
     */
    public List<MergedFile> mergeFiles(
            ObjectStorage storage,
            List<Input> inputs,
            Schema currentSchema,
            Map<String, String> tableProperties,
            Supplier<String> outputLocations,
            String table,
            LongConsumer onDecodedBytes) {
        Map<String, MergeOutput> outputsBySchema = new LinkedHashMap<>();
        Prefetcher<Input, ParquetInput> prefetcher = new Prefetcher<>(
                inputs,
                Input::sizeBytes,
                input -> openFile(storage, input),
                READ_WINDOW,
                readThreads.getExecutor(table));
        try {
            for (Input input : inputs) {
                ParquetInput file = prefetcher.takeNext();
                file.getFooter()
                        .getRow_groups()
                        .forEach(rowGroup -> onDecodedBytes.accept(rowGroup.getTotal_byte_size()));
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
                } catch (IllegalArgumentException e) {
                    // Status shows only the root cause, which must name the file.
                    IOException failure = new IOException("Cannot merge " + input.location() + ": " + e.getMessage());
                    failure.addSuppressed(e);
                    throw new UncheckedIOException(failure);
                } catch (IOException e) {
                    throw convertFailure(input, e);
                }
            }
            List<MergedFile> merged = new ArrayList<>();
            outputsBySchema.values().forEach(output -> merged.add(output.finishFile()));
            return merged;
        } finally {
            prefetcher.close();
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

    private static ParquetInput openFile(ObjectStorage storage, Input input) {
        try {
            return new ParquetInput(storage, input);
        } catch (IOException e) {
            throw convertFailure(input, e);
        }
    }
}
