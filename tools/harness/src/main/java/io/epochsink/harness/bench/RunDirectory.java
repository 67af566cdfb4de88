package io.epochsink.harness.bench;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.harness.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin that provides the directory of a run, and keeps it if it is evidence of a failure. */
public final class RunDirectory {
    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "An empty directory for data, logs and histories, which are kept. The default is a temporary"
                    + " one, which is kept only if the run fails.")
    private @Nullable Path requestedDirectory;

    /** Runs {@code baseline}, if there is one, and then {@code scenario}. */
    public Report runScenario(Scenario scenario, @Nullable Scenario baseline, Duration progressInterval)
            throws IOException, InterruptedException {
        Path directory = createDirectory().toRealPath();
        Report baselineReport = baseline == null
                ? null
                : BenchRun.runScenario(
                        baseline, Files.createDirectory(directory.resolve("baseline")), progressInterval, null);
        Report report = BenchRun.runScenario(scenario, directory, progressInterval, baselineReport);
        if (requestedDirectory == null && report.violations().isEmpty()) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } else {
            System.out.println("Logs and histories are in " + directory);
        }
        return report;
    }

    private Path createDirectory() throws IOException {
        if (requestedDirectory == null) {
            return Files.createTempDirectory("epochsink-run-");
        }
        try (Stream<Path> entries = Files.list(Files.createDirectories(requestedDirectory))) {
            Preconditions.checkArgument(entries.findAny().isEmpty(), "--dir %s is not empty", requestedDirectory);
        }
        return requestedDirectory;
    }
}
