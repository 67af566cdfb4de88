package io.epochsink.interop;

import static io.epochsink.interop.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The release archive, unpacked outside the checkout, and a local cluster that its launcher starts. */
final class PackagedCluster {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Path home;

    PackagedCluster(Path directory) throws IOException, InterruptedException {
        Path parent = Files.createDirectories(directory.resolve("unpacked package"));
        runCommand(new ProcessBuilder("tar", "-xzf", System.getProperty("package.archive")).directory(parent.toFile()));
        try (Stream<Path> entries = Files.list(parent)) {
            home = entries.findFirst().orElseThrow();
        }
    }

    Path getHome() {
        return home;
    }

    String runLauncher(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add(0, home.resolve("bin/epochsink").toString());
        return runCommand(new ProcessBuilder(command).directory(home.toFile()));
    }

    void start(String jobFile) throws IOException, InterruptedException {
        runLauncher("cluster", "up", "--dir", "run", "--job", jobFile);
    }

    void stop() throws IOException, InterruptedException {
        if (Files.exists(home.resolve("run/cluster.json"))) {
            runLauncher("cluster", "down", "--dir", "run");
        }
    }

    void killProcess(String id) throws IOException {
        for (JsonNode process : readClusterFile().get("processes")) {
            if (process.get("id").asText().equals(id)) {
                ProcessHandle.of(process.get("pid").asLong()).orElseThrow().destroyForcibly();
                return;
            }
        }
        throw new IllegalArgumentException("The cluster has no process " + id);
    }

    /** Returns the job's status once it has saved at least {@code recordCount} rows and dead letters together. */
    JsonNode waitForSavedRecords(String job, long recordCount) {
        return await().atMost(Duration.ofMinutes(3)).until(() -> getStatus(job), status -> {
            assertThat(status.get("failure").asText()).isEmpty();
            return status.get("saved_row_count").asLong()
                            + status.get("dead_letter_count").asLong()
                    >= recordCount;
        });
    }

    /** Returns why the job has stopped. */
    String waitForFailure(String job) {
        return await().atMost(Duration.ofMinutes(3))
                .until(() -> getStatus(job).get("failure").asText(), failure -> !failure.isEmpty());
    }

    String runJobCommand(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("job"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--timeout", "2m"));
        command.addAll(List.of(
                "--coordinators", readClusterFile().get("coordinators").get(0).asText()));
        return runLauncher(command.toArray(String[]::new));
    }

    private JsonNode getStatus(String job) throws IOException, InterruptedException {
        return MAPPER.readTree(runJobCommand("status", job, "--json"));
    }

    private JsonNode readClusterFile() throws IOException {
        return MAPPER.readTree(home.resolve("run/cluster.json").toFile());
    }
}
