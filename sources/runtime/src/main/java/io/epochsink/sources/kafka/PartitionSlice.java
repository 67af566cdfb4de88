package io.epochsink.sources.kafka;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.sources.format.PayloadEncoder;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.JobFailures;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    /** A fetch without records has no result, so an error counts until it has not recurred for this long. */
    private static final Duration FETCH_ERROR_LIFETIME = Duration.ofSeconds(5);

    private static final Duration SCHEMA_POLL_INTERVAL = Duration.ofMillis(200);

    private record FetchError(String message, long timeNanos) {}

    private final Writer writer;
    private final SliceWriter slice;
    private final TopicPartition partition;
    private final KafkaOptions options;
    private final LeaderEpochFingerprints fingerprints;
    private final PayloadEncoder payloads;
    private boolean isWaitingForSchema;
    private volatile boolean isStopped;
    private volatile @Nullable FetchError fetchError;
    private volatile @Nullable Throwable requestError;
    /** Why the slice waits for its mirrored position; empty if it does not. */
    private volatile String groupError = "";

    /** Used only while the slice has no leader epoch in its fingerprint; null until {@link PositionLoader} has set it. */
    private volatile @Nullable ReadPosition position;

    PartitionSlice(
            Writer writer,
            SliceWriter slice,
            KafkaOptions options,
            LeaderEpochFingerprints fingerprints,
            PayloadEncoder payloads) {
        this.payloads = payloads;
        this.writer = writer;
        this.slice = slice;
        this.partition = parseSliceName(options.topics(), slice.getName());
        this.options = options;
        this.fingerprints = fingerprints;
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

    Writer getWriter() {
        return writer;
    }

    /** Takes the outcome of a request to the partition's broker; {@code error} is null on success. */
    void setRequestError(@Nullable Throwable error) {
        requestError = error;
    }

    void setFetchError(RuntimeException error) {
        fetchError = new FetchError(KafkaErrors.describeError(partition.topic(), error), System.nanoTime());
    }

    /** Returns why the partition cannot be read at present. */
    Optional<String> findError() {
        FetchError recentError = fetchError;
        if (recentError != null && System.nanoTime() - recentError.timeNanos < FETCH_ERROR_LIFETIME.toNanos()) {
            return Optional.of(recentError.message);
        }
        return Optional.ofNullable(requestError)
                .map(error -> "Kafka partition " + partition + " is unavailable: " + error.getMessage())
                .or(() -> Optional.of(groupError).filter(message -> !message.isEmpty()))
                .or(payloads::findError);
    }

    boolean hasLeaderEpoch() {
        return fingerprints.decodeEpoch(slice.getFingerprint()).isPresent();
    }

    void setGroupError(String message) {
        groupError = message;
    }

    /** Takes a position that the job has reached, which may be before or after the slice's next offset. */
    void setPosition(ReadPosition newPosition) {
        position = newPosition;
    }

    /** Makes the consumer start at the slice's next offset, without checking the leader epoch. */
    void resetPosition() {
        position = new ReadPosition(slice.getNextOffset(), Optional.empty());
    }

    /** Continues from the position of {@code previous}, if that is known and belongs to the same slice writer. */
    boolean tryInheritPosition(@Nullable PartitionSlice previous) {
        if (previous != null && previous.slice.equals(slice)) {
            position = previous.position;
        }
        return position != null;
    }

    /** Returns where the consumer starts. That is before the slice's next offset if only there the leader epoch is known. */
    OffsetAndMetadata getSeekPosition() {
        Optional<Integer> leaderEpoch = fingerprints.decodeEpoch(slice.getFingerprint());
        if (leaderEpoch.isPresent()) {
            return new OffsetAndMetadata(slice.getNextOffset(), leaderEpoch, "");
        }
        return Objects.requireNonNull(position).limitOffset(slice.getNextOffset());
    }

    /** Returns the end of {@code range} with its leader epoch, or nothing if this process has not read that far. */
    Optional<OffsetAndMetadata> findEndPosition(SliceRange range) {
        long offset = range.getEndOffset();
        Optional<Integer> leaderEpoch = fingerprints.decodeEpoch(range.getEndFingerprint());
        if (leaderEpoch.isPresent() || offset > range.getStartOffset()) {
            return Optional.of(new OffsetAndMetadata(offset, leaderEpoch, ""));
        }
        ReadPosition known = position;
        return known == null || known.offset() < offset ? Optional.empty() : Optional.of(known.limitOffset(offset));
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
     * Appends one poll's records of this partition.
     *
     * @param next the consumer's position, which is past transaction markers and aborted records
     * @return false if the slice writer refused a record, or its schema is not known yet
     */
    boolean appendRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, OffsetAndMetadata next) {
        fetchError = null;
        long startOffset = slice.getNextOffset();
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            boolean isSkipped = record.offset() < startOffset
                    || (record.value() == null
                            && options.skipsTombstones()
                            && BoundedRecordIterator.findSkippedSize(record).isEmpty());
            if (isSkipped) {
                continue;
            }
            Payload payload = record.value() == null ? rejectMissingValue(record) : payloads.tryEncodeRecord(record);
            isWaitingForSchema = payload == null;
            if (payload == null
                    || slice.tryAppend(
                                    record.offset(),
                                    record.offset() + 1,
                                    fingerprints.encodeEpoch(record.leaderEpoch()),
                                    payload)
                            != AppendResult.APPENDED) {
                return false;
            }
        }
        return slice.tryAdvance(next.offset(), fingerprints.encodeEpoch(next.leaderEpoch())) == AppendResult.APPENDED;
    }

    /**
     * Handles that the partition now starts at {@code logStartOffset}, after the consumer's position. If the log is
     * full, nothing changes, and the next fetch fails in the same way.
     *
     * @throws SourceException if offsets are lost, and the job is not configured to continue without them
     */
    void skipDeletedOffsets(long logStartOffset) {
        long nextOffset = slice.getNextOffset();
        if (nextOffset >= logStartOffset) {
            resetPosition();
            return;
        }
        String loss = "Kafka partition " + partition + " lost offsets " + nextOffset + " to " + (logStartOffset - 1)
                + " before they were saved: retention or an operator deleted them";
        if (!options.skipsLostOffsets()) {
            throw new SourceException(loss + ". To record that as a bad record and continue, update the job with"
                    + " source.on_lost_offsets: bad_record, and resume it");
        }
        if (slice.tryAppend(
                        nextOffset,
                        logStartOffset,
                        Payload.ofRejected(DeadLetterReason.LOST_OFFSETS, loss, new byte[0], 0, 0))
                == AppendResult.APPENDED) {
            LOG.warn("Job {}: {}", writer.getJobName(), loss);
            resetPosition();
        }
    }

    /** Returns a future that completes when {@link #appendRecords} is worth repeating. */
    CompletableFuture<Void> whenAppendable() {
        return isWaitingForSchema
                ? new CompletableFuture<Void>()
                        .completeOnTimeout(null, SCHEMA_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                : slice.whenWritable();
    }

    private static Payload rejectMissingValue(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        Optional<Integer> size = BoundedRecordIterator.findSkippedSize(record);
        if (size.isPresent()) {
            String reason = "The record has " + size.get() + " bytes; the limit is " + Payload.MAX_BYTES;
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
