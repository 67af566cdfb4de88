package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compaction has removed the batch at offset 1 and later ones, and the topic's {@code cleanup.policy} has then become {@code delete}. */
class KafkaOffsetGapTest {
    private static KafkaBroker broker;

    private final KafkaFixture kafka =
            new KafkaFixture(broker, Map.of("bootstrap.servers", broker.getBootstrapServers()));
    private final KafkaAdmin admin = new KafkaAdmin(Map.of("bootstrap.servers", broker.getBootstrapServers()));
    private final FakeWriter writer = new FakeWriter();
    private int endOffset;

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws Exception {
        broker = KafkaBroker.start(
                directory,
                Map.of(
                        "log.cleaner.backoff.ms", "100",
                        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                        "allow.everyone.if.no.acl.found", "true"));
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    /** The records of {@code firstKeys} share a batch, and each later one has its own. Compaction removes those with the key {@code replaced}, but for the last. */
    private void createGaps(String... firstKeys) throws Exception {
        broker.createTopic(
                kafka.topic,
                1,
                Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "max.compaction.lag.ms", "1"));
        try (Producer<String, String> producer =
                kafka.openProducer(Map.of("enable.idempotence", false, "linger.ms", 60_000))) {
            for (String key : firstKeys) {
                var unused = producer.send(new ProducerRecord<>(
                        kafka.topic,
                        0,
                        key,
                        createValues(endOffset, ++endOffset).get(0)));
            }
        }
        try (Producer<String, String> producer = kafka.openProducer(Map.of("enable.idempotence", false))) {
            // The cleaner never compacts the active segment, so each attempt appends a record that rolls it.
            waitUntil(() -> {
                kafka.sendValues(producer, 0, "replaced", createValues(endOffset, ++endOffset));
                long keptCount = Stream.of(firstKeys)
                        .filter(key -> !key.equals("replaced"))
                        .count();
                return readPartition("").getRecords().get((int) keptCount).offset() > firstKeys.length;
            });
        }
        AlterConfigOp change = new AlterConfigOp(new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET);
        broker.getAdmin()
                .incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.TOPIC, kafka.topic), List.of(change)))
                .all()
                .get();
        waitUntil(() -> admin.fetchCleanupPolicy(kafka.topic).equals(Optional.of("delete")));
    }

    @AfterEach
    void closeClients() {
        kafka.close();
        admin.close(Duration.ZERO);
    }

    @Test
    void stopsAtTheGapUntilItMayBecomeABadRecord() throws Exception {
        createGaps("kept");

        assertThat(readPartition("").getTexts()).isEqualTo(createValues(0, 1));
        assertThat(writer.waitForFailure())
                .contains(
                        "lost offsets 1 to ",
                        "compacted under an earlier policy",
                        "source.on_lost_offsets: bad_record");
        writer.clearFailures();

        List<String> texts = readPartition(", 'on_lost_offsets': 'bad_record'").getTexts();

        assertThat(writer.getFailures()).isEmpty();
        assertThat(texts.get(1)).contains("lost offsets 1 to ");
        assertThat(texts.subList(2, texts.size()))
                .isNotEmpty()
                .isEqualTo(createValues(endOffset - texts.size() + 2, endOffset));
    }

    @Test
    void stopsAtTheGapWithoutPermissionToDescribeConfigs() throws Exception {
        createGaps("kept");
        AclBinding readOnly = new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, kafka.topic, PatternType.LITERAL),
                new AccessControlEntry("User:*", "*", AclOperation.READ, AclPermissionType.ALLOW));
        broker.getAdmin().createAcls(List.of(readOnly)).all().get();
        waitUntil(() -> admin.fetchCleanupPolicy(kafka.topic).isEmpty());

        assertThat(readPartition("").getTexts()).isEqualTo(createValues(0, 1));
        assertThat(writer.waitForFailure())
                .contains("lost offsets 1 to ", "DescribeConfigs", "source.on_lost_offsets: bad_record");
        writer.clearFailures();

        assertThat(readPartition(", 'on_lost_offsets': 'bad_record'").getTexts().get(1))
                .contains("lost offsets 1 to ");
        assertThat(writer.getFailures()).isEmpty();
    }

    @Test
    void passesGapsOfAFetchWithACompactedBatch() throws Exception {
        createGaps("a", "replaced", "b", "replaced", "c", "replaced", "d");

        FakeSliceWriter slice = readPartition("");

        assertThat(writer.getFailures()).isEmpty();
        assertThat(slice.getRecords())
                .map(record -> record.offset())
                .startsWith(0L, 2L)
                .contains(4L, 6L);
    }

    /** Reads from offset 0 until the end of the partition, or until the job stops. */
    private FakeSliceWriter readPartition(String sourceKeys) {
        try (Source source = kafka.openSource("parcels", KafkaFixture.parseOptions(kafka.topic, sourceKeys))) {
            FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
            writer.assignSlices(source, List.of(slice));
            waitUntil(() ->
                    slice.getNextOffset() == endOffset || !writer.getFailures().isEmpty());
            return slice;
        }
    }
}
