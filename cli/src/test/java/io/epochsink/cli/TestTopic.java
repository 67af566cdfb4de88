package io.epochsink.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.KafkaBroker;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka topic whose records are added to a {@link RowModel}. */
final class TestTopic implements AutoCloseable {
    static final int PARTITION_COUNT = 2;

    final String name;
    private final KafkaBroker broker;
    private final RowModel model;
    private final long[] endOffsets = new long[PARTITION_COUNT];
    private Producer<String, String> producer;

    TestTopic(String name, KafkaBroker broker, RowModel model) throws Exception {
        this.name = name;
        this.broker = broker;
        this.model = model;
        producer = createTopic();
    }

    /** Returns the record's id. */
    int sendRecord(int partition, int columnIndex) throws Exception {
        long offset = endOffsets[partition]++;
        String json = model.addRecord(name + "-" + partition, offset, columnIndex);
        assertThat(producer.send(new ProducerRecord<>(name, partition, null, json))
                        .get()
                        .offset())
                .isEqualTo(offset);
        return model.getRecordCount() - 1;
    }

    /** Returns the value of {@code start_from} that skips the records so far. */
    String formatEndOffsets() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> name + "-" + partition + ": " + endOffsets[partition])
                .collect(Collectors.joining(", ", "{offsets: {", "}}"));
    }

    void recreateTopic() throws Exception {
        producer.close();
        broker.getAdmin().deleteTopics(List.of(name)).all().get();
        EmbeddedCluster.waitUntilEmpty(
                "deleted topics that the broker lists",
                () -> broker.getAdmin().listTopics().names().get().stream()
                        .filter(name::equals)
                        .toList());
        Arrays.fill(endOffsets, 0);
        producer = createTopic();
    }

    @Override
    public void close() {
        producer.close();
    }

    private Producer<String, String> createTopic() throws Exception {
        broker.createTopic(name, PARTITION_COUNT, Map.of());
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.getBootstrapServers(), "linger.ms", "0"),
                new StringSerializer(),
                new StringSerializer());
    }
}
