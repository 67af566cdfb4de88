package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.Metadata.LeaderAndEpoch;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One session with a real broker. The session's clock is constant, so it sends only the requests that have no delay. */
class BrokerSessionTest extends SingleBrokerTest {
    private final long nowNanos = System.nanoTime() + Duration.ofDays(1).toNanos();
    private final List<KafkaException> errors = new ArrayList<>();
    private final FetchClient client = new FetchClient(
            new ClientProperties(Map.of("max.partition.fetch.bytes", "1"))
                    .createConsumerConfig(broker.getBootstrapServers()),
            null);

    private BrokerSession session;
    private Node node;
    private Uuid topicId;
    private int responseCount;

    @BeforeEach
    void createSession() throws Exception {
        kafka.createTopic(3);
        TopicDescription topic = Objects.requireNonNull(broker.getAdmin()
                .describeTopics(List.of(kafka.topic))
                .allTopicNames()
                .get()
                .get(kafka.topic));
        node = topic.partitions().get(0).leader();
        topicId = topic.topicId();
        BrokerConnections connections = client.getConnections();
        session = new BrokerSession(client, connections, FetchSettings.fromConfig(connections.getConfig()), node);
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    /** A response has at most one batch above {@code max.partition.fetch.bytes}. */
    @Test
    void fetchesWithoutDelayWhileAResponseOmitsTheRecordsOfAnyPartition() throws Exception {
        List<FetchPosition> positions = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            kafka.produceValues(index, createValues(0, 1));
            positions.add(addPosition(index, 0, node));
        }

        for (int count = 1; count <= 3; count++) {
            waitForResponse();
            assertThat(positions).filteredOn(position -> position.offset == 1).hasSize(count);
            if (count < 3) {
                assertThat(session.sendDueRequest(nowNanos, false))
                        .as("delay after response %d", count)
                        .isEqualTo(Long.MAX_VALUE);
            }
        }
    }

    /** The redirection to a follower can expire while a fetch from that follower is in flight. */
    @ParameterizedTest(name = "the broker is the leader: {0}")
    @ValueSource(booleans = {false, true})
    void reportsAnOffsetOutOfRangeOnlyFromTheLeader(boolean isLeader) {
        addPosition(0, 10, isLeader ? node : new Node(node.id() + 1, node.host(), node.port()));

        waitForResponse();

        assertThat(errors).hasSize(isLeader ? 1 : 0).allMatch(OffsetOutOfRangeException.class::isInstance);
    }

    private FetchPosition addPosition(int partitionIndex, long offset, Node leader) {
        FetchPosition position = new FetchPosition(
                new TopicPartition(kafka.topic, partitionIndex),
                new OffsetAndMetadata(offset),
                new FetchPosition.Listener() {
                    @Override
                    public void onRecords(PartitionRecords records, Uuid fetchedTopicId) {
                        assertThat(Stream.generate(records::readRecord).takeWhile(Objects::nonNull))
                                .hasSize(1);
                    }

                    @Override
                    public void onError(KafkaException error, Uuid fetchedTopicId) {
                        errors.add(error);
                    }
                });
        position.updateLeader(new LeaderAndEpoch(Optional.of(leader), Optional.empty()), topicId);
        session.addPosition(position, node);
        return position;
    }

    private void waitForResponse() {
        int previousCount = responseCount;
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (responseCount == previousCount) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left for a response")
                    .isPositive();
            session.sendDueRequest(nowNanos, false);
            client.getConnections().pollResponses(20, response -> {
                responseCount++;
                session.handleResponse(response, 0);
            });
        }
    }
}
