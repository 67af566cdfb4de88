package io.epochsink.coordinator.raft;

import io.epochsink.protocol.v1.cluster.Membership;
import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Majorities of a Raft configuration. */
final class Quorums {
    private Quorums() {}

    /** Returns the nodes whose votes count, which during a change includes the previous voters. */
    static SortedSet<String> getAllVoters(Membership membership) {
        SortedSet<String> voters = new TreeSet<>(membership.getVotersList());
        voters.addAll(membership.getPreviousVotersList());
        return voters;
    }

    /** Returns whether the nodes that match {@code includes} could elect a leader and commit an entry. */
    static boolean isQuorum(Membership membership, Predicate<String> includes) {
        return isMajority(membership.getVotersList(), includes)
                && (membership.getPreviousVotersCount() == 0
                        || isMajority(membership.getPreviousVotersList(), includes));
    }

    static boolean isMajority(Collection<String> voters, Predicate<String> includes) {
        return 2 * voters.stream().filter(includes).count() > voters.size();
    }
}
