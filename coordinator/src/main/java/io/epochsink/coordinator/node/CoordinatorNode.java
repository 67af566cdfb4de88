package io.epochsink.coordinator.node;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import io.epochsink.coordinator.job.JobCoordinator;
import io.epochsink.coordinator.job.JobStatusReader;
import io.epochsink.coordinator.job.budget.ReportMemory;
import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.FailureTimes;
import io.epochsink.coordinator.node.migration.DeletionRecorder;
import io.epochsink.coordinator.pool.PoolStatus;
import io.epochsink.coordinator.pool.Pools;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.DeadLetterDrains;
import io.epochsink.coordinator.state.JobIndex;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.coordinator.table.CatalogScheduler;
import io.epochsink.coordinator.table.TableCommitter;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.PoolOffer;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Runs a job coordinator or a table committer for each term that the replicated state grants to this process, and
 * routes writers' messages to them. Every method is called on the event loop.
 *
 * <p>A node needs no lease. One that has lost a term without knowing it can record nothing, and its catalog requests
 * hold only prepared epochs on a pinned base. One that knows itself to be excluded still stops its committers, because their
 * maintenance would compete with that of their successors.
 */
public final class CoordinatorNode {
    private static final int MAX_TIMED_OUT_PROCESS_COUNT = 2_000;

    /** A node that returns from an outage can reach a peer a moment before it hears the leader. */
    private static final Duration EXCLUSION_TIMEOUT = Duration.ofSeconds(2);

    private final String nodeId;
    private final String incarnation;
    private final NodeEnvironment environment;
    private final long startUnixMillis;
    private final Alarm heartbeatAlarm;
    private final StoreAccessMonitor storeAccessMonitor;
    private final WriterAccessMonitor writerAccessMonitor;
    private final ReportMemory reportMemory;
    private final CatalogScheduler catalogScheduler;
    private final FailureTimes failureTimes = new FailureTimes();
    private final TermSupervisor<Pools> pools;
    private final JobIndex index = new JobIndex();
    private final CurrentJobs currentJobs = new CurrentJobs();
    private final Queue<String> timedOutProcessIds = EvictingQueue.create(MAX_TIMED_OUT_PROCESS_COUNT);
    private final Set<NodeStream> streams = new LinkedHashSet<>();
    private final SortedMap<String, TermSupervisor<JobCoordinator>> coordinators = new TreeMap<>();
    private final SortedMap<String, TermSupervisor<TableCommitter>> committers = new TreeMap<>();
    private Routing routing = new Routing(ClusterTransitions.INITIAL_STATE);
    private boolean inContact = true;
    private OptionalLong exclusionStartNanos = OptionalLong.empty();
    private boolean areCommittersSuspended;
    private boolean closed;

    /** {@code incarnation} is the one under which this process registers in the replicated state. */
    public CoordinatorNode(String nodeId, String incarnation, NodeEnvironment environment) {
        this.nodeId = nodeId;
        this.incarnation = incarnation;
        this.environment = environment;
        startUnixMillis = environment.loop().getUnixMillis();
        heartbeatAlarm = new Alarm(environment.loop(), this::tickStreams);
        reportMemory = new ReportMemory(environment.settings().job().reportMemoryBytes());
        catalogScheduler = new CatalogScheduler(environment.loop());
        storeAccessMonitor = new StoreAccessMonitor(nodeId, incarnation, environment);
        writerAccessMonitor = new WriterAccessMonitor(nodeId, incarnation, environment, job -> (int)
                streams.stream().filter(stream -> stream.offersWriters(job)).count());
        pools = new TermSupervisor<>("placement of writers", environment, unused -> {}, () -> {});
        updatePools(unused -> {});
    }

