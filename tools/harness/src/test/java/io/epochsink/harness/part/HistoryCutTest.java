package io.epochsink.harness.part;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.history.CommitCall;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HistoryCutTest {
    private final List<CommitCall> calls =
            List.of(createCall(1, 10), createCall(2, 20), createCall(3, CommitCall.NEVER), createCall(4, 40));

    @Test
    void keepsARecordedCommitAfterTheEndAndRemovesLaterOnes() {
        assertThat(HistoryCut.removeLaterCommits(calls, Set.of(1L, 2L), 15)).isEqualTo(calls.subList(0, 3));
    }

    @Test
    void keepsACommitBeforeTheEndThatNoReaderSaw() {
        assertThat(HistoryCut.removeLaterCommits(calls, Set.of(1L), 40)).isEqualTo(calls);
    }

    private static CommitCall createCall(long snapshotId, long appliedMicros) {
        return new CommitCall("table", 0, appliedMicros, CommitCall.NEVER, List.of(), snapshotId, List.of(), Map.of());
    }
}
