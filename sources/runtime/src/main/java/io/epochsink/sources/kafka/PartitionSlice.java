package io.epochsink.sources.kafka;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.PayloadEncoder;
import io.epochsink.sources.kafka.FetchedBatches.OffsetGap;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.JobFailures;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Payload;
import io.epochsink.writer.RecordBatch;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Kafka partition and the slice writer that receives its records. A slice is named {@code TOPIC-PARTITION}. */
final class PartitionSlice {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionSlice.class);
    private static final String TOMBSTONE_REASON =
            "The record is a tombstone, whose key is shown as its bytes; set source.on_tombstone: skip to ignore these";

    private static final String GAP_CAUSE = "the broker returns no batch for them, and the topic's cleanup.policy lacks"
            + " compact, so its log is damaged or was compacted under an earlier policy";

    /** A fetch without records has no result, so an error counts until it has not recurred for this long. */
    private static final Duration FETCH_ERROR_LIFETIME = Duration.ofSeconds(5);

    private static final Duration SCHEMA_POLL_INTERVAL = Duration.ofMillis(200);

    private static final Duration STABLE_OFFSET_LIFETIME = Duration.ofSeconds(10);

    private static final int MAX_BATCH_BYTES = DecompressionBuffers.CHUNK_BYTES / 2;

    /** An error that does not recur, such as a bit flipped in transit, stops no job. */
    private static final int MAX_CORRUPTION_COUNT = 3;

    private static final Duration CORRUPTION_WINDOW = Duration.ofMinutes(1);

    private record FetchError(String message, long timeNanos) {}

    private final Writer writer;
    private final SliceWriter slice;
    private final TopicPartition partition;
    private final KafkaOptions options;
    private final TruncationCheck truncationCheck;
    private final PayloadEncoder payloads;
    private final BooleanSupplier mayBeCompacted;
    private boolean isWaitingForSchema;
    private int corruptionCount;
    private long lastCorruptionNanos;
    private volatile boolean isStarted;
    private volatile boolean isStopped;
    private volatile long stableOffsetExpiryNanos = System.nanoTime();
    /** The slice's next offset at the latest end sample, if that was before the end; otherwise -1. */
    private volatile long laggingOffset = -1;

    private final AtomicLong sampledEndOffset = new AtomicLong(-1);
    private final AtomicLong previousEndOffset = new AtomicLong(-1);

    private volatile @Nullable FetchError fetchError;
    private volatile Optional<String> sampleError = Optional.empty();
    /** Why the slice waits for its mirrored position; empty if it does not. */
    private volatile String groupError = "";

    /** Why the job stops once the slice's next offset is saved; empty if the partition is intact. */
    private volatile String truncationError = "";

    /** {@code mayTopicBeCompacted} takes the name of a topic, and throws like {@link TopicCompaction#mayBeCompacted}. */
    PartitionSlice(
            Writer writer,
            SliceWriter slice,
            KafkaOptions options,
            PayloadEncoder payloads,
            Predicate<String> mayTopicBeCompacted) {
        this.payloads = payloads;
        this.writer = writer;
        this.slice = slice;
        this.partition = parseSliceName(options.topics(), slice.getName());
        this.options = options;
        this.mayBeCompacted = () -> mayTopicBeCompacted.test(partition.topic());
        this.truncationCheck = new TruncationCheck(
                slice, partition, options.acceptedTruncations().getOrDefault(slice.getName(), -1L), mayBeCompacted);
    }

    static String formatSliceName(TopicPartition partition) {
        return partition.topic() + "-" + partition.partition();
    }

    static TopicPartition parseSliceName(List<String> topics, String name) {
        String number = name.substring(name.lastIndexOf('-') + 1);
        String topic = name.substring(0, Math.max(0, name.lastIndexOf('-')));
        if (!topics.contains(topic) || !number.matches("\\d{1,9}")) {
            throw new SourceException(
                    "The job's slice " + name + " is not a partition of the topic " + String.join(" or ", topics));
        }
        return new TopicPartition(topic, Integer.parseInt(number));
    }

    void setLayout(TableLayout layout) {
        payloads.setLayout(layout);
    }

    Writer getWriter() {
        return writer;
    }

    /** Takes why the latest request for the partition's end gave no sample; empty on success. */
    void setSampleError(Optional<String> message) {
        sampleError = message.map(text -> "Kafka partition " + partition + " " + text);
    }

    void setFetchError(RuntimeException error) {
        fetchError = new FetchError(KafkaErrors.describeError(partition.topic(), error), System.nanoTime());
    }

    /** Stops the job if a fetch has been corrupt several times. */
    void recordCorruption(RuntimeException error) {
        boolean isRecurring = System.nanoTime() - lastCorruptionNanos < CORRUPTION_WINDOW.toNanos();
        corruptionCount = isRecurring ? corruptionCount + 1 : 1;
        lastCorruptionNanos = System.nanoTime();
        if (corruptionCount >= MAX_CORRUPTION_COUNT) {
            failJob(new SourceException(KafkaErrors.describeError(partition.topic(), error)));
        }
    }

    /** Returns why the partition cannot be read at present. */
    Optional<String> findError() {
        if (!truncationError.isEmpty()) {
            return Optional.of(truncationError);
        }
        FetchError recentError = fetchError;
        if (recentError != null && System.nanoTime() - recentError.timeNanos < FETCH_ERROR_LIFETIME.toNanos()) {
            return Optional.of(recentError.message);
        }
        return sampleError
                .or(() -> Optional.of(groupError).filter(message -> !message.isEmpty()))
                .or(payloads::findError);
    }

    TruncationCheck getTruncationCheck() {
        return truncationCheck;
    }

    /** Stops the job if it would read the offsets of a truncation that it has accepted, as after a restore of the catalog. */
    void checkAcceptedTruncation() {
        long acceptedOffset = options.acceptedTruncations().getOrDefault(slice.getName(), -1L);
        if (slice.getNextOffset() < acceptedOffset) {
            failJob(new SourceException(
                    ("Kafka partition %s continues at offset %d, below offset %d of source.accept_truncation, as after a"
                                    + " restore of the catalog. The records that the truncation removed cannot be read again, and those that were"
                                    + " produced a second time would be saved twice. To continue, remove the entry, update the job and resume it;"
                                    + " then delete the duplicates")
                            .formatted(partition, slice.getNextOffset(), acceptedOffset)));
        }
    }

    void setGroupError(String message) {
        groupError = message;
    }

    void markStarted() {
        isStarted = true;
    }

    /** Returns the end of {@code range}, unless that would overwrite a leader epoch that only the consumer group has. */
    Optional<OffsetAndMetadata> findEndPosition(SliceRange range) {
        Optional<Integer> leaderEpoch = KafkaFingerprints.decodeEpoch(range.getEndFingerprint());
        return leaderEpoch.isPresent()
                        || range.getEndOffset() > range.getStartOffset()
                        || (isStarted && slice.getFingerprint() == 0)
                ? Optional.of(new OffsetAndMetadata(range.getEndOffset(), leaderEpoch, ""))
                : Optional.empty();
    }

    SliceWriter getSlice() {
        return slice;
    }

    TopicPartition getPartition() {
        return partition;
    }

    boolean isActive() {
        return !isStopped && !slice.isRevoked();
    }

    void stop() {
        isStopped = true;
    }

    /** Stops the job. A later assignment reads the partition again. */
    void failJob(RuntimeException error) {
        if (isActive()) {
            stop();
            JobFailures.failJob(writer, error);
        }
    }

    /**
     * Stops the job once the slice's next offset is saved. Until then another owner would continue at a lower offset
     * than the one that the message tells the operator to accept.
     */
    void failJobWhenSaved(TruncationException error) {
        truncationError = String.valueOf(error.getMessage());
        var unused =
                slice.whenSaved(slice.getNextOffset() - 1).thenRun(() -> failJob(new SourceException(truncationError)));
    }

    /** Records that the slice has reached the last stable offset, which an open transaction holds. */
    void recordStableOffsetReached() {
        stableOffsetExpiryNanos = System.nanoTime() + STABLE_OFFSET_LIFETIME.toNanos();
    }

    /** Returns whether the latest end sample found the slice at {@code readOffset}, and before the end. */
    boolean hadUnreadOffsetsAt(long readOffset) {
        return laggingOffset == readOffset;
    }

    /** Returns the high watermark of the sample before the latest, once for each sample, and otherwise -1. */
    long pollPreviousEndOffset() {
        return previousEndOffset.getAndSet(-1);
    }

    boolean isAtStableOffset() {
        return stableOffsetExpiryNanos - System.nanoTime() > 0;
    }

    /**
     * Takes the partition's high watermark. One below {@code readOffset}, which was the slice's next offset before the
     * request, is of a truncated log or a former leader, and proves nothing.
     */
    void recordEndSample(Instant time, long readOffset, long endOffset) {
        laggingOffset = endOffset > readOffset ? readOffset : -1;
        previousEndOffset.set(sampledEndOffset.getAndSet(endOffset));
        if (endOffset < readOffset || !truncationError.isEmpty()) {
            return;
        }
        if (endOffset == readOffset) {
            truncationCheck.recordReachedOffset();
        }
        slice.markEndOffset(time, endOffset);
        if (slice.getNextOffset() >= endOffset) {
            slice.markCaughtUp();
        }
    }

    /**
     * Appends one fetch's records of this partition.
     *
     * @param batch an empty batch, which is empty again afterwards
     * @return false if the slice writer refused a record, or its schema is not known yet
     */
    boolean appendRecords(PartitionRecords records, RecordBatch batch) {
        ConsumerRecord<ByteBuffer, ByteBuffer> record = records.readRecord();
        fetchError = null;
        FetchedBatches batches = records.getOpenedBatches();
        if (batches != null) {
            truncationCheck.checkFirstBatch(batches);
        }
        truncationCheck.addMissingHash(record, batches);
        boolean hasRecord = record != null;
        long endOffset = slice.getNextOffset();
        long fingerprint = truncationCheck.getFingerprint();
        isWaitingForSchema = false;
        try {
            for (; record != null; record = records.readRecord()) {
                if (record.offset() < endOffset) {
                    truncationCheck.checkRereadRecord(record);
                    records.recycleRecords();
                    continue;
                }
                endOffset = record.offset() + 1;
                fingerprint = KafkaFingerprints.encodeRecord(record);
                if (!tryPassGaps(records, batch, record.offset())
                        || !tryAddRecord(record, fingerprint, batch)
                        || !tryLimitBatch(records, batch)) {
                    return false;
                }
            }
            if (!tryFlushBatch(batch) || !tryPassGaps(records, batch, records.getNextOffset())) {
                return false;
            }
        } finally {
            // The records before a corrupt one, or one without a schema, are kept.
            var unused = tryFlushBatch(batch);
        }
        if (!tryAdvanceToEnd(records, endOffset, fingerprint)) {
            return false;
        }
        if (records.isAtStableOffset() && hasRecord) {
            // An open transaction holds the stable offset, so only the high watermark may confirm a partition without
            // records.
            slice.markCaughtUp();
        } else if (records.isAtStableOffset()) {
            recordStableOffsetReached();
        }
        return true;
    }

    /** Returns false if the schema of {@code record} is not known yet. */
    private boolean tryAddRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record, long fingerprint, RecordBatch batch) {
        if (record.value() == null && options.skipsTombstones() && !BatchReader.isSkipped(record)) {
            return true;
        }
        Payload payload = record.value() == null ? rejectMissingValue(record) : payloads.tryEncodeRecord(record);
        if (payload == null) {
            isWaitingForSchema = true;
            return false;
        }
        batch.addRecord(record.offset(), record.offset() + 1, fingerprint, payload);
        return true;
    }

    /** Appends {@code batch} once it is large, while its bytes are still in the processor's cache. */
    private boolean tryLimitBatch(PartitionRecords records, RecordBatch batch) {
        if (records.getRetainedBytes() < MAX_BATCH_BYTES) {
            return true;
        }
        boolean isAppended = tryFlushBatch(batch);
        records.recycleRecords();
        return isAppended;
    }

    /** Empties {@code batch}, and returns whether all of it was appended. */
    private boolean tryFlushBatch(RecordBatch batch) {
        try {
            return !batch.hasRemaining() || slice.tryAppend(batch) == AppendResult.APPENDED;
        } finally {
            batch.clear();
        }
    }

    /** Passes the markers, aborted records and skipped tombstones that follow the last appended record. */
    private boolean tryAdvanceToEnd(PartitionRecords records, long endOffset, long endFingerprint) {
        long position = records.getNextOffset();
        if (position > slice.getNextOffset()) {
            Optional<FetchedBatches> batches = Optional.ofNullable(records.getOpenedBatches());
            // Replicas compact independently, so only a position with a hash of its own batch is valid on all of them.
            AppendResult result = batches.filter(known -> known.hasBetterPositionThan(position))
                            .isPresent()
                    ? slice.tryAdvance(endOffset, endFingerprint)
                    : slice.tryAdvance(
                            position,
                            encodePosition(
                                    new OffsetAndMetadata(position, records.getLeaderEpoch(), ""),
                                    endOffset,
                                    endFingerprint,
                                    batches));
            if (result != AppendResult.APPENDED) {
                return false;
            }
        }
        truncationCheck.recordConsumerPosition(position);
        return true;
    }

    /** Returns the fingerprint of {@code position}, given that of {@code endOffset}, which follows the last record. */
    private static long encodePosition(
            OffsetAndMetadata position, long endOffset, long endFingerprint, Optional<FetchedBatches> batches) {
        long fingerprint =
                KafkaFingerprints.encodeAdvance(endFingerprint, position.offset() - endOffset, position.leaderEpoch());
        // Replicas differ in the records that compaction has left before such a batch, but not in its header.
        boolean lacksRecordHash = KafkaFingerprints.decodeRecordOffset(fingerprint, position.offset())
                .isEmpty();
        return batches.flatMap(known -> known.findBatchBefore(position.offset()))
                .filter(batch -> position.offset() > endOffset && (lacksRecordHash || batch.hasOnlyProducerState()))
                .map(KafkaFingerprints::encodeBatch)
                .orElse(fingerprint);
    }

    /** Only compaction leaves gaps between batches, so any other gap is a loss. Returns false if the log is full. */
    private boolean tryPassGaps(PartitionRecords records, RecordBatch batch, long offset) {
        FetchedBatches batches = records.getOpenedBatches();
        if (batches == null || !batches.hasGap()) {
            return true;
        }
        if (!tryFlushBatch(batch)) {
            return false;
        }
        for (OffsetGap gap = batches.pollGapBefore(offset); gap != null; gap = batches.pollGapBefore(offset)) {
            long startOffset = Math.max(gap.startOffset(), slice.getNextOffset());
            Optional<String> cause = startOffset < gap.endOffset() ? findLossCause() : Optional.empty();
            if (cause.isPresent()
                    && !tryAppendLoss(startOffset, gap.endOffset(), Optional.of(gap.nextLeaderEpoch()), cause.get())) {
                return false;
            }
        }
        return true;
    }

    /** Returns why a gap counts as a loss; empty if the topic is compacted. */
    private Optional<String> findLossCause() {
        try {
            return mayBeCompacted.getAsBoolean() ? Optional.empty() : Optional.of(GAP_CAUSE);
        } catch (TopicCompaction.UnknownPolicyException e) {
            return Optional.of(
                    "the broker returns no batch for them, so its log is damaged or compacted, and " + e.getMessage());
        }
    }

    /**
     * Handles that the partition now starts at {@code logStartOffset}, after the consumer's position. If the log is
     * full, nothing changes, and the next fetch fails in the same way.
     *
     * @throws SourceException if offsets are lost, and the job is not configured to continue without them
     */
    void skipDeletedOffsets(long logStartOffset, Optional<Integer> leaderEpoch) {
        truncationCheck.setLogStartOffset(logStartOffset);
        long nextOffset = slice.getNextOffset();
        if (nextOffset < logStartOffset) {
            var unused =
                    tryAppendLoss(nextOffset, logStartOffset, leaderEpoch, "retention or an operator deleted them");
        }
    }

    private boolean tryAppendLoss(long startOffset, long endOffset, Optional<Integer> leaderEpoch, String cause) {
        String loss = "Kafka partition " + partition + " lost offsets " + startOffset + " to " + (endOffset - 1)
                + " before they were saved: " + cause;
        if (!options.skipsLostOffsets()) {
            throw new SourceException(loss + ". To record that as a bad record and continue, update the job with"
                    + " source.on_lost_offsets: bad_record, and resume it");
        }
        Payload payload = Payload.ofRejected(DeadLetterReason.LOST_OFFSETS, loss, new byte[0], 0, 0);
        if (slice.tryAppend(startOffset, endOffset, KafkaFingerprints.encodeUpperBound(leaderEpoch), payload)
                != AppendResult.APPENDED) {
            return false;
        }
        LOG.warn("Job {}: {}", writer.getJobName(), loss);
        return true;
    }

    /** Returns a future that completes when {@link #appendRecords} is worth repeating. */
    CompletableFuture<Void> whenAppendable() {
        return isWaitingForSchema
                ? new CompletableFuture<Void>()
                        .completeOnTimeout(null, SCHEMA_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                : slice.whenWritable();
    }

    private static Payload rejectMissingValue(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        if (BatchReader.isSkipped(record)) {
            String reason =
                    "The record has " + record.serializedValueSize() + " bytes; the limit is " + Payload.MAX_BYTES;
            return Payload.ofRejected(DeadLetterReason.OVERSIZED_RECORD, reason, new byte[0], 0, 0);
        }
        byte[] key = copyBytes(record.key());
        return Payload.ofRejected(DeadLetterReason.TOMBSTONE, TOMBSTONE_REASON, key, 0, key.length);
    }

    private static byte[] copyBytes(@Nullable ByteBuffer buffer) {
        if (buffer == null) {
            return new byte[0];
        }
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        return bytes;
    }
}
