package io.epochsink.interop;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.kafkabroker.EventProducer;
import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.sources.events.EventModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the release archive as a new user would, with nothing but a JDK. */
class PackageIT {
    private static final int PARTITION_COUNT = 8;

    @TempDir
    Path directory;

    private PackagedCluster cluster;

    @BeforeEach
    void unpackArchive() throws Exception {
        cluster = new PackagedCluster(directory);
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.stop();
    }

    @Test
    void containsTheFilesThatItsReadmeLinks() throws Exception {
        Path home = cluster.getHome();
        assertThat(Pattern.compile("]\\(([\\w./-]+)[#)]")
                        .matcher(Files.readString(home.resolve("README.md")))
                        .results()
                        .map(link -> home.resolve(link.group(1))))
                .isNotEmpty()
                .allSatisfy(file -> assertThat(file).exists());
    }

    @Test
    void runsTheExampleAndResumesAfterARestart() throws Exception {
        cluster.start("examples/parcels/job.yaml");
        assertCounts(cluster.waitForSavedRecords("parcels", 7), 6, 1);

        cluster.stop();
        Files.writeString(
                cluster.getHome().resolve("examples/parcels/events/leeds.jsonl"), "{\"event_id\": \"5\"}\n", APPEND);
        cluster.start("examples/parcels/job.yaml");
        assertCounts(cluster.waitForSavedRecords("parcels", 8), 7, 1);
    }

    @Test
    void savesEachKafkaRecordOnceThroughAWriterKill() throws Exception {
        try (KafkaBroker broker = KafkaBroker.start(directory.resolve("kafka"), Map.of())) {
            broker.createTopic("parcels", PARTITION_COUNT, Map.of());
            cluster.start(writeKafkaJob(broker, "fail").toString());
            EventModel model = createModel();
            FutureTask<Long> production =
                    new FutureTask<>(() -> EventProducer.produceEvents(broker.getBootstrapServers(), "parcels", model));
            new Thread(production, "producer").start();

            cluster.waitForSavedRecords("parcels", 1);
            cluster.killProcess("w0");
            long eventCount = production.get();

            long badRecordCount = IntStream.range(0, PARTITION_COUNT)
                    .mapToLong(slice -> LongStream.range(0, model.countDueEvents(slice, EventModel.NEVER))
                            .filter(offset -> model.isBadRecord(slice, offset))
                            .count())
                    .sum();
            await().atMost(Duration.ofMinutes(3)).until(() -> sumGroupOffsets(broker) == eventCount);
            assertCounts(
                    cluster.waitForSavedRecords("parcels", eventCount), eventCount - badRecordCount, badRecordCount);
        }
    }

    @Test
    void continuesAfterLostKafkaOffsetsWithoutDuplicates() throws Exception {
        try (KafkaBroker broker = KafkaBroker.start(directory.resolve("kafka"), Map.of())) {
            broker.createTopic("parcels", PARTITION_COUNT, Map.of());
            produceRecords(broker, 0, 10);
            produceRecords(broker, 1, 10);
            cluster.start(writeKafkaJob(broker, "fail").toString());
            cluster.waitForSavedRecords("parcels", 20);
            cluster.runJobCommand("pause", "parcels");
            cluster.stop();
            produceRecords(broker, 0, 30);
            broker.getAdmin()
                    .deleteRecords(Map.of(new TopicPartition("parcels", 0), RecordsToDelete.beforeOffset(25)))
                    .all()
                    .get();
            cluster.runLauncher("cluster", "up", "--dir", "run");
            cluster.runJobCommand("resume", "parcels");
            assertThat(cluster.waitForFailure("parcels")).contains("lost offsets 10 to 24", "on_lost_offsets");

            cluster.runJobCommand("delete", "parcels");
            cluster.runJobCommand("submit", writeKafkaJob(broker, "bad_record").toString());

            assertCounts(cluster.waitForSavedRecords("parcels", 36), 35, 1);
        }
    }

    private static void produceRecords(KafkaBroker broker, int partition, int recordCount) throws Exception {
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker.getBootstrapServers()),
                new StringSerializer(),
                new StringSerializer())) {
            for (int index = 0; index < recordCount; index++) {
                producer.send(new ProducerRecord<>("parcels", partition, null, "{}"))
                        .get();
            }
        }
    }

    private Path writeKafkaJob(KafkaBroker broker, String lostOffsetPolicy) throws Exception {
        String columns = EventModel.COLUMNS.stream()
                .map(column -> column.getName() + ": " + column.getType())
                .collect(Collectors.joining(", "));
        return Files.writeString(
                directory.resolve("job.yaml"), """
                name: parcels
                table: analytics.events
                columns: {%s}
                writers: 4
                source: {type: kafka, topic: parcels, bootstrap_servers: "%s", on_lost_offsets: %s}
                """.formatted(columns, broker.getBootstrapServers(), lostOffsetPolicy));
    }

    private static EventModel createModel() {
        String options = """
                {"slices": %d, "events_per_second": 2000, "duration": "10s", "start_time": "%s",
                 "bad_record_fraction": 0.01}""".formatted(PARTITION_COUNT, Instant.now());
        return EventModel.fromSpec(JobSpec.newBuilder()
                .setName("parcels")
                .setSource(SourceSpec.newBuilder().setType("generator").setOptionsJson(options))
                .build());
    }

    private static long sumGroupOffsets(KafkaBroker broker) throws Exception {
        return broker
                .getAdmin()
                .listConsumerGroupOffsets("epochsink-parcels")
                .partitionsToOffsetAndMetadata()
                .get()
                .values()
                .stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    private static void assertCounts(JsonNode status, long expectedRowCount, long expectedDeadLetterCount) {
        assertThat(status.get("saved_row_count").asLong()).isEqualTo(expectedRowCount);
        assertThat(status.get("dead_letter_count").asLong()).isEqualTo(expectedDeadLetterCount);
    }
}
