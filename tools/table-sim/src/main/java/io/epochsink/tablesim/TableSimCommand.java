package io.epochsink.tablesim;

import io.epochsink.tablesim.api.Latency;
import io.epochsink.tablesim.api.Settings;
import io.epochsink.tablesim.api.SizeLatency;
import io.epochsink.tablesim.api.StoreMode;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code table-sim} command. */
@Command(
        name = "table-sim",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = "Runs the simulated table service: an Iceberg REST catalog and an S3 endpoint, for tests only.")
public final class TableSimCommand implements Callable<Integer> {
    private static final String LATENCY_LABEL = "MEDIAN_MS,P99_MS";

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Holds the objects, the tables and the commit history.")
    @SuppressWarnings("NullAway.Init") // A required option.
    private Path dataDirectory;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "The address of the catalog, the S3 API and the control API. Port 0 selects a free port.")
    private String listenAddress = "127.0.0.1:7500";

    @Option(
            names = "--properties-file",
            paramLabel = "FILE",
            description = "Receives the catalog properties for clients once the service is ready.")
    private @Nullable Path propertiesFile;

    @Option(names = "--seed", description = "The seed of all latency draws.")
    private long seed = 1;

    @Option(
            names = "--mode",
            paramLabel = "independent|serialized",
            description = "Whether commit calls to one table overlap or queue.")
    private String mode = "independent";

    @Option(
            names = "--commit-latency",
            paramLabel = LATENCY_LABEL,
            description = "The lognormal latency of a commit call. One number is a fixed latency.")
    private String commitLatency = "300,2000";

    @Option(names = "--load-latency", paramLabel = LATENCY_LABEL, description = "The latency of a table load.")
    private String loadLatency = "20,120";

    @Option(names = "--get-latency", paramLabel = LATENCY_LABEL, description = "The latency of S3 reads.")
    private String getLatency = "20,100";

    @Option(
            names = "--put-latency",
            paramLabel = LATENCY_LABEL,
            description = "The latency of S3 uploads, deletes and listings.")
    private String putLatency = "30,200";

    @Option(
            names = "--transfer-ms-per-mb",
            paramLabel = "MS",
            description = "Added to a table load or an S3 request for each MB of its bodies.")
    private double transferMillisPerMegabyte = 12;

    @Option(
            names = "--commit-ms-per-mb",
            paramLabel = "MS",
            description = "Added to a commit call for each MB of table metadata.")
    private double commitMillisPerMegabyte = 40;

    @Option(
            names = "--ms-per-key",
            paramLabel = "MS",
            description = "Added to an S3 request for each key that it lists or deletes.")
    private double millisPerKey = 0.3;

    @Option(names = "--reject-multiple-snapshots", description = "Rejects a commit that adds more than one snapshot.")
    private boolean rejectMultipleSnapshots;

    @Option(
            names = "--shards",
            split = ",",
            paramLabel = "HOST:PORT",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "The addresses of all shards, in the same order for each. The first hosts the catalog.")
    private List<String> shardAddresses = new ArrayList<>();

    @Option(names = "--shard-index", description = "The index of this process in --shards.")
    private int shardIndex;

    // Gains durability across a power loss of the simulator's machine. Off because it adds the disk's latency to the
    // drawn one; turn it on for tests that cut the power. See journal/table-sim-store.md.
    @Option(
            names = "--fsync",
            description =
                    "Syncs each change to disk before acknowledging it. Needed to survive a power loss, but not kill -9.")
    private boolean fsync;

    @Option(
            names = "--external-store",
            paramLabel = "KEY=VALUE",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description =
                    "s3.endpoint, s3.access-key-id and s3.secret-access-key of a store that gets the metadata files too.")
    private Map<String, String> externalStore = new TreeMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TableSimCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        try (TableSim simulator = TableSim.start(createConfig())) {
            if (propertiesFile != null) {
                writeProperties(simulator.getCatalogProperties(), propertiesFile);
            }
            spec.commandLine().getOut().println("table-sim is listening on " + simulator.getUri());
            spec.commandLine().getOut().flush();
            // The store needs no shutdown step, so the process simply runs until it gets a signal.
            new CountDownLatch(1).await();
            return CommandLine.ExitCode.OK;
        } catch (IOException e) {
            spec.commandLine().getErr().println("table-sim: " + e);
            return CommandLine.ExitCode.SOFTWARE;
        }
    }

    private TableSimConfig createConfig() {
        try {
            URI address = parseAddress(listenAddress);
            Settings settings = new Settings(
                    seed,
                    parseMode(mode),
                    parseLatency(commitLatency),
                    parseLatency(loadLatency),
                    parseLatency(getLatency),
                    parseLatency(putLatency),
                    new SizeLatency(transferMillisPerMegabyte, commitMillisPerMegabyte, millisPerKey),
                    rejectMultipleSnapshots);
            return new TableSimConfig(
                    dataDirectory,
                    address.getHost(),
                    address.getPort(),
                    settings,
                    shardAddresses.stream().map(TableSimCommand::parseAddress).toList(),
                    shardIndex,
                    fsync,
                    externalStore);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    private static URI parseAddress(String text) {
        URI uri = URI.create("http://" + text);
        if (uri.getHost() == null || uri.getPort() < 0 || uri.getPort() > 65_535) {
            throw new IllegalArgumentException("Invalid address \"" + text + "\": expected HOST:PORT");
        }
        return uri;
    }

    private static StoreMode parseMode(String text) {
        return Stream.of(StoreMode.values())
                .filter(value -> value.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "Invalid mode \"" + text + "\": expected independent or serialized"));
    }

    private static Latency parseLatency(String text) {
        String[] values = text.split(",", 2);
        try {
            return new Latency(Double.parseDouble(values[0]), Double.parseDouble(values[values.length - 1]));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("Invalid latency \"" + text + "\": expected " + LATENCY_LABEL, e);
        }
    }

    /** The file appears atomically, so its existence signals readiness. */
    private static void writeProperties(Map<String, String> values, Path file) throws IOException {
        Properties properties = new Properties();
        properties.putAll(values);
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try (Writer writer = Files.newBufferedWriter(temporaryFile)) {
            properties.store(writer, null);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
