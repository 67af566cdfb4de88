package io.epochsink.tablesim.api;

/** A state of a commit call that a client can wait for. */
public enum CommitCondition {
    /** Received, and neither applied nor rejected yet. */
    IN_FLIGHT,
    /** Applied, with the response not yet sent. */
    APPLIED_UNANSWERED;

    public boolean matches(CommitCall call) {
        return call.repliedAtMicros() == 0
                && call.outcome() == (this == IN_FLIGHT ? CommitCall.Outcome.PENDING : CommitCall.Outcome.APPLIED);
    }
}
