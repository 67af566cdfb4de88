package io.epochsink.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.history.InjectedFault;
import io.epochsink.harness.history.RunHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IsolationCheckTest {
    /** The first event of an epoch is committed after almost 1.2 s. */
    private final RunHistory history = new HistoryFixture().buildHistory();

    @Test
    void acceptsEventsWithinTheLimit() {
        assertThat(IsolationCheck.checkEventAges(history, List.of(), Duration.ofMillis(1_200)))
                .isEmpty();
    }

    @Test
    void findsALateEventOfAnotherJobDuringAFaultOfTheNoisyJob() {
        var fault = new InjectedFault("held_uploads", "", HistoryFixture.toMicros(0), HistoryFixture.toMicros(5_000));

        assertThat(IsolationCheck.checkEventAges(history, List.of(fault), Duration.ofMillis(1_100)))
                .hasSize(HistoryFixture.LAST_EPOCH)
                .allMatch(violation -> violation.promise() == Violation.Promise.P9);
    }
}
