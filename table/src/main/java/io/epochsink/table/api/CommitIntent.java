package io.epochsink.table.api;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.SchemaRequest;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.v1.EntryReference;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One change to a table. A request holds a list of intents, and applies all of them in that order, or none. */
public sealed interface CommitIntent {
    /** Returns the highest number of snapshots that the intent adds to the table. */
    default int getSnapshotCount() {
        return 1;
    }

    /** Returns whether the intent's snapshots extend {@code main}. */
    default boolean movesMain() {
        return true;
    }

    /** Snapshot i holds the i-th epoch of each job that has one, and the request advances each job's watermark. It is applied only while the table has the schema of the base. */
    record Epochs(List<JobEpochs> jobs) implements CommitIntent {
        @Override
        public int getSnapshotCount() {
            return jobs.stream().mapToInt(job -> job.epochs().size()).max().orElse(0);
        }

        /** Returns the intent of the first snapshot alone. */
        public Epochs limitToOneSnapshot() {
            return new Epochs(jobs.stream()
                    .map(job ->
                            new JobEpochs(job.job(), job.jobUuid(), job.epochs().subList(0, 1)))
                    .toList());
        }
    }

    /** Consecutive epochs, of which the first follows the job's watermark in the base. */
    record JobEpochs(String job, String jobUuid, List<PreparedEpoch> epochs) {}

    /**
     * An empty snapshot. Once {@code main} has moved, no earlier request can be applied.
     *
     * @param newJobUuids by job name, the jobs that have no watermark in the base and get one at epoch 0
     * @param closedJobs the deleted jobs whose watermarks become {@link JobSourceTime#closed}
     */
    record Fence(Map<String, String> newJobUuids, Set<String> closedJobs) implements CommitIntent {
        public Fence(Map<String, String> newJobUuids) {
            this(newJobUuids, Set.of());
        }
    }

    /** An intent that the table may refuse. It shares its request with no other. */
    sealed interface Change extends CommitIntent {
        /** Returns a noun phrase for status. */
        String describeChange();
    }

    /** An empty snapshot, and the union by name of the base's schema and those of the jobs. A job whose change conflicts with that of an earlier one is left out. */
    record SchemaUpdate(List<JobSchema> jobs) implements Change {
        @Override
        public String describeChange() {
            return "schema change of job " + String.join(", ", Lists.transform(jobs, JobSchema::job));
        }
    }

    record JobSchema(String job, SchemaRequest request) {}

    /**
     * One snapshot that adds {@code request} to the {@link RequestLog}. It applies the request unless there is a {@code refusal}, or the store finds one.
     */
    record Request(TableRequest request, String refusal) implements Change {
        @Override
        public String describeChange() {
            return "request %s (%s)"
                    .formatted(
                            request.getId(),
                            Ascii.toLowerCase(request.getChangeCase().name()));
        }
    }

    /**
     * One snapshot of a dead-letter table. For each job it adds the oldest unpublished dead letters, which the store
     * finds in the ledger, and moves the job's watermark in that table to the last epoch that it covers.
     */
    record DeadLetters(List<JobDeadLetters> jobs) implements CommitIntent {}

    /**
     * The dead letters up to the main table's watermark {@code committed} that the dead-letter table lacks.
     *
     * @param published the epoch of that table's watermark; epoch 0 if it has none with the job's UUID
     * @param retainedEpoch a rollback of that table has removed the later epochs. It exceeds {@code published} if a
     *     rollback was undone during the republication.
     * @param isEarlierJob whether the main table no longer counts this job's dead letters. Then {@code committed} is its last watermark in the dead-letter table.
     */
    record JobDeadLetters(
            String job,
            EntryReference published,
            long retainedEpoch,
            Watermark committed,
            boolean isEarlierJob,
            boolean isRemovedJob) {
        public JobDeadLetters(
                String job, EntryReference published, long retainedEpoch, Watermark committed, boolean isEarlierJob) {
            this(job, published, retainedEpoch, committed, isEarlierJob, false);
        }

        public JobDeadLetters(String job, EntryReference published, long retainedEpoch, Watermark committed) {
            this(job, published, retainedEpoch, committed, false);
        }

        /** Marks {@code committed} as a watermark that was removed from the main table, whose ledger is deleted once it is published. */
        public JobDeadLetters asRemovedJob() {
            return new JobDeadLetters(job, published, retainedEpoch, committed, isEarlierJob, true);
        }

        public boolean isRolledBack(long epoch) {
            return epoch > retainedEpoch && epoch <= published.getEpoch();
        }
    }

    /** One {@code replace} snapshot with the rewrites for which {@link Rewrite#isValidOn} holds, if there are any. */
    record Rewrites(List<Rewrite> rewrites) implements CommitIntent {}

    /** Sets the tag {@link #TAG}, which never expires, on a new snapshot that has no parent and no files. */
    record GuardTag() implements CommitIntent {
        public static final String TAG = "epochsink-history-guard";

        @Override
        public boolean movesMain() {
            return false;
        }
    }

    /**
     * Creates the tag or branch {@code name}, as the version at {@code metadataLocation} had it, on a copy of its
     * snapshot. The request asserts that no reference has this name.
     */
    record RestoreReference(String name, String metadataLocation) implements CommitIntent {
        @Override
        public boolean movesMain() {
            return false;
        }
    }

    /** An intent without a snapshot. It is left out of a request that does not move {@code main}. */
    sealed interface MetadataChange extends CommitIntent {
        @Override
        default int getSnapshotCount() {
            return 0;
        }

        @Override
        default boolean movesMain() {
            return false;
        }
    }

    /** Sets table properties of maintenance. */
    record Properties(Map<String, String> values) implements MetadataChange {}

    /** Stores {@code record}, and removes the references {@code droppedNames}, which the request asserts to be as in the base. */
    record ReferenceLoss(LostReferences record, Set<String> droppedNames) implements MetadataChange {}

    /** Gives {@code main} the retention of {@code reference}, in place of that of the base. */
    record MainRetention(TableVersion.Reference reference) implements MetadataChange {}

    /** Removes snapshots from the metadata, and with them any reference to them. It deletes no file. */
    record Expiry(List<Long> snapshotIds) implements MetadataChange {}
}
