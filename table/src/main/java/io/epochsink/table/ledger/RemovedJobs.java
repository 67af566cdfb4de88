package io.epochsink.table.ledger;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.RegisteredJobs;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.apache.iceberg.TableMetadata;

/** The jobs whose watermark an operator has removed. Their rows stay in the table, and only their records have their offsets. */
public final class RemovedJobs {
    private final ToIntFunction<String> registrationIndexes;
    private final Set<String> currentUuids;
    private final List<JobRecord> removedRecords;

    /** For a job UUID, the hashes of the jobs that were removed before it started. A restore can take its own registration away. */
    private final SetMultimap<String, String> earlierHashesByUuid = HashMultimap.create();

    public RemovedJobs(TableMetadata table, Map<String, JobWatermark> watermarks, Collection<JobRecord> records) {
        registrationIndexes = RegisteredJobs.readIndexes(table);
        currentUuids = Set.copyOf(
                Maps.transformValues(watermarks, JobWatermark::jobUuid).values());
        removedRecords = records.stream().filter(this::isRemoved).toList();
        for (JobRecord record : records) {
            if (registrationIndexes.applyAsInt(record.jobUuid()) < 0
                    && record.event().removedJobs() != null) {
                earlierHashesByUuid.putAll(record.jobUuid(), record.event().removedJobs());
            }
        }
    }

    public boolean isRemoved(JobRecord record) {
        return !currentUuids.contains(record.jobUuid()) && registrationIndexes.applyAsInt(record.jobUuid()) >= 0;
    }

    /**
     * Returns the records of the removed jobs that can have saved the lost records of {@code job}. It omits those that are known
     * to be earlier, because {@code job} was then meant to read their input again.
     */
    public List<JobRecord> listSuccessors(JobRecord job) {
        int index = registrationIndexes.applyAsInt(job.jobUuid());
        return removedRecords.stream()
                .filter(removed -> removed.job().equals(job.job())
                        ? removed.generation() > job.generation()
                        : registrationIndexes.applyAsInt(removed.jobUuid()) > index
                                && !earlierHashesByUuid.containsEntry(
                                        job.jobUuid(), RegisteredJobs.hashUuid(removed.jobUuid())))
                .toList();
    }
}
