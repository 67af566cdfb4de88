package io.epochsink.harness.cluster;

import io.epochsink.harness.cluster.ClusterFile.ProcessEntry;
import io.epochsink.harness.util.Json;
import io.epochsink.harness.util.WallClock;
import io.epochsink.ports.PortAllocator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The processes that a cluster.json describes. */
public final class LocalCluster {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

    private final Path directory;
    private final ClusterFile file;
    private final List<ClusterProcess> processes = new CopyOnWriteArrayList<>();

    private LocalCluster(Path directory, ClusterFile file) {
        this.directory = directory;
        this.file = file;
        file.processes().forEach(entry -> processes.add(new ClusterProcess(entry)));
        ProcessHandle.allProcesses().forEach(handle -> {
            List<String> arguments = Processes.readArguments(handle);
            processes.stream()
                    .filter(process -> process.matchesArguments(arguments))
                    .forEach(process -> process.attachHandle(handle));
        });
    }

    /** Writes the files of a cluster, and starts nothing. */
    public static LocalCluster createCluster(ClusterOptions options, PortAllocator ports) throws IOException {
        var planner = new ClusterPlanner(options, ports);
        var properties = new Properties();
        properties.putAll(planner.getProcessCatalog());
        var text = new StringWriter();
        properties.store(text, null);
        writePrivateFile(planner.getCatalogFile(), text.toString());
        if (options.recordsHistory()) {
            Files.createDirectories(ClusterPlanner.getHistoryDirectory(options.directory()));
        }
        var cluster = new LocalCluster(options.directory(), planner.planCluster());
        cluster.writeClusterFile();
        return cluster;
    }

    /** Opens an existing cluster, and finds those of its processes that are running. */
    public static LocalCluster openCluster(Path directory) {
        return new LocalCluster(
                directory,
                ClusterFile.readIfPresent(directory)
                        .orElseThrow(() ->
                                new IllegalArgumentException(ClusterFile.getPath(directory) + " does not exist")));
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterFile getFile() {
        return file;
    }

    public List<ClusterProcess> getProcesses() {
        return List.copyOf(processes);
    }

    public List<ClusterProcess> getProcesses(Role role) {
        return processes.stream().filter(process -> process.getRole() == role).toList();
    }

    /** Adds a process that {@link #stopProcesses} will stop, and does not start it. */
    public ClusterProcess addProcess(ProcessEntry entry) {
        var process = new ClusterProcess(entry);
        processes.add(process);
        writeClusterFile();
        return process;
    }

    /** Starts the processes of {@code role} that are not running. */
    public void startProcesses(Role role) {
        getProcesses(role).stream().filter(process -> !process.isRunning()).forEach(ClusterProcess::startProcess);
        writeClusterFile();
    }

    /** Stops all processes, role by role, so that writers can still save what they hold. */
    public void stopProcesses() {
        for (Role role : Role.values()) {
            stopProcesses(getProcesses(role));
        }
    }

    /** Sends SIGTERM, and SIGKILL after a timeout. */
    public static void stopProcesses(List<ClusterProcess> targets) {
        targets.forEach(ClusterProcess::requestStop);
        targets.forEach(ClusterProcess::resumeProcess);
        if (!WallClock.waitUntil(STOP_TIMEOUT, () -> targets.stream().noneMatch(ClusterProcess::isRunning))) {
            targets.forEach(ClusterProcess::killProcess);
        }
    }

    public void killProcesses(Role role) {
        getProcesses(role).parallelStream().forEach(ClusterProcess::killProcess);
    }

    /** Waits for {@code condition}. Fails at the timeout, and at once with its log if a process exits. */
    public void waitUntil(Duration timeout, BooleanSupplier condition, Supplier<String> timeoutMessage) {
        boolean holds = WallClock.waitUntil(timeout, () -> {
            for (ClusterProcess process : processes) {
                if (process.hasCrashed()) {
                    throw new IllegalStateException(process.getRole().getLabel() + " " + process.getId()
                            + " has exited. " + process.formatLogTail());
                }
            }
            return condition.getAsBoolean();
        });
        if (!holds) {
            throw new IllegalStateException(timeoutMessage.get() + " (waited " + timeout.toSeconds()
                    + " s; the logs are in " + directory.resolve("logs") + ")");
        }
    }

    private synchronized void writeClusterFile() {
        ClusterFile current = file.withProcesses(
                processes.stream().map(ClusterProcess::getEntry).toList());
        try {
            writePrivateFile(
                    ClusterFile.getPath(directory),
                    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(current) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + ClusterFile.getPath(directory), e);
        }
    }

    /** Replaces a file that may hold credentials. A temporary file is readable only by its owner. */
    private static void writePrivateFile(Path path, String text) throws IOException {
        Path temporaryFile =
                Files.createTempFile(path.getParent(), path.getFileName().toString(), ".tmp");
        Files.move(Files.writeString(temporaryFile, text), path, StandardCopyOption.ATOMIC_MOVE);
    }
}
