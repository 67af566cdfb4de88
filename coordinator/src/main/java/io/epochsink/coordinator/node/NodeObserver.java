package io.epochsink.coordinator.node;

import io.epochsink.coordinator.job.context.JobObserver;
import io.epochsink.coordinator.table.CommitObserver;
import io.epochsink.protocol.v1.ClusterState;

/** Receives a node's events for metrics. It is called on the event loop and must not block. */
public interface NodeObserver extends JobObserver, CommitObserver {
    NodeObserver NONE = new NodeObserver() {};

    /** A stream was closed because nothing had arrived on it within the session timeout. */
    default void onSessionTimeout() {}

    /** The node has taken {@code state}, and has closed the coordinators and committers that it lacks. */
    default void onClusterState(ClusterState state, boolean isProgressOnly) {}
}
