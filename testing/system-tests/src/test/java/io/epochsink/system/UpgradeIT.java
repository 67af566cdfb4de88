package io.epochsink.system;

import static io.epochsink.harness.cluster.Processes.runLauncher;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.harness.util.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upgrades a running cluster of release 0.5.0, which {@code .ci/install} builds. */
@Tag("external")
class UpgradeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"upgrade, 7", "rolling-upgrade, 6"})
    void savesEveryRowOnce(String scenario, int processCount) throws IOException {
        Path reportFile = directory.resolve("report.json");

        runLauncher(
                "bench",
                scenario,
                "--set=launcher="
                        + Path.of(
                                System.getProperty("epochsink.releaseDirectory"), "release-0.5.0", "bin", "epochsink"),
                "--set=events_per_second=2000",
                "--dir=" + directory.resolve("run"),
                "--report=" + reportFile);

        JsonNode report = Json.readFile(reportFile, JsonNode.class);
        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("faults")
                        .valueStream()
                        .filter(fault -> fault.get("type").asText().equals("upgrade"))
                        .flatMap(fault -> Stream.of(fault.get("detail").asText().split(","))))
                .doesNotHaveDuplicates()
                .hasSize(processCount);
        assertThat(report.get("events_in_table").asLong()
                        + report.get("events_dead_lettered").asLong())
                .isPositive()
                .isEqualTo(report.get("events_sent").asLong());
    }
}
