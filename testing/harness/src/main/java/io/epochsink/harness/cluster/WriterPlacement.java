package io.epochsink.harness.cluster;

import io.epochsink.harness.cluster.ClusterOptions.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Divides the writers of jobs evenly among processes. */
public final class WriterPlacement {
    private WriterPlacement() {}

    /** Returns the "--job NAME=COUNT" arguments of each process. There are no more processes than writers. */
    public static List<List<String>> computeJobArguments(
            Map<String, Integer> hostedWriters, int maxProcessCount, Placement placement) {
        long writerCount =
                hostedWriters.values().stream().mapToLong(count -> count).sum();
        int processCount = (int) Math.min(maxProcessCount, writerCount);
        List<Map<String, Integer>> processes = new ArrayList<>();
        while (processes.size() < processCount) {
            processes.add(new TreeMap<>());
        }
        long writerIndex = 0;
        for (Map.Entry<String, Integer> job : new TreeMap<>(hostedWriters).entrySet()) {
            for (int index = 0; index < job.getValue(); index++, writerIndex++) {
                long processIndex = placement == Placement.SPREAD
                        ? writerIndex % processCount
                        : writerIndex * processCount / writerCount;
                processes.get((int) processIndex).merge(job.getKey(), 1, Integer::sum);
            }
        }
        return processes.stream()
                .map(counts -> counts.entrySet().stream()
                        .flatMap(job -> List.of("--job", job.getKey() + "=" + job.getValue()).stream())
                        .toList())
                .toList();
    }
}
