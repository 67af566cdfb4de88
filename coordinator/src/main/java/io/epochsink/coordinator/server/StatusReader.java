package io.epochsink.coordinator.server;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.epochsink.coordinator.raft.ClusterStatus.Member;
import io.epochsink.coordinator.raft.RaftNode;
import io.epochsink.coordinator.state.DeadLetterDrains;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.ClusterStatus;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobList;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LocalStatusRequest;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.NodeStatus;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.runtime.Futures;
import io.epochsink.storage.DeadLetterTable;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers status queries for the whole cluster, from any node. Futures fail with a {@link StatusRuntimeException}. */
final class StatusReader {
    private static final int MAX_LISTED_JOB_COUNT = 10;

    private final RaftNode member;
    private final NodeStatusClient nodes;

    StatusReader(RaftNode member, NodeStatusClient nodes) {
        this.member = member;
        this.nodes = nodes;
    }

    /** Returns why this node cannot answer for the cluster, or nothing if it can. */
    Optional<String> findUnreadyReason() {
        return Optional.of(member.getStatus().blockedBy()).filter(reason -> !reason.isEmpty());
    }

    /** Returns this node's state, which may lack the latest records, unless the node is cut off or catching up. */
    CompletableFuture<ClusterState> getRecentState() {
        return findUnreadyReason()
                .map(reason -> CompletableFuture.<ClusterState>failedFuture(Status.UNAVAILABLE
                        .withDescription("the node is not ready: " + reason)
                        .asRuntimeException()))
                .orElseGet(() -> CompletableFuture.completedFuture(member.getState()));
    }

    /** Returns a state that has {@code job}. Only a linearizable read can show that the job does not exist. */
    CompletableFuture<ClusterState> getStateWithJob(String job) {
        return getRecentState()
                .thenCompose(state ->
                        state.containsJobs(job) ? CompletableFuture.completedFuture(state) : member.readState())
                .thenApply(state -> {
                    if (!state.containsJobs(job)) {
                        throw Status.NOT_FOUND
                                .withDescription("no job is named '" + Ascii.truncate(job, 200, "...") + "'")
                                .asRuntimeException();
                    }
                    return state;
                });
    }

    CompletableFuture<JobDetails> readJob(String job) {
        return getStateWithJob(job)
                .thenCompose(state -> readJobs(state, List.of(state.getJobsOrThrow(job)), /* summary= */ false))
                .thenApply(jobs -> jobs.get(0));
    }

    CompletableFuture<List<JobDetails>> listJobs() {
        return getRecentState()
                .thenCompose(state -> readJobs(state, Jobs.listJobs(state), /* summary= */ true))
                .thenApply(StatusReader::fitIntoMessage);
    }

    /** Omits the large parts of every definition if the list would otherwise exceed the size of a message. */
    static List<JobDetails> fitIntoMessage(List<JobDetails> jobs) {
        if (JobList.newBuilder().addAllJobs(jobs).build().getSerializedSize() <= Limits.MAX_MESSAGE_BYTES) {
            return jobs;
        }
        return jobs.stream()
                .map(job -> {
                    JobDetails.Builder summary = job.toBuilder().clearFoundMappings();
                    summary.getSpecBuilder()
                            .clearColumns()
                            .clearInitialColumns()
                            .clearColumnTimestampUnits()
                            .clearTableProperties()
                            .getSourceBuilder()
                            .clearOptionsJson();
                    return summary.build();
                })
                .toList();
    }

    CompletableFuture<TableStatus> readTable(String table) {
        return getRecentState().thenCompose(recent -> member.readState()).thenCompose(state -> {
            Set<String> committedTables = DeadLetterDrains.listCommittedTables(state);
            if (committedTables.contains(table)) {
                return readCommitter(state, table);
            }
            String mainTable = committedTables.stream()
                    .filter(name -> DeadLetterTable.getTableName(name).equals(table))
                    .findFirst()
                    .orElseThrow(() -> Status.NOT_FOUND
                            .withDescription("no job writes to table '%s'; the jobs' tables are %s"
                                    .formatted(Ascii.truncate(table, 200, "..."), committedTables))
                            .asRuntimeException());
            return readCommitter(state, mainTable).thenApply(main -> {
                if (!main.hasDeadLetterTable() && main.getTasksCount() > 0) {
                    throw Status.NOT_FOUND
                            .withDescription("no job of table " + mainTable + " has a dead letter")
                            .asRuntimeException();
                }
                return (main.hasDeadLetterTable() ? main.getDeadLetterTable() : main)
                        .toBuilder().setTable(table).setOwner(main.getOwner()).build();
            });
        });
    }

