package io.epochsink.coordinator.state;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.StoreAccess;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gives every job and table committer an owner among the live nodes.
 *
 * <p>It runs while a record is applied, so one record both expires a node and grants the new terms. The committer of
 * a table with one job follows that job, so that the loss of another node does not affect it.
 */
final class Placement {
    /** A node's load is counted in writer sessions. A job costs this much more, and so does committing it. */
    private static final int JOB_LOAD = 20;

    private final ClusterState state;
    private final ClusterState.Builder next;
    private final SortedMap<String, List<JobState>> jobsByTable;
    /** Has a key for each node that may own something. */
    private final SortedMap<String, Integer> loadByNode = new TreeMap<>();

    private Placement(ClusterState state) {
        this.state = state;
        next = state.toBuilder();
        jobsByTable = Jobs.groupByTable(state);
        int bestRank = state.getNodesMap().values().stream()
                .mapToInt(Placement::getRank)
                .min()
                .orElse(0);
        for (NodeState node : state.getNodesMap().values()) {
            if (getRank(node) == bestRank) {
                loadByNode.put(node.getId(), 0);
            }
        }
        state.getJobsMap().values().forEach(job -> addLoad(job.getOwner(), getJobLoad(job)));
        jobsByTable.forEach((table, jobs) -> addLoad(getTableOwner(table), JOB_LOAD * jobs.size()));
    }

    /** Replaces every owner that is missing, expired or avoided, and removes the committers of unused tables. */
    static ClusterState assignOwners(ClusterState state) {
        Placement placement = new Placement(state);
        for (String table : state.getTablesMap().keySet()) {
            if (!placement.jobsByTable.containsKey(table)) {
                placement.next.removeTables(table);
            }
        }
        for (JobState job : Jobs.listJobs(state)) {
            if (placement.needsNewOwner(job.getOwner())) {
                placement.moveJob(job, placement.findLeastLoadedNode());
            }
        }
        placement.jobsByTable.forEach((table, jobs) -> {
            if (placement.needsNewOwner(placement.getTableOwner(table))) {
                placement.moveTable(table, placement.findLeastLoadedNode());
            }
        });
        return placement.next.build();
    }

    /** Moves at most one job, and only if the difference between the highest and the lowest load shrinks. */
    static ClusterState rebalanceJobs(ClusterState state) {
        Placement placement = new Placement(state);
        if (placement.loadByNode.isEmpty()) {
            return state;
        }
        Map.Entry<String, Integer> busiest =
                Collections.max(placement.loadByNode.entrySet(), Map.Entry.comparingByValue());
        int difference = busiest.getValue() - Collections.min(placement.loadByNode.values());
        Jobs.listJobs(state).stream()
                .filter(job -> job.getOwner().getNodeId().equals(busiest.getKey()))
                .filter(job -> !job.containsProcessCounts(placement.findLeastLoadedNode()))
                .filter(job -> getJobLoad(job) + JOB_LOAD < difference)
                .min(Comparator.comparingInt(job -> Math.abs(difference - 2 * getJobLoad(job))))
                .ifPresent(job -> placement.moveJob(job, placement.findLeastLoadedNode()));
        return placement.next.build();
    }

    static ClusterState transferJob(ClusterState state, JobState job, String nodeId) {
        Placement placement = new Placement(state);
        placement.moveJob(job, nodeId);
        return placement.next.build();
    }

    /** Grants a new term to the node that holds {@code term}. Terms are unique over all jobs and tables. */
    static ClusterState endTerm(ClusterState state, long term) {
        Placement placement = new Placement(state);
        state.getJobsMap().forEach((name, job) -> {
            if (job.getOwner().getTerm() == term) {
                Ownership owner = placement.grantTerm(job.getOwner().getNodeId());
                placement.next.putJobs(name, JobTransitions.changeOwner(job, owner));
            }
        });
        state.getTablesMap().forEach((table, owner) -> {
            if (owner.getTerm() == term) {
                placement.moveTable(table, owner.getNodeId());
            }
        });
        return placement.next.build();
    }

    private void moveJob(JobState job, String nodeId) {
        Ownership owner = grantTerm(nodeId);
        next.putJobs(job.getSpec().getName(), JobTransitions.changeOwner(job, owner));
        addLoad(owner, getJobLoad(job));
        String table = job.getSpec().getTable();
        if (jobsByTable.getOrDefault(table, List.of()).size() == 1) {
            moveTable(table, nodeId);
        }
    }

    private void moveTable(String table, String nodeId) {
        Ownership owner = grantTerm(nodeId);
        next.putTables(table, owner);
        addLoad(owner, JOB_LOAD * jobsByTable.getOrDefault(table, List.of()).size());
    }

    /** With no live node, {@code nodeId} is empty, and the new term only ends the previous one. */
    private Ownership grantTerm(String nodeId) {
        next.setLastTerm(next.getLastTerm() + 1);
        return Ownership.newBuilder()
                .setNodeId(nodeId)
                .setIncarnation(state.getNodesOrDefault(nodeId, NodeState.getDefaultInstance())
                        .getIncarnation())
                .setTerm(next.getLastTerm())
                .build();
    }

    private boolean needsNewOwner(Ownership owner) {
        return !isEligible(owner) && !(owner.getNodeId().isEmpty() && loadByNode.isEmpty());
    }

    private boolean isEligible(Ownership owner) {
        return loadByNode.containsKey(owner.getNodeId())
                && ClusterTransitions.isLive(state, owner.getNodeId(), owner.getIncarnation());
    }

    private String findLeastLoadedNode() {
        return loadByNode.entrySet().stream()
                .min(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse("");
    }

    private Ownership getTableOwner(String table) {
        return next.getTablesOrDefault(table, Ownership.getDefaultInstance());
    }

    private void addLoad(Ownership owner, int load) {
        if (isEligible(owner)) {
            loadByNode.merge(owner.getNodeId(), load, Integer::sum);
        }
    }

    static boolean isAvoided(NodeState node) {
        return getRank(node) > 0;
    }

    /** Only the nodes of the lowest rank own something. A slow node still saves epochs, so it precedes one that cannot. */
    static int getRank(NodeState node) {
        if (node.getDraining() || node.getStoreAccess() == StoreAccess.STORE_ACCESS_ISOLATED) {
            return 2;
        }
        return node.getIsSlow() ? 1 : 0;
    }

    private static int getJobLoad(JobState job) {
        return JOB_LOAD + job.getSpec().getWriterCount();
    }
}
