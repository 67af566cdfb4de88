/**
 * The embedded Raft member: the replicated log, the restart vote gate, node liveness and membership changes.
 *
 * <p>{@link io.epochsink.coordinator.raft.RaftNode} is the entry point. {@code VoteGate},
 * {@code FailureDetector} and {@code LivenessPolicy} make the decisions and do no I/O.
 */
package io.epochsink.coordinator.raft;
