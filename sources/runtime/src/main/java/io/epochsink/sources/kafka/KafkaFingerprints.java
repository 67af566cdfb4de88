package io.epochsink.sources.kafka;

import io.epochsink.sources.kafka.FetchedBatches.BatchHeader;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprint that is saved with a partition's offset. Its layout is a stored format.
 *
 * <ul>
 *   <li>Bits 0 to 20: a hash of the last record that was read.
 *   <li>Bits 21 to 52: the leader epoch of the last batch, plus 1; 0 if it is unknown.
 *   <li>Bits 53 to 62: the distance from that record's offset to the saved one; 0 if there is no hash; 1022 if
 *       the hash is of the batch before the saved offset; and 1023 if that batch was not readable, so that the epoch is only an upper bound of its own.
 * </ul>
 *
 * <p>Versions 0.2.0 and 0.3.0 saved the distance 0, and a hash of the consumer group in the low bits.
 */
final class KafkaFingerprints {
    private static final int EPOCH_SHIFT = 21;
    private static final int DISTANCE_SHIFT = 53;
    private static final long HASH_MASK = (1L << EPOCH_SHIFT) - 1;
    private static final long UPPER_BOUND_DISTANCE = Long.MAX_VALUE >>> DISTANCE_SHIFT;
    private static final long BATCH_DISTANCE = UPPER_BOUND_DISTANCE - 1;

    private KafkaFingerprints() {}

    static long encodeEpoch(Optional<Integer> leaderEpoch) {
        return leaderEpoch.isEmpty() ? 0 : (leaderEpoch.get() + 1L) << EPOCH_SHIFT;
    }

    /** Returns the fingerprint of an offset below which no batch exceeds {@code leaderEpoch}. */
    static long encodeUpperBound(Optional<Integer> leaderEpoch) {
        return leaderEpoch.isEmpty() ? 0 : UPPER_BOUND_DISTANCE << DISTANCE_SHIFT | encodeEpoch(leaderEpoch);
    }

    static boolean isUpperBound(long fingerprint) {
        return fingerprint >>> DISTANCE_SHIFT == UPPER_BOUND_DISTANCE;
    }

    /** Returns the fingerprint of the offset after {@code record}. */
    static long encodeRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return 1L << DISTANCE_SHIFT | encodeEpoch(record.leaderEpoch()) | hashRecord(record);
    }

    /** Returns the fingerprint of the offset after {@code batch}, whose last offset has no committed record. */
    static long encodeBatch(BatchHeader batch) {
        return BATCH_DISTANCE << DISTANCE_SHIFT
                | encodeEpoch(Optional.of(batch.leaderEpoch()))
                | (batch.hash() & HASH_MASK);
    }

    /** Returns the fingerprint of {@code offset + 1} from a fetch at {@code offset}, unless that has no batch there. */
    static Optional<Long> encodeOffset(
            long offset,
            @Nullable ConsumerRecord<ByteBuffer, ByteBuffer> firstRecord,
            @Nullable FetchedBatches batches) {
        return firstRecord != null && firstRecord.offset() == offset
                ? Optional.of(encodeRecord(firstRecord))
                : Optional.ofNullable(batches)
                        .flatMap(fetched -> fetched.findFirstBatch(offset))
                        .map(KafkaFingerprints::encodeBatch);
    }

    static boolean hasBatchHash(long fingerprint) {
        return fingerprint >>> DISTANCE_SHIFT == BATCH_DISTANCE;
    }

    static boolean matchesBatch(long fingerprint, BatchHeader batch) {
        return ((fingerprint ^ batch.hash()) & HASH_MASK) == 0;
    }

    /** Returns the fingerprint after {@code offsetCount} more offsets without a record, the last of {@code leaderEpoch}. */
    static long encodeAdvance(long fingerprint, long offsetCount, Optional<Integer> leaderEpoch) {
        if (offsetCount == 0 && hasBatchHash(fingerprint)) {
            return fingerprint;
        }
        long distance = fingerprint >>> DISTANCE_SHIFT;
        boolean hasHash = distance > 0 && offsetCount >= 0 && distance + offsetCount < BATCH_DISTANCE;
        return encodeEpoch(leaderEpoch)
                | (hasHash ? (distance + offsetCount) << DISTANCE_SHIFT | (fingerprint & HASH_MASK) : 0);
    }

    static Optional<Integer> decodeEpoch(long fingerprint) {
        int epoch = (int) (fingerprint >>> EPOCH_SHIFT) - 1;
        return epoch < 0 ? Optional.empty() : Optional.of(epoch);
    }

    /** Returns the offset of the hashed record, for the fingerprint of {@code nextOffset}. */
    static OptionalLong decodeRecordOffset(long fingerprint, long nextOffset) {
        long distance = fingerprint >>> DISTANCE_SHIFT;
        return distance == 0 || distance >= BATCH_DISTANCE
                ? OptionalLong.empty()
                : OptionalLong.of(nextOffset - distance);
    }

    static boolean matchesRecord(long fingerprint, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return (fingerprint & HASH_MASK) == hashRecord(record);
    }

    /** Compaction and replication change neither a record's value nor its timestamp. */
    private static long hashRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        CRC32C checksum = new CRC32C();
        ByteBuffer value = record.value();
        if (value != null) {
            checksum.update(value.array(), value.arrayOffset() + value.position(), value.remaining());
        }
        return (checksum.getValue() + record.timestamp()) & HASH_MASK;
    }
}