    /** Takes the replicated state after one or more records. States arrive in the order of the log. */
    public void onClusterState(ClusterState state) {
        if (closed) {
            return;
        }
        checkState(
                state.getLastTerm() >= routing.state().getLastTerm(),
                "Node %s received a state with last_term %s after one with %s",
                nodeId,
                state.getLastTerm(),
                routing.state().getLastTerm());
        JobIndex.Change change = index.updateState(state);
        currentJobs.onClusterState(state, change);
        failureTimes.onClusterState(state);
        new DeletionRecorder(incarnation, environment.loop(), environment.warehouse())
                .recordDeletions(routing.state(), state);
        change.removedJobs().forEach(this::closeCoordinator);
        Set<String> tablesWithPendingWork = DeadLetterDrains.listTablesWithPendingWork(state);
        change.jobsByTable().forEach((table, jobs) -> {
            if (index.listJobs(table).isEmpty()
                    && !tablesWithPendingWork.contains(table)
                    && !state.containsTables(table)) {
                closeCommitter(table);
            } else {
                updateCommitter(table, DeadLetterDrains.getTableOwner(state, table));
            }
            jobs.forEach(this::updateCoordinator);
            if (jobs.stream().anyMatch(this::hasNewCommit)) {
                catalogScheduler.recordCommit(table);
            }
        });
        if (change.isProgressOnly()) {
            pools.runTask(current -> current.onJobProgress(change.listJobs()));
        } else {
            updatePools(current -> current.onClusterState(index.getState()));
        }
        storeAccessMonitor.onClusterState(state);
        writerAccessMonitor.onClusterState(state);
        environment.observer().onClusterState(state, change.isProgressOnly());
        Routing previous = routing;
        routing = new Routing(state);
        routing.announceChanges(previous, streams);
    }

    /** Says whether this node has recently heard from a quorum. It affects the status only. */
    public void onContactChanged(boolean inContact) {
        this.inContact = inContact;
    }

    /** Says, periodically, whether the other nodes have a leader that this node does not hear, as after its removal. */
    public void onExclusionPolled(boolean isExcluded) {
        exclusionStartNanos = isExcluded
                ? OptionalLong.of(exclusionStartNanos.orElse(environment.loop().getNanoTime()))
                : OptionalLong.empty();
        boolean hasTimedOut = isExcluded
                && environment
                                .loop()
                                .getElapsed(exclusionStartNanos.getAsLong())
                                .compareTo(EXCLUSION_TIMEOUT)
                        >= 0;
        // The end of the other nodes' quorum does not make this node's state current.
        boolean suspends = hasTimedOut || (areCommittersSuspended && !inContact);
        if (suspends != areCommittersSuspended) {
            areCommittersSuspended = suspends;
            committers.forEach((table, supervisor) -> {
                catalogScheduler.removeTable(table);
                supervisor.setSuspended(suspends);
            });
        }
    }

    /** Accepts a writer process's stream. The transport passes its batches and its end to the result. */
    public NodeStream openStream(WriterConnection connection) {
        NodeStream stream = new NodeStream(this, environment, connection);
        streams.add(stream);
        if (closed) {
            stream.close("The node is stopping");
        }
        scheduleTick();
        return stream;
    }

    public int getStreamCount() {
        return streams.size();
    }

    public List<String> listOwnedJobs() {
        return List.copyOf(coordinators.keySet());
    }

    public List<String> listOwnedTables() {
        return List.copyOf(committers.keySet());
    }

    /** Returns the job's status, or empty if this node does not own the job. */
    public Optional<JobStatus> getJobStatus(String job) {
        return Optional.ofNullable(coordinators.get(job)).map(supervisor -> {
            JobStatus.Builder status = supervisor
                    .queryMachine(coordinator -> coordinator.getStatus().toBuilder())
                    .orElseGet(() ->
                            JobStatusReader.readReplicatedStatus(routing.state().getJobsOrThrow(job)));
            if (status.getPhase().equals("aligning")) {
                pools.runTask(current -> current.findBlocker(
                                routing.state().getJobsOrThrow(job).getSpec())
                        .map(BlockerCause.MISSING_WRITERS::createBlocker)
                        .ifPresent(blocker -> Blockers.replaceBlockers(status, blocker)));
                streams.stream()
                        .filter(stream -> stream.isWatching(job))
                        .flatMap(stream -> stream.findVersionError(job).stream())
                        .findFirst()
                        .map(BlockerCause.MISSING_WRITERS::createBlocker)
                        .ifPresent(blocker -> Blockers.replaceBlockers(status, blocker));
            }
            JobState state = routing.state().getJobsOrThrow(job);
            if (Jobs.isRunnable(state)
                    && catalogScheduler.isWaiting(state.getSpec().getTable())) {
                Blockers.appendBlocker(
                        status,
                        BlockerCause.CATALOG.createBlocker(
                                "The catalog throttles commit calls (HTTP 429 or 503), and the tables that have waited longer commit first"));
            }
            if (Jobs.isRunnable(state) && Jobs.getSliceCount(state) == 0) {
                // Such a job closes no epoch, so no report has the error.
                pools.runTask(current -> current.findProcessError(state.getSpec())
                        .ifPresent(error -> Blockers.prependBlocker(status, BlockerCause.SOURCE.createBlocker(error))));
            }
            Optional<String> nodeError = inContact
                    ? supervisor.findFailure(status.getBlockersCount() > 0)
                    : Optional.of(describeLostContact());
            nodeError.ifPresent(
                    error -> Blockers.prependBlocker(status, BlockerCause.COORDINATOR.createBlocker(error)));
            return status.build();
        });
    }

