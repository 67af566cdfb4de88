package io.epochsink.writer.session;

import io.epochsink.protocol.v1.RoundId;

/**
 * Decides whether an Align may resume at an epoch that the writer was told is saved. That is right after the table was
 * restored and the job submitted again, which starts a new term. It is wrong if the sender has lost its term.
 */
final class RewindGuard {
    private RoundId refusedRound = RoundId.getDefaultInstance();

    /** {@code savedRound} is the round in which the writer learned that the epoch is saved. */
    boolean permitRewind(RoundId savedRound, RoundId round) {
        // Terms repeat after coordinator state was restored, but only a current owner can record a further round.
        boolean isCurrentOwner = round.getTerm() > savedRound.getTerm()
                || (hasSameOwner(round, refusedRound) && round.getNumber() > refusedRound.getNumber());
        refusedRound = round;
        return isCurrentOwner && !hasSameOwner(round, savedRound);
    }

    private static boolean hasSameOwner(RoundId first, RoundId second) {
        return first.equals(second.toBuilder().setNumber(first.getNumber()).build());
    }
}
