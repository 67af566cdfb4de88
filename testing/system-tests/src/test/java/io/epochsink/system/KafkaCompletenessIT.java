package io.epochsink.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.kafkabroker.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dry runs, an oversized record and the saved-through time, with a broker and a cluster of real processes. */
class KafkaCompletenessIT {
    private static final int OVERSIZED_BYTES = 20_000_000;

    @TempDir
    Path directory;

    @Test
    void dryRunFindsWhatIsMissingAndTheSavedThroughTimePassesAnOversizedRecord() throws Exception {
        try (KafkaBroker broker = KafkaBroker.start(directory.resolve("kafka"), Map.of());
                Producer<byte[], byte[]> producer = new KafkaProducer<>(
                        Map.of(
                                "bootstrap.servers",
                                broker.getBootstrapServers(),
                                "compression.type",
                                "zstd",
                                "max.request.size",
                                2 * OVERSIZED_BYTES,
                                "buffer.memory",
                                2 * OVERSIZED_BYTES),
                        new ByteArraySerializer(),
                        new ByteArraySerializer());
                TestCluster cluster = new TestCluster(directory)) {
            broker.createTopic("scans", 1, Map.of());
            cluster.startCluster(List.of("--job=" + writeJob(broker, "scans", "scans", "columns: {id: long}")));

            writeJob(broker, "scans", "scans, typo", "");
            assertThatThrownBy(() -> cluster.dryRunJob("update", "scans"))
                    .hasMessageContaining("topic typo does not exist");
            broker.createTopic("returns", 1, Map.of());
            writeJob(broker, "returns", "returns", "columns: {id: long}, pool: typo");
            assertThatThrownBy(() -> cluster.dryRunJob("submit", "returns"))
                    .hasMessageContaining("pool typo has no process");
            writeJob(broker, "returns", "returns", "");
            assertThatThrownBy(() -> cluster.dryRunJob("submit", "returns")).hasMessageContaining("has no columns");

            producer.send(new ProducerRecord<>("scans", new byte[OVERSIZED_BYTES]))
                    .get();
            producer.send(new ProducerRecord<>("scans", "{\"id\": 1}".getBytes(UTF_8)))
                    .get();
            long sentUnixMillis = System.currentTimeMillis();
            JsonNode status = await().atMost(TestCluster.TIMEOUT)
                    .until(
                            () -> cluster.getJobStatus("scans"),
                            job -> job.get("saved_through_unix_ms").asLong() > sentUnixMillis);
            assertThat(status.get("saved_row_count").asLong()).isEqualTo(1);
            assertThat(status.get("dead_letter_count").asLong()).isEqualTo(1);
        }
    }

    private Path writeJob(KafkaBroker broker, String name, String topics, String otherKeys) throws IOException {
        return Files.writeString(
                directory.resolve(name + ".yaml"),
                "{name: %s, table: test.%s, writers: 1, source: {type: kafka, topics: [%s], bootstrap_servers: '%s'}, %s}"
                        .formatted(name, name, topics, broker.getBootstrapServers(), otherKeys));
    }
}
