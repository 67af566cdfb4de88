package io.epochsink.harness.part;

import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.scenario.ScenarioOptions;
import io.epochsink.harness.util.Json;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Fixes the start time of a run. */
@Command(
        name = "plan",
        description = "Writes the resolved scenario and the time at which its load starts. With --start-unix-ms, every"
                + " machine can write the same plan.")
@SuppressWarnings("NullAway.Init") // picocli sets required options.
public final class PlanCommand implements Callable<Integer> {
    @Mixin
    private final ScenarioOptions scenarioOptions = new ScenarioOptions();

    @Option(names = "--start-unix-ms", paramLabel = "TIME", description = "Default: start_delay from now.")
    private @Nullable Long startUnixMs;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "Receives the plan.")
    private Path outputFile;

    @Override
    public Integer call() {
        Scenario scenario = scenarioOptions.loadScenario();
        var plan = new RunPlan(
                scenario,
                startUnixMs == null ? Instant.now().plus(scenario.startDelay()).toEpochMilli() : startUnixMs);
        System.out.printf("%d jobs start at %d ms%n", plan.createJobLoads().size(), plan.startUnixMs());
        Json.writeFile(outputFile, plan);
        return 0;
    }
}
