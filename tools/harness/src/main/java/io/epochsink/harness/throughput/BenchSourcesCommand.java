package io.epochsink.harness.throughput;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.kafkabroker.BrokerCertificate;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.kafkabroker.KafkaBroker;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the throughput per core of each source type and record size. */
@Command(
        showDefaultValues = true,
        description = {
            "Saves a backlog through one writer process, and prints the events saved per CPU second of that process:"
                    + " reading, logging, parsing, Parquet encoding and uploading.",
            "The generator appends typed rows through the writer library; jsonl and kafka carry the same events as JSON.",
            "avro and protobuf carry them through Kafka and a schema registry; their sizes are still those of the JSON."
        })
public final class BenchSourcesCommand implements Callable<Integer> {
    private static final int SAMPLE_EVENT_COUNT = 50_000;

    enum SourceType {
        GENERATOR,
        JSONL,
        KAFKA,
        AVRO,
        PROTOBUF
    }

    @Option(names = "--sources", split = ",", paramLabel = "TYPE", description = "The source types to measure.")
    private List<SourceType> sourceTypes = List.of(SourceType.values());

    @Option(
            names = "--record-bytes",
            split = ",",
            paramLabel = "N",
            description = "Median record sizes, as JSON without extra columns.")
    private List<Integer> recordSizes = List.of(264, 16_384);

    @Option(names = "--backlog-mib", paramLabel = "N", description = "The size of each backlog.")
    private int backlogMib = 2_048;

    @Option(
            names = "--tail-factor",
            paramLabel = "N",
            description = "The payload column's length at p99, as a multiple of its median.")
    private int tailFactor = 1;

    @Option(
            names = "--extra-columns",
            paramLabel = "N",
            description = "Columns of mixed types besides the generator's ten. The generator source leaves them null.")
    private int extraColumnCount;

    @Option(names = "--kafka-tls", description = "The writer reads from Kafka over TLS.")
    private boolean usesKafkaTls;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Preconditions.checkArgument(
                backlogMib > 0 && recordSizes.stream().allMatch(size -> size >= 240 && size <= 1 << 20),
                "--backlog-mib must be positive and --record-bytes from 240 to 1048576; found %s and %s",
                backlogMib,
                recordSizes);
        System.out.println("source     record_bytes     events  events_per_cpu_s  mb_per_cpu_s  events_per_s");
        for (SourceType type : sourceTypes) {
            for (int recordBytes : recordSizes) {
                measureSource(type, recordBytes);
            }
        }
        return 0;
    }

    /** A run that fails keeps its directory, which holds the logs. */
    private void measureSource(SourceType type, int recordBytes) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("epochsink-sources").toRealPath();
        ExtraColumns extraColumns = new ExtraColumns(extraColumnCount);
        double meanBytes =
                new Backlog(recordBytes, tailFactor, extraColumns, SAMPLE_EVENT_COUNT).computeMeanRecordBytes();
        Backlog backlog =
                new Backlog(recordBytes, tailFactor, extraColumns, (long) (backlogMib / meanBytes * (1 << 20)));
        long eventCount = backlog.countEvents();
        boolean usesKafka = type != SourceType.GENERATOR && type != SourceType.JSONL;
        BrokerCertificate certificate =
                usesKafka && usesKafkaTls ? BrokerCertificate.createCertificate(directory) : null;
        Map<String, String> brokerSettings = certificate == null ? Map.of() : certificate.getBrokerSettings("SSL");
        try (KafkaBroker broker = usesKafka ? KafkaBroker.start(directory.resolve("kafka"), brokerSettings) : null;
                FakeRegistry registry = new FakeRegistry(false)) {
            ObjectNode section = switch (type) {
                case GENERATOR -> backlog.getGeneratorSection();
                case JSONL -> backlog.writeFiles(directory.resolve("events"));
                case KAFKA -> backlog.writeTopic(Objects.requireNonNull(broker));
                case AVRO ->
                    backlog.writeTopic(
                            Objects.requireNonNull(broker),
                            registry,
                            "AVRO",
                            BinaryEvents.AVRO_SCHEMA,
                            BinaryEvents::encodeAvro);
                case PROTOBUF ->
                    backlog.writeTopic(
                            Objects.requireNonNull(broker),
                            registry,
                            "PROTOBUF",
                            BinaryEvents.PROTOBUF_SCHEMA,
                            BinaryEvents::encodeProtobuf);
            };
            List<String> writerArguments = List.of();
            if (certificate != null) {
                section.put("bootstrap_servers", Objects.requireNonNull(broker).getSecureBootstrapServers());
                writerArguments = List.of("--kafka-properties=" + writeTlsProperties(directory, certificate));
            }
            BacklogRun.Result result =
                    BacklogRun.saveBacklog(directory, section, extraColumns, eventCount, writerArguments);
            double eventsPerCpuSecond =
                    1e9 * eventCount / result.writerCpuTime().toNanos();
            System.out.printf(
                    Locale.ROOT,
                    "%-10s %12d %10d %17.0f %13.1f %13.0f%n",
                    type.name().toLowerCase(Locale.ROOT),
                    Math.round(meanBytes),
                    eventCount,
                    eventsPerCpuSecond,
                    eventsPerCpuSecond * meanBytes / 1e6,
                    1e9 * eventCount / result.elapsedTime().toNanos());
        }
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static Path writeTlsProperties(Path directory, BrokerCertificate certificate) throws IOException {
        Path file = directory.resolve("kafka.properties");
        Properties properties = new Properties();
        properties.putAll(certificate.getClientSettings("SSL"));
        try (Writer output = Files.newBufferedWriter(file)) {
            properties.store(output, null);
        }
        return file;
    }
}
