package io.epochsink.flink.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.math.Quantiles;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The JSON report of a run of either system, and the figures that are derived from it. */
record RunResult(RunLabel label, JsonNode report) {
    /** The roles that belong to the harness, not to the system under test. */
    private static final Set<String> EXCLUDED_ROLES = Set.of("table-sim", "harness");

    record StallSummary(int faultCount, double medianMillis, double worstMillis) {}

    int countViolations() {
        return report.path("violations").size();
    }

    double sumCores() {
        return report.path("cpu_cores")
                .propertyStream()
                .filter(role -> !EXCLUDED_ROLES.contains(role.getKey()))
                .mapToDouble(role -> role.getValue().asDouble())
                .sum();
    }

    /** Returns empty if the run had no fault. */
    Optional<StallSummary> summarizeStalls() {
        List<Double> stalls = listFaultValues("stall_ms");
        return stalls.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new StallSummary(stalls.size(), Quantiles.median().compute(stalls), Collections.max(stalls)));
    }

    /** Returns empty if the run had no fault. */
    Optional<Double> findWorstCatchUpMillis() {
        return listFaultValues("catch_up_ms").stream().max(Double::compare);
    }

    private List<Double> listFaultValues(String key) {
        return report.path("faults")
                .valueStream()
                .map(fault -> fault.path(key).asDouble())
                .toList();
    }
}
