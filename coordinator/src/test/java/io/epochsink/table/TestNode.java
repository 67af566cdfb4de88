package io.epochsink.table;

import io.epochsink.coordinator.node.CoordinatorNode;
import io.epochsink.coordinator.node.NodeEnvironment;
import io.epochsink.coordinator.node.NodeObserver;
import io.epochsink.coordinator.node.NodeSettings;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.SchemaRequest;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.protocol.v1.TaskStatus;
import io.epochsink.runtime.ThreadEventLoop;
import io.epochsink.table.api.Warehouse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A coordinator node that owns only the committer of the fixture's table. The test acts as the job's coordinator. */
final class TestNode implements AutoCloseable {
    private static final String JOB_NODE = "node-b";
    private static final String TABLE_NODE = "node-a";

    private final ThreadEventLoop loop = new ThreadEventLoop("test-node");
    private final CoordinatorNode node;
    private volatile ClusterState state;
    private final AtomicInteger failedAppendCount = new AtomicInteger();
    private volatile boolean isDisconnected;
    private volatile Consumer<ClusterState> stateObserver = unused -> {};
    private volatile Consumer<LogRecord> appendObserver = unused -> {};
    private boolean closed;

    TestNode(TableFixture fixture, ClusterState initialState) {
        this(fixture.warehouse, initialState);
    }

    TestNode(Warehouse warehouse, ClusterState initialState) {
        state = initialState;
        node = new CoordinatorNode(
                TABLE_NODE,
                TABLE_NODE,
                new NodeEnvironment(loop, this::appendRecord, warehouse, NodeSettings.DEFAULTS, new NodeObserver() {}));
        changeState(UnaryOperator.identity()).join();
    }

    /** Returns the state of a cluster in which the job's last prepared epoch is saved. */
    static ClusterState createState(TestJob job) {
        ClusterState.Builder state = ClusterTransitions.INITIAL_STATE.toBuilder()
                .setClusterUuid("cluster")
                .setLastTerm(2);
        for (String id : List.of(JOB_NODE, TABLE_NODE)) {
            state.putNodes(
                    id, NodeState.newBuilder().setId(id).setIncarnation(id).build());
        }
        return state.putTables(TableFixture.TABLE, createOwner(TABLE_NODE, 2))
                .putJobs(
                        job.getName(),
                        job.getState().toBuilder()
                                .setOwner(createOwner(JOB_NODE, 1))
                                .setVerifiedTerm(1)
                                .setSpecTerm(1)
                                .setAdopted(true)
                                .setCommitted(job.getCheckpoint())
                                .build())
                .build();
    }

    ClusterState getState() {
        return state;
    }

    TableStatus getTableStatus() {
        return CompletableFuture.supplyAsync(
                        () -> node.getTableStatus(TableFixture.TABLE).orElseThrow(), loop)
                .join();
    }

    TaskStatus getTaskStatus(String name) {
        return getTableStatus().getTasksList().stream()
                .filter(task -> task.getName().equals(name))
                .findFirst()
                .orElse(TaskStatus.getDefaultInstance());
    }

    void addPreparedEpochs(TestJob job, PreparedEpoch... epochs) {
        changeState(current -> current.toBuilder()
                        .putJobs(
                                job.getName(),
                                current.getJobsOrThrow(job.getName()).toBuilder()
                                        .addAllPrepared(List.of(epochs))
                                        .build())
                        .build())
                .join();
    }

    void saveEpochs(TestJob job, PreparedEpoch... epochs) {
        addPreparedEpochs(job, epochs);
        waitUntilSaved(job);
    }

    void waitUntilSaved(TestJob job) {
        TableFixture.waitUntil(
                "epoch " + job.getCheckpoint().getEpoch() + " is saved",
                () -> state.getJobsOrThrow(job.getName()).getCommitted().getEpoch()
                        == job.getCheckpoint().getEpoch());
    }

    void requestSchema(TestJob job, String schemaJson) {
        SchemaRequest.Builder request = SchemaRequest.newBuilder()
                .setExpectedSchemaJson(job.getState().getLayout().getSchemaJson())
                .setRequestedSchemaJson(schemaJson);
        appendRecord(ClusterTransitions.newRecord()
                        .setCoordinatorRecord(CoordinatorRecord.newBuilder()
                                .setJob(job.getName())
                                .setRound(job.getState().getRound())
                                .setRequestSchema(request))
                        .build())
                .join();
    }

    void alterJob(TestJob job, AlterJob.Builder alteration) {
        appendRecord(ClusterTransitions.newRecord()
                        .setAlterJob(alteration.setJob(job.getName()))
                        .build())
                .join();
    }

    void failJob(TestJob job) {
        appendRecord(ClusterTransitions.newRecord()
                        .setCoordinatorRecord(CoordinatorRecord.newBuilder()
                                .setJob(job.getName())
                                .setRound(job.getState().getRound())
                                .setFailJob("A mapping names no column"))
                        .build())
                .join();
    }

    /** {@code observer} gets each later state on the event loop. */
    void setStateObserver(Consumer<ClusterState> observer) {
        stateObserver = observer;
    }

    /** Replaces the job's spec, and starts its next term. */
    void updateJob(JobSpec spec) {
        changeState(current -> {
                    JobState job = current.getJobsOrThrow(spec.getName());
                    long term = current.getLastTerm() + 1;
                    return current.toBuilder()
                            .setLastTerm(term)
                            .putJobs(
                                    spec.getName(),
                                    job.toBuilder()
                                            .setSpec(spec)
                                            .setOwner(createOwner(JOB_NODE, term))
                                            .build())
                            .build();
                })
                .join();
    }

    /** Applies {@code inserted} just before the first record of the node that passes {@code filter}. */
    void insertRecordBefore(Predicate<LogRecord> filter, LogRecord inserted) {
        appendObserver = record -> {
            if (filter.test(record)) {
                appendObserver = later -> {};
                var unused = appendRecord(inserted);
            }
        };
    }

    /** Makes every later append fail, as on a node that was removed. */
    void disconnectLog() {
        isDisconnected = true;
    }

    int getFailedAppendCount() {
        return failedAppendCount.get();
    }

    void deleteJob(TestJob job) {
        alterJob(job, AlterJob.newBuilder().setDelete(job.getState().getUuid()));
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        CompletableFuture.runAsync(node::close, loop).join();
        loop.close();
    }

    private static Ownership createOwner(String nodeId, long term) {
        return Ownership.newBuilder()
                .setNodeId(nodeId)
                .setIncarnation(nodeId)
                .setTerm(term)
                .build();
    }

    private CompletableFuture<ApplyResult> appendRecord(LogRecord record) {
        if (isDisconnected) {
            failedAppendCount.incrementAndGet();
            return CompletableFuture.failedFuture(new IllegalStateException("The node has no contact with a quorum"));
        }
        appendObserver.accept(record);
        return changeState(current ->
                        ClusterTransitions.applyRecord(current, record).state())
                .thenApply(done -> ApplyResult.getDefaultInstance());
    }

    private CompletableFuture<Void> changeState(UnaryOperator<ClusterState> change) {
        return CompletableFuture.runAsync(
                () -> {
                    state = change.apply(state);
                    stateObserver.accept(state);
                    node.onClusterState(state);
                },
                loop);
    }
}
