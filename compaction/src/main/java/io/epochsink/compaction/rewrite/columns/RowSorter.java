package io.epochsink.compaction.rewrite.columns;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A stable merge sort. Several threads may build its runs, each with a builder of its own. */
final class RowSorter implements Closeable {
    private static final int BLOCKS_PER_BUFFER = 64;

    private final OutputFormat format;
    private final RunStorage storage;
    private final long bufferBytes;
    /** A merge holds one block of each run, in the memory that the builders had. */
    private final long mergeBytes;

    RowSorter(OutputFormat format, RunStorage storage, long bufferBytes, int builderCount) {
        this.format = format;
        this.storage = storage;
        this.bufferBytes = bufferBytes;
        mergeBytes = bufferBytes * Math.max(2, builderCount);
    }

    RunBuilder createBuilder(LongConsumer onKeyBytes) {
        SpillCodec codec = new SpillCodec();
        return new RunBuilder(format, bufferBytes, () -> createRun(codec), onKeyBytes);
    }

    /** Passes the rows of {@code runs} to {@code sink} through {@code output}. Rows with equal keys keep the order of {@code runs}. */
    void mergeRuns(List<SortedRun> runs, RowBatch output, RowBatch.Sink sink) throws IOException {
        RowBatch block = output.createCopyWithKeys();
        List<SortedRun> remaining = runs;
        while (countMergeableRuns(remaining) < remaining.size()) {
            remaining = mergeAdjacentRuns(remaining, block);
        }
        new RunMerger(remaining, block, bufferBytes / 4).mergeRows(output, sink);
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }

    private SortedRun createRun(SpillCodec codec) {
        return new SortedRun(storage, codec, bufferBytes / BLOCKS_PER_BUFFER);
    }

    /** Makes one pass over the runs, which ends as soon as the rest fits one merge. */
    private List<SortedRun> mergeAdjacentRuns(List<SortedRun> runs, RowBatch block) throws IOException {
        SpillCodec codec = new SpillCodec();
        List<SortedRun> merged = new ArrayList<>();
        List<SortedRun> rest = runs;
        while (rest.size() > 1) {
            List<SortedRun> all = Stream.concat(merged.stream(), rest.stream()).toList();
            int excessCount = all.size() - countMergeableRuns(all);
            if (excessCount == 0) {
                break;
            }
            List<SortedRun> group = rest.subList(0, Math.min(excessCount + 1, countMergeableRuns(rest)));
            SortedRun run = createRun(codec);
            new RunMerger(group, block, bufferBytes / 4).mergeRows(block, run);
            merged.add(run);
            rest = rest.subList(group.size(), rest.size());
        }
        merged.addAll(rest);
        return merged;
    }

    /** Returns how many of the first of {@code candidates} one merge can take. */
    private int countMergeableRuns(List<SortedRun> candidates) {
        long totalBytes = 0;
        for (int index = 0; index < candidates.size(); index++) {
            totalBytes += candidates.get(index).getMaxBlockBytes();
            if (totalBytes > mergeBytes && index >= 2) {
                return index;
            }
        }
        return candidates.size();
    }
}
