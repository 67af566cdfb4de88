package io.epochsink.sources.spi;

import io.epochsink.protocol.v1.RoundId;

/** Orders the assignments of a job's writers in one process, whose callbacks are ordered only within each writer. */
public final class LatestRound {
    private RoundId latest = RoundId.getDefaultInstance();

    /**
     * Records {@code round}, and returns false if a later one was recorded before. Rounds of different coordinator
     * processes are not compared, because their numbers repeat after a restore from a backup.
     */
    public synchronized boolean tryAdvance(RoundId round) {
        if (round.getIncarnation().equals(latest.getIncarnation())
                && round.getTerm() <= latest.getTerm()
                && round.getNumber() < latest.getNumber()) {
            return false;
        }
        latest = round;
        return true;
    }
}
