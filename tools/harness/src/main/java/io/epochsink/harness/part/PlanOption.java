package io.epochsink.harness.part;

import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.util.Json;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A picocli mixin that names the plan of a run. */
final class PlanOption {
    @Option(names = "--plan", required = true, paramLabel = "FILE", description = "The output of 'plan'.")
    @SuppressWarnings("NullAway.Init") // picocli sets required options.
    private Path file;

    RunPlan readPlan() {
        return Json.readFile(file, RunPlan.class);
    }
}
