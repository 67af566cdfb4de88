package io.epochsink.coordinator.table.plan;

import java.util.Set;
import java.util.function.Supplier;

/**
 * What maintenance must know of a table's jobs, beyond what the table itself shows.
 *
 * @param jobUuids the jobs that can still commit files to the table, whether or not they have a watermark in it
 */
public record TableJobs(Supplier<String> clusterUuid, Supplier<Set<String>> jobUuids, RetainedEpochs retainedEpochs) {}
