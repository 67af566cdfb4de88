package io.epochsink.system;

import static io.epochsink.harness.cluster.Processes.runLauncher;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.harness.cluster.ClusterOptions;
import io.epochsink.harness.cluster.ClusterPlanner;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.cluster.Role;
import io.epochsink.harness.util.Threads;
import io.epochsink.ports.PortAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The commands of a run across machines, on one machine. */
class BenchPartIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void verifiesEveryRecordInShards() throws IOException {
        String scenario =
                Files.writeString(directory.resolve("small.yaml"), """
                duration: 4s
                start_delay: 2s
                cluster: {writer_processes: 1}
                jobs: {writers: 4, slices: 8}
                load: {events_per_second: 500}
                reader: {concurrent: true}
                """).toString();
        assertThat(runLauncher("bench-part", "describe", scenario)).contains("w0 --job job00=4");
        var options = new ClusterOptions(
                directory,
                1,
                1,
                Map.of("job00", 4),
                ClusterOptions.Placement.SPREAD,
                Map.of(),
                Map.of(),
                /* recordsHistory= */ true,
                /* proxied= */ false,
                /* servesStatusPage= */ false);
        LocalCluster cluster = LocalCluster.createCluster(options, new PortAllocator(directory));
        String coordinators =
                "--coordinators=" + cluster.getFile().coordinators().get(0);
        String catalog = formatOption("catalog-properties", "catalog.properties");
        String plan = formatOption("plan", "plan.json");
        String record = formatOption("record", "record.json");
        try {
            for (Role role : Role.values()) {
                cluster.startProcesses(role);
            }
            runLauncher("bench-part", "plan", scenario, formatOption("output", "plan.json"));
            runLauncher("bench-part", "submit", plan, coordinators);
            CompletableFuture<Void> reader =
                    startLauncher("bench-part", "read", plan, record, catalog, formatOption("output", "read.jsonl"));
            runLauncher("bench-part", "record", plan, coordinators, catalog, formatOption("output", "record.json"));
            reader.join();
            runLauncher(
                    "bench-part", "scan", plan, record, catalog, "--final-only", formatOption("output", "final.jsonl"));
            runLauncher(
                    "bench-part",
                    "list-files",
                    record,
                    catalog,
                    "--shard-count=2",
                    formatOption("output-directory", "lists"));
            runLauncher(
                    "bench-part",
                    "scan",
                    plan,
                    formatOption("files", "lists/files-0.jsonl.gz"),
                    catalog,
                    formatOption("output", "0.gz"));
            runLauncher(
                    "bench-part",
                    "scan",
                    plan,
                    record,
                    catalog,
                    "--shard-count=2",
                    "--shard-index=1",
                    formatOption("output", "1.gz"));
        } finally {
            cluster.stopProcesses();
        }
        Path historyFile = ClusterPlanner.getHistoryFile(directory, "w0");
        assertThat(directory.resolve("read.jsonl")).content().contains("incremental");
        assertThat(List.of(runReport(historyFile, "0.gz", "1.gz"), runReport(historyFile, "read.jsonl", "final.jsonl")))
                .allSatisfy(report -> assertThat(report)
                        .containsPattern("([1-9]\\d+) sent, \\1 in the table")
                        .containsPattern("violations +0"));
        assertThatThrownBy(() -> runReport(Files.createFile(directory.resolve("empty.jsonl")), "0.gz", "1.gz"))
                .hasMessageContaining("VIOLATION P2 job00");
    }

    private static CompletableFuture<Void> startLauncher(String... arguments) {
        return Threads.startTask("launcher", () -> {
            try {
                runLauncher(arguments);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private String runReport(Path historyFile, String firstScanFile, String secondScanFile) throws IOException {
        return runLauncher(
                "bench-part",
                "report",
                formatOption("plan", "plan.json"),
                formatOption("record", "record.json"),
                "--histories=" + historyFile,
                formatOption("scans", firstScanFile),
                formatOption("scans", secondScanFile));
    }

    private String formatOption(String name, String fileName) {
        return "--" + name + "=" + directory.resolve(fileName);
    }
}
