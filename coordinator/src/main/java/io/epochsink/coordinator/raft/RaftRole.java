package io.epochsink.coordinator.raft;

/** A member's part in the Raft group. Members of both roles run jobs. */
public enum RaftRole {
    /** Elects the leader and counts toward a quorum. */
    VOTER,
    /** Only receives the log. */
    LISTENER
}
