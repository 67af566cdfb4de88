package io.epochsink.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.OffsetCounts;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dead letters whose columns are added later must become rows exactly once. */
class ReplayedRowsTest {
    private static final int FINAL_SCAN_INDEX = HistoryFixture.LAST_EPOCH;

    private final HistoryFixture run = new HistoryFixture(Map.of("source", "kafka", "new_key_fraction", "0.01"));

    @BeforeEach
    void replayEveryDeadLetterInTheLastSnapshot() {
        var deadLetters = new OffsetCounts();
        for (int slice = 0; slice < run.load.getSliceCount(); slice++) {
            for (long offset : run.load
                    .streamBadOffsets(slice, 0, run.load.countEvents(slice))
                    .toArray()) {
                deadLetters.addRange(slice, offset, offset + 1, 1);
                run.changeRowCount(FINAL_SCAN_INDEX - 1, slice, offset, 1);
                run.changeRowCount(FINAL_SCAN_INDEX, slice, offset, 1);
            }
        }
        run.observations.add(
                run.createObservation(Observation.Kind.DEAD_LETTERS, 1, CommitCall.NO_SNAPSHOT, deadLetters));
    }

    @Test
    void acceptsOneCopy() {
        assertThat(checkContent()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3, -1, lacks", "3, 1, too many copies", "1, -1, lacks", "1, 2, too many copies"})
    void findsAnotherCount(int observationIndex, int change, String expectedMessage) {
        long offset = run.load
                .streamBadOffsets(0, 0, run.getEndOffset(0, 1))
                .findFirst()
                .orElseThrow();
        run.changeRowCount(observationIndex, 0, offset, change);

        assertThat(checkContent()).singleElement().asString().contains(expectedMessage);
    }

    private List<Violation> checkContent() {
        var violations = new Violations();
        new ContentCheck(run.buildHistory(), run.load.table(), violations).checkObservations();
        return violations.toList();
    }
}
