package io.epochsink.sources;

import io.epochsink.monitoring.MonitoringOptions;
import io.epochsink.monitoring.MonitoringServer;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.security.SecurityOptions;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.sources.options.Durations;
import io.epochsink.storage.CatalogOptions;
import io.epochsink.storage.PropertiesFiles;
import io.epochsink.writer.WriterClient;
import io.epochsink.writer.WriterClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Hosts writers until the process is terminated. */
@Command(
        name = "writer",
        sortOptions = false,
        showDefaultValues = true,
        description = "Runs writers of one or more jobs, each fed from the source that its job names.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
public final class WriterCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(WriterCommand.class);

    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "One or more coordinator nodes; the others are discovered.")
    private List<String> coordinators;

    @Option(
            names = "--id",
            required = true,
            paramLabel = "NAME",
            description = "Unique among the processes of a job, and the same after a restart. The writers' ids are"
                    + " NAME-0, NAME-1 and so on.")
    private String processName;

    @Option(
            names = "--job",
            required = true,
            paramLabel = "NAME=COUNT",
            description = "Runs COUNT writers of this job, which need not exist yet. Repeatable.")
    private Map<String, Integer> writerCountsByJob = new LinkedHashMap<>();

    @Option(names = "--data-directory", required = true, paramLabel = "DIRECTORY", description = "Holds the logs.")
    private Path dataDirectory;

    @Option(names = "--max-log-bytes", paramLabel = "BYTES", description = "The size limit of each writer's log.")
    private long maxLogBytes = WriterClientConfig.DEFAULT_MAX_LOG_BYTES;

    @Option(
            names = "--kafka-properties",
            paramLabel = "FILE",
            description = "A Java properties file of Kafka client properties, such as those for TLS and SASL.")
    private @Nullable Path kafkaPropertiesFile;

    @Option(
            names = "--source-threads",
            paramLabel = "COUNT",
            description = "The most threads that read each type of source. A Kafka job uses one of them.")
    private int sourceThreadCount = Math.max(1, Math.min(2, Runtime.getRuntime().availableProcessors() / 2));

    @Option(
            names = "--close-timeout",
            paramLabel = "DURATION",
            description = "How long to wait after SIGTERM for appended records to be saved. The writers' slices get no"
                    + " new records meanwhile; with 0s they move at once, and their next owners read them again.")
    private String closeTimeout = "0s";

    @Option(
            names = "--history-file",
            paramLabel = "FILE",
            description = "Appends what each writer is told to this file, as JSON lines. It grows without limit.")
    private @Nullable Path historyFile;

    @Mixin
    private CatalogOptions catalog;

    @Mixin
    private SecurityOptions security;

    @Mixin
    private MonitoringOptions monitoring;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Duration timeout = Durations.parseDuration(closeTimeout);
        TransportSecurity transportSecurity = security.load();
        WriterHost host = openHost(transportSecurity);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeHost(host, timeout), "shutdown"));
        writerCountsByJob.forEach((job, count) -> host.startWriters(job, processName, count));
        LOG.info("Writer process {} runs {}", processName, writerCountsByJob);
        Optional<String> httpAddress = monitoring.getListenAddress();
        try (MonitoringServer unused = httpAddress.isEmpty()
                ? null
                : MonitoringServer.start(httpAddress.get(), transportSecurity, new WriterMonitor(host.getWriters()))) {
            new CountDownLatch(1).await();
        }
        return 0;
    }

    private WriterHost openHost(TransportSecurity transportSecurity) throws IOException {
        writerCountsByJob.forEach((job, count) -> checkCount("--job " + job, count, Limits.MAX_WRITERS_PER_JOB));
        checkCount("--source-threads", sourceThreadCount, 256);
        WriterClientConfig config = WriterClientConfig.of(coordinators, dataDirectory, catalog.loadProperties())
                .withMaxLogBytes(maxLogBytes)
                .withSecurity(transportSecurity);
        Map<String, String> kafkaProperties = kafkaPropertiesFile == null
                ? Map.of()
                : PropertiesFiles.readProperties("--kafka-properties", kafkaPropertiesFile);
        SourceFactory factory = new SourceFactory(kafkaProperties, sourceThreadCount);
        WriterClient client = WriterClient.open(config);
        return new WriterHost(client, factory, historyFile == null ? null : HistoryFile.openFile(historyFile));
    }

    private static void checkCount(String option, int count, int max) {
        if (count < 1 || count > max) {
            throw new IllegalArgumentException(option + ": expected a count from 1 to " + max + ", found " + count);
        }
    }

    private static void closeHost(WriterHost host, Duration timeout) {
        try {
            host.close(timeout);
            LOG.info("Writer process stopped");
        } catch (IOException e) {
            LOG.error("Cannot close the history file", e);
        }
    }
}
