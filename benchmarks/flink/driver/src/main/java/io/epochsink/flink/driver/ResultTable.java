package io.epochsink.flink.driver;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.harness.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** A Markdown table of the JSON reports of both systems. */
final class ResultTable {
    /** The roles that belong to the test rig, not to the system under test. */
    private static final Set<String> EXCLUDED_ROLES = Set.of("table-sim", "harness");

    private final List<String> lines = new ArrayList<>(List.of(
            "| Scenario | Seed | System | Freshness p50 / p99 (s) | Stall median / worst (s) | Cores | Commit requests | Violations |",
            "|---|---|---|---|---|---|---|---|"));

    void addReport(Scenario scenario, String system, JsonNode report) {
        double cores = report.path("cpu_cores")
                .propertyStream()
                .filter(role -> !EXCLUDED_ROLES.contains(role.getKey()))
                .mapToDouble(role -> role.getValue().asDouble())
                .sum();
        JsonNode freshness = report.path("freshness_ms");
        lines.add(String.format(
                Locale.ROOT,
                "| %s | %d | %s | %.2f / %.2f | %s | %.2f | %d | %d |",
                scenario.name(),
                scenario.seed(),
                system,
                freshness.path("p50").asDouble() / 1e3,
                freshness.path("p99").asDouble() / 1e3,
                formatStalls(report.path("faults")),
                cores,
                report.path("commit_requests").asLong(),
                report.path("violations").size()));
    }

    void addFailure(Scenario scenario, String system) {
        lines.add("| %s | %d | %s | the run failed | | | | |".formatted(scenario.name(), scenario.seed(), system));
    }

    @Override
    public String toString() {
        return String.join(System.lineSeparator(), lines);
    }

    private static String formatStalls(JsonNode faults) {
        double[] seconds = faults.valueStream()
                .mapToDouble(fault -> fault.path("stall_ms").asDouble() / 1e3)
                .sorted()
                .toArray();
        int count = seconds.length;
        return count == 0
                ? ""
                : String.format(
                        Locale.ROOT,
                        "%.2f / %.2f of %d",
                        (seconds[(count - 1) / 2] + seconds[count / 2]) / 2,
                        seconds[count - 1],
                        count);
    }
}
