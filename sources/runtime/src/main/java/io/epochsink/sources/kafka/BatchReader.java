package io.epochsink.sources.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closeables;
import com.google.common.io.CountingInputStream;
import io.epochsink.writer.Payload;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * Parses the records of one batch after another. A record's key, value and headers are ranges of the response, or of {@link
 * DecompressionBuffers}. Kafka's own parser allocates a decompressed record at whatever size it declares.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffers wrap whole arrays.
final class BatchReader implements AutoCloseable {
    /** Leaves room for a key and headers beside the largest value. */
    private static final int MAX_RECORD_BYTES = 2 * Payload.MAX_BYTES;

    private final TopicPartition partition;
    private final DecompressionBuffers buffers;
    private final ByteBuffer response;
    private @Nullable InputStream decompressed;
    /** Message formats before version 2, which brokers still serve from old segments. */
    private @Nullable CloseableIterator<Record> legacyRecords;

    private int batchEndIndex;
    private int remainingCount;
    private long baseOffset;
    private long baseTimestamp;
    private TimestampType timestampType = TimestampType.CREATE_TIME;
    private Optional<Integer> leaderEpoch = Optional.empty();
    private long parsedBytes;

    BatchReader(TopicPartition partition, byte[] responseArray, DecompressionBuffers buffers) {
        this.partition = partition;
        this.buffers = buffers;
        response = ByteBuffer.wrap(responseArray);
    }

    /** Returns whether {@code record} decompresses to too many bytes. It then has only its offset, timestamp and size. */
    static boolean isSkipped(ConsumerRecord<?, ?> record) {
        return record.value() == null && record.serializedValueSize() > 0;
    }

    /** Starts a batch whose checksum is valid, and whose header is at {@code startIndex} of the response's array. */
    void openBatch(RecordBatch batch, int startIndex, Optional<Integer> batchLeaderEpoch) {
        close();
        leaderEpoch = batchLeaderEpoch;
        timestampType = batch.timestampType();
        if (!(batch instanceof DefaultRecordBatch current)) {
            legacyRecords = batch.streamingIterator(buffers.getCodecBuffers());
            return;
        }
        baseOffset = current.baseOffset();
        baseTimestamp =
                timestampType == TimestampType.LOG_APPEND_TIME ? current.maxTimestamp() : current.baseTimestamp();
        remainingCount = current.countOrNull();
        checkArgument(remainingCount >= 0, "it has %s records", remainingCount);
        if (current.isCompressed() && remainingCount > 0) {
            decompressed = current.recordInputStream(buffers.getCodecBuffers());
        } else {
            batchEndIndex = startIndex + current.sizeInBytes();
            response.limit(batchEndIndex).position(startIndex + DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        }
    }

    /** Returns null at the end of the batch. Any exception means that the batch is malformed. */
    @Nullable
    ConsumerRecord<ByteBuffer, ByteBuffer> readRecord() throws IOException {
        if (remainingCount == 0) {
            return legacyRecords != null && legacyRecords.hasNext() ? convertLegacyRecord(legacyRecords.next()) : null;
        }
        remainingCount--;
        if (decompressed != null) {
            ConsumerRecord<ByteBuffer, ByteBuffer> record = decompressRecord(decompressed);
            checkArgument(remainingCount > 0 || decompressed.read() < 0, "bytes follow its last record");
            return record;
        }
        int sizeBytes = ByteUtils.readVarint(response);
        checkArgument(sizeBytes > 0 && sizeBytes <= response.remaining(), "a record has the size %s", sizeBytes);
        ConsumerRecord<ByteBuffer, ByteBuffer> record = parseRecord(response.limit(response.position() + sizeBytes));
        response.limit(batchEndIndex);
        checkArgument(remainingCount > 0 || !response.hasRemaining(), "bytes follow its last record");
        return record;
    }

    /** Returns the size of all records so far, after decompression. */
    long getParsedBytes() {
        return parsedBytes;
    }

    /** Ends the present batch. */
    @Override
    public void close() {
        remainingCount = 0;
        if (decompressed != null) {
            Closeables.closeQuietly(decompressed);
            decompressed = null;
        }
        if (legacyRecords != null) {
            legacyRecords.close();
            legacyRecords = null;
        }
    }

    private ConsumerRecord<ByteBuffer, ByteBuffer> decompressRecord(InputStream input) throws IOException {
        int sizeBytes = ByteUtils.readVarint(input);
        checkArgument(sizeBytes > 0, "a record has the size %s", sizeBytes);
        if (sizeBytes > MAX_RECORD_BYTES) {
            CountingInputStream body = new CountingInputStream(input);
            body.skipNBytes(1);
            long timestamp = getTimestamp(ByteUtils.readVarlong(body));
            long offset = baseOffset + ByteUtils.readVarint(body);
            body.skipNBytes(sizeBytes - body.getCount());
            return createRecord(offset, timestamp, null, null, sizeBytes, SerializedHeaders.NONE);
        }
        ByteBuffer body = buffers.allocateRecord(sizeBytes);
        if (input.readNBytes(body.array(), body.position(), sizeBytes) < sizeBytes) {
            throw new EOFException("it ends within a record");
        }
        return parseRecord(body);
    }

    /** Reads {@code body} to its limit. */
    private ConsumerRecord<ByteBuffer, ByteBuffer> parseRecord(ByteBuffer body) {
        parsedBytes += body.remaining();
        body.get(); // The attributes are unused.
        long timestamp = getTimestamp(ByteUtils.readVarlong(body));
        long offset = baseOffset + ByteUtils.readVarint(body);
        ByteBuffer key = readField(body);
        ByteBuffer value = readField(body);
        return createRecord(offset, timestamp, key, value, getSize(value), SerializedHeaders.readHeaders(body));
    }

    private ConsumerRecord<ByteBuffer, ByteBuffer> convertLegacyRecord(Record record) {
        record.ensureValid();
        parsedBytes += record.sizeInBytes();
        ByteBuffer value = record.value();
        return createRecord(
                record.offset(), record.timestamp(), record.key(), value, getSize(value), SerializedHeaders.NONE);
    }

    private long getTimestamp(long delta) {
        return timestampType == TimestampType.LOG_APPEND_TIME ? baseTimestamp : baseTimestamp + delta;
    }

    private ConsumerRecord<ByteBuffer, ByteBuffer> createRecord(
            long offset,
            long timestamp,
            @Nullable ByteBuffer key,
            @Nullable ByteBuffer value,
            int valueSize,
            Headers headers) {
        return new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                offset,
                timestamp,
                timestampType,
                getSize(key),
                valueSize,
                key,
                value,
                headers,
                leaderEpoch);
    }

    private static @Nullable ByteBuffer readField(ByteBuffer body) {
        int length = SerializedHeaders.skipField(body);
        return length < 0 ? null : body.slice(body.position() - length, length);
    }

    private static int getSize(@Nullable ByteBuffer field) {
        return field == null ? ConsumerRecord.NULL_SIZE : field.remaining();
    }
}
