package io.epochsink.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.kafkabroker.KafkaBroker;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of new mappings against a broker that requires SASL. */
class KafkaSampleTest {
    private static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final int PARTITION_COUNT = 60;
    private static KafkaBroker broker;

    private final StringWriter output = new StringWriter();
    private String password = "right-password";
    private String otherSourceKeys = "";

    @TempDir
    Path directory;

    /** One record of each codec has a key with the codec's name. */
    @BeforeAll
    static void startBroker(@TempDir Path brokerDirectory) throws Exception {
        broker = KafkaBroker.start(
                brokerDirectory,
                Map.of(
                        "listener.security.protocol.map",
                        "PLAINTEXT:PLAINTEXT,SECURE:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
                        "sasl.enabled.mechanisms",
                        "PLAIN",
                        "listener.name.secure.plain.sasl.jaas.config",
                        LOGIN_MODULE + "user_sink=\"right-password\";"));
        broker.createTopic("scans", PARTITION_COUNT, Map.of());
        for (String codec : CODECS) {
            try (var producer = new KafkaProducer<>(
                    Map.of("bootstrap.servers", broker.getBootstrapServers(), "compression.type", codec),
                    new StringSerializer(),
                    new StringSerializer())) {
                for (int index = 0; index < 2_000; index++) {
                    var unused = producer.send(new ProducerRecord<>(
                            "scans", index % (PARTITION_COUNT - 1), "{\"id\": 1}", index % 7 == 0 ? null : "{}"));
                }
                producer.send(new ProducerRecord<>("scans", CODECS.indexOf(codec), null, "{\"" + codec + "\": 1}"))
                        .get();
            }
        }
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @Test
    void rareKeyOfEachCodecIsFound() throws IOException {
        checkMappings("a: value.none, b: value.gzip, c: value.snappy, d: value.lz4, e: value.zstd, f: key.id");

        assertThat(output.toString()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"value.cnets", "key.cnets", "header.cnets"})
    void pathThatNoRecordHasIsRefused(String path) {
        assertThatThrownBy(() -> checkMappings("a: " + path)).hasMessageContaining("sampled records has cnets");
    }

    @Test
    void schemaFileDoesNotExemptAKey() throws IOException {
        Files.writeString(directory.resolve("scan.json"), "{\"type\": \"object\"}");
        otherSourceKeys = "schema_file: scan.json,";

        assertThatThrownBy(() -> checkMappings("a: key.cnets")).hasMessageContaining("they have [\"id\"]");
    }

    @Test
    void registryDoesNotExemptAKeyOrValueWithoutASchema() throws IOException {
        try (FakeRegistry registry = new FakeRegistry(false)) {
            otherSourceKeys = "schema_registry_url: '%s',".formatted(registry.getUrl());

            assertThatThrownBy(() -> checkMappings("a: key.cnets")).hasMessageContaining("they have [\"id\"]");
            assertThatThrownBy(() -> checkMappings("a: value.cnets")).hasMessageContaining("sampled records has cnets");
        }
    }

    @Test
    void wrongPasswordIsReportedWithoutARefusal() throws IOException {
        password = "wrong-password";
        checkMappings("a: value.cnets");

        assertThat(output.toString()).contains("were not compared").doesNotContain(password);
    }

    private void checkMappings(String mappings) throws IOException {
        Path file = Files.writeString(
                directory.resolve("job.yaml"),
                "{name: a, table: test.a, writers: 1, source: {type: kafka, topic: scans, %s mapping: {%s}}}"
                        .formatted(otherSourceKeys, mappings));
        Map<String, String> writerProperties = new HashMap<>(Map.of(
                "group.id", "writers",
                "group.instance.id", "writer-1",
                "fetch.min.bytes", "1000000",
                "fetch.max.wait.ms", "10000",
                "security.protocol", "SASL_PLAINTEXT",
                "sasl.mechanism", "PLAIN"));
        writerProperties.put("bootstrap.servers", broker.getSecureBootstrapServers());
        writerProperties.put("sasl.jaas.config", LOGIN_MODULE + "username=\"sink\" password=\"" + password + "\";");
        NewMappingCheck.checkMappings(
                JobFile.read(file), Optional::empty, () -> false, writerProperties, new PrintWriter(output));
    }
}
