package io.epochsink.table.commit;

import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.SourceTimeEdits;
import io.epochsink.table.metadata.Summaries;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;

/**
 * The minimum source time over a table's jobs, as it changes along the snapshots of one request.
 *
 * <p>It is derived from the watermarks in the table and not from the cluster's jobs, so paused and deleted jobs and
 * those of other clusters count too, until they are retired.
 */
final class TableSourceTime {
    private final LoadedTable base;
    /** Has an entry for each job that is not retired. */
    private final Map<String, Optional<Instant>> timesByJob = new HashMap<>();

    private final Map<String, SourceTimeEdits> changedEdits = new HashMap<>();

    TableSourceTime(LoadedTable base) {
        this.base = base;
        for (String job : base.getJobNames()) {
            if (!isRetired(job)) {
                timesByJob.put(job, findTimeOnMain(job));
            }
        }
    }

    void setJobTime(String job, Optional<Instant> time) {
        timesByJob.put(job, time);
    }

    /** Makes a submitted job count, with the time of an earlier job of its name if there was one. */
    void registerJob(String job) {
        timesByJob.put(job, findTimeOnMain(job));
        SourceTimeEdits edits = readEdits(job);
        if (edits.retiredEpoch() != null) {
            changedEdits.put(job, new SourceTimeEdits(edits.generation(), null));
        }
    }

    void retireJob(String job, long lastEpoch) {
        timesByJob.remove(job);
        changedEdits.put(job, new SourceTimeEdits(readEdits(job).generation(), lastEpoch));
    }

    void resetJobTime(String job, Optional<Instant> time) {
        timesByJob.replace(job, findTimeOnMain(job).flatMap(previous -> time));
        SourceTimeEdits edits = readEdits(job);
        changedEdits.put(job, new SourceTimeEdits(edits.generation() + 1, edits.retiredEpoch()));
    }

    void addToSummary(Map<String, String> summary) {
        findMinimum().ifPresent(time -> summary.put(Summaries.TABLE_SOURCE_TIME, time.toString()));
    }

    void addToProperties(Map<String, String> properties) {
        addToSummary(properties);
        changedEdits.forEach((job, edits) -> properties.put(SourceTimeEdits.PROPERTY_PREFIX + job, edits.toJson()));
    }

    Optional<MetadataUpdate> findPropertyRemoval() {
        return findMinimum().isEmpty() && base.getMetadata().properties().containsKey(Summaries.TABLE_SOURCE_TIME)
                ? Optional.of(new MetadataUpdate.RemoveProperties(Set.of(Summaries.TABLE_SOURCE_TIME)))
                : Optional.empty();
    }

    private Optional<Instant> findMinimum() {
        return timesByJob.containsValue(Optional.<Instant>empty())
                ? Optional.empty()
                : timesByJob.values().stream().map(Optional::orElseThrow).min(Comparator.naturalOrder());
    }

    /** A watermark outlives a rollback of {@code main}, after which it says nothing about the rows that remain. */
    private Optional<Instant> findTimeOnMain(String job) {
        return Optional.ofNullable(base.getWatermarks().get(job))
                .filter(watermark -> base.isOnMain(watermark.snapshot().sequenceNumber()))
                .flatMap(JobWatermark::parseSourceTime);
    }

    private boolean isRetired(String job) {
        try {
            return base.findSourceTime(job).filter(JobSourceTime::retired).isPresent();
        } catch (InvalidJobException e) {
            // An unreadable property stops its own job, and must not fail the requests of the others.
            return false;
        }
    }

    private SourceTimeEdits readEdits(String job) {
        return SourceTimeEdits.readFrom(base.getMetadata(), job);
    }
}
