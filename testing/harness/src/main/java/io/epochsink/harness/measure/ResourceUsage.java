package io.epochsink.harness.measure;

import java.util.Map;

/**
 * CPU and memory by role, in the measured part of a run.
 *
 * @param cpuCores the mean over time of all processes of the role together
 * @param rssBytes the peak of the largest process of the role
 * @param earlyRssBytes the same in the second tenth of the time
 * @param lateRssBytes the same in the last tenth
 */
public record ResourceUsage(
        Map<String, Double> cpuCores,
        Map<String, Long> rssBytes,
        Map<String, Long> earlyRssBytes,
        Map<String, Long> lateRssBytes) {
    public static final ResourceUsage NONE = new ResourceUsage(Map.of(), Map.of(), Map.of(), Map.of());
}