    /** Returns the table's status, or empty if this node does not own its committer. */
    public Optional<TableStatus> getTableStatus(String table) {
        return Optional.ofNullable(committers.get(table)).map(supervisor -> {
            TableStatus.Builder status = supervisor
                    .queryMachine(TableCommitter::getStatus)
                    .orElseGet(() -> TableStatus.newBuilder().setTable(table).setTerm(supervisor.getTerm()));
            if (supervisor.isSuspended()) {
                return status.setOwner(nodeId)
                        .setBlockedCause(BlockerCause.COORDINATOR.getLabel())
                        .setBlockedBy(describeLostContact())
                        .build();
            }
            if (supervisor.findFailure(!status.getBlockedBy().isEmpty()).isPresent()) {
                status.setBlockedCause(BlockerCause.COORDINATOR.getLabel());
            }
            return status.setOwner(nodeId)
                    .setBlockedBy(supervisor.describeBlocker(status.getBlockedBy()))
                    .build();
        });
    }

    public List<PoolStatus> listPoolStatuses() {
        return pools.queryMachine(Pools::listStatuses).orElse(List.of());
    }

    /** Stops every state machine and closes every stream. */
    public void close() {
        closed = true;
        heartbeatAlarm.close();
        catalogScheduler.close();
        storeAccessMonitor.close();
        writerAccessMonitor.close();
        pools.close();
        List.copyOf(coordinators.keySet()).forEach(this::closeCoordinator);
        List.copyOf(committers.keySet()).forEach(this::closeCommitter);
        List.copyOf(streams).forEach(stream -> stream.close("The node is stopping"));
    }

    String getNodeId() {
        return nodeId;
    }

    /** Returns the processes whose latest stream timed out. One that connects again was only late. */
    Collection<String> getTimedOutProcessIds() {
        return timedOutProcessIds;
    }

    boolean ownsJob(String job) {
        return coordinators.containsKey(job);
    }

    Routing getRouting() {
        return routing;
    }

    void routeMessage(NodeStream stream, WriterMessage message) {
        TermSupervisor<JobCoordinator> supervisor = coordinators.get(message.getJob());
        if (supervisor == null || !supervisor.runTask(coordinator -> coordinator.onMessage(stream, message))) {
            stream.sendRefusal(
                    message,
                    RefusalCode.REFUSAL_CODE_NOT_OWNER,
                    "Node " + nodeId + " does not own job " + message.getJob());
        }
    }

    /** Returns why the offer is refused, if it is. */
    Optional<String> acceptPoolOffer(NodeStream stream, PoolOffer offer) {
        return pools.queryMachine(current -> current.acceptOffer(stream, offer)).orElse(Optional.empty());
    }

    void removeStream(NodeStream stream) {
        streams.remove(stream);
        pools.runTask(current -> current.onStreamClosed(stream));
        coordinators
                .values()
                .forEach(supervisor -> supervisor.runTask(coordinator -> coordinator.onStreamClosed(stream)));
    }

    private String describeLostContact() {
        return "Node " + nodeId + " has no contact with a quorum of coordinators";
    }

    private boolean hasNewCommit(JobState job) {
        return job.getCommitted().getEpoch()
                > routing.state()
                        .getJobsOrDefault(job.getSpec().getName(), job)
                        .getCommitted()
                        .getEpoch();
    }

