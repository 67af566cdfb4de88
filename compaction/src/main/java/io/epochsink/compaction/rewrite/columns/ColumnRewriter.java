package io.epochsink.compaction.rewrite.columns;

import io.epochsink.runtime.DaemonThreads;
import io.epochsink.storage.ElasticThreadPool;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;

/** Rewrites data files into final files: without their deleted rows, in the current schema, and sorted. Thread-safe. */
public final class ColumnRewriter implements AutoCloseable {
    /** The size of a run. Each thread of a sort has one buffer. */
    public static final long SORT_BUFFER_BYTES = 16 << 20;

    private static final int SHARED_READ_THREAD_COUNT = 256;

    /** Spills are compressed once they exceed this multiple of the size of the inputs. */
    private static final int MAX_UNCOMPRESSED_SPILL_RATIO = 2;

    /** Each rewrite limits its own use of them. They have no common limit, which a table with hung storage could reach. */
    private final ExecutorService threads =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("rewrite-columns"));

    private final ElasticThreadPool readThreads =
            ThreadPools.createFairPool("rewrite-read", SHARED_READ_THREAD_COUNT, 3 * SHARED_READ_THREAD_COUNT);
    private final SlabPool slabs;
    private final long sortBufferBytes;

    public record Input(DataFile file, BitSet deletedPositions) {}

    /**
     * Where the rows go.
     *
     * @param partition a builder that holds the files' partition
     * @param locations returns a new, unique location at each call
     */
    public record Output(DataFiles.Builder partition, Supplier<String> locations, long maxFileBytes) {}

    /**
     * What a rewrite may use.
     *
     * @param table identifies the owner of a fair share of the read threads
     * @param threadCount how many threads sort, and later encode
     * @param onDecodedBytes receives the size in memory of each page and of the sort keys, from any thread, and may throw to end the rewrite
     */
    public record Resources(ObjectStorage storage, String table, int threadCount, LongConsumer onDecodedBytes) {}

    private interface RowGroupConsumer {
        void accept(InputFile.RowGroup rowGroup, InputDecoder decoder) throws IOException;
    }

    public ColumnRewriter(SlabPool slabs) {
        this(slabs, SORT_BUFFER_BYTES);
    }

    ColumnRewriter(SlabPool slabs, long sortBufferBytes) {
        this.slabs = slabs;
        this.sortBufferBytes = sortBufferBytes;
    }

    /** Returns the memory of an upload: the parts in flight, the next, and a copy of the last. */
    public static long getUploadBytes(int threadCount) {
        return (getMaxPendingPartCount(threadCount) + 2L) * UploadOutputFile.PART_BYTES;
    }

    /** Blocks until the outputs are stored. Rows with equal sort keys keep the order of {@code inputs}. */
    public List<DataFile> rewriteFiles(List<Input> inputs, OutputFormat format, Output output, Resources resources) {
        ObjectStorage storage = resources.storage();
        int threadCount = resources.threadCount();
        ParallelLoop loop = new ParallelLoop(threads, threadCount);
        RowBatch batch = RowBatch.create(format.getColumns());
        try (RollingWriter writer = new RollingWriter(
                        format,
                        output,
                        location ->
                                new UploadOutputFile(storage, location, threads, getMaxPendingPartCount(threadCount)),
                        loop);
                BackgroundSink sink = new BackgroundSink(writer, batch, loop)) {
            Optional<RowGroupCopier> copier = RowGroupCopier.openInput(storage, inputs, format);
            if (copier.isPresent()) {
                copier.get().writeLiveRows(new InputDecoder(format.getColumns(), resources.onDecodedBytes()), writer);
            } else if (format.getOrder().isSorted()) {
                RunStorage runStorage = new RunStorage(slabs, MAX_UNCOMPRESSED_SPILL_RATIO * sumBytes(inputs));
                try (RowSorter sorter = new RowSorter(format, runStorage, sortBufferBytes, threadCount)) {
                    List<List<Input>> ranges = splitInputs(inputs, threadCount);
                    sorter.mergeRuns(buildRuns(ranges, format, sorter, resources), batch, sink);
                }
            } else {
                readInputs(
                        inputs,
                        format,
                        resources,
                        (rowGroup, decoder) -> decoder.decodeRowGroup(rowGroup, batch, Long.MAX_VALUE, sink));
            }
            sink.finishRows(batch);
            return writer.finishFiles();
        } catch (IOException e) {
            throw createFailure(inputs, e);
        }
    }

    @Override
    public void close() {
        threads.shutdown();
        readThreads.shutdown();
    }

    /** A connection carries about half of what a thread encodes. */
    private static int getMaxPendingPartCount(int threadCount) {
        return 2 + 2 * threadCount;
    }

    private static long sumBytes(List<Input> inputs) {
        return inputs.stream()
                .mapToLong(input -> input.file().fileSizeInBytes())
                .sum();
    }

    /** Returns at most {@code maxCount} consecutive ranges of about equal sizes. */
    private static List<List<Input>> splitInputs(List<Input> inputs, int maxCount) {
        long totalBytes = sumBytes(inputs);
        List<List<Input>> ranges = new ArrayList<>();
        long endBytes = 0;
        int start = 0;
        for (int end = 1; end < inputs.size() && ranges.size() < maxCount - 1; end++) {
            endBytes += inputs.get(end - 1).file().fileSizeInBytes();
            if (endBytes * maxCount >= totalBytes * (ranges.size() + 1)) {
                ranges.add(inputs.subList(start, end));
                start = end;
            }
        }
        ranges.add(inputs.subList(start, inputs.size()));
        return ranges;
    }

    /** Each of {@code ranges} gets a thread. */
    private List<SortedRun> buildRuns(
            List<List<Input>> ranges, OutputFormat format, RowSorter sorter, Resources resources) {
        Function<List<Input>, List<SortedRun>> buildRange = range -> {
            try {
                RunBuilder builder = sorter.createBuilder(resources.onDecodedBytes());
                readInputs(range, format, resources, builder::addRows);
                return builder.finishRuns();
            } catch (IOException e) {
                throw createFailure(range, e);
            }
        };
        return new Prefetcher<>(ranges, range -> 0, buildRange, new Prefetcher.Window(ranges.size(), 0), threads)
                .takeAll().stream().flatMap(List::stream).toList();
    }

    private void readInputs(List<Input> inputs, OutputFormat format, Resources resources, RowGroupConsumer consumer)
            throws IOException {
        InputDecoder decoder = new InputDecoder(format.getColumns(), resources.onDecodedBytes());
        try (InputRowGroups rowGroups =
                new InputRowGroups(resources.storage(), inputs, threads, readThreads.getExecutor(resources.table()))) {
            for (var next = rowGroups.takeNext(); next.isPresent(); next = rowGroups.takeNext()) {
                consumer.accept(next.get(), decoder);
            }
        }
    }

    private static UncheckedIOException createFailure(List<Input> inputs, IOException cause) {
        return new UncheckedIOException(
                "Cannot rewrite " + inputs.size() + " data files: " + cause.getMessage(), cause);
    }
}
