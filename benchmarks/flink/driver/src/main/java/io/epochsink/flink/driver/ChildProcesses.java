package io.epochsink.flink.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The processes of one run. They are killed when this object is closed or the JVM shuts down. */
final class ChildProcesses implements AutoCloseable {
    private final Path directory;
    private final Map<Process, String> roles = new ConcurrentHashMap<>();
    private final Thread shutdownHook = new Thread(this::killAll);

    ChildProcesses(Path directory) {
        this.directory = directory;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    Process startProcess(String role, String name, List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getLogFile(name).toFile()));
        builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
        try {
            Process process = builder.start();
            roles.put(process, role);
            return process;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start " + name, e);
        }
    }

    Path getLogFile(String name) {
        return directory.resolve(name + ".log");
    }

    Map<ProcessHandle, String> getRunningRoles() {
        return roles.entrySet().stream()
                .filter(entry -> entry.getKey().isAlive())
                .collect(Collectors.toMap(entry -> entry.getKey().toHandle(), Map.Entry::getValue));
    }

    void killProcesses(Predicate<String> roleFilter) {
        List<Process> selected = roles.keySet().stream()
                .filter(process -> roleFilter.test(roles.get(process)))
                .toList();
        selected.forEach(Process::destroyForcibly);
        selected.forEach(process -> process.onExit().join());
    }

    @Override
    public void close() {
        killAll();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void killAll() {
        killProcesses(role -> true);
    }
}
