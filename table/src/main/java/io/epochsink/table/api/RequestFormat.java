package io.epochsink.table.api;

import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.CommitIntent.JobDeadLetters;
import io.epochsink.table.api.CommitIntent.JobEpochs;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Writes what {@link IntentEncoder} decides for one request on one base, in the format of a store. Methods may block on storage. */
public interface RequestFormat {
    /**
     * The dead letters of one job that a request adds.
     *
     * @param covered the oldest epochs of {@code backlog}; the job's watermark moves to the last
     * @param lastRolledBackEpoch the head may have rows of the covered epochs up to this one; 0 if none was rolled back
     */
    record DeadLetterSelection(
            JobDeadLetters job, DeadLetterBacklog backlog, List<EntryReference> covered, long lastRolledBackEpoch) {}

    /** Starts an empty request, and discards an earlier one. */
    SnapshotChain startRequest();

    /** Starts a request that holds the change of {@code request}. Throws {@link InvalidJobException} to refuse it. */
    SnapshotChain startChange(TableRequest request);

    /** Throws {@link InvalidJobException} if the base cannot take the files of these epochs. */
    void checkEpochFiles(JobEpochs job);

    /** Adds a snapshot with the epoch at {@code index} of each job, and moves their watermarks. */
    void appendEpochs(List<JobEpochs> jobs, int index);

    /** Makes a submitted job count in the table's source time. */
    void registerJob(String job);

    /** Makes the watermark of a deleted job {@link JobSourceTime#closed}. */
    void closeJob(String job);

    /** Adds an empty snapshot, and a watermark at epoch 0 for each of these jobs. */
    void appendFence(Map<String, String> uuidsByJob);

    /** Throws {@link InvalidJobException} unless the base's schema can become its union with all of these. */
    void checkSchemaUnion(List<String> schemasJson);

    void setSchemaUnion(List<String> schemasJson);

    void setRequestLog(RequestLog log);

    DeadLetterBacklog readBacklog(JobDeadLetters job);

    /** Returns whether the base may have rows of {@code job} although it lacks its watermark, so that its backlog is compared with the head. */
    default boolean mayHaveUncountedRows(JobDeadLetters job) {
        return false;
    }

    /** Adds a snapshot with copies of these dead letters, and moves their jobs' watermarks. It skips a deleted staged file, which the audit reports. */
    void appendDeadLetters(List<DeadLetterSelection> selections);

    /** Adds a snapshot that replaces the inputs of {@code rewrites} by their outputs. */
    void appendRewrites(List<Rewrite> rewrites, List<ManifestInfo> outputs, Set<String> inputLocations);

    void addGuardTag();

    /** Returns why the reference cannot be restored, if it cannot. */
    Optional<String> restoreReference(CommitIntent.RestoreReference intent);

    /** Stores the manifest lists. The request has at least one snapshot. */
    BuildResult finishRequest();

    void setLostReferences(LostReferences record);

    /** Returns the partition specs of this request's files whose ids another client could reuse before it is applied. */
    Set<Integer> listUnusedSpecIds();

    /** Adds an empty snapshot that keeps these partition specs in use while it is the head. */
    void appendSpecFence(Set<Integer> specIds);
}
