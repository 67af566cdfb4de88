package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.sources.kafka.KafkaFixture.pollUntil;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Broker 1 is the partition's leader, and broker 2 is its follower in the writer's rack. */
class KafkaFollowerTest {
    private static final Map<String, String> LEADER_SETTINGS = Map.of(
            "broker.rack", "rack-1",
            "replica.selector.class", "org.apache.kafka.common.replica.RackAwareReplicaSelector",
            "replica.lag.time.max.ms", "1000",
            "broker.session.timeout.ms", "120000");

    /** The leader holds the first fetch of this follower for 10 minutes, so it replicates no record. */
    private static final Map<String, String> FOLLOWER_SETTINGS = Map.of(
            "broker.rack", "rack-2",
            "replica.fetch.min.bytes", "1000000",
            "replica.fetch.wait.max.ms", "600000",
            "replica.lag.time.max.ms", "600000",
            "replica.socket.timeout.ms", "600000",
            "request.timeout.ms", "600000");

    @Test
    void readsFromTheLeaderIfTheFollowerDoesNotReplicate(@TempDir Path directory) throws Exception {
        try (KafkaBroker leader = KafkaBroker.start(directory.resolve("1"), LEADER_SETTINGS);
                KafkaBroker follower = leader.startPeer(directory.resolve("2"), 2, FOLLOWER_SETTINGS)) {
            Map<String, String> properties =
                    Map.of("bootstrap.servers", follower.getBootstrapServers(), "client.rack", "rack-2");
            try (KafkaFixture kafka = new KafkaFixture(leader, properties)) {
                leader.createTopic(new NewTopic(kafka.topic, Map.of(0, List.of(1, 2))));
                Source source = kafka.openSource();
                FakeWriter writer = new FakeWriter();
                FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
                writer.assignSlices(source, List.of(slice));
                waitForRedirection(leader, properties, new TopicPartition(kafka.topic, 0));

                // This returns once the follower has left the in-sync replicas.
                kafka.produceValues(0, createValues(0, 10));

                waitUntil(() -> slice.getNextOffset() == 10);
                assertThat(slice.getTexts()).isEqualTo(createValues(0, 10));
                assertThat(writer.getFailures()).isEmpty();
            }
        }
    }

    @Test
    void readsFromAFollowerWhoseResponsesAreSlow(@TempDir Path directory) throws Exception {
        Map<String, String> leaderSettings = new HashMap<>(LEADER_SETTINGS);
        leaderSettings.remove("replica.lag.time.max.ms");
        try (KafkaBroker leader = KafkaBroker.start(directory.resolve("1"), leaderSettings);
                KafkaBroker follower = leader.startPeer(directory.resolve("2"), 2, Map.of("broker.rack", "rack-2"))) {
            Map<String, String> properties = Map.of(
                    "bootstrap.servers", follower.getBootstrapServers(),
                    "client.rack", "rack-2",
                    "fetch.max.wait.ms", "7000");
            try (KafkaFixture kafka = new KafkaFixture(leader, properties)) {
                leader.createTopic(new NewTopic(kafka.topic, Map.of(0, List.of(1, 2))));
                kafka.produceValues(0, createValues(0, 10));
                waitForRedirection(leader, properties, new TopicPartition(kafka.topic, 0));
                Source source = kafka.openSource();
                FakeWriter writer = new FakeWriter();
                FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);

                writer.assignSlices(source, List.of(slice));

                waitUntil(() -> slice.getNextOffset() == 10);
                assertThat(slice.getTexts()).isEqualTo(createValues(0, 10));
            }
        }
    }

    private static void waitForRedirection(
            KafkaBroker leader, Map<String, String> properties, TopicPartition partition) {
        try (FetchClient client = new FetchClient(
                new ClientProperties(properties).createConsumerConfig(leader.getBootstrapServers()), null)) {
            client.seek(partition, new OffsetAndMetadata(0), (records, topicId) -> {});
            pollUntil(client, () -> client.getBrokerId(partition) == 2);
        }
    }
}
