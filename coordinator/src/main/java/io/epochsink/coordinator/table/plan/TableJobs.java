package io.epochsink.coordinator.table.plan;

import java.util.Map;
import java.util.function.Supplier;

/**
 * What maintenance must know of a table's jobs, beyond what the table itself shows.
 *
 * @param mainEpochs for each job that can still commit files to the table, by UUID: its last epoch in the main table, or 0
 */
public record TableJobs(
        Supplier<String> clusterUuid, Supplier<Map<String, Long>> mainEpochs, RetainedEpochs retainedEpochs) {}
