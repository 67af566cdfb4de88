package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.writer.record.RowBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;

/**
 * Encodes one request in memory, in two parallel phases. First threads take inputs, and sort their decoded rows into
 * one draft per file. Then threads take drafts, so each has one Parquet file open. See journal/writer-memory.md.
 */
final class EpochEncoder {
    private static final int LARGE_BLOCK_BYTES = PartitionedBatch.MAX_BATCH_BYTES + RowBuilder.LARGE_ROW_BYTES;

    /** The request's first record needs a larger lease than the pool could give. */
    static final class LeaseTooSmallException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        final long requiredBytes;

        LeaseTooSmallException(long requiredBytes) {
            super("The first record needs a lease of " + requiredBytes + " bytes");
            this.requiredBytes = requiredBytes;
        }
    }

    private final StagingPlan plan;
    private final StagingRequest request;
    private final EpochBuilder draft;
    private final EncoderPool pool;
    private final Queue<StagingInput> remainingInputs;
    private final Map<Integer, SliceEventTime> eventTimes = new HashMap<>();
    private final Map<Integer, Long> recordCounts = new HashMap<>();
    private final Map<Integer, Long> deadLetterCounts = new HashMap<>();
    private final Queue<Optional<Set<String>>> unmatchedKeys = new ConcurrentLinkedQueue<>();
    private CompletableFuture<Void> otherDecoders = CompletableFuture.completedFuture(null);
    private volatile EpochLimit limit = EpochLimit.EPOCH_LIMIT_FILES;
    private boolean hasFirstRecord;
    private StagedEpoch summary = StagedEpoch.EMPTY;
    private Iterator<List<FileBuilder>> batches = Collections.emptyIterator();

    EpochEncoder(StagingPlan plan, StagingRequest request, EpochBuilder draft, EncoderPool pool) {
        this.plan = plan;
        this.request = request;
        this.draft = draft;
        this.pool = pool;
        remainingInputs = new ConcurrentLinkedQueue<>(request.inputs());
    }

    /**
     * Is called once, on a thread of the pool, which does a share of the work. The future has the first batch, and completes when no thread uses
     * the draft any more. It can fail with {@link BadRecordException} or {@link LeaseTooSmallException}.
     */
    CompletableFuture<EncodedEpoch> encodeEpoch() {
        CompletableFuture<Void> ownDecoder = runOnThisThread(this::decodeInputs);
        return CompletableFuture.allOf(ownDecoder, otherDecoders).thenCompose(ignored -> {
            summary = new StagedEpoch(
                    List.of(),
                    List.of(),
                    eventTimes,
                    recordCounts,
                    deadLetterCounts,
                    draft.takeInlineRows(),
                    draft.getRefusedBytes() > 0 ? EpochLimit.EPOCH_LIMIT_STAGING_MEMORY : limit,
                    mergeUnmatchedKeys());
            batches = draft.listDataFileBatches().iterator();
            return encodeNextBatch();
        });
    }

    private static CompletableFuture<Void> runOnThisThread(Runnable task) {
        return CompletableFuture.runAsync(task, Runnable::run);
    }

    private void decodeInputs() {
        InputDecoder decoder = new InputDecoder(plan, request, draft, pool.getLargeRecordLock());
        for (StagingInput input = remainingInputs.poll(); input != null; input = remainingInputs.poll()) {
            try (RecordCursor cursor = input.cursors().get()) {
                if (!hasFirstRecord && cursor.next()) {
                    addFirstRecord(decoder, cursor);
                }
                while (cursor.next()) {
                    decoder.tryAddRecord(cursor);
                }
            }
        }
        addSummary(decoder.finishDecoding());
        unmatchedKeys.addAll(decoder.listUnmatchedKeys());
        if (decoder.hasDeferredSchemaChange()) {
            limit = EpochLimit.EPOCH_LIMIT_SCHEMA_CHANGE;
        }
    }

    /** Other threads start after the record with the highest priority, so they cannot take its file or memory. */
    private void addFirstRecord(InputDecoder decoder, RecordCursor cursor) {
        if (!decoder.tryAddRecord(cursor)) {
            throw new LeaseTooSmallException(draft.getRefusedBytes());
        }
        hasFirstRecord = true;
        int threadCount = pool.selectThreadCount(remainingInputs.size() + 1, request.getPayloadBytes());
        otherDecoders = pool.runTasks(request.align(), threadCount - 1, this::decodeInputs);
    }

    /** Inputs hold disjoint slices, so the threads' summaries do too. */
    private synchronized void addSummary(StagedEpoch part) {
        eventTimes.putAll(part.eventTimes());
        recordCounts.putAll(part.recordCounts());
        deadLetterCounts.putAll(part.deadLetterCounts());
    }

    /** Is called on a thread of the pool, once the previous batch is stored. The last batch has the dead-letter file. */
    CompletableFuture<EncodedEpoch> encodeNextBatch() {
        List<FileBuilder> drafts = new ArrayList<>(batches.next());
        int dataFileCount = drafts.size();
        boolean isLastBatch = !batches.hasNext();
        if (isLastBatch) {
            draft.findDeadLetterFile().ifPresent(drafts::add);
        }
        List<EncodedFile> files = Arrays.asList(new EncodedFile[drafts.size()]);
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable task = () -> {
            for (int index = nextIndex.getAndIncrement(); index < drafts.size(); index = nextIndex.getAndIncrement()) {
                EncodedFile file = encodeFile(drafts.get(index));
                files.set(index, index < dataFileCount ? draft.trimStatistics(file) : file);
                request.onProgress().run();
            }
        };
        CompletableFuture<Void> otherTasks = pool.runTasks(
                request.align(), pool.selectThreadCount(drafts.size(), draft.getReservedBytes()) - 1, task);

        return CompletableFuture.allOf(runOnThisThread(task), otherTasks)
                .thenApply(ignored -> new EncodedEpoch(
                        files.subList(0, dataFileCount),
                        files.subList(dataFileCount, files.size()),
                        summary,
                        isLastBatch));
    }

    private Optional<Set<String>> mergeUnmatchedKeys() {
        Set<String> merged = new TreeSet<>();
        unmatchedKeys.forEach(keys -> keys.ifPresent(merged::addAll));
        return unmatchedKeys.stream().allMatch(Optional::isPresent) ? Optional.of(merged) : Optional.empty();
    }

    private EncodedFile encodeFile(FileBuilder file) {
        if (file.getMaxBlockBytes() <= LARGE_BLOCK_BYTES) {
            return file.encodeFile();
        }
        Lock lock = pool.getLargeRecordLock();
        lock.lock();
        try {
            return file.encodeFile();
        } finally {
            lock.unlock();
        }
    }
}
