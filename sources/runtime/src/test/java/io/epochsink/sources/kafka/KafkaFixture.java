package io.epochsink.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.SavedEpoch;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** One test's topic, and the sources that read it. */
final class KafkaFixture implements AutoCloseable {
    final String topic = "parcels-" + UUID.randomUUID();
    private final KafkaBroker broker;
    private final List<Source> sources = new ArrayList<>();
    private final KafkaClusters clusters;

    KafkaFixture(KafkaBroker broker, Map<String, String> clientProperties) {
        this.broker = broker;
        this.clusters = new KafkaClusters(clientProperties, 1, 32 << 20, new RecordFormats(clientProperties));
    }

    /** {@code otherKeys} is JSON with single quotes, and starts with a comma. */
    static KafkaOptions parseOptions(String topic, String otherKeys) {
        String json = ("{'topics': ['" + topic + "']" + otherKeys + "}").replace('\'', '"');
        return (KafkaOptions) SourceSpecs.parseOptions(
                SourceSpec.newBuilder().setType("kafka").setOptionsJson(json).build());
    }

    static List<String> createValues(int startId, int endId) {
        return IntStream.range(startId, endId)
                .mapToObj(id -> "{\"id\":" + id + "}")
                .toList();
    }

    static void pollUntil(FetchClient client, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left to poll")
                    .isPositive();
            client.pollOrThrow(Duration.ofMillis(20));
        }
    }

    void createTopic(int partitionCount) throws IOException, InterruptedException {
        broker.createTopic(topic, partitionCount, Map.of());
    }

    Source openSource() {
        return openSource("parcels", false, false);
    }

    Source openSource(String jobName, boolean startsAtLatest, boolean skipsTombstones) {
        return openSource(
                jobName,
                parseOptions(
                        topic,
                        (startsAtLatest ? ", 'start_from': 'latest'" : "")
                                + (skipsTombstones ? ", 'on_tombstone': 'skip'" : "")));
    }

    Source openSource(String jobName, KafkaOptions options) {
        Source source = clusters.openSource(jobName, "uuid-of-" + jobName, options);
        sources.add(source);
        return source;
    }

    /** Reports {@code offset} of partition 0 as saved, and returns the consumer group's entry once it has that offset. */
    OffsetAndMetadata saveOffset(Source source, String jobName, long offset) {
        SliceRange range = SliceRange.newBuilder()
                .setEndOffset(offset)
                .setEndFingerprint(KafkaFingerprints.encodeEpoch(Optional.of(0)))
                .build();
        source.onSaved(new SavedEpoch(RoundId.getDefaultInstance(), 1, List.of(range), Instant.EPOCH));
        return await().atMost(Duration.ofMinutes(2))
                .until(
                        () -> broker.getAdmin()
                                .listConsumerGroupOffsets("epochsink-" + jobName)
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .get(new TopicPartition(topic, 0)),
                        mirrored -> mirrored != null && mirrored.offset() == offset);
    }

    Producer<String, String> openProducer(Map<String, Object> settings) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put("bootstrap.servers", broker.getBootstrapServers());
        config.put("max.in.flight.requests.per.connection", 1);
        return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    }

    void produceValues(int partition, List<String> values) throws ExecutionException, InterruptedException {
        try (Producer<String, String> producer = openProducer(Map.of("compression.type", "zstd"))) {
            sendValues(producer, partition, "key", values);
        }
    }

    void sendValues(Producer<String, String> producer, int partition, String key, List<String> values)
            throws ExecutionException, InterruptedException {
        List<Future<RecordMetadata>> results = values.stream()
                .map(value -> producer.send(new ProducerRecord<>(topic, partition, key, value)))
                .toList();
        for (Future<RecordMetadata> result : results) {
            result.get();
        }
    }

    void deleteRecordsBefore(long offset) throws ExecutionException, InterruptedException {
        broker.getAdmin()
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
                .all()
                .get();
    }

    @Override
    public void close() {
        sources.forEach(Source::close);
        clusters.close();
    }
}
