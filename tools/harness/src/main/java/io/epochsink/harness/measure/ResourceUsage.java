package io.epochsink.harness.measure;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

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

    /** Returns the usage of this machine and another together. */
    public ResourceUsage addMachine(ResourceUsage other) {
        return new ResourceUsage(
                mergeMaps(cpuCores, other.cpuCores, Double::sum),
                mergeMaps(rssBytes, other.rssBytes, Math::max),
                mergeMaps(earlyRssBytes, other.earlyRssBytes, Math::max),
                mergeMaps(lateRssBytes, other.lateRssBytes, Math::max));
    }

    private static <T> Map<String, T> mergeMaps(Map<String, T> first, Map<String, T> second, BinaryOperator<T> merge) {
        Map<String, T> merged = new TreeMap<>(first);
        second.forEach((role, value) -> merged.merge(role, value, merge));
        return merged;
    }
}
