package io.epochsink.harness.scenario;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A picocli mixin that names a scenario and overrides its keys. */
public final class ScenarioOptions {
    @Parameters(index = "0", paramLabel = "SCENARIO", description = "A name from scenarios/, or the path of a file.")
    @SuppressWarnings("NullAway.Init") // picocli sets required parameters.
    private String nameOrPath;

    @Option(names = "--duration", paramLabel = "DURATION", description = "How long the load runs, such as 60s.")
    private @Nullable String duration;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of events, store latencies and faults.")
    private @Nullable Long seed;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Overrides a key with a YAML value, such as writer_processes=400 or store.mode=serialized.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    public Scenario loadScenario() {
        return loadScenario(Map.of());
    }

    private Scenario loadScenario(Map<String, String> finalOverrides) {
        Map<String, String> allOverrides = new LinkedHashMap<>(overrides);
        allOverrides.putAll(finalOverrides);
        if (duration != null) {
            allOverrides.put("duration", duration);
        }
        if (seed != null) {
            allOverrides.put("seed", seed.toString());
        }
        return ScenarioLoader.loadScenario(nameOrPath, allOverrides);
    }

    /** Returns the scenario without its noisy job and its faults. */
    public Scenario loadBaseline() {
        return loadScenario(Map.of("load.noisy_bursts", "[]", "faults", "[]"));
    }
}
