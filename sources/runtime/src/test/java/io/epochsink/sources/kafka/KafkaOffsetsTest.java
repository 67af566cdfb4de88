package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeSliceWriter.Appended;
import io.epochsink.writer.FakeWriter;
import io.epochsink.writer.staging.RecordEncoding;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Start offsets, lost offsets, and their copy in the consumer group. */
class KafkaOffsetsTest extends SingleBrokerTest {
    @Test
    void resumesInsideACompactionHole() throws Exception {
        broker.createTopic(
                kafka.topic,
                1,
                Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "max.compaction.lag.ms", "1"));
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            kafka.sendValues(producer, 0, "replaced", createValues(0, 100));
            Source source = kafka.openSource();
            writer.discoverSlices(source, 1);
            // The cleaner never compacts the active segment, so each attempt appends a record that rolls it.
            waitUntil(() -> {
                kafka.sendValues(producer, 0, "other", createValues(0, 1));
                FakeSliceWriter slice = writer.createSliceWriter(0, 50);
                writer.assignSlices(source, List.of(slice));
                waitUntil(() -> slice.getNextOffset() > 100);
                return slice.getRecords().get(0).equals(new Appended(99, 100, RecordEncoding.JSON, "{\"id\":99}"));
            });
        }
        assertThat(writer.getFailures()).isEmpty();
    }

    @Test
    void stopsTheJobAndNamesTheRangeThatRetentionDeleted() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 100));
        Source source = kafka.openSource();
        writer.discoverSlices(source, 1);
        kafka.deleteRecordsBefore(70);
        FakeSliceWriter slice = writer.createSliceWriter(0, 40);
        writer.assignSlices(source, List.of(slice));
        assertThat(writer.waitForFailure()).contains(kafka.topic + "-0 lost offsets 40 to 69");
        assertThat(slice.getRecords()).isEmpty();
    }

    @Test
    void recordsLostOffsetsAsOneBadRecordIfTheJobAllowsIt() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 100));
        Source source = kafka.openSource(
                "parcels", KafkaFixture.parseOptions(kafka.topic, ", 'on_lost_offsets': 'bad_record'"));
        writer.discoverSlices(source, 1);
        kafka.deleteRecordsBefore(70);
        FakeSliceWriter slice = writer.createSliceWriter(0, 40);
        slice.setCapacity(0);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getRefusalCount() > 0);
        slice.setCapacity(100);
        waitUntil(() -> slice.getNextOffset() == 100);

        assertThat(slice.getRecords().get(0))
                .extracting(Appended::offset, Appended::nextOffset, Appended::encoding)
                .containsExactly(40L, 70L, RecordEncoding.REJECTED);
        assertThat(slice.getTexts().get(0)).contains(kafka.topic + "-0 lost offsets 40 to 69");
        assertThat(slice.getTexts().subList(1, 31)).isEqualTo(createValues(70, 100));
        assertThat(writer.getFailures()).isEmpty();
    }

    @ParameterizedTest(name = "the mirrored offset is deleted: {0}")
    @ValueSource(booleans = {false, true})
    void resumesAtTheSavedOffsetIfTheMirroredOneIsOlder(boolean isDeleted) throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 100));
        Source source = kafka.openSource();
        waitForValues(readTopic(source, 1).get(0), createValues(0, 100));
        kafka.saveOffset(source, "parcels", 10);
        kafka.deleteRecordsBefore(isDeleted ? 40 : 0);
        FakeSliceWriter successor = writer.createSliceWriter(0, 40);
        writer.assignSlices(source, List.of(successor));
        waitForValues(successor, createValues(40, 100));
    }

    @Test
    void stopsTheJobIfThePartitionEndsBetweenTheMirroredAndTheSavedOffset() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 20));
        Source source = kafka.openSource();
        waitForValues(readTopic(source, 1).get(0), createValues(0, 20));
        kafka.saveOffset(source, "parcels", 10);
        writer.assignSlices(source, List.of(writer.createSliceWriter(0, 40)));
        assertThat(writer.waitForFailure()).contains("was truncated to offset 20 or lower, below offset 40");
    }

    @Test
    void stopsTheJobIfThePartitionEndsBeforeTheSavedOffset() throws Exception {
        kafka.createTopic(1);
        Source source = kafka.openSource();
        writer.discoverSlices(source, 1);
        writer.assignSlices(source, List.of(writer.createSliceWriter(0, 40)));
        assertThat(writer.waitForFailure()).contains("was truncated to below offset 40");
    }

    @Test
    void readsAnAddedPartitionFromItsStartEvenIfTheJobStartedAtTheEnd() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 10));
        Source source = kafka.openSource("parcels", true, false);
        FakeSliceWriter first = readTopic(source, 1).get(0);
        broker.getAdmin()
                .createPartitions(Map.of(kafka.topic, NewPartitions.increaseTo(2)))
                .all()
                .get();
        kafka.produceValues(0, createValues(10, 20));
        kafka.produceValues(1, createValues(20, 30));
        FakeSliceWriter second = writer.waitForSlices(2).get(1);
        writer.assignSlices(source, List.of(first, second));
        waitForValues(first, createValues(10, 20));
        waitForValues(second, createValues(20, 30));
    }

    @Test
    void startsAtTheEarliestRetainedOffset() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 10));
        kafka.deleteRecordsBefore(4);
        waitForValues(readTopic(kafka.openSource(), 1).get(0), createValues(4, 10));
    }

    @Test
    void mirrorsOnlySavedOffsetsToTheConsumerGroup() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 10));
        Source source = kafka.openSource("mirrored", false, false);
        waitForValues(readTopic(source, 1).get(0), createValues(0, 10));
        assertThat(kafka.saveOffset(source, "mirrored", 6).leaderEpoch()).isPresent();
    }

    @Test
    void repeatsAFailedCopyOfTheSavedOffsets() throws Exception {
        KafkaAdmin admin = new KafkaAdmin(Map.of("bootstrap.servers", broker.getBootstrapServers()));
        try {
            OffsetMirror mirror = new OffsetMirror("repeated", "uuid", admin);
            TopicPartition partition = new TopicPartition(kafka.topic, 0);
            mirror.recordSavedOffset(partition, new OffsetAndMetadata(7));
            assertThatThrownBy(mirror.sendOffsets()::get).isInstanceOf(ExecutionException.class);

            kafka.createTopic(1);

            await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(() -> {
                mirror.sendOffsetsIfIdle(ForkJoinPool.commonPool());
                return mirror.requestOffsets(List.of(partition))
                                .get()
                                .get(partition)
                                .offset()
                        == 7;
            });
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    @Test
    void startsAtAGroupsOffsetsExplicitOffsetsOrATimestamp() throws Exception {
        kafka.createTopic(2);
        Instant start = Instant.now().minusSeconds(100).truncatedTo(ChronoUnit.SECONDS);
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            for (int index = 0; index < 10; index++) {
                producer.send(new ProducerRecord<>(
                                kafka.topic, 0, start.plusSeconds(index).toEpochMilli(), "key", "{}"))
                        .get();
            }
        }
        broker.getAdmin()
                .alterConsumerGroupOffsets(
                        "flink", Map.of(new TopicPartition(kafka.topic, 0), new OffsetAndMetadata(3)))
                .all()
                .get();
        Map<String, Long> expectedOffsets = Map.of(
                "'group': 'flink'",
                3L,
                "'offsets': {'" + kafka.topic + "-0': 4}",
                4L,
                "'timestamp': '" + start.plusMillis(4_500) + "'",
                5L,
                "'timestamp': '" + start.plusSeconds(99) + "'",
                10L);

        expectedOffsets.forEach((position, offset) -> assertThat(new FakeWriter()
                        .discoverSlices(
                                kafka.openSource(
                                        "parcels",
                                        KafkaFixture.parseOptions(kafka.topic, ", 'start_from': {" + position + "}")),
                                2))
                .as(position)
                .extracting(FakeSliceWriter::getNextOffset)
                .containsExactly(offset, 0L));

        writer.assignSlices(
                kafka.openSource(
                        "parcels", KafkaFixture.parseOptions(kafka.topic, ", 'start_from': {'group': 'typo'}")),
                List.of());
        assertThat(writer.waitForFailure()).endsWith("-0 has records, but consumer group typo has no offset for it");
    }

    @Test
    void lookupOfALogStartDelaysNoOtherPartition() throws Exception {
        kafka.createTopic(2);
        kafka.produceValues(0, createValues(0, 10));
        kafka.deleteRecordsBefore(5);
        KafkaFutureImpl<ListOffsetsResultInfo> heldResult = new KafkaFutureImpl<>();
        CountDownLatch lookupCount = new CountDownLatch(1);
        KafkaAdmin admin = new KafkaAdmin(Map.of("bootstrap.servers", broker.getBootstrapServers()));
        PartitionFetcher fetcher = new PartitionFetcher(
                "fetcher",
                new ClientProperties(Map.of()).createConsumerConfig(broker.getBootstrapServers()),
                admin,
                new EndOffsetRequests(partitions -> {
                    lookupCount.countDown();
                    return new ListOffsetsResult(Maps.toMap(partitions, partition -> heldResult));
                }),
                32 << 20,
                new ResponseMemory(16 << 20, 256 << 20));
        try {
            FakeSliceWriter expired = addSlice(fetcher, 0);
            FakeSliceWriter other = addSlice(fetcher, 1);
            waitUntil(() -> lookupCount.getCount() == 0);

            kafka.produceValues(1, createValues(0, 3));

            waitForValues(other, createValues(0, 3));
            heldResult.complete(new ListOffsetsResultInfo(5, -1, Optional.of(0)));
            waitUntil(() -> expired.getNextOffset() == 10);
            assertThat(expired.getTexts().get(0)).contains("lost offsets 0 to 4");
            assertThat(expired.getTexts().subList(1, 6)).isEqualTo(createValues(5, 10));
        } finally {
            fetcher.close(Duration.ofSeconds(5));
            admin.close(Duration.ZERO);
        }
    }

    private FakeSliceWriter addSlice(PartitionFetcher fetcher, int partition) throws Exception {
        Slice slice = Slice.newBuilder()
                .setName(kafka.topic + "-" + partition)
                .setIdentity(TopicIdCheck.getTopicId(broker.getAdmin()
                        .describeTopics(List.of(kafka.topic))
                        .topicNameValues()
                        .get(kafka.topic)
                        .get()))
                .build();
        FakeSliceWriter sliceWriter = new FakeSliceWriter(partition, slice, 0);
        KafkaOptions options = KafkaFixture.parseOptions(kafka.topic, ", 'on_lost_offsets': 'bad_record'");
        fetcher.addSlices(List.of(new PartitionSlice(
                writer,
                sliceWriter,
                options,
                new RecordFormats(Map.of()).createEncoder(options, TableLayout.getDefaultInstance()),
                topic -> false)));
        return sliceWriter;
    }
}
