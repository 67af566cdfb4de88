package io.epochsink.table.api;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** An immutable state of a table, which may be that it does not exist. No method performs I/O. */
public interface TableView {
    /** Returns the id of the head of {@code main}, to which requests on this view are pinned; -1 if it has none. */
    long getHeadSnapshotId();

    /** Returns whether this is known to be an earlier version of the same table than {@code other}. */
    default boolean isOlderThan(TableView other) {
        return false;
    }

    /** Returns the id of the current schema; -1 if the table does not exist. */
    default int getSchemaId() {
        return -1;
    }

    /** Returns whether the schema cannot have evolved from that of {@code earlier}, as after a restore of the catalog. */
    default boolean revertsSchemaOf(TableView earlier) {
        return false;
    }

    /** Returns the job's watermark, or empty if the table does not exist or has none for this job name. */
    Optional<Watermark> findWatermark(String job);

    /** Returns whether the job has or has had a watermark. */
    default boolean isRegistered(String jobUuid) {
        return false;
    }

    /** Returns the failure of {@code job}, whose watermark in {@code table} is rolled back. */
    default String describeRollback(String table, String job) {
        Watermark watermark = findWatermark(job).orElseThrow();
        return "Table %s was rolled back: its main branch lacks epochs %d to %d of job %s"
                .formatted(table, watermark.lastEpochOnMain() + 1, watermark.epoch(), job);
    }

    /** Returns whether an operator has accepted that {@code main} lacks, or may lack, this committed epoch. */
    default boolean isAcceptedAsLost(String jobUuid, long epoch) {
        return false;
    }

    /** Returns the rows of the accepted ranges that end after {@code epoch}, as far as their acceptances have counted them. */
    default long countLostRows(String jobUuid, long epoch) {
        return 0;
    }

    /**
     * Returns what the job's writers need to know of the table.
     *
     * @throws InvalidJobException if the table does not exist or the job cannot write to it correctly
     */
    TableLayout getLayout(JobSpec spec);

    /** Returns the names of the optional fields, at any depth and in lower case, that were added since the table had {@code schemaJson}; empty after any other change. */
    default Optional<Set<String>> findAddedNames(String schemaJson) {
        return Optional.empty();
    }

    /** Returns whether each of {@code names} is or was that of a top-level column. */
    default boolean hasHadColumns(Collection<String> names) {
        return false;
    }

    /** Returns whether the last epoch of {@code job} is proven to be committed with or after that of {@code otherJob}, with no rollback since that. */
    default boolean hasEpochSince(String job, String otherJob) {
        return false;
    }

    /** Returns the job's source time, or empty if the table records none for this job name. */
    default Optional<JobSourceTime> findSourceTime(String job) {
        return Optional.empty();
    }

    /** Returns false if the job's properties are unreadable. */
    default boolean isRetired(String job) {
        return testSourceTime(job, JobSourceTime::retired);
    }

    /** Returns false if the job's properties are unreadable. */
    default boolean isClosed(String job) {
        return testSourceTime(job, JobSourceTime::closed);
    }

    private boolean testSourceTime(String job, Predicate<JobSourceTime> condition) {
        try {
            return findSourceTime(job).filter(condition).isPresent();
        } catch (InvalidJobException unreadableProperty) {
            return false;
        }
    }

    /** Returns whether the table's properties omit a time that its watermarks determine. */
    default boolean lacksTableTimes() {
        return false;
    }

    /** Returns how many of the job's dead letters are rows of {@code main} through a replay; empty if that is unknown. */
    default OptionalLong findReplayedCount(String job, String jobUuid) {
        return OptionalLong.empty();
    }

    /** Returns a value that changes whenever {@code main} may have lost or gained a replayed batch of {@code job}. */
    default String describeReplayState(String job) {
        return "";
    }

    /**
     * Returns, by job name, the watermarks whose dead letters can be open. A removed one counts until another job has its name,
     * which reads its source from the beginning. Requires that the table exists.
     */
    default Map<String, Watermark> listCountedWatermarks() {
        Map<String, Watermark> watermarks = new TreeMap<>(getVersion().watermarks());
        listRemovedWatermarks().forEach((job, removed) -> watermarks.putIfAbsent(job, removed.get(removed.size() - 1)));
        return watermarks;
    }

    /** Returns the head's count of open dead letters, less that of a new snapshot with {@code deletedCountsByUuid}; 0 if the head has no count. */
    default long countSurplusOpenDeadLetters(Map<String, Long> deletedCountsByUuid) {
        return 0;
    }

    default boolean isDeadLetterTable() {
        return false;
    }

    /** Returns, by job UUID, what accepted rollbacks have removed, as a predicate for the subject "main". */
    default Map<String, String> describeLostEpochs() {
        return Map.of();
    }

    /** Returns a value that changes when another client deletes rows of {@code main}; empty if none has. */
    default Optional<String> findDeletionState() {
        return Optional.empty();
    }

    /** Returns, for a dead-letter table, how many dead letters up to the job's watermark it has not received, because their staged files were deleted. */
    default long countLostDeadLetters(String job) {
        return 0;
    }

    /** Returns whether the head shows that {@code main} has every dead letter of {@link #countLostDeadLetters}, as after an undone rollback. */
    default boolean hasRegainedLostDeadLetters() {
        return false;
    }

    /** Returns whether the job's watermark has a saved-through time. */
    default boolean hasSavedThroughTime(String job) {
        return false;
    }

    /**
     * Returns, for a dead-letter table, the job's last epoch that no proven rollback has removed; empty if a rollback left no record of it.
     * Throws {@link InvalidJobException} if a rollback needs an operator's acceptance for another reason.
     */
    default OptionalLong findPublishedEpoch(String job) {
        return OptionalLong.of(
                findWatermark(job).map(Watermark::lastEpochOnMain).orElse(0L));
    }

    /** Returns, for a dead-letter table, the rolled-back dead letters of the oldest job named {@code job} that preceded {@code currentJobUuid}. */
    default Optional<CommitIntent.JobDeadLetters> findEarlierJob(String job, String currentJobUuid) {
        return Optional.empty();
    }

    /** Returns whether a dead-letter table records that a later job named {@code job} has replaced the watermark of {@code jobUuid}. */
    default boolean hasReplacedJob(String job, String jobUuid) {
        return false;
    }

    /** Returns, by job name and oldest first, each removed watermark that had dead letters, at or after the last of them. */
    default Map<String, List<Watermark>> listRemovedWatermarks() {
        return Map.of();
    }

    /** Returns the argument of {@code table accept-rollback}. Commits of epochsink do not change it. */
    default long getRollbackTargetId() {
        return getHeadSnapshotId();
    }

    /** Throws {@link InvalidJobException} if the property is unreadable. */
    default RequestLog getRequestLog() {
        return RequestLog.EMPTY;
    }

    /** Returns nothing if the table does not exist. */
    Optional<TableVersion> findVersion();

    /** Requires that the table exists. */
    default TableVersion getVersion() {
        return findVersion().orElseThrow();
    }
}
