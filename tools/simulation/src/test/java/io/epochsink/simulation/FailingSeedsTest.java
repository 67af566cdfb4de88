package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import org.junit.jupiter.api.Test;

/** Seeds that break a promise. Any change of the schedule can make one pass although its bug remains. */
class FailingSeedsTest {
    @Test
    void jobContinuesAfterAnExceptionInItsCommitter() {
        KnownIssue.expectFailure(
                "An unexpected exception interrupts the committer", () -> assertNoViolation(400_064_139));
    }

    private static void assertNoViolation(long seed) {
        assertThat(Simulation.runSeed(seed, false).violation()).isEmpty();
    }
}
