package io.epochsink.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** The checks of a position on a compacted topic, without a broker. Each batch has one offset, and leader epoch 0. */
class CompactedReplicaTest {
    private static final long PRODUCER_ID = 7;

    private final KafkaOptions options = KafkaFixture.parseOptions("t", "");
    private final FakeSliceWriter writer =
            new FakeSliceWriter(0, Slice.newBuilder().setName("t-0").build(), 0);
    private final PartitionSlice slice = new PartitionSlice(
            new FakeWriter(),
            writer,
            options,
            new RecordFormats(Map.of()).createEncoder(options, TableLayout.getDefaultInstance()),
            topic -> true);

    private long stableOffset = 3;

    @Test
    void readsTheRecordOfAFollowerAtAnEmptiedBatchWithoutAProducerId() {
        fetchRecord(0, RecordBatch.NO_PRODUCER_ID);
        fetchEmptiedBatch(1, RecordBatch.NO_PRODUCER_ID);

        rereadThrough(2, RecordBatch.NO_PRODUCER_ID);

        assertThat(writer.getRecords()).map(record -> record.offset()).containsExactly(0L, 1L, 2L);
    }

    @Test
    void skipsNoRecordOfARestoredLeaderAtAnEmptiedBatchWithoutAProducerId() {
        fetchRecord(0, RecordBatch.NO_PRODUCER_ID);
        fetchEmptiedBatch(1, RecordBatch.NO_PRODUCER_ID);
        slice.getTruncationCheck().checkEpochEnd(new EpochEnd(slice.getPartition(), 0, 1, 0, 3));

        rereadThrough(2, PRODUCER_ID);

        assertThat(writer.getRecords()).map(record -> record.offset()).containsExactly(0L, 1L, 2L);
    }

    @Test
    void reachesTheEndOfAPartitionThatEndsWithSuchABatch() {
        stableOffset = 2;
        fetchRecord(0, RecordBatch.NO_PRODUCER_ID);
        fetchEmptiedBatch(1, RecordBatch.NO_PRODUCER_ID);

        assertThat(writer.getNextOffset()).isEqualTo(2);
    }

    @Test
    void continuesOnAFollowerThatHasNotEmptiedTheLastBatchYet() {
        fetchRecord(0, PRODUCER_ID);
        fetchEmptiedBatch(1, PRODUCER_ID);

        rereadThrough(2, PRODUCER_ID);

        assertThat(writer.getRecords()).map(record -> record.offset()).containsExactly(0L, 2L);
    }

    @Test
    void stopsIfAnotherProducerHasReusedTheOffsetOfThatBatch() {
        fetchRecord(0, PRODUCER_ID);
        fetchEmptiedBatch(1, PRODUCER_ID);
        // The leader has changed, and its leader epoch 0 reaches the offset.
        slice.getTruncationCheck().checkEpochEnd(new EpochEnd(slice.getPartition(), 0, 1, 0, 3));

        assertThatThrownBy(() -> rereadThrough(2, PRODUCER_ID + 1)).isInstanceOf(TruncationException.class);
    }

    /** A restored log whose reused offsets were then compacted is the same; docs/guarantees.md assumes that it is not one. */
    @Test
    void continuesIfCompactionHasRemovedTheHashedRecord() {
        fetchRecord(0, PRODUCER_ID);
        assertThat(slice.getTruncationCheck().startSeek().offset()).isZero();

        fetchRecord(1, PRODUCER_ID + 1);

        assertThat(writer.getNextOffset()).isEqualTo(2);
    }

    @Test
    void stopsAtARecordThatALeaderWithoutItsEpochHasNotDeleted() {
        fetchRecord(0, PRODUCER_ID);
        slice.getTruncationCheck().checkEpochEnd(new EpochEnd(slice.getPartition(), 0, 1, -1, -1));

        assertThatThrownBy(() -> fetchRecord(1, PRODUCER_ID)).isInstanceOf(TruncationException.class);
    }

    /** The broker has lost the segment of offset 1, whose record was never compacted. */
    @Test
    void stopsAtALostSegment() {
        fetchRecord(0, PRODUCER_ID);
        MemoryRecords nextBatch = MemoryRecords.withIdempotentRecords(
                2, Compression.NONE, PRODUCER_ID, (short) 0, 2, 0, new SimpleRecord(0, new byte[1], new byte[1]));

        Throwable error = catchThrowable(() -> appendBatch(nextBatch, 1));

        assertThat(writer.getRecords()).map(record -> record.offset()).containsExactly(0L, 2L);
        KnownIssue.expectFailure(
                "A Kafka broker loses a segment of a compacted topic",
                () -> assertThat(error).isInstanceOf(SourceException.class));
    }

    /** Leader epoch 1 had only offset 1, which was compacted before the present leader copied the partition. */
    @Test
    void continuesOnARebuiltReplicaThatLacksALeaderEpochOfOnlyCompactedRecords() {
        fetchRecord(0, PRODUCER_ID);
        byte[] bytes = "{}".getBytes(StandardCharsets.UTF_8);
        appendBatch(MemoryRecords.withIdempotentRecords(
                1, Compression.NONE, PRODUCER_ID, (short) 0, 1, 1, new SimpleRecord(0, bytes, bytes)));

        Throwable error = catchThrowable(
                () -> slice.getTruncationCheck().checkEpochEnd(new EpochEnd(slice.getPartition(), 1, 2, 0, 2)));

        assertThat(error).isInstanceOf(TruncationException.class);
        KnownIssue.expectFailure(
                "A replica of a compacted topic is rebuilt",
                () -> assertThat(error).isNull());
    }

    private void rereadThrough(long lastOffset, long producerId) {
        for (long offset = slice.getTruncationCheck().startSeek().offset(); offset <= lastOffset; offset++) {
            fetchRecord(offset, producerId);
        }
    }

    private void fetchRecord(long offset, long producerId) {
        byte[] bytes = "{}".getBytes(StandardCharsets.UTF_8);
        MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                offset, Compression.NONE, producerId, (short) 0, 0, 0, new SimpleRecord(0, bytes, bytes));
        appendBatch(batch);
    }

    private void fetchEmptiedBatch(long offset, long producerId) {
        ByteBuffer header = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        DefaultRecordBatch.writeEmptyHeader(
                header,
                RecordBatch.CURRENT_MAGIC_VALUE,
                producerId,
                (short) 0,
                0,
                offset,
                offset,
                0,
                TimestampType.CREATE_TIME,
                0,
                false,
                false);
        appendBatch(MemoryRecords.readableRecords(header.flip()));
    }

    private void appendBatch(MemoryRecords batch) {
        appendBatch(batch, batch.firstBatch().baseOffset());
    }

    private void appendBatch(MemoryRecords batch, long fetchOffset) {
        PartitionData data = new PartitionData()
                .setRecords(batch)
                .setHighWatermark(stableOffset)
                .setLastStableOffset(stableOffset);
        try (DecompressionBuffers buffers = new DecompressionBuffers();
                PartitionRecords records = new PartitionRecords(slice.getPartition(), fetchOffset, data, buffers)) {
            assertThat(slice.appendRecords(records, new io.epochsink.writer.RecordBatch()))
                    .isTrue();
        }
    }
}
