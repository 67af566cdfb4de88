package io.epochsink.harness;

import io.epochsink.harness.bench.Report;
import io.epochsink.harness.bench.RunDirectory;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.scenario.ScenarioOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a scenario and checks it. */
@Command(
        description = "Runs a scenario on local processes with load and faults, checks the promises P1 to P10 from"
                + " outside, and prints the headline figures. Exits with 1 on a violation.")
public final class BenchCommand implements Callable<Integer> {
    @Mixin
    private final ScenarioOptions scenarioOptions = new ScenarioOptions();

    @Mixin
    private final RunDirectory directory = new RunDirectory();

    @Option(names = "--report", paramLabel = "FILE", description = "Receives the JSON report.")
    private @Nullable Path reportFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = scenarioOptions.loadScenario();
        Scenario baseline = scenario.load().hasNoisyJob() ? scenarioOptions.loadBaseline() : null;
        Report report = directory.runScenario(scenario, baseline, Duration.ofSeconds(10));
        return report.publishReport(reportFile);
    }
}
