package io.epochsink.table.api;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The I/O of one table's sequencer, for one term. Calls may overlap, and none has an effect beyond the one it names. */
public interface TableStore extends AutoCloseable {
    /** Reads the table from the catalog. */
    CompletableFuture<TableView> loadTable();

    /**
     * Writes the metadata files of a request that can be applied only while {@code main} is where it is in base, and the
     * table has no later sequence number.
     */
    CompletableFuture<BuildResult> buildRequest(TableView base, List<CommitIntent> intents);

    default CompletableFuture<BuildResult> buildRequest(
            TableView base, List<CommitIntent> intents, RequestOptions options) {
        return buildRequest(base, intents);
    }

    /** Returns the location of a file of the job's epochs that is missing, or has another size. */
    CompletableFuture<Optional<String>> findMissingFile(TableView base, CommitIntent.JobEpochs job);

    /** Shortens a later {@link #findMissingLiveFile} for {@code epoch}. A repeated call has no effect. */
    default void prefetchManifest(TableView view, PreparedEpoch epoch) {}

    /** Copies the files of {@code epochs} to local storage, as far as it can, and discards all other copies. The future never fails. */
    default CompletableFuture<Void> retainBackups(TableView view, Set<PreparedEpoch> epochs) {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Returns the location of a manifest or data file of the committed {@code epochs} that is missing, although the head of {@code view} references it.
     * A file that has a backup is stored again instead.
     */
    CompletableFuture<Optional<String>> findMissingLiveFile(TableView view, List<PreparedEpoch> epochs);

    /** As {@link #findMissingLiveFile}, for the epochs up to {@code watermark} that {@code job} does not know, and that can be unsaved. */
    default CompletableFuture<Optional<String>> findMissingLedgerFile(
            TableView view, Watermark watermark, JobState job) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Sends one catalog call. A request may be sent several times, also concurrently. The future never fails. */
    CompletableFuture<CallOutcome> sendRequest(CommitRequest request);

    /** Removes {@link TableVersion#TIME_PROPERTIES}, unless {@code main} has moved since {@code view}. It adds no snapshot. */
    default CompletableFuture<Void> removeTableTimes(TableView view) {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Reads the position of a job at {@code watermark} from the ledger. Fails with {@link InvalidJobException} if the
     * ledger entry is missing, or if its chain of digests does not pass through {@code ancestor}. Every chain passes
     * through epoch 0.
     */
    CompletableFuture<JobPosition> readPosition(Watermark watermark, Checkpoint ancestor);

    /** Reads the offsets that {@code job} has saved. An entry whose stored object is damaged counts as missing. */
    default CompletableFuture<JobPosition> readSavedPosition(TableView view, String job, Watermark watermark) {
        return readPosition(watermark, Checkpoint.getDefaultInstance());
    }

    /**
     * Reads the job records that can show a job to be lost in {@code view}. With {@code migrates}, it first stores those that the table's earlier jobs lack.
     * Fails with {@link StorageOutageException} if the error is transient.
     */
    default CompletableFuture<JobRecords> readJobRecords(TableView view, boolean migrates) {
        return CompletableFuture.completedFuture(laterView -> Map.of());
    }

    /** Stores the record that {@code job}, which has a watermark in {@code view}, is about to run. */
    default CompletableFuture<Void> recordActivation(TableView view, String job) {
        return CompletableFuture.completedFuture(null);
    }

    /** Reads what the table's epochs have depended on, as far as it concerns {@code job}. {@code view} is of a table that exists. */
    default CompletableFuture<JobRequirements> readRequirements(TableView view, JobSpec job) {
        return CompletableFuture.completedFuture(JobRequirements.NONE);
    }

    /**
     * Returns why {@code job} must not continue at {@code position}: it has saved later records under more than one definition,
     * or its state lacks an update. Otherwise it stores that the job's definition applies from there. {@code view} has the job's watermark.
     *
     * @param isStateOutdated whether the table has epochs that the job's state lacks, so that {@code job} may lack an update too
     */
    default CompletableFuture<Optional<String>> checkDecoding(
            TableView view, JobState job, Checkpoint position, boolean isStateOutdated) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Stores the definition of {@code job} as {@link #checkDecoding} does, unless one is stored. {@code view} has the job's watermark. */
    default CompletableFuture<Void> storeFirstDecoding(TableView view, JobState job) {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns whether object storage is known to delay the table's catalog calls. Performs no I/O. */
    default boolean isCatalogDelayedByStorage() {
        return false;
    }

    String getDeadLetterTableName();

    /** Creates this table's dead-letter table if it is missing, validates it, and returns its {@link TableVersion#locations}. */
    CompletableFuture<String> createDeadLetterTable();

    /** Returns whether the dead-letter table exists and has a snapshot. */
    default CompletableFuture<Boolean> hasDeadLetterSnapshots() {
        return CompletableFuture.completedFuture(false);
    }

    /** Reads the job's backlog from its ledger. */
    CompletableFuture<DeadLetterBacklog> readBacklog(CommitIntent.JobDeadLetters job);

    /** Counts, by job UUID, the closed dead letters of the jobs that have a watermark in {@code deadLetters}. */
    default CompletableFuture<Map<String, ClosedDeadLetters>> countClosedDeadLetters(
            TableView deadLetters, TableView main) {
        return CompletableFuture.completedFuture(Map.of());
    }

    /** Performs no I/O. */
    MaintenanceStore getMaintenanceStore();

    /** Cancels the rewrites and long reads that are in progress. */
    @Override
    void close();
}
