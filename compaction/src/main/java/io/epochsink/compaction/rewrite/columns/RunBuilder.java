package io.epochsink.compaction.rewrite.columns;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Turns consecutive row groups into sorted runs. The last column of a run has the rows' encoded keys. */
final class RunBuilder {
    private final SortKeyEncoder keyEncoder;
    private final RowBatch buffer;
    private final long bufferBytes;
    private final Supplier<SortedRun> runFactory;
    private final LongConsumer onKeyBytes;
    private final List<SortedRun> runs = new ArrayList<>();

    /** {@code onKeyBytes} receives the size of the keys as they are encoded. */
    RunBuilder(OutputFormat format, long bufferBytes, Supplier<SortedRun> runFactory, LongConsumer onKeyBytes) {
        this.bufferBytes = bufferBytes;
        this.runFactory = runFactory;
        this.onKeyBytes = onKeyBytes;
        keyEncoder = new SortKeyEncoder(format.getLeafColumns(), format.getOrder());
        buffer = RowBatch.create(format.getColumns()).createCopyWithKeys();
    }

    void addRows(InputFile.RowGroup rowGroup, InputDecoder decoder) throws IOException {
        decoder.decodeRowGroup(rowGroup, buffer, bufferBytes / 8, batch -> {
            long keyBytes = batch.getKeys().getSizeBytes();
            keyEncoder.appendKeys(batch, batch.getKeys());
            onKeyBytes.accept(batch.getKeys().getSizeBytes() - keyBytes);
            if (batch.getSizeBytes() >= bufferBytes) {
                finishRun(/* maySpill= */ true);
            }
        });
    }

    /** Returns the runs in the order of their inputs. A single run is never spilled: it takes over the buffer's memory. */
    List<SortedRun> finishRuns() throws IOException {
        finishRun(/* maySpill= */ !runs.isEmpty());
        return runs;
    }

    private void finishRun(boolean maySpill) throws IOException {
        SortedRun run = runFactory.get();
        run.appendRows(buffer, KeySorter.sortRows(buffer.getKeys()), maySpill);
        runs.add(run);
        buffer.clearRows();
    }
}