    ClusterStatus readCluster() {
        ClusterState state = member.getState();
        var raft = member.getStatus();
        ClusterStatus.Builder cluster = ClusterStatus.newBuilder()
                .setClusterUuid(state.getClusterUuid())
                .setAnsweredBy(raft.nodeId())
                .setHasQuorum(raft.blockedBy().isEmpty())
                .setBlockedBy(raft.blockedBy());
        raft.members().forEach(peer -> cluster.addNodes(describeNode(state, peer, raft.leaderId())));
        return cluster.build();
    }

    private CompletableFuture<TableStatus> readCommitter(ClusterState state, String table) {
        return nodes.fetchStatus(
                        state,
                        DeadLetterDrains.getTableOwner(state, table).getNodeId(),
                        LocalStatusRequest.newBuilder().addTables(table).build())
                .thenApply(report -> new JobDetailsMerger(state, List.of(report)).findCommitterStatus(table));
    }

    private CompletableFuture<List<JobDetails>> readJobs(ClusterState state, List<JobState> jobs, boolean summary) {
        Map<String, LocalStatusRequest.Builder> requestsByNode = new HashMap<>();
        Function<Ownership, LocalStatusRequest.Builder> getRequest = owner -> requestsByNode.computeIfAbsent(
                owner.getNodeId(), id -> LocalStatusRequest.newBuilder().setSummary(summary));
        jobs.forEach(
                job -> getRequest.apply(job.getOwner()).addJobs(job.getSpec().getName()));
        jobs.stream()
                .map(job -> job.getSpec().getTable())
                .distinct()
                .forEach(table -> getRequest
                        .apply(state.getTablesOrDefault(table, Ownership.getDefaultInstance()))
                        .addTables(table));
        return Futures.collectResults(requestsByNode.entrySet().stream()
                        .map(entry -> nodes.fetchStatus(
                                state, entry.getKey(), entry.getValue().build()))
                        .toList())
                .thenApplyAsync(reports -> {
                    JobDetailsMerger merger = new JobDetailsMerger(state, reports);
                    Map<String, TableStatus> summariesByTable = new HashMap<>();
                    return jobs.stream()
                            .map(job -> merger.mergeDetails(job, System.currentTimeMillis()))
                            .map(details -> summary ? summarizeCommitter(details, summariesByTable) : details)
                            .toList();
                });
    }

    /** Each job of a list has a copy of its table's status, so an entry for every job would make the list's size quadratic. */
    static JobDetails summarizeCommitter(JobDetails details, Map<String, TableStatus> summariesByTable) {
        TableStatus committer = details.getCommitter();
        TableStatus.Builder summary =
                summariesByTable
                        .computeIfAbsent(committer.getTable(), table -> removeJobEntries(committer))
                        .toBuilder();
        String job = details.getSpec().getName();
        if (committer.containsDeadLetters(job)) {
            summary.putDeadLetters(job, committer.getDeadLettersOrThrow(job));
        }
        String jobUuid = details.getStatus().getJobUuid();
        if (committer.containsLostEpochs(jobUuid)) {
            summary.putLostEpochs(jobUuid, committer.getLostEpochsOrThrow(jobUuid));
        }
        return details.toBuilder().setCommitter(summary).build();
    }

    private static TableStatus removeJobEntries(TableStatus table) {
        TableStatus.Builder summary = table.toBuilder()
                .clearDeadLetters()
                .clearLostEpochs()
                .clearSourceTimeJobs()
                .addAllSourceTimeJobs(Iterables.limit(table.getSourceTimeJobsList(), MAX_LISTED_JOB_COUNT));
        if (table.hasDeadLetterTable()) {
            summary.setDeadLetterTable(removeJobEntries(table.getDeadLetterTable()));
        }
        return summary.build();
    }

    private static NodeStatus describeNode(ClusterState state, Member peer, String leaderId) {
        NodeState registration = state.getNodesOrDefault(peer.id(), NodeState.getDefaultInstance());
        NodeStatus.Builder node = NodeStatus.newBuilder()
                .setId(peer.id())
                .setAddress(registration.getAddress())
                .setLive(peer.live())
                .setIsDiskStalled(peer.hasStalledDisk())
                .setDraining(registration.getDraining())
                .setIsSlow(registration.getIsSlow())
                .setRaftAddress(peer.raftAddress())
                .setRaftRole(
                        peer.id().equals(leaderId)
                                ? "leader"
                                : peer.role().name().toLowerCase(Locale.ROOT));
        Jobs.listJobs(state).stream()
                .filter(job -> job.getOwner().getNodeId().equals(peer.id()))
                .forEach(job -> node.addJobs(job.getSpec().getName()));
        new TreeMap<>(state.getTablesMap()).forEach((table, owner) -> {
            if (owner.getNodeId().equals(peer.id())) {
                node.addTables(table);
            }
        });
        return node.build();
    }
}
