package io.epochsink.coordinator.node;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Directory;
import io.epochsink.protocol.v1.JobOwner;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import java.util.Collection;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** Tells writers where the nodes and the jobs' owners are, according to one cluster state. */
record Routing(ClusterState state) {
    CoordinatorMessage createDirectory() {
        Directory.Builder directory = Directory.newBuilder().setAcceptsPoolOffers(true);
        state.getNodesMap().values().stream()
                .map(NodeState::getAddress)
                .sorted()
                .forEach(directory::addAddresses);
        return CoordinatorMessage.newBuilder().setDirectory(directory).build();
    }

    CoordinatorMessage createJobOwner(String job) {
        Ownership owner = getOwner(job);
        JobOwner.Builder jobOwner = JobOwner.newBuilder();
        NodeState node = state.getNodesMap().get(owner.getNodeId());
        if (node != null) {
            jobOwner.setTerm(owner.getTerm()).setNodeId(node.getId()).setAddress(node.getAddress());
        }
        return CoordinatorMessage.newBuilder().setJob(job).setJobOwner(jobOwner).build();
    }

    /** Sends each stream what has changed for it since {@code previous}. */
    void announceChanges(Routing previous, Collection<NodeStream> streams) {
        Map<String, NodeState> previousNodes = previous.state.getNodesMap();
        if (!state.getNodesMap().equals(previousNodes)) {
            CoordinatorMessage directory = createDirectory();
            streams.stream().filter(NodeStream::isHandshakeComplete).forEach(stream -> stream.send(directory));
        }
        // Every change of an owner grants a term, except the deletion of a job.
        if (state.getLastTerm() == previous.state.getLastTerm()
                && state.getJobsCount() == previous.state.getJobsCount()) {
            return;
        }
        SortedSet<String> jobs = new TreeSet<>(state.getJobsMap().keySet());
        jobs.addAll(previous.state.getJobsMap().keySet());
        for (String job : jobs) {
            if (!getOwner(job).equals(previous.getOwner(job))) {
                CoordinatorMessage jobOwner = createJobOwner(job);
                streams.stream().filter(stream -> stream.isWatching(job)).forEach(stream -> stream.send(jobOwner));
            }
        }
    }

    private Ownership getOwner(String job) {
        return state.containsJobs(job) ? state.getJobsOrThrow(job).getOwner() : Ownership.getDefaultInstance();
    }
}
