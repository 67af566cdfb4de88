package io.epochsink.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the parser with Kafka's on batches that a current broker does not write. */
class PartitionRecordsTest {
    private static final long BASE_OFFSET = 100;

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"0, none", "0, gzip", "1, none", "1, snappy", "1, lz4", "2, none", "2, zstd"})
    void readsEachMessageFormatFromTheFetchOffsetOn(byte magic, String codec) {
        MemoryRecords batch = createBatch(magic, codec);

        assertThat(readRecords(batch, BASE_OFFSET + 2))
                .hasSize(3)
                .isEqualTo(readWithKafka(batch).subList(2, 5));
    }

    @Test
    void refusesEachChangedByteThatTheChecksumCovers() {
        ByteBuffer bytes = createBatch(RecordBatch.MAGIC_VALUE_V2, "none").buffer();
        for (int index = DefaultRecordBatch.CRC_OFFSET; index < bytes.limit(); index++) {
            ByteBuffer changed =
                    ByteBuffer.allocate(bytes.limit()).put(bytes.duplicate()).flip();
            changed.put(index, (byte) ~changed.get(index));

            assertThatThrownBy(() -> readRecords(MemoryRecords.readableRecords(changed), BASE_OFFSET))
                    .isInstanceOf(CorruptRecordException.class);
        }
    }

    @Test
    void refusesAResponseWithoutACompleteBatch() {
        ByteBuffer bytes = createBatch(RecordBatch.MAGIC_VALUE_V2, "none").buffer();

        assertThatThrownBy(
                        () -> readRecords(MemoryRecords.readableRecords(bytes.limit(bytes.limit() - 1)), BASE_OFFSET))
                .hasMessageContaining("no complete batch");
    }

    /** A faulty producer computes a valid checksum of malformed records. */
    @Test
    void acceptsAndRefusesTheSameMalformedRecordsAsKafka() {
        int refusalCount = 0;
        int caseCount = 20_000;
        for (int index = 0; index < caseCount; index++) {
            ByteBuffer bytes = createBatch(RecordBatch.MAGIC_VALUE_V2, "none").buffer();
            bytes.put(random.nextInt(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, bytes.limit()), (byte) random.nextInt());
            CRC32C checksum = new CRC32C();
            checksum.update(bytes.duplicate().position(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES));
            MemoryRecords batch = MemoryRecords.readableRecords(
                    bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue()));
            List<RecordSummary> expected;
            try {
                expected = readWithKafka(batch);
            } catch (KafkaException e) {
                refusalCount++;
                assertThatThrownBy(() -> readRecords(batch, BASE_OFFSET)).isInstanceOf(CorruptRecordException.class);
                continue;
            }
            assertThat(readRecords(batch, BASE_OFFSET)).isEqualTo(expected);
        }
        assertThat(refusalCount).isBetween(caseCount / 10, caseCount * 9 / 10);
    }

    private MemoryRecords createBatch(byte magic, String codec) {
        SimpleRecord[] records = IntStream.range(0, 5)
                .mapToObj(index -> new SimpleRecord(
                        random.nextInt(1_000),
                        createBytes(),
                        createBytes(),
                        RecordSummary.HEADER_NAMES.stream()
                                .filter(name -> magic == RecordBatch.MAGIC_VALUE_V2 && random.nextBoolean())
                                .map(name -> new RecordHeader(name, createBytes()))
                                .toArray(Header[]::new)))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withRecords(
                magic, BASE_OFFSET, Compression.of(codec).build(), TimestampType.CREATE_TIME, records);
    }

    private byte[] createBytes() {
        byte[] bytes = new byte[random.nextInt(8)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static List<RecordSummary> readRecords(MemoryRecords batches, long fetchOffset) {
        List<RecordSummary> summaries = new ArrayList<>();
        PartitionData data = new PartitionData().setRecords(batches).setHighWatermark(-1);
        try (DecompressionBuffers buffers = new DecompressionBuffers();
                PartitionRecords records =
                        new PartitionRecords(new TopicPartition("t", 0), fetchOffset, data, buffers)) {
            for (var record = records.readRecord(); record != null; record = records.readRecord()) {
                summaries.add(RecordSummary.fromRecord(record));
            }
        }
        return summaries;
    }

    /** Like Kafka's consumer, it drops a record whose offset is not above all earlier ones. */
    private static List<RecordSummary> readWithKafka(MemoryRecords batches) {
        List<RecordSummary> summaries = new ArrayList<>();
        for (RecordBatch batch : batches.batches()) {
            Streams.stream(batch)
                    .filter(record -> record.offset()
                            > (summaries.isEmpty()
                                    ? BASE_OFFSET - 1
                                    : summaries.get(summaries.size() - 1).offset()))
                    .forEachOrdered(record -> summaries.add(RecordSummary.fromRecord(new ConsumerRecord<>(
                            "t",
                            0,
                            record.offset(),
                            record.timestamp(),
                            batch.timestampType(),
                            record.keySize(),
                            record.valueSize(),
                            record.key(),
                            record.value(),
                            new RecordHeaders(record.headers()),
                            Optional.empty()))));
        }
        return summaries;
    }
}
