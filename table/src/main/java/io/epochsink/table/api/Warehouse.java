package io.epochsink.table.api;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.VoterConfiguration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The catalog and the object storage, as the coordinator's state machines see them.
 *
 * <p>No method of this package blocks. Every future completes within a timeout, and a failure other than {@link
 * InvalidJobException} may be retried.
 */
public interface Warehouse {
    /**
     * Creates the job's table and dead-letter table if they are missing, and checks that the job can write to them.
     * Fails with {@link InvalidJobException} if it cannot. Returns the request for the settings that the table still lacks.
     */
    CompletableFuture<Optional<TableRequest>> createOrValidateTable(JobSpec spec);

    /** Runs {@code beforeCreation} on another thread before each table's creation, which it prevents by throwing. */
    default CompletableFuture<Optional<TableRequest>> createOrValidateTable(JobSpec spec, Runnable beforeCreation) {
        return createOrValidateTable(spec);
    }

    /**
     * Stores the epoch's manifest and ledger entry, and returns the epoch with its digest and store state set.
     */
    CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch);

    /**
     * Like {@link #writeEpoch(CompletedEpoch)}, but first passes the result to {@code onEncoded}, on any thread, and
     * possibly before its objects are stored.
     */
    default CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch, Consumer<PreparedEpoch> onEncoded) {
        return writeEpoch(epoch).thenApply(written -> {
            onEncoded.accept(written);
            return written;
        });
    }

    /** Loads the job's table, and returns whether it exists and has a schema other than that of the job's layout. */
    CompletableFuture<Boolean> hasSchemaChanged(JobState job);

    /** Returns, by name, the position of each job that {@code table} has saved epochs of, except for {@code excludedJobs}. */
    CompletableFuture<SortedMap<String, JobPosition>> readPositions(String table, Set<String> excludedJobs);

    /**
     * Returns, for those of {@code slices} that {@code job} or a deleted job has read in epochs that its table lacks, as after a
     * restore of the catalog, the first offset that the table lacks of those which any job has read. A repetition of a failed call
     * continues its work. Two jobs of which one repeats the input of the other do not count for each other.
     *
     * @param includesEarlierTable whether the job's epochs in an earlier table with this name count, until it has saved one in this table
     */
    CompletableFuture<Map<SliceKey, Long>> readLostOffsets(
            JobSpec job, Set<SliceKey> slices, boolean includesEarlierTable);

    /** Returns the size in bytes of the object at {@code location}, or empty if there is none. */
    CompletableFuture<OptionalLong> readFileSize(TableLayout layout, String location);

    /**
     * Reads {@code table} from the catalog, and a file of it from object storage. Fails unless the table exists and has {@code
     * tableUuid}. With an empty {@code tableUuid}, any table passes, and so does a missing one.
     */
    CompletableFuture<Void> probeTable(String table, String tableUuid);

    /** Stores the record of what the adopted {@code job} had saved at its deletion. */
    default CompletableFuture<Void> recordDeletion(JobState job) {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the close times, in Unix milliseconds, of the stored attempts of {@code round} at {@code epoch}. */
    default CompletableFuture<List<Long>> listCloseTimes(JobState job, RoundId round, long epoch) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Stores that the attempts at {@code epoch} with the close times {@code closeUnixMillis} were not prepared, and never will be. */
    default CompletableFuture<Void> recordAbandonedEpoch(JobState job, long epoch, List<Long> closeUnixMillis) {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Stores an empty object in the data, metadata and ledger directories of {@code job}, and deletes them. For a job that is
     * not adopted, it reads only {@code spec.table}, and probes that table's metadata directory.
     */
    CompletableFuture<Void> probeUpload(JobState job);

    /** Records the cluster's {@code voters} beside the ledger of {@code view}. Returns why they are obsolete instead, if they are. */
    default CompletableFuture<Optional<String>> recordVoters(
            TableView view, String clusterUuid, VoterConfiguration voters) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Returns the tables with an upload that took over 2 s within the last minute, and no successful {@link #probeUpload} since. */
    default Set<String> listStalledTableUuids() {
        return Set.of();
    }

    /** Returns the store for one term of a table's committer. It performs no I/O. */
    TableStore openTable(String table);

    /** Runs a {@link PageVerifier}. A store without Parquet files has nothing to verify. */
    default CompletableFuture<Void> verifyPages(JobState job, Report report) {
        return CompletableFuture.completedFuture(null);
    }
}
