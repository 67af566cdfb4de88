package io.epochsink.compaction.rewrite.columns;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Passes rows to a sink on another thread, so that the caller can fill the next batch meanwhile. With one thread it passes them directly. */
final class BackgroundSink implements RowBatch.Sink, AutoCloseable {
    /** A smaller batch costs more in switches between threads. */
    private static final long MIN_BATCH_BYTES = 2 << 20;

    private final RowBatch.Sink sink;
    private final boolean isDirect;
    private final RowBatch passedRows;
    private final BackgroundCall<Boolean> call;

    /** {@code sink} must drain every batch. {@code template} has its columns. */
    BackgroundSink(RowBatch.Sink sink, RowBatch template, ParallelLoop loop) {
        this.sink = sink;
        isDirect = loop.threadCount() == 1;
        passedRows = template.createEmptyCopy();
        call = new BackgroundCall<>(loop.threads());
    }

    @Override
    public void drainBatch(RowBatch batch) throws IOException {
        if (isDirect) {
            sink.drainBatch(batch);
        } else if (batch.getSizeBytes() >= MIN_BATCH_BYTES) {
            call.takeResult();
            passedRows.swapRows(batch);
            call.startCall(() -> {
                try {
                    sink.drainBatch(passedRows);
                    return true;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    /** Blocks until the sink has all rows, including those that {@link #drainBatch} has left in {@code batch}. */
    void finishRows(RowBatch batch) throws IOException {
        call.takeResult();
        sink.drainBatch(batch);
    }

    @Override
    public void close() {
        call.close();
    }
}
