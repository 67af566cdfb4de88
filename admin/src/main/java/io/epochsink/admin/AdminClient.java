package io.epochsink.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.Acknowledgement;
import io.epochsink.protocol.v1.AddNodeRequest;
import io.epochsink.protocol.v1.AdminGrpc.AdminBlockingStub;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.CheckJobRequest;
import io.epochsink.protocol.v1.ClusterStatus;
import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.DrainNode;
import io.epochsink.protocol.v1.GetClusterRequest;
import io.epochsink.protocol.v1.GetJobRequest;
import io.epochsink.protocol.v1.GetTableRequest;
import io.epochsink.protocol.v1.JobCheck;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.ListJobsRequest;
import io.epochsink.protocol.v1.RemoveNodeRequest;
import io.epochsink.protocol.v1.ReplaceSpec;
import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.sources.binding.InitialColumns;
import io.epochsink.sources.options.GeneratorOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.table.definition.TableDefinition;
import io.grpc.Status;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Administers a cluster through any of its nodes. Thread-safe.
 *
 * <p>Each method blocks, retries across a failover until the client's timeout, and then throws {@link AdminException}.
 */
public final class AdminClient implements AutoCloseable {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
    /** For calls that wait for the catalog or for a change of membership. */
    private static final Duration SLOW_ATTEMPT_TIMEOUT = Duration.ofSeconds(15);

    /** A deletion succeeds during an outage of the catalog, whatever the client's timeout. */
    private static final Duration MAX_DELETION_WAIT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final FailoverCaller caller;
    private final Duration timeout;

    /**
     * Creates a client, which connects on first use.
     *
     * @param addresses the {@code HOST:PORT} of one or more nodes
     */
    public AdminClient(List<String> addresses, TransportSecurity security, Duration timeout) {
        this(addresses, security, timeout, failures -> {});
    }

    /** {@code onRetry} receives the causes when a call has failed on every address, and again when they change. */
    AdminClient(List<String> addresses, TransportSecurity security, Duration timeout, Consumer<String> onRetry) {
        this(new FailoverCaller(addresses, security, onRetry), timeout);
    }

    private AdminClient(FailoverCaller caller, Duration timeout) {
        this.caller = caller;
        this.timeout = timeout;
    }

    /** Returns a client with another timeout that shares this client's connections. Closing either closes both. */
    public AdminClient withTimeout(Duration otherTimeout) {
        return new AdminClient(caller, otherTimeout);
    }

    /** Submits a job file. An existing generator keeps its default start time, so that a resubmission is equal. */
    @CanIgnoreReturnValue
    public JobDetails submitJob(JobFile file) {
        BindingCheck.checkSubmission(file.buildSpec(Instant.EPOCH), Map.of(), new PrintWriter(Writer.nullWriter()));
        return submitJob(
                file,
                Map.of(),
                NewMappingCheck.checkMappings(
                        file,
                        () -> findJob(file.buildSpec(Instant.EPOCH).getName()).map(JobDetails::getSpec),
                        () -> checkJob(file, /* isUpdate= */ true).getHasWatermark(),
                        Map.of(),
                        new PrintWriter(Writer.nullWriter())));
    }

    /** {@code kafkaProperties} hold the credentials of the registry from whose schema a missing table is created. */
    @CanIgnoreReturnValue
    JobDetails submitJob(JobFile file, Map<String, String> kafkaProperties, List<String> unconfirmedColumns) {
        JobSpec spec = addUnconfirmedMappings(buildSubmittedSpec(file), unconfirmedColumns);
        try {
            return submitJob(spec);
        } catch (AdminException error) {
            // The registry is asked only now, so that a job for an existing table does not need it.
            if (String.valueOf(error.getMessage()).contains(TableDefinition.NO_COLUMNS_REASON)
                    && SourceSpecs.parseOptions(spec.getSource()) instanceof KafkaOptions kafka) {
                return submitJob(spec.toBuilder()
                        .addAllInitialColumns(deriveColumns(kafka, kafkaProperties))
                        .build());
            }
            throw error;
        }
    }

