package io.epochsink.sources.kafka;

import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/** One test's topic, and the sources that read it. */
final class KafkaFixture implements AutoCloseable {
    final String topic = "parcels-" + UUID.randomUUID();
    private final KafkaBroker broker;
    private final List<Source> sources = new ArrayList<>();
    private final KafkaClusters clusters;

    KafkaFixture(KafkaBroker broker, Map<String, String> clientProperties) {
        this.broker = broker;
        this.clusters = new KafkaClusters(clientProperties, 1);
    }

    static List<String> createValues(int startId, int endId) {
        return IntStream.range(startId, endId)
                .mapToObj(id -> "{\"id\":" + id + "}")
                .toList();
    }

    void createTopic(int partitionCount) throws IOException, InterruptedException {
        broker.createTopic(topic, partitionCount, Map.of());
    }

    Source openSource() {
        return openSource("parcels", false, false);
    }

    Source openSource(String jobName, boolean startsAtLatest, boolean skipsTombstones) {
        Source source = clusters.openSource(
                jobName, new KafkaOptions(topic, Optional.empty(), Optional.empty(), startsAtLatest, skipsTombstones));
        sources.add(source);
        return source;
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

    @Override
    public void close() {
        sources.forEach(Source::close);
        clusters.close();
    }
}
