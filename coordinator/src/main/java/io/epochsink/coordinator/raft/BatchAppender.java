package io.epochsink.coordinator.raft;

import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.cluster.LeaderRequest;
import io.epochsink.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;

/**
 * Appends this node's records in the order of the calls.
 *
 * <p>One entry is in flight at a time, and the next holds all records that have arrived meanwhile. So the rate of entries
 * and disk flushes is bounded by the round trip, and a record waits for at most one other entry.
 */
final class BatchAppender {
    static final int MAX_QUEUED_RECORDS = 10_000;
    private static final int MAX_QUEUED_BYTES = 64 << 20;
    /** A bound on the tag and the length that precede a record in its batch. */
    private static final int RECORD_OVERHEAD_BYTES = 5;

    /** The result of a record, and the index of its entry. */
    record Appended(ApplyResult result, long logIndex) {}

    private record Submission(LogRecord record, long startNanos, CompletableFuture<Appended> future) {
        int getSizeBytes() {
            return record.getSerializedSize() + RECORD_OVERHEAD_BYTES;
        }
    }

    private final EventLoop loop;
    private final LeaderClient leaderClient;
    private final Duration timeout;
    private final Queue<Submission> queue = new ArrayDeque<>();
    private int queuedBytes;
    private boolean sending;

    BatchAppender(EventLoop loop, LeaderClient leaderClient, Duration timeout) {
        this.loop = loop;
        this.leaderClient = leaderClient;
        this.timeout = timeout;
    }

    /** Queues {@code record}. It may be called from any thread. */
    synchronized CompletableFuture<Appended> append(LogRecord record) {
        Submission submission = new Submission(record, loop.getNanoTime(), new CompletableFuture<>());
        try {
            StoredFormats.checkRecord(record);
        } catch (IOException error) {
            return CompletableFuture.failedFuture(new RequestRefusedException(String.valueOf(error.getMessage())));
        }
        if (submission.getSizeBytes() > RatisSettings.MAX_BATCH_BYTES) {
            return CompletableFuture.failedFuture(
                    new RequestRefusedException("the log record has %d bytes, above the limit of %d"
                            .formatted(submission.getSizeBytes(), RatisSettings.MAX_BATCH_BYTES)));
        }
        if (queue.size() >= MAX_QUEUED_RECORDS || queuedBytes + submission.getSizeBytes() > MAX_QUEUED_BYTES) {
            return CompletableFuture.failedFuture(new RejectedExecutionException(
                    "the append queue is full, with %d records and %d bytes".formatted(queue.size(), queuedBytes)));
        }
        queue.add(submission);
        queuedBytes += submission.getSizeBytes();
        if (!sending) {
            sending = true;
            loop.execute(this::sendBatch);
        }
        return submission.future();
    }

    private void sendBatch() {
        List<Submission> batch = takeBatch();
        if (batch.isEmpty()) {
            return;
        }
        LeaderRequest request = LeaderRequest.newBuilder()
                .setAppend(StoredFormats.createBatch(
                        batch.stream().map(Submission::record).toList()))
                .build();
        Duration remaining =
                timeout.minus(loop.getElapsed(batch.get(batch.size() - 1).startNanos()));
        loop.whenComplete(
                leaderClient.callLeader(request, remaining),
                reply -> {
                    sendBatch();
                    for (int index = 0; index < batch.size(); index++) {
                        batch.get(index).future().complete(new Appended(reply.getResults(index), reply.getLogIndex()));
                    }
                },
                error -> {
                    sendBatch();
                    batch.forEach(submission -> submission.future().completeExceptionally(error));
                });
    }

    private synchronized List<Submission> takeBatch() {
        List<Submission> batch = new ArrayList<>();
        int batchBytes = 0;
        while (!queue.isEmpty() && batchBytes + queue.element().getSizeBytes() <= RatisSettings.MAX_BATCH_BYTES) {
            batchBytes += queue.element().getSizeBytes();
            batch.add(queue.remove());
        }
        queuedBytes -= batchBytes;
        sending = !batch.isEmpty();
        return batch;
    }
}