    /** Creates the job, unless it exists with this definition, and waits until it has been adopted from its table. */
    @CanIgnoreReturnValue
    public JobDetails submitJob(JobSpec spec) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        runCommand(SLOW_ATTEMPT_TIMEOUT, stub -> stub.submitJob(spec));
        while (true) {
            JobDetails job = getJob(spec.getName());
            if (!job.getFailure().isEmpty()) {
                throw new AdminException(
                        Status.Code.FAILED_PRECONDITION, "job " + spec.getName() + " has failed: " + job.getFailure());
            }
            if (job.getAdopted()) {
                DeclarationRecorder.storeDeclarations(this, spec);
                return job;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AdminException(
                        Status.Code.DEADLINE_EXCEEDED,
                        "job %s is submitted, but has not started within %d ms: %s"
                                .formatted(
                                        spec.getName(),
                                        timeout.toMillis(),
                                        job.getStatus().getBlockedBy()));
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /**
     * Replaces a job's definition after its last prepared epoch, or changes nothing.
     *
     * @return the names of the {@link JobSpec} fields that differ
     */
    public List<String> updateJob(JobFile file, boolean isDryRun) {
        return updateJob(file, isDryRun, List.of());
    }

    List<String> updateJob(JobFile file, boolean isDryRun, List<String> unconfirmedColumns) {
        String name = file.buildSpec(Instant.EPOCH).getName();
        JobSpec current = (isDryRun ? getJob(name) : getJobForChange(name)).getSpec();
        Instant startTime = SourceSpecs.parseOptions(current.getSource()) instanceof GeneratorOptions generator
                ? generator.startTime()
                : Instant.now();
        JobSpec spec = addUnconfirmedMappings(file.buildSpec(startTime), unconfirmedColumns);
        ReplaceSpec.Builder change =
                ReplaceSpec.newBuilder().setExpected(current).setSpec(spec).setDryRun(isDryRun);
        change.getSpecBuilder()
                .addAllUnconfirmedMappings(NewMappingCheck.listRemainingColumns(current, spec))
                .getSourceBuilder()
                .setPayloadDigest(SourceSpecs.computeUpdatedPayloadDigest(current.getSource(), spec.getSource()));
        if (spec.getAutoscale() && current.getAutoscale()) {
            change.getSpecBuilder().setWriterCount(Math.max(spec.getWriterCount(), current.getWriterCount()));
        }
        AlterJob request = AlterJob.newBuilder()
                .setJob(spec.getName())
                .setReplaceSpec(change)
                .build();
        Function<AdminBlockingStub, Acknowledgement> update = stub -> stub.alterJob(request);
        if (isDryRun) {
            caller.call(timeout, SLOW_ATTEMPT_TIMEOUT, update);
        } else {
            // The command that set the current schema file may have been interrupted, or of an earlier release.
            DeclarationRecorder.storeDeclarations(
                    this,
                    spec.toBuilder()
                            .setTable(current.getTable())
                            .setSource(current.getSource())
                            .build());
            runCommand(SLOW_ATTEMPT_TIMEOUT, update);
            DeclarationRecorder.storeDeclarations(this, spec);
        }
        return JobSpec.getDescriptor().getFields().stream()
                .filter(field -> field.getNumber() != JobSpec.UNCONFIRMED_MAPPINGS_FIELD_NUMBER)
                .filter(field ->
                        !current.getField(field).equals(change.getSpec().getField(field)))
                .map(FieldDescriptor::getName)
                .toList();
    }

    /** Returns what the job would find. Unless {@code isUpdate} is set, it throws where a submission would be refused. */
    public JobCheck checkJob(JobFile file, boolean isUpdate) {
        return checkJob(buildSubmittedSpec(file), isUpdate);
    }

    JobCheck checkJob(JobSpec spec, boolean isUpdate) {
        CheckJobRequest request =
                CheckJobRequest.newBuilder().setSpec(spec).setIsUpdate(isUpdate).build();
        return caller.call(timeout, SLOW_ATTEMPT_TIMEOUT, stub -> stub.checkJob(request));
    }

    public JobDetails getJob(String job) {
        return call(stub -> stub.getJob(GetJobRequest.newBuilder().setJob(job).build()));
    }

    /** Like {@link #getJob}, but throws {@code NOT_FOUND} only once no earlier submission can create the job. */
    JobDetails getJobForChange(String job) {
        return findJob(job).orElseGet(() -> {
            try {
                // No job has an empty UUID, so this is always refused, which settles the earlier commands.
                alterJob(AlterJob.newBuilder().setJob(job).setDelete(""));
            } catch (AdminException error) {
                if (error.getCode() != Status.Code.FAILED_PRECONDITION) {
                    throw error;
                }
            }
            return getJob(job);
        });
    }

    public Optional<JobDetails> findJob(String job) {
        try {
            return Optional.of(getJob(job));
        } catch (AdminException error) {
            if (error.getCode() != Status.Code.NOT_FOUND) {
                throw error;
            }
            return Optional.empty();
        }
    }

    public TableStatus getTable(String table) {
        return call(stub ->
                stub.getTable(GetTableRequest.newBuilder().setTable(table).build()));
    }

    public JobStatus getJobStatus(String job) {
        return getJob(job).getStatus();
    }

    /** Returns every job in order of name, without its writers and history. */
    public List<JobDetails> listJobs() {
        return call(stub -> stub.listJobs(ListJobsRequest.getDefaultInstance())).getJobsList();
    }

    /** Records the new writer count. The job reaches it in its next round, which this does not wait for. */
    public void rescaleJob(String job, int writerCount) {
        alterJob(AlterJob.newBuilder().setJob(job).setRescaleToWriterCount(writerCount));
    }

    public void pauseJob(String job) {
        alterJob(AlterJob.newBuilder().setJob(job).setPaused(true));
    }

    /** Restarts a paused or failed job. */
    public void resumeJob(String job) {
        alterJob(AlterJob.newBuilder().setJob(job).setPaused(false));
    }

    /**
     * Refuses the job's pending submission or update. The catalog may still apply a request of that command. Returns false if
     * the last attempt of this call found none.
     */
    @CanIgnoreReturnValue
    public boolean cancelCommand(String job) {
        return call(stub -> stub.cancelCommand(
                        GetJobRequest.newBuilder().setJob(job).build()))
                .getIsCancelled();
    }

    /** Removes the job from the cluster. Its rows and its watermark stay in the table. */
    public void deleteJob(String job) {
        alterJob(AlterJob.newBuilder()
                .setJob(job)
                .setDelete(getJobForChange(job).getStatus().getJobUuid()));
    }

    /** Waits until no commit of the deleted {@code job} can change {@code table}. Returns false if that takes too long. */
    boolean awaitDeletion(String job, String table) {
        long deadlineNanos = System.nanoTime() + Math.min(timeout.toNanos(), MAX_DELETION_WAIT.toNanos());
        try {
            while (getTable(table).getDeletingJobsList().contains(job)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    return false;
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
            return true;
        } catch (AdminException error) {
            // A table without a job has a status only until its last deletion is complete.
            return error.getCode() == Status.Code.NOT_FOUND;
        }
    }

    /** Throws if the cluster would refuse {@link #retireJob}, which needs the table requests of state version 3. */
    void requireRetirementSupport() {
        ClusterStatus cluster = getClusterStatus();
        if (cluster.getHasQuorum() && cluster.getFormatVersion() > 0 && cluster.getFormatVersion() < 3) {
            throw new AdminException(
                    Status.Code.FAILED_PRECONDITION,
                    "--retire cannot be used until every coordinator node runs this release; the job was not deleted");
        }
    }

    /** Leaves a deleted job out of the source time of {@code table}, until it is submitted again. */
    public void retireJob(String job, String table) {
        editSourceTime(job, table, SourceTimeEdit.newBuilder().setRetire(SourceTimeEdit.Retire.getDefaultInstance()));
    }

    /**
     * Lowers the job's source time to {@code time}, or removes it.
     *
     * @param table may be empty unless the job is deleted
     */
    public void resetSourceTime(String job, String table, Optional<Instant> time) {
        SourceTimeEdit.Reset.Builder reset = SourceTimeEdit.Reset.newBuilder();
        time.ifPresent(value ->
                reset.setSourceTimeMicros(TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, value))));
        editSourceTime(job, table, SourceTimeEdit.newBuilder().setReset(reset));
    }

    /** Has the table's sequencer make a change, at most once, and waits until the table has it. It sets the request's id. */
    public void runTableRequest(TableRequest.Builder change) {
        TableRequest request = change.setId(UUID.randomUUID().toString()).build();
        caller.call(timeout, SLOW_ATTEMPT_TIMEOUT, stub -> stub.runTableRequest(request));
    }

    /** Returns the view of a node that has a quorum, or if no seed has one, the last known state of another. */
    public ClusterStatus getClusterStatus() {
        for (int attempt = 1; ; attempt++) {
            ClusterStatus status = call(stub -> stub.getCluster(GetClusterRequest.getDefaultInstance()));
            if (status.getHasQuorum() || attempt == caller.getAddressCount()) {
                return status;
            }
            caller.preferNextAddress();
        }
    }

    /** Moves a node's jobs and committers to other nodes and keeps new ones away, or ends that. */
    public void setDraining(String nodeId, boolean draining) {
        runCommand(
                ATTEMPT_TIMEOUT,
                stub -> stub.drainNode(DrainNode.newBuilder()
                        .setNodeId(nodeId)
                        .setDraining(draining)
                        .build()));
    }

    /** Adds a running node to the Raft group, or changes a member's role, and waits until it has caught up. */
    public void addNode(String nodeId, String raftAddress, boolean listener) {
        AddNodeRequest request = AddNodeRequest.newBuilder()
                .setNodeId(nodeId)
                .setRaftAddress(raftAddress)
                .setListener(listener)
                .build();
        runCommand(SLOW_ATTEMPT_TIMEOUT, stub -> stub.addNode(request));
    }

    public void removeNode(String nodeId) {
        RemoveNodeRequest request =
                RemoveNodeRequest.newBuilder().setNodeId(nodeId).build();
        runCommand(SLOW_ATTEMPT_TIMEOUT, stub -> stub.removeNode(request));
    }

    @Override
    public void close() {
        caller.close();
    }

    private void editSourceTime(String job, String table, SourceTimeEdit.Builder edit) {
        SourceTimeEdit request = edit.setJob(job)
                .setTable(table)
                .setRequestId(UUID.randomUUID().toString())
                .build();
        runCommand(SLOW_ATTEMPT_TIMEOUT, stub -> stub.editSourceTime(request));
    }

    private static List<Column> deriveColumns(KafkaOptions source, Map<String, String> kafkaProperties) {
        try {
            return InitialColumns.deriveColumns(source, kafkaProperties);
        } catch (SchemaException error) {
            throw new AdminException(
                    Status.Code.FAILED_PRECONDITION,
                    "cannot create the table from the source's schema: " + error.getMessage());
        }
    }

    private void alterJob(AlterJob.Builder request) {
        runCommand(ATTEMPT_TIMEOUT, stub -> stub.alterJob(request.build()));
    }

    private void runCommand(Duration attemptTimeout, Function<AdminBlockingStub, Acknowledgement> change) {
        CommandAttempts attempts = new CommandAttempts(change);
        try {
            caller.call(timeout, attemptTimeout, attempts::sendAttempt);
        } catch (AdminException error) {
            throw error.getCode() == Status.Code.UNAVAILABLE && attempts.isOutcomeUnknown()
                    ? new AdminException(
                            error.getCode(),
                            error.getMessage()
                                    + "; the change may have been made, or may still be, so repeat the command")
                    : error;
        }
    }

    @CanIgnoreReturnValue
    private <T> T call(Function<AdminBlockingStub, T> method) {
        return caller.call(timeout, ATTEMPT_TIMEOUT, method);
    }

    /** A cluster below state version 6 would refuse the field. */
    private JobSpec addUnconfirmedMappings(JobSpec spec, List<String> columns) {
        int stateVersion = columns.isEmpty() ? 0 : getClusterStatus().getFormatVersion();
        return stateVersion > 0 && stateVersion < 6
                ? spec
                : spec.toBuilder().addAllUnconfirmedMappings(columns).build();
    }

    private JobSpec buildSubmittedSpec(JobFile file) {
        JobSpec spec = file.buildSpec(Instant.now());
        Optional<JobDetails> existing = findJob(spec.getName());
        return existing.isPresent()
                        && SourceSpecs.parseOptions(existing.get().getSpec().getSource())
                                instanceof GeneratorOptions generator
                ? file.buildSpec(generator.startTime())
                : spec;
    }
}
