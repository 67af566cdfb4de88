package io.epochsink.sources.kafka;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The source against a real broker, with the test in the coordinator's role. */
abstract class SingleBrokerTest {
    static KafkaBroker broker;

    final KafkaFixture kafka = new KafkaFixture(
            broker,
            // The source must override these three.
            Map.of(
                    "bootstrap.servers",
                    broker.getBootstrapServers(),
                    "isolation.level",
                    "read_uncommitted",
                    "check.crcs",
                    "false",
                    "auto.offset.reset",
                    "latest"));
    final FakeWriter writer = new FakeWriter();

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws Exception {
        broker = KafkaBroker.start(
                directory,
                Map.of(
                        "log.cleaner.backoff.ms",
                        "100",
                        "broker.session.timeout.ms",
                        "3000",
                        "broker.heartbeat.interval.ms",
                        "300"));
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @AfterEach
    void closeSources() {
        kafka.close();
    }

    List<FakeSliceWriter> readTopic(Source source, int partitionCount) {
        List<FakeSliceWriter> slices = writer.discoverSlices(source, partitionCount);
        writer.assignSlices(source, slices);
        return slices;
    }

    void waitForValues(FakeSliceWriter slice, List<String> expectedValues) {
        waitUntil(() -> slice.getRecords().size() >= expectedValues.size()
                || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();
        assertThat(slice.getTexts()).isEqualTo(expectedValues);
    }
}