    /** The callbacks read the state from the index, because those of an idle job would otherwise retain an old one. */
    private void updateCoordinator(JobState job) {
        String name = job.getSpec().getName();
        if (!isOwner(job.getOwner())) {
            closeCoordinator(name);
            return;
        }
        coordinators
                .computeIfAbsent(
                        name,
                        key -> new TermSupervisor<>(
                                "coordinator of job " + name,
                                environment,
                                JobCoordinator::close,
                                () -> refuseWriters(name)))
                .onGrant(new TermSupervisor.Grant<>(
                        job.getOwner().getTerm(),
                        /* canEndTerm= */ true,
                        loop -> createCoordinator(loop, job),
                        coordinator -> {
                            List<JobState> tableJobs =
                                    index.listJobs(job.getSpec().getTable());
                            coordinator.setStateVersion(index.getState().getFormatVersion());
                            coordinator.onTableJobs(tableJobs);
                            coordinator.onJobState(job, tableJobs.size() > 1);
                        }));
    }

    /** The committer of a table with one job runs on that job's node, so it can hear of an epoch before the log does. */
    private JobCoordinator createCoordinator(EventLoop loop, JobState job) {
        JobCoordinator coordinator = new JobCoordinator(
                environment.createJobEnvironment(loop, reportMemory, failureTimes),
                index.getState().getClusterUuid(),
                job);
        coordinator.setNodeStartTime(startUnixMillis);
        coordinator.setEncodedEpochListener(
                epoch -> Optional.ofNullable(committers.get(job.getSpec().getTable()))
                        .ifPresent(supervisor -> supervisor.runTask(committer -> committer.onEpochEncoded(epoch))));
        String table = job.getSpec().getTable();
        coordinator.setClosePermit(
                alarm -> index.listJobs(table).size() > 1 || catalogScheduler.checkPermit(table, alarm));
        return coordinator;
    }

    private void updateCommitter(String table, Ownership owner) {
        if (!isOwner(owner)) {
            closeCommitter(table);
            return;
        }
        committers
                .computeIfAbsent(
                        table,
                        key -> new TermSupervisor<>(
                                "committer of table " + table, environment, TableCommitter::close, () -> {}))
                .onGrant(new TermSupervisor.Grant<>(
                        owner.getTerm(),
                        index.getState().containsTables(table),
                        loop -> new TableCommitter(
                                environment.createCommitEnvironment(loop, currentJobs, catalogScheduler),
                                table,
                                owner.getTerm()),
                        committer -> {
                            committer.onJobStates(index.listJobs(table));
                            committer.onClusterState(index.getState());
                        }));
    }

    /** Placement has no term: after a failure it starts empty, and the next offers restore it. */
    private void updatePools(Consumer<Pools> update) {
        pools.onGrant(new TermSupervisor.Grant<>(
                0,
                /* canEndTerm= */ false,
                loop -> new Pools(loop, environment.log(), this::isOwner, environment.warehouse()::probeUpload),
                update));
    }

    /** Makes every writer of {@code job} join again. */
    private void refuseWriters(String job) {
        WriterMessage subject = WriterMessage.newBuilder().setJob(job).build();
        streams.stream()
                .filter(stream -> stream.isWatching(job))
                .forEach(stream -> stream.sendRefusal(
                        subject, RefusalCode.REFUSAL_CODE_NOT_OWNER, "The job's coordinator has restarted"));
    }

    private void closeCoordinator(String job) {
        Optional.ofNullable(coordinators.remove(job)).ifPresent(TermSupervisor::close);
    }

    private void closeCommitter(String table) {
        catalogScheduler.removeTable(table);
        Optional.ofNullable(committers.remove(table)).ifPresent(TermSupervisor::close);
    }

    private boolean isOwner(Ownership owner) {
        return owner.getNodeId().equals(nodeId) && owner.getIncarnation().equals(incarnation);
    }

    private void tickStreams() {
        scheduleTick();
        List.copyOf(streams).forEach(NodeStream::onTick);
    }

    private void scheduleTick() {
        heartbeatAlarm.wakeAt(environment.loop().getNanoTime()
                + environment.settings().getHeartbeatInterval().toNanos());
    }
}
