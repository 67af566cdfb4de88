package io.epochsink.sources.kafka;

import io.epochsink.writer.SliceWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a consumer starts to read a slice, and verifies that the partition still has what the slice has read.
 *
 * <p>The leader must have the leader epoch of the slice's last batch, up to the slice's next offset. A broker that is
 * restored from a backup reuses leader epochs, so the consumer also reads the slice's last record again. See
 * journal/bug-missed-truncations.md. It is thread-safe, and holds no lock, since it calls the slice writer.
 */
final class TruncationCheck {
    /** A broker may have been restored during a longer gap, which the consumer does not notice. */
    private static final Duration MAX_CONTACT_GAP = Duration.ofSeconds(5);

    private final SliceWriter slice;
    private final TopicPartition partition;
    /** The offset at which the slice's fingerprint is ignored; -1 if there is none. */
    private final long acceptedOffset;

    /** Used only while the slice has no leader epoch in its fingerprint; null until {@link PositionLoader} has set it. */
    private volatile @Nullable ReadPosition position;

    private volatile long logStartOffset;
    private volatile long lastContactNanos = System.nanoTime();
    private volatile boolean isSeekRequested;
    /** Whether the consumer has not reached the slice's next offset since its seek. */
    private volatile boolean isRereading = true;
    /** Whether the consumer starts one offset early, to find the leader epoch there. */
    private volatile boolean isFindingEpoch;
    /** Whether the leader epoch of the slice had ended when it was last validated. */
    private volatile boolean hasLeaderChanged;
    /** The last offset of the batch that has the hashed offset, when it was last fetched; -1 before that. */
    private volatile long hashedBatchLastOffset = -1;

    /** {@code acceptedOffset} is the partition's entry of {@code source.accept_truncation}, or -1. */
    TruncationCheck(SliceWriter slice, TopicPartition partition, long acceptedOffset) {
        this.slice = slice;
        this.partition = partition;
        this.acceptedOffset = acceptedOffset == slice.getNextOffset() ? acceptedOffset : -1;
    }

    /** Returns the fingerprint of the slice's next offset, or 0 if the job accepts a truncation there. */
    long getFingerprint() {
        if (isAccepted()) {
            return 0;
        }
        ReadPosition known = position;
        long fingerprint = slice.getFingerprint();
        return fingerprint == 0 && known != null && known.offset() == slice.getNextOffset()
                ? known.fingerprint()
                : fingerprint;
    }

    boolean hasLeaderEpoch() {
        return KafkaFingerprints.decodeEpoch(getFingerprint()).isPresent();
    }

    boolean needsMirroredPosition() {
        return !hasLeaderEpoch() && !isAccepted() && slice.getNextOffset() > 0;
    }

    @Nullable
    ReadPosition getPosition() {
        return position;
    }

    /** Takes a position that the job has reached, which may be before or after the slice's next offset. */
    void setPosition(@Nullable ReadPosition newPosition) {
        position = newPosition;
        isFindingEpoch = false;
    }

    /** Makes the consumer start at the slice's next offset, unless that has a fingerprint. */
    void resetPosition() {
        setPosition(new ReadPosition(slice.getNextOffset(), Optional.empty(), 0));
    }

    void setLogStartOffset(long offset) {
        logStartOffset = offset;
    }

    void requestSeek() {
        isSeekRequested = true;
    }

    boolean isSeekRequested() {
        return isSeekRequested;
    }

    /** Returns where the consumer starts, which is before the slice's next offset if that is needed for the check. */
    OffsetAndMetadata startSeek() {
        isRereading = true;
        isSeekRequested = false;
        hashedBatchLastOffset = -1;
        long nextOffset = slice.getNextOffset();
        Optional<Integer> leaderEpoch = findLeaderEpoch();
        long offset;
        if (leaderEpoch.isEmpty()) {
            offset = isFindingEpoch ? nextOffset - 1 : nextOffset;
        } else if (hasLeaderEpoch()) {
            offset = findHashedOffset().orElse(nextOffset);
        } else {
            offset = Objects.requireNonNull(position).offset();
        }
        return new OffsetAndMetadata(Math.min(nextOffset, Math.max(offset, logStartOffset)), leaderEpoch, "");
    }

