package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.epochsink.kafkabroker.KafkaBroker;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start offset is stored without a hash only if the record before it can never be read. */
class StartFingerprintsTest {
    private static final int PARTITION_COUNT = 8;
    private static KafkaBroker broker;

    private final Map<String, String> properties = Map.of("bootstrap.servers", broker.getBootstrapServers());
    private final KafkaFixture kafka = new KafkaFixture(broker, properties);
    private final KafkaCluster cluster = new KafkaCluster(
            broker.getBootstrapServers(), new ClientProperties(Map.of()), 1, new ConsumerMemory(32 << 20, 1));

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws Exception {
        broker = KafkaBroker.start(
                directory,
                Map.of(
                        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                        "broker.session.timeout.ms", "3000",
                        "broker.heartbeat.interval.ms", "300",
                        "allow.everyone.if.no.acl.found", "true"));
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @AfterEach
    void closeClients() {
        kafka.close();
        cluster.close();
    }

    @Test
    void hashesBatchesThatExceedTheFetchLimit() throws Exception {
        kafka.createTopic(PARTITION_COUNT);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            kafka.produceValues(partition, List.of("x".repeat(partition % 2 == 0 ? 100_000 : 30)));
        }

        assertThat(readFingerprints().values()).hasSize(PARTITION_COUNT).noneMatch(KafkaFingerprints::isUpperBound);
    }

    @Test
    void corruptBatchCostsOnlyItsOwnPartitionItsHash() throws Exception {
        produceOneRecordToEachPartition();
        for (int partition = 0; partition < PARTITION_COUNT; partition += 2) {
            Path segment = broker.getLogDirectory(new TopicPartition(kafka.topic, partition))
                    .resolve("%020d.log".formatted(0));
            try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.wrap(new byte[] {'?', '?'}), file.size() - 3);
            }
        }

        assertThat(readFingerprints())
                .hasSize(PARTITION_COUNT)
                .allSatisfy((partition, fingerprint) -> assertThat(KafkaFingerprints.isUpperBound(fingerprint))
                        .isEqualTo(partition.partition() % 2 == 0));
    }

    @Test
    void refusedFetchGivesNoFingerprint() throws Exception {
        produceOneRecordToEachPartition();
        AclBinding describeOnly = new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, kafka.topic, PatternType.LITERAL),
                new AccessControlEntry("User:*", "*", AclOperation.DESCRIBE, AclPermissionType.ALLOW));
        broker.getAdmin().createAcls(List.of(describeOnly)).all().get();
        waitUntil(() -> cluster.getAdmin().fetchCleanupPolicy(kafka.topic).isEmpty());

        assertThatThrownBy(this::readFingerprints).hasMessageContaining("Not authorized");
    }

    @Test
    void missingLastBatchNamesThePermissionThatExcusesIt() throws Exception {
        broker.createTopic(kafka.topic, 1, Map.of("cleanup.policy", "compact"));
        kafka.produceValues(0, createValues(0, 1));
        TopicPartition partition = new TopicPartition(kafka.topic, 0);
        broker.kill();
        Files.createFile(broker.getLogDirectory(partition).resolve("%020d.log".formatted(2)));
        broker.restart();
        broker.getAdmin()
                .createAcls(List.of(new AclBinding(
                        new ResourcePattern(ResourceType.TOPIC, kafka.topic, PatternType.LITERAL),
                        new AccessControlEntry("User:*", "*", AclOperation.READ, AclPermissionType.ALLOW))))
                .all()
                .get();
        waitUntil(() -> cluster.getAdmin().fetchCleanupPolicy(kafka.topic).isEmpty());

        assertThatThrownBy(() -> StartFingerprints.readFingerprints(cluster, Map.of(partition, 2L)))
                .hasMessageContaining("grant the writer DescribeConfigs on topic " + kafka.topic);
    }

    private void produceOneRecordToEachPartition() throws Exception {
        kafka.createTopic(PARTITION_COUNT);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            kafka.produceValues(partition, createValues(0, 1));
        }
    }

    private Map<TopicPartition, Long> readFingerprints() {
        List<TopicPartition> partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(kafka.topic, index))
                .toList();
        return StartFingerprints.readFingerprints(cluster, Maps.toMap(partitions, partition -> 1L));
    }
}
