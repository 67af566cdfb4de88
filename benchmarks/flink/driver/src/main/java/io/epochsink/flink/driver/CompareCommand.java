package io.epochsink.flink.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.harness.cluster.Processes;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.scenario.ScenarioLoader;
import io.epochsink.harness.util.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs scenarios on both systems, one run at a time, and prints a table. */
@Command(
        name = "compare",
        mixinStandardHelpOptions = true,
        description =
                "Runs scenarios on Flink and on epochsink and prints both results. Exits with 1 if a run fails or has a violation.")
public final class CompareCommand implements Callable<Integer> {
    private enum SystemName {
        flink,
        epochsink
    }

    @Parameters(paramLabel = "SCENARIO", description = "Names from scenarios/, or paths. Default: ${DEFAULT-VALUE}.")
    private List<String> scenarioNames = List.of(
            "steady",
            "steady-serialized",
            "shared-table",
            "shared-table-serialized",
            "slow-store",
            "writer-crash",
            "rescale");

    @Option(names = "--systems", split = ",", paramLabel = "SYSTEM", description = "Default: ${DEFAULT-VALUE}.")
    private List<SystemName> systems = List.of(SystemName.values());

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "N",
            description = "One run per seed. Default: ${DEFAULT-VALUE}.")
    private List<Long> seeds = List.of(1L);

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "How long each load runs, such as 60s. Default: as in the scenario.")
    private @Nullable String duration;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a scenario key, as in bench.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The epochsink script of another checkout, to measure that version. Default: this checkout.")
    private @Nullable Path launcher;

    @Option(
            names = "--variant",
            paramLabel = "NAME",
            description = "Distinguishes these runs from others of the same system, such as baseline.")
    private String variant = "";

    @Option(
            names = "--keep-store",
            description = "Keeps the simulator's data of each Flink run, for the query benchmark.")
    private boolean keepsStore;

    @Option(
            names = "--output-directory",
            paramLabel = "DIRECTORY",
            description = "Receives the JSON reports, Flink's logs and a row of results.csv for each run."
                    + " Default: ${DEFAULT-VALUE}.")
    private Path outputDirectory = Path.of("target", "comparison");

    @Mixin
    private final FlinkOptions flinkOptions = new FlinkOptions();

    private record Run(String nameOrPath, Map<String, String> overrides, Scenario scenario) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CompareCommand())
                .setExecutionExceptionHandler((error, command, result) -> {
                    command.getErr().println("compare: " + error.getMessage());
                    return CommandLine.ExitCode.SOFTWARE;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        ResultTable table = new ResultTable();
        boolean allPassed = true;
        for (Run run : loadRuns()) {
            for (SystemName system : systems) {
                RunLabel label =
                        new RunLabel(run.scenario().name(), run.scenario().seed(), system.name(), variant);
                String name = label.formatFileName();
                System.out.println("== " + name);
                try {
                    RunResult result = new RunResult(label, runSystem(run, system, name));
                    ResultFile.appendResult(outputDirectory.resolve("results.csv"), result);
                    table.addResult(result);
                    allPassed &= result.countViolations() == 0;
                } catch (IOException | RuntimeException e) {
                    System.err.println(name + " failed: " + e);
                    table.addFailure(label);
                    allPassed = false;
                }
            }
        }
        System.out.println(table);
        return allPassed ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }

    /** Validates every scenario before the first run starts. */
    private List<Run> loadRuns() {
        List<Run> runs = new ArrayList<>();
        for (String name : scenarioNames) {
            for (long seed : seeds) {
                Map<String, String> values = new LinkedHashMap<>(overrides);
                values.put("seed", Long.toString(seed));
                if (duration != null) {
                    values.put("duration", duration);
                }
                Scenario scenario = ScenarioLoader.loadScenario(name, values);
                if (systems.contains(SystemName.flink)) {
                    FlinkRun.checkSupported(scenario);
                }
                runs.add(new Run(name, values, scenario));
            }
        }
        return runs;
    }

    private JsonNode runSystem(Run run, SystemName system, String name) throws IOException, InterruptedException {
        Path reportFile = Files.createDirectories(outputDirectory).resolve(name + ".json");
        Files.deleteIfExists(reportFile);
        if (system == SystemName.flink) {
            Path directory = Files.createTempDirectory(outputDirectory.toAbsolutePath(), name + "-");
            FlinkReport report = new FlinkRun(run.scenario(), flinkOptions, directory).runScenario();
            Json.writeFile(reportFile, report);
            report.violations().forEach(violation -> System.out.println("VIOLATION " + violation));
            for (String data :
                    report.violations().isEmpty() && !keepsStore ? List.of("store", "tmp") : List.of("tmp")) {
                MoreFiles.deleteRecursively(directory.resolve(data), RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } else {
            List<String> command = launcher == null
                    ? Processes.createLauncherCommand()
                    : new ArrayList<>(List.of(launcher.toAbsolutePath().toString()));
            command.addAll(List.of("bench", run.nameOrPath(), "--report", reportFile.toString()));
            run.overrides().forEach((key, value) -> command.add("--set=" + key + "=" + value));
            new ProcessBuilder(command).inheritIO().start().waitFor();
        }
        return Json.readFile(reportFile, JsonNode.class);
    }
}
