package io.epochsink.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordRestorerTest extends SingleBrokerTest {
    /** The records exceed what one fetch retains. */
    @ParameterizedTest
    @ValueSource(strings = {"none", "lz4"})
    void restoresTheKeyOfEachRecordThatKafkaStillHas(String codec) throws Exception {
        kafka.createTopic(2);
        try (Producer<String, String> producer =
                kafka.openProducer(Map.of("compression.type", codec, "batch.size", 500_000))) {
            for (int offset = 0; offset < 300; offset++) {
                for (int partition = 0; partition < 2; partition++) {
                    var unused = producer.send(new ProducerRecord<>(
                            kafka.topic, partition, partition + ":" + offset, createValue(offset)));
                }
            }
        }
        kafka.deleteRecordsBefore(5);

        try (RecordRestorer restorer = new RecordRestorer(
                KafkaFixture.parseOptions(kafka.topic, ", 'mapping': {'id': 'key'}"),
                Map.of("bootstrap.servers", broker.getBootstrapServers()))) {
            assertThat(restoreKey(restorer, 0, 4, createValue(4))).isEmpty();
            for (int offset = 5; offset < 300; offset++) {
                assertThat(restoreKey(restorer, 0, offset, createValue(offset))).contains("0:" + offset);
            }
            for (int offset : List.of(299, 0, 150)) {
                assertThat(restoreKey(restorer, 1, offset, createValue(offset))).contains("1:" + offset);
            }
            assertThat(restoreKey(restorer, 1, 151, createValue(152))).isEmpty();
        }
    }

    private Optional<String> restoreKey(RecordRestorer restorer, int partition, long offset, String value) {
        return restorer.restoreRecord(kafka.topic + "-" + partition, offset, ByteBuffer.wrap(value.getBytes(UTF_8)))
                .map(record -> UTF_8.decode(record.key().duplicate()).toString());
    }

    private static String createValue(int offset) {
        return "x".repeat(10_000) + offset;
    }
}
