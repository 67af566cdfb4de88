package io.epochsink.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.admin.AdminClient;
import io.epochsink.coordinator.server.EmbeddedCoordinator;
import io.epochsink.ports.PortAllocator;
import io.epochsink.protocol.security.SecurityOptions;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.sources.EmbeddedWriters;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.tablesim.TableSim;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.TableSimClient.FaultHandle;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.rest.RESTCatalog;
import org.jspecify.annotations.Nullable;

/** A simulated table service, one coordinator, a writer for each job, and the {@code epochsink} command, all in this JVM. */
final class EmbeddedCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("timeoutSeconds", 90));
    static final String HELD_ACCESS_KEY = "held-access-key";

    record CommandResult(int exitCode, String output) {}

    /** Stands for other clients. */
    final RESTCatalog catalog = new RESTCatalog();

    private final Path directory;
    private final Consumer<String> trace;
    private final PortAllocator ports;
    private final TableSim service;
    private final Map<String, String> properties;
    private final Set<String> writerJobs = new LinkedHashSet<>();
    private @Nullable EmbeddedCoordinator coordinator;
    private @Nullable EmbeddedWriters writers;
    private @Nullable AdminClient admin;

    EmbeddedCluster(Path directory, Consumer<String> trace) throws IOException {
        this.directory = directory;
        this.trace = trace;
        ports = new PortAllocator(directory);
        service = TableSim.start(directory.resolve("table-sim"));
        properties = new HashMap<>(service.getCatalogProperties());
        properties.put(CatalogProperties.FILE_IO_IMPL, ObjectStorageFileIO.class.getName());
        Files.write(
                directory.resolve("catalog.properties"),
                properties.entrySet().stream().map(Object::toString).toList());
        catalog.initialize("external", properties);
    }

    /** Unlike Awaitility, it polls in the caller's thread, and fails at once if {@code listPending} throws. */
    static void waitUntilEmpty(String description, Callable<List<String>> listPending) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        for (List<String> pending = listPending.call(); !pending.isEmpty(); pending = listPending.call()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .withFailMessage("After %s there are %s: %s", TIMEOUT, description, pending)
                    .isNegative();
            Thread.sleep(50);
        }
    }

    void startProcesses() throws IOException {
        // Ratis registers its MBeans by node id, for the whole JVM.
        String nodeId = directory.getFileName().toString();
        coordinator = new EmbeddedCoordinator(
                properties,
                "--id=" + nodeId,
                "--bootstrap",
                "--data-directory=" + directory.resolve("c0"),
                "--listen=" + ports.getAddress("service"),
                "--raft-listen=" + ports.getAddress("raft"),
                "--peers=" + nodeId + "=" + ports.getAddress("raft"));
        admin = new AdminClient(List.of(ports.getAddress("service")), new SecurityOptions().load(), TIMEOUT);
        writers = new EmbeddedWriters(ports.getAddress("service"), directory.resolve("writers"), properties);
        writerJobs.forEach(writers::startWriter);
    }

    void stopProcesses() throws IOException {
        try (AdminClient stoppedAdmin = admin;
                EmbeddedCoordinator stoppedCoordinator = coordinator;
                EmbeddedWriters stoppedWriters = writers) {
            admin = null;
            coordinator = null;
            writers = null;
        }
    }

    void deleteCoordinatorState() throws IOException {
        MoreFiles.deleteRecursively(directory.resolve("c0"), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Exchanges the coordinator's directory with a spare one, which starts as a copy of it. */
    void swapCoordinatorState() throws IOException {
        Path current = directory.resolve("c0");
        Path spare = directory.resolve("c0-spare");
        Path previous = Files.move(current, directory.resolve("c0-previous"));
        if (Files.exists(spare)) {
            Files.move(spare, current);
        } else {
            for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(previous)) {
                Files.copy(path, current.resolve(previous.relativize(path)));
            }
        }
        Files.move(previous, spare);
    }

    void startWriter(String job) {
        if (writerJobs.add(job)) {
            requireNonNull(writers).startWriter(job);
        }
    }

    JobDetails getJob(String job) {
        return requireNonNull(admin).getJob(job);
    }

    List<String> listJobNames() {
        return requireNonNull(admin).listJobs().stream()
                .map(job -> job.getSpec().getName())
                .toList();
    }

    /** Holds the uploads of each replay that has {@link #HELD_ACCESS_KEY}. */
    FaultHandle holdUploads() {
        return service.createClient().addFault(Fault.hold(Target.PUT).forAccessKey(HELD_ACCESS_KEY));
    }

    CommandResult replayDeadLetters(String jobNameOrFile, String accessKey) {
        return runCommand(
                "job",
                "replay-dead-letters",
                jobNameOrFile,
                "--catalog-properties=" + directory.resolve("catalog.properties"),
                "--catalog=s3.access-key-id=" + accessKey);
    }

    void requireCommand(String... words) {
        CommandResult result = runCommand(words);
        assertThat(result.exitCode()).as(result.output()).isZero();
    }

    CommandResult runCommand(String... words) {
        List<String> arguments = new ArrayList<>(List.of(words));
        arguments.add("--coordinators=" + ports.getAddress("service"));
        arguments.add("--timeout=" + TIMEOUT.toSeconds() + "s");
        StringWriter output = new StringWriter();
        PrintWriter printer = new PrintWriter(output, true);
        int exitCode = Main.runCommand(arguments, printer, printer);
        trace.accept("  $ %s -> %d: %s"
                .formatted(String.join(" ", words), exitCode, output.toString().strip())
                .replace(directory + "/", ""));
        return new CommandResult(exitCode, output.toString());
    }

    @Override
    public void close() throws IOException {
        try (service;
                catalog) {
            stopProcesses();
        }
        ports.releasePorts();
    }
}
