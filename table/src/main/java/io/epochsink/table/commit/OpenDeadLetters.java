package io.epochsink.table.commit;

import io.epochsink.table.api.Watermark;
import java.util.HashMap;
import java.util.Map;

/**
 * An upper bound of the saved dead letters that are neither replayed nor deleted, along the snapshots of one request. They have
 * no event time, so any hour before the table's source time can lack them. See journal/bug-open-dead-letters-and-source-time.md.
 */
final class OpenDeadLetters {
    private final LoadedTable base;
    private final Map<String, Watermark> watermarks;
    /** Has an entry for each job with a dead letter. */
    private final Map<String, Long> savedCountsByJob = new HashMap<>();

    private final Map<String, Long> replayedCountsByJob = new HashMap<>();
    private Map<String, Long> deletedCountsByUuid = Map.of();
    private boolean hasReplay;

    OpenDeadLetters(LoadedTable base) {
        this.base = base;
        watermarks = base.listCountedWatermarks();
        watermarks.forEach((job, watermark) -> setSavedCount(job, watermark.deadLetterCount()));
    }

    void setSavedCount(String job, long savedCount) {
        if (savedCount > 0) {
            savedCountsByJob.put(job, savedCount);
        }
    }

    /** {@code countsByUuid} excludes the dead letters of {@link LoadedTable#findReplayedCount}. */
    void setDeletedCounts(Map<String, Long> countsByUuid) {
        deletedCountsByUuid = countsByUuid;
    }

    void addReplayedRows(String job, long rowCount) {
        replayedCountsByJob.put(job, getReplayedCount(job) + rowCount);
        hasReplay = true;
    }

    long countDeadLetters() {
        return savedCountsByJob.entrySet().stream()
                .mapToLong(job ->
                        Math.max(0, job.getValue() - getReplayedCount(job.getKey()) - getDeletedCount(job.getKey())))
                .sum();
    }

    private long getReplayedCount(String job) {
        return replayedCountsByJob.computeIfAbsent(
                job, name -> base.findReplayedCount(name, getJobUuid(name)).orElse(0));
    }

    /** A replay can have read dead letters that were deleted since, which would be subtracted twice. */
    private long getDeletedCount(String job) {
        return hasReplay ? 0 : deletedCountsByUuid.getOrDefault(getJobUuid(job), 0L);
    }

    private String getJobUuid(String job) {
        Watermark watermark = watermarks.get(job);
        return watermark == null ? "" : watermark.jobUuid();
    }
}
