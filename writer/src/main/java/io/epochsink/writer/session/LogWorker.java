package io.epochsink.writer.session;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.Rewind;
import io.epochsink.writer.log.SliceAppender;
import io.epochsink.writer.log.WriterLog;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs one session's log operations in order, off the event loop, so that a slow disk does not stop heartbeats. It also
 * tells the listener of their results, even those of a round that the session has given up meanwhile.
 */
final class LogWorker {
    private final WriterLog log;
    private final SessionListener listener;
    private final Executor executor;

    LogWorker(WriterLog log, SessionListener listener, SessionContext context) {
        this.log = log;
        this.listener = listener;
        executor = MoreExecutors.newSequentialExecutor(
                task -> context.selectLogExecutor(log.mayReadDisk()).execute(task));
    }

    boolean mayReadDisk() {
        return log.mayReadDisk();
    }

    boolean isDiskFailing() {
        return log.isDiskFailing();
    }

    void recoverLog(Runnable onRecovered) {
        executor.execute(() -> {
            log.recover();
            onRecovered.run();
        });
    }

    /** Rewinds the log. The future completes after the listener was told of the appenders that this revokes. */
    CompletableFuture<Rewind> rewindLog(Align align, WriterAssignment assignment) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Rewind rewind = log.rewind(align, assignment);
                    notifyRevoked(rewind.revoked());
                    return rewind;
                },
                executor);
    }

    /** Returns a future that completes after the operations that are queued now. */
    CompletableFuture<Void> whenIdle() {
        return CompletableFuture.runAsync(() -> {}, executor);
    }

    void markSaved(LogEpoch epoch, Report report, Instant scheduledCloseTime) {
        executor.execute(() -> {
            // The listener is first, so that it has seen the epoch when a future of one of its records completes.
            listener.onSaved(report, scheduledCloseTime);
            log.markSaved(epoch);
        });
    }

    CompletableFuture<String> describeRecord(int slice, long offset) {
        return CompletableFuture.supplyAsync(() -> listener.describeRecord(slice, offset), executor);
    }

    void notifyRefusal(Refusal refusal) {
        executor.execute(() -> listener.onRefused(refusal));
    }

    void revokeAppenders() {
        executor.execute(() -> notifyRevoked(log.revokeAppenders()));
    }

    void discardRecords() {
        executor.execute(() -> notifyRevoked(log.discardRecords()));
    }

    CompletableFuture<Void> closeLog() {
        revokeAppenders();
        return CompletableFuture.completedFuture(log).thenComposeAsync(WriterLog::close, executor);
    }

    private void notifyRevoked(List<SliceAppender> appenders) {
        if (!appenders.isEmpty()) {
            listener.onRevoked(appenders);
        }
    }
}
