package io.epochsink.system;

import static io.epochsink.harness.cluster.Processes.runLauncher;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.harness.cluster.ClusterProcess;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.util.Json;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The commands that run a scenario and check it. */
class ScenarioIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void demoPassesAndLeavesNoProcess() throws IOException {
        assertThat(runLauncher("demo", "--dir=" + directory)).contains("FAULT kill w", "FAULT kill c", "PASSED");
        assertThat(LocalCluster.openCluster(directory).getProcesses())
                .isNotEmpty()
                .noneMatch(ClusterProcess::isRunning);
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "Network faults need /proc")
    void shortChaosRunHasNoViolation() throws IOException {
        Path reportFile = directory.resolve("report.json");
        runLauncher(
                "bench",
                "chaos-maintenance",
                "--duration=25s",
                "--seed=1",
                "--set=events_per_second=1000",
                "--set=jobs.count=2",
                "--set=writer_processes=2",
                "--set=slow_scan_delay=10s",
                "--dir=" + directory.resolve("run"),
                "--report=" + reportFile);
        JsonNode report = Json.readFile(reportFile, JsonNode.class);
        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("faults")).isNotEmpty();
        assertThat(report.get("events_in_table").asLong()
                        + report.get("events_dead_lettered").asLong())
                .isPositive()
                .isEqualTo(report.get("events_sent").asLong());
    }

    @Test
    void smallOutputsOfFourProcessesAreSentInlineAndSavedOnce() throws IOException {
        Path reportFile = directory.resolve("report.json");
        runLauncher(
                "bench",
                "steady",
                "--duration=15s",
                "--set=warmup=0s",
                "--set=events_per_second=1000",
                "--set=coordinators=1",
                "--set=writer_processes=4",
                "--dir=" + directory.resolve("run"),
                "--report=" + reportFile);
        JsonNode report = Json.readFile(reportFile, JsonNode.class);
        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("inline_bytes_per_second").asDouble()).isPositive();
        assertThat(report.get("events_in_table")).isEqualTo(report.get("events_sent"));
    }
}
