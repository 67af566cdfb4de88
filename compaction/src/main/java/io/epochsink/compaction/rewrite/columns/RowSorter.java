package io.epochsink.compaction.rewrite.columns;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A stable external merge sort. The last column of its batches has the rows' encoded keys. */
final class RowSorter implements Closeable {
    /** A merge holds one block of each run, so this is its fan-in, unless single rows exceed a block. */
    private static final int BLOCKS_PER_BUFFER = 64;

    private final SortKeyEncoder keyEncoder;
    private final long bufferBytes;
    private final RowBatch output;
    private final RowBatch block;
    private final SpillCodec codec;
    private final LongConsumer onKeyBytes;
    private final Closer files = Closer.create();
    private List<SpillFile> runs = new ArrayList<>();
    private RowBatch buffer;

    /** {@code onKeyBytes} receives the size of the keys as they are encoded. */
    RowSorter(OutputFormat format, long bufferBytes, SpillCodec codec, LongConsumer onKeyBytes) {
        this.bufferBytes = bufferBytes;
        this.codec = codec;
        this.onKeyBytes = onKeyBytes;
        keyEncoder = new SortKeyEncoder(format.getLeafColumns(), format.getOrder());
        output = RowBatch.create(format.getColumns());
        buffer = new RowBatch(
                Stream.concat(output.createEmptyCopy().columns().stream(), Stream.of(new ColumnVector(0, 0, false)))
                        .toList());
        block = buffer.createEmptyCopy();
    }

    static ColumnVector getKeys(RowBatch batch) {
        return batch.columns().get(batch.columns().size() - 1);
    }

    void addRows(InputFile.RowGroup rowGroup, InputDecoder decoder) throws IOException {
        decoder.decodeRowGroup(rowGroup, buffer, bufferBytes / 8, batch -> {
            long keyBytes = getKeys(batch).getSizeBytes();
            keyEncoder.appendKeys(batch, getKeys(batch));
            onKeyBytes.accept(getKeys(batch).getSizeBytes() - keyBytes);
            if (batch.getSizeBytes() >= bufferBytes) {
                spillBuffer();
            }
        });
    }

    /** Call it once, after the last {@link #addRows}. {@code sink} must drain every batch. */
    void writeSortedRows(RowBatch.Sink sink) throws IOException {
        if (runs.isEmpty()) {
            sortBuffer(output, sink);
            return;
        }
        spillBuffer();
        // The merge takes over the buffer's memory.
        buffer = buffer.createEmptyCopy();
        while (countMergeableRuns(runs) < runs.size()) {
            mergeAdjacentRuns();
        }
        new RunMerger(runs, block, bufferBytes / 4).mergeRows(output, sink);
    }

    @Override
    public void close() throws IOException {
        files.close();
    }

    private void spillBuffer() throws IOException {
        SpillFile run = createRun();
        sortBuffer(block, run);
        buffer.clearRows();
    }

    private SpillFile createRun() throws IOException {
        SpillFile run = files.register(new SpillFile(codec, bufferBytes / BLOCKS_PER_BUFFER));
        runs.add(run);
        return run;
    }

    private void sortBuffer(RowBatch target, RowBatch.Sink sink) throws IOException {
        int[] rows = KeySorter.sortRows(getKeys(buffer));
        int[] rowSizes = buffer.computeRowSizes();
        BitSet sortedColumns = sortSmallColumns(rows);
        for (int start = 0, end = 0; start < rows.length; start = end) {
            long remainingBytes = bufferBytes / BLOCKS_PER_BUFFER;
            do {
                remainingBytes -= rowSizes[rows[end++]];
            } while (end < rows.length && rowSizes[rows[end]] <= remainingBytes);
            RowSelection selection = RowSelection.createFromRange(rows, start, end);
            for (int index = 0; index < target.columns().size(); index++) {
                ColumnVector column = buffer.columns().get(index);
                if (sortedColumns.get(index)) {
                    target.columns().get(index).appendRange(column, start, end);
                } else {
                    target.columns().get(index).appendSelection(new ColumnVector[] {column}, selection);
                }
            }
            sink.drainBatch(target);
        }
    }

    /**
     * Permutes whole columns in place, so that each cache line is loaded once and not once for each of its values. Returns their
     * indexes. A large column has long values and gains little, and its copy would take too much memory.
     */
    private BitSet sortSmallColumns(int[] rows) {
        RowSelection selection = RowSelection.createFromRange(rows, 0, rows.length);
        BitSet sortedColumns = new BitSet();
        for (int index = 0; index < buffer.columns().size(); index++) {
            ColumnVector column = buffer.columns().get(index);
            if (column.getSizeBytes() <= bufferBytes / 4) {
                column.permuteRows(selection);
                sortedColumns.set(index);
            }
        }
        return sortedColumns;
    }

    /** Makes one pass over the runs, which ends as soon as the rest fits one merge. */
    private void mergeAdjacentRuns() throws IOException {
        List<SpillFile> rest = runs;
        runs = new ArrayList<>();
        while (rest.size() > 1) {
            List<SpillFile> all = Stream.concat(runs.stream(), rest.stream()).toList();
            int excessCount = all.size() - countMergeableRuns(all);
            if (excessCount == 0) {
                break;
            }
            List<SpillFile> group = rest.subList(0, Math.min(excessCount + 1, countMergeableRuns(rest)));
            new RunMerger(group, block, bufferBytes / 4).mergeRows(block, createRun());
            rest = rest.subList(group.size(), rest.size());
        }
        runs.addAll(rest);
    }

    /** Returns how many of the first of {@code candidates} one merge can take. */
    private int countMergeableRuns(List<SpillFile> candidates) {
        long totalBytes = 0;
        for (int index = 0; index < candidates.size(); index++) {
            totalBytes += candidates.get(index).getMaxBlockBytes();
            if (totalBytes > bufferBytes && index >= 2) {
                return index;
            }
        }
        return candidates.size();
    }
}
