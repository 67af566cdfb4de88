package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fetch returns records that do not have the offsets that they seem to have. */
class ForeignRecordsTest extends SingleBrokerTest {
    /** A broker of another cluster stands for one that has not learned of the topic's recreation. */
    @Test
    void stopsTheJobIfOnlyTheConsumerSeesAnotherTopicId(@TempDir Path directory) throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 10));
        try (KafkaBroker staleBroker = KafkaBroker.start(directory, Map.of())) {
            staleBroker.createTopic(kafka.topic, 1, Map.of());
            KafkaAdmin admin = new KafkaAdmin(Map.of("bootstrap.servers", staleBroker.getBootstrapServers()));
            PartitionFetcher fetcher = new PartitionFetcher(
                    "fetcher",
                    new ClientProperties(Map.of()).createConsumerConfig(broker.getBootstrapServers()),
                    admin,
                    new EndOffsetRequests(admin::requestLogStarts),
                    32 << 20,
                    new ResponseMemory(16 << 20, 256 << 20));
            try {
                Slice oldSlice = Slice.newBuilder()
                        .setName(kafka.topic + "-0")
                        .setIdentity(TopicIdCheck.getTopicId(admin.describeTopic(kafka.topic)))
                        .build();
                FakeSliceWriter slice = new FakeSliceWriter(0, oldSlice, 5);
                KafkaOptions options = KafkaFixture.parseOptions(kafka.topic, "");
                fetcher.addSlices(List.of(new PartitionSlice(
                        writer,
                        slice,
                        options,
                        new RecordFormats(Map.of()).createEncoder(options, TableLayout.getDefaultInstance()),
                        topic -> false)));

                waitUntil(() -> !writer.getFailures().isEmpty() || slice.getNextOffset() > 5);
                assertThat(slice.getRecords()).isEmpty();
                assertThat(writer.waitForFailure()).contains("was deleted and recreated");
            } finally {
                fetcher.close(Duration.ofMinutes(1));
                admin.close(Duration.ZERO);
            }
        }
    }

    /** Another process has read from the successor of the leader that this client knows. */
    @Test
    void asksNoLeaderOfAnEarlierEpochThanThatOfThePosition() throws Exception {
        kafka.createTopic(1);
        TopicPartition partition = new TopicPartition(kafka.topic, 0);
        try (FetchClient client = new FetchClient(
                new ClientProperties(Map.of()).createConsumerConfig(broker.getBootstrapServers()), null)) {
            client.seek(partition, new OffsetAndMetadata(0), (records, topicId) -> {});
            KafkaFixture.pollUntil(client, () -> client.getBrokerId(partition) >= 0);
            int metadataVersion = client.getMetadata().updateVersion();

            client.seek(partition, new OffsetAndMetadata(10, Optional.of(1), ""), (records, topicId) -> {});
            KafkaFixture.pollUntil(client, () -> client.getMetadata().updateVersion() >= metadataVersion + 3);

            assertThat(client.getBrokerId(partition)).isEqualTo(-1);
        }
    }

    /** No checksum covers a batch's base offset. Each batch has one record, and the damaged one follows the first. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3, 257})
    void stopsTheJobAtADamagedBaseOffset(long baseOffset) throws Exception {
        kafka.createTopic(1);
        Path segment =
                broker.getLogDirectory(new TopicPartition(kafka.topic, 0)).resolve("%020d.log".formatted(0));
        long position = 0;
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            for (int id = 0; id < (baseOffset > 3 ? 2 : 5); id++) {
                kafka.sendValues(producer, 0, "key", createValues(id, id + 1));
                position = id == 0 ? Files.size(segment) : position;
            }
        }
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, baseOffset), position);
        }

        FakeSliceWriter slice = readTopic(kafka.openSource(), 1).get(0);

        waitUntil(() -> !writer.getFailures().isEmpty() || slice.getNextOffset() > 1);
        assertThat(slice.getNextOffset()).isLessThanOrEqualTo(1);
        assertThat(writer.waitForFailure()).contains("has a damaged base offset");
    }

    /** The broker skips the second of three batches in its search for offset 1, so the fetch seems to start after a hole. */
    @Test
    void stopsTheJobAtALoweredBaseOffsetAtTheStartOfAFetch() throws Exception {
        kafka.createTopic(1);
        Path segment =
                broker.getLogDirectory(new TopicPartition(kafka.topic, 0)).resolve("%020d.log".formatted(0));
        long position = 0;
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            for (int id = 0; id < 3; id++) {
                kafka.sendValues(producer, 0, "key", createValues(id, id + 1));
                position = id == 0 ? Files.size(segment) : position;
            }
        }
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(Long.BYTES), position);
        }
        Source source = kafka.openSource();
        writer.discoverSlices(source, 1);
        FakeSliceWriter slice = writer.createSliceWriter(0, 1);

        writer.assignSlices(source, List.of(slice));

        waitUntil(() -> !writer.getFailures().isEmpty() || slice.getNextOffset() > 1);
        assertThat(slice.getNextOffset()).isEqualTo(1);
        assertThat(writer.waitForFailure()).contains("lost offsets 1 to 1", "source.on_lost_offsets: bad_record");
    }
}