    /** Takes any answer of the partition's broker. After a gap, it requests a seek. */
    void recordContact() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastContactNanos > MAX_CONTACT_GAP.toNanos()
                && !isRereading
                && findHashedOffset().isPresent()) {
            isSeekRequested = true;
        }
        lastContactNanos = nowNanos;
    }

    /** Takes that the partition has reached the slice's next offset. If its leader epoch is unknown, it requests a seek. */
    void recordReachedOffset() {
        if (!isFindingEpoch
                && position != null
                && slice.getNextOffset() > logStartOffset
                && findLeaderEpoch().isEmpty()) {
            isFindingEpoch = true;
            isSeekRequested = true;
        }
    }

    /** Takes the consumer's position once its records are appended. Returns whether that gave the first leader epoch. */
    boolean recordConsumerPosition(ReadPosition next) {
        if (next.offset() < slice.getNextOffset()) {
            return false;
        }
        isRereading = false;
        if (next.leaderEpoch().isEmpty() || findLeaderEpoch().isPresent()) {
            return false;
        }
        setPosition(next);
        return true;
    }

    /** Throws {@link TruncationException} unless the leader has the requested epoch for as far as the slice has read it. */
    void checkEpochEnd(EpochEnd end) {
        long nextOffset = slice.getNextOffset();
        // A follower never learns an epoch without records, so it may lack one that is only an upper bound.
        boolean lacksEpoch =
                end.foundEpoch() < end.requestedEpoch() && !KafkaFingerprints.isUpperBound(getFingerprint());
        if (findLeaderEpoch().filter(epoch -> epoch == end.requestedEpoch()).isEmpty()) {
            // The consumer is reading an earlier epoch again, after the leader epoch of the slice was validated.
            isSeekRequested = true;
        } else if (end.foundEpoch() < 0 || end.endOffset() < 0) {
            throw TruncationException.createAtUnknownOffset(partition, nextOffset);
        } else if (lacksEpoch || end.endOffset() < nextOffset) {
            // The end of another epoch, or of one that a restored broker has continued, is only an upper bound.
            boolean isExact = end.foundEpoch() == end.requestedEpoch() && end.foundEpoch() < end.currentEpoch();
            throw TruncationException.createAtOffset(
                    partition, Math.min(end.endOffset(), Math.max(0, nextOffset - 1)), isExact, nextOffset);
        } else {
            hasLeaderChanged = end.requestedEpoch() < end.currentEpoch();
        }
    }

    /** Throws {@link TruncationException} if a fetch starts with another batch than the slice had at its hashed offset. */
    void checkFirstBatch(FetchedBatches batches) {
        long fingerprint = getFingerprint();
        findHashedOffset()
                .ifPresent(offset -> batches.findFirstBatch(offset).ifPresent(batch -> {
                    // Compaction can remove a committed record, but never makes it a marker or an aborted record.
                    boolean isSame = KafkaFingerprints.hasBatchHash(fingerprint)
                            ? KafkaFingerprints.matchesBatch(fingerprint, batch)
                            : batches.isFirstCommittedData();
                    if (!isSame) {
                        throw TruncationException.createAtOffset(partition, offset, false, slice.getNextOffset());
                    }
                    hashedBatchLastOffset = batch.lastOffset();
                }));
    }

    /** Throws {@link TruncationException} if {@code record}, which is before the slice's next offset, is a new one. */
    void checkRereadRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        long lastOffset = findRecordOffset().orElse(Long.MAX_VALUE);
        if ((record.offset() > lastOffset && !mayHaveBeenCompacted(record))
                || (record.offset() == lastOffset && !KafkaFingerprints.matchesRecord(getFingerprint(), record))) {
            throw TruncationException.createAtOffset(partition, record.offset(), false, slice.getNextOffset());
        }
    }

    /**
     * Replicas compact independently, so a new leader or a follower can have a record that another replica had removed.
     * A restored broker cannot add a record to the batch of the hashed one.
     */
    private boolean mayHaveBeenCompacted(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return (hasLeaderChanged || record.offset() <= hashedBatchLastOffset)
                && (record.key() != null
                        || BoundedRecordIterator.findSkippedSize(record).isPresent())
                && record.leaderEpoch().orElse(-1) <= findLeaderEpoch().orElse(-1);
    }

    private boolean isAccepted() {
        return acceptedOffset >= 0 && slice.getNextOffset() == acceptedOffset;
    }

    private OptionalLong findHashedOffset() {
        return KafkaFingerprints.hasBatchHash(getFingerprint())
                ? OptionalLong.of(slice.getNextOffset() - 1)
                : findRecordOffset();
    }

    private OptionalLong findRecordOffset() {
        return KafkaFingerprints.decodeRecordOffset(getFingerprint(), slice.getNextOffset());
    }

    private Optional<Integer> findLeaderEpoch() {
        return KafkaFingerprints.decodeEpoch(getFingerprint())
                .or(() -> Optional.ofNullable(position).flatMap(ReadPosition::leaderEpoch));
    }
}
