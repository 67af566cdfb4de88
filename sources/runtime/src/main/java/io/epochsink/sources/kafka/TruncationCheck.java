package io.epochsink.sources.kafka;

import io.epochsink.writer.SliceWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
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
    private final BooleanSupplier mayBeCompacted;
    /** The offset at which the slice's fingerprint is ignored until it is replaced; -1 if there is none. */
    private volatile long acceptedOffset;

    private volatile long logStartOffset;
    private volatile long lastContactNanos = System.nanoTime();
    private volatile boolean isSeekRequested;
    /** Whether the consumer has not reached the slice's next offset since its seek. */
    private volatile boolean isRereading = true;
    /** The latest next offset that had no hash, so that the consumer starts one offset before it; otherwise -1. */
    private volatile long unhashedOffset = -1;
    /** Whether the leader epoch of the slice had ended when it was last validated. */
    private volatile boolean hasLeaderChanged;
    /** The last offset of the batch that has the hashed offset, when it was last fetched; -1 before that. */
    private volatile long hashedBatchLastOffset = -1;

    /** The next offset if the leader lacks the epoch of the batch before it, which only deletion explains; otherwise -1. */
    private volatile long unconfirmedOffset = -1;

    /** The leader epoch to which all brokers confirm that the partition has gone back, as after a restore. */
    private volatile int regressedLeaderEpoch = Integer.MAX_VALUE;

    /** {@code acceptedOffset} is the partition's entry of {@code source.accept_truncation}, or -1. */
    TruncationCheck(SliceWriter slice, TopicPartition partition, long acceptedOffset, BooleanSupplier mayBeCompacted) {
        this.mayBeCompacted = mayBeCompacted;
        this.slice = slice;
        this.partition = partition;
        this.acceptedOffset = acceptedOffset == slice.getNextOffset() ? acceptedOffset : -1;
    }

    /** Returns the fingerprint of the slice's next offset, or 0 if the job accepts a truncation there. */
    long getFingerprint() {
        return isAccepted() ? 0 : slice.getFingerprint();
    }

    boolean lacksFingerprint() {
        return slice.getFingerprint() == 0 && !isAccepted() && slice.getNextOffset() > 0;
    }

    void setLogStartOffset(long offset) {
        logStartOffset = offset;
    }

    void setRegressedLeaderEpoch(int epoch) {
        regressedLeaderEpoch = epoch;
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
        long offset = findHashedOffset().orElse(unhashedOffset == nextOffset ? nextOffset - 1 : nextOffset);
        return new OffsetAndMetadata(Math.min(nextOffset, Math.max(offset, logStartOffset)), findLeaderEpoch(), "");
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

    /** Takes that the partition ends at the slice's next offset. If that has no hash, it requests a seek. */
    void recordReachedOffset() {
        long nextOffset = slice.getNextOffset();
        if (unhashedOffset != nextOffset
                && nextOffset > logStartOffset
                && findHashedOffset().isEmpty()) {
            unhashedOffset = nextOffset;
            isSeekRequested = true;
        }
    }

    /** Gives the slice's next offset a hash if it has none, and the fetch starts just before it. The next epoch saves it. */
    void addMissingHash(
            @Nullable ConsumerRecord<ByteBuffer, ByteBuffer> firstRecord, @Nullable FetchedBatches batches) {
        long nextOffset = slice.getNextOffset();
        if (unhashedOffset == nextOffset && findHashedOffset().isEmpty()) {
            KafkaFingerprints.encodeOffset(nextOffset - 1, firstRecord, batches).ifPresent(fingerprint -> {
                slice.replaceFingerprint(nextOffset, slice.getFingerprint(), fingerprint);
                acceptedOffset = -1;
            });
        }
    }

    /** Takes the consumer's position once its records are appended. */
    void recordConsumerPosition(long position) {
        if (position >= slice.getNextOffset()) {
            isRereading = false;
        }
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
        } else if (end.currentEpoch() < Math.min(end.requestedEpoch(), regressedLeaderEpoch)) {
            throw new KafkaException(
                    "the leader of partition %s has the epoch %d, below the %d of the last record that was read, so it may be deposed"
                            .formatted(partition, end.currentEpoch(), end.requestedEpoch()));
        } else if (end.foundEpoch() < 0 || end.endOffset() < 0) {
            // A leader knows its own epoch, unless its replica has moved to another disk and has no batch of that
            // epoch.
            if (end.currentEpoch() < end.requestedEpoch()) {
                throw TruncationException.createAtUnknownOffset(partition, nextOffset);
            }
            unconfirmedOffset = KafkaFingerprints.isUpperBound(getFingerprint()) ? -1 : nextOffset;
            if (unconfirmedOffset > logStartOffset && !isRereading) {
                isSeekRequested = true;
            }
        } else if (lacksEpoch || end.endOffset() < nextOffset) {
            // The end of another epoch, or of one that a restored broker has continued, is only an upper bound.
            boolean isExact = end.foundEpoch() == end.requestedEpoch() && end.foundEpoch() < end.currentEpoch();
            throw TruncationException.createAtOffset(
                    partition, Math.min(end.endOffset(), Math.max(0, nextOffset - 1)), isExact, nextOffset);
        } else {
            unconfirmedOffset = -1;
            hasLeaderChanged = end.requestedEpoch() < end.currentEpoch();
        }
    }

    /** Throws {@link TruncationException} if a fetch starts with another batch than the slice had at its hashed offset. */
    void checkFirstBatch(FetchedBatches batches) {
        if (unconfirmedOffset > logStartOffset && !isAccepted()) {
            throw TruncationException.createAtUnknownOffset(partition, slice.getNextOffset());
        }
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
        return (record.key() != null || BatchReader.isSkipped(record))
                && record.leaderEpoch().orElse(-1) <= findLeaderEpoch().orElse(-1)
                && (record.offset() <= hashedBatchLastOffset || (hasLeaderChanged && mayBeCompacted.getAsBoolean()));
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
        return KafkaFingerprints.decodeEpoch(getFingerprint());
    }
}
