package io.epochsink.flink.driver;

import io.epochsink.harness.measure.Percentiles;
import io.epochsink.harness.scenario.Scenario;
import java.util.List;
import java.util.Map;

/** The result of a Flink run. Keys that the report of {@code bench} also has mean the same there. */
record FlinkReport(
        int formatVersion,
        long seed,
        List<String> violations,
        long eventsSent,
        long eventsInTable,
        Percentiles freshnessMs,
        Map<String, Double> freshnessCurveMs,
        long commitRequests,
        Map<String, Double> cpuCores,
        Map<String, Long> rssBytes,
        List<FaultStall> faults,
        Scenario scenario,
        String sinkClass,
        Map<String, String> flinkConfiguration,
        Map<String, String> tableProperties) {
    static final int FORMAT_VERSION = 1;

    record FaultStall(String type, String detail, double atS, double stallMs, double catchUpMs) {}
}
