package io.epochsink.harness;

import io.epochsink.harness.bench.Report;
import io.epochsink.harness.bench.RunDirectory;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.scenario.ScenarioLoader;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the scenario "demo" with progress every second. */
@Command(
        description = "Starts a local cluster, runs a job, kills a writer process and a coordinator, rescales, verifies"
                + " the table and stops.")
public final class DemoCommand implements Callable<Integer> {
    @Mixin
    private final RunDirectory directory = new RunDirectory();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = ScenarioLoader.loadScenario("demo", Map.of());
        System.out.println(scenario.description());
        Report report = directory.runScenario(scenario, /* baseline= */ null, Duration.ofSeconds(1));
        int exitCode = report.publishReport(null);
        System.out.printf(
                exitCode == 0
                        ? "PASSED: each of the %,d events is in the table exactly once.%n"
                        : "FAILED: see the violations above (%,d events were sent).%n",
                report.eventsSent());
        return exitCode;
    }
}
