package io.epochsink.coordinator.state;

import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;

/** The state after a record, and the reply to the record's sender. A rejected record leaves the state unchanged. */
public record Transition(ClusterState state, ApplyResult result) {}
