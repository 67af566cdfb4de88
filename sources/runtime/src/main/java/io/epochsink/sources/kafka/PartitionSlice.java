package io.epochsink.sources.kafka;

import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.JobFailures;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A Kafka partition and the slice writer that receives its records. A slice is named {@code TOPIC-PARTITION}. */
final class PartitionSlice {
    private static final String TOMBSTONE_REASON =
            "The record is a tombstone, whose key is shown as its bytes; set source.on_tombstone: skip to ignore these";

    private final Writer writer;
    private final SliceWriter slice;
    private final TopicPartition partition;
    private final boolean skipsTombstones;
    private volatile boolean isStopped;
    private volatile @Nullable Throwable requestError;

    PartitionSlice(Writer writer, SliceWriter slice, KafkaOptions options) {
        this.writer = writer;
        this.slice = slice;
        this.partition = parseSliceName(options.topic(), slice.getName());
        this.skipsTombstones = options.skipsTombstones();
    }

    static String formatSliceName(TopicPartition partition) {
        return partition.topic() + "-" + partition.partition();
    }

    static TopicPartition parseSliceName(String topic, String name) {
        String number = name.substring(name.lastIndexOf('-') + 1);
        if (!name.equals(topic + "-" + number) || !number.matches("\\d{1,9}")) {
            throw new SourceException("The job's slice " + name + " is not a partition of the topic " + topic);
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

    /** Returns why the latest request failed; empty if it succeeded. */
    String describeRequestError() {
        Throwable error = requestError;
        return error == null ? "" : "Kafka partition " + partition + " is unavailable: " + error.getMessage();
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
     * @param nextOffset the consumer's position, which is past transaction markers and aborted records
     * @return false if the slice writer refused a record
     */
    boolean appendRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, long nextOffset) {
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            boolean isSkipped = record.value() == null && skipsTombstones;
            if (!isSkipped && slice.tryAppend(record.offset(), createPayload(record)) != AppendResult.APPENDED) {
                return false;
            }
        }
        return slice.tryAdvance(nextOffset) == AppendResult.APPENDED;
    }

    private static Payload createPayload(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        ByteBuffer value = record.value();
        if (value == null) {
            byte[] key = copyBytes(record.key());
            return Payload.ofRejected(TOMBSTONE_REASON, key, 0, key.length);
        }
        return value.hasArray()
                ? Payload.ofJson(value.array(), value.arrayOffset() + value.position(), value.remaining())
                : Payload.ofJson(copyBytes(value));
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
