package io.epochsink.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.history.WriterEvent;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the checks of the saved-through time and of the table's times can fail. */
class CompletenessChecksTest {
    private HistoryFixture run = new HistoryFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3000 | epochsink.table-saved-through | 3000 |
            3000 | epochsink.source-time.job00 | 3000 | the table source time ends at
            2500 | epochsink.source-time.job00 | 2600 | its source time is
            1999 | epochsink.table-saved-through | 1999 | the previous one had
            3300 | epochsink.table-saved-through | 3000 | it was committed earlier
            2900 | epochsink.table-saved-through | 2901 | the minimum of the jobs is
            3000 | epochsink.table-source-time | 1000 | has the table source time
            """)
    void checksTheTimesOfTheLastEpoch(
            long savedThroughMillis, String key, long millis, @Nullable String expectedMessage) {
        setTimes(2, 2_000, Map.of());
        setTimes(3, savedThroughMillis, Map.of(key, formatTime(millis)));

        if (expectedMessage == null) {
            assertThat(checkTimes()).isEmpty();
        } else {
            assertThat(checkTimes()).anyMatch(message -> message.contains(expectedMessage));
        }
    }

    @Test
    void readsPackedEpochs() {
        var snapshot = new CommitCall.Snapshot(
                2, 1, "append", Map.of("epochsink.packed-epochs", "eJzLyk8ysDXXyQJSBramhkYGAC6xBKw="));

        assertThat(snapshot.findEpoch("job00")).hasValue(5_120);
        assertThat(snapshot.findEpoch("job0")).hasValue(7);
        assertThat(snapshot.findEpoch("b0")).isEmpty();
    }

    @Test
    void checksTheSourceTimeOfTheWatermarkInATableOfManyJobs() {
        CommitCall call = run.calls.get(2);
        Map<String, String> properties = new HashMap<>();
        for (int index = 0; index < 17; index++) {
            properties.put(
                    "epochsink.watermark.job%02d".formatted(index),
                    "{\"saved_through\": \"%s\", \"source_time\": \"%s\"}"
                            .formatted(formatTime(2_500), formatTime(2_600)));
        }
        run.calls.set(
                2,
                new CommitCall(
                        call.table(),
                        call.receivedMicros(),
                        call.appliedMicros(),
                        call.repliedMicros(),
                        call.snapshots(),
                        call.mainSnapshotId(),
                        List.of(),
                        properties));

        assertThat(checkTimes()).anyMatch(message -> message.contains("its source time is"));
    }

    @Test
    void findsAJobThatNeverGetsASavedThroughTime() {
        assertThat(checkTimes()).singleElement().asString().contains("time none, but it is the last");
    }

    @Test
    void findsAnUnsavedEventOfAGenerator() {
        setTimes(2, 2_100, Map.of());
        setTimes(3, 3_000, Map.of());

        assertThat(checkTimes()).singleElement().asString().contains("epoch 2", "slice 0 then had");
    }

    @Test
    void findsAnUnsavedEventOnlyOnceKafkaHadIt() {
        run = new HistoryFixture(Map.of("source", "kafka"));
        setTimes(2, 2_100, Map.of());
        setTimes(3, 3_000, Map.of());
        addSourceEnd(2_101);
        assertThat(checkTimes()).isEmpty();

        addSourceEnd(2_100);
        assertThat(checkTimes()).singleElement().asString().contains("epoch 2", "slice 1 then had");
    }

    @Test
    void findsATimeThatIgnoresAnAddedTopic() {
        run = new HistoryFixture(
                Map.of("source", "kafka", "added_slices", "1", "faults", "[{type: add_topic, at: 2s}]"));
        run.events.removeIf(event -> event.writer().equals(HistoryFixture.WRITERS.get(1)));
        addSourceEnd(2_100);
        setTimes(3, 3_000, Map.of());
        assertThat(checkTimes()).isEmpty();

        run.events.add(new WriterEvent.AddedTopic(HistoryFixture.WRITERS.get(0), HistoryFixture.toMicros(2_500)));
        assertThat(checkTimes()).singleElement().asString().contains("epoch 3", "of which 0 are saved");
    }

    @ParameterizedTest
    @CsvSource({"2000, false", "2001, true"})
    void snapshotBeforeAResetInItsRequestMayHaveThePreviousTime(long millis, boolean expectedViolation) {
        setTimes(2, 2_000, Map.of());
        setTimes(
                3,
                1_000,
                Map.of(),
                new CommitCall.Snapshot(9, 2, "replace", Map.of("epochsink.table-saved-through", formatTime(millis))));

        assertThat(checkTimes().stream().anyMatch(message -> message.contains("the minimum of the jobs is")))
                .isEqualTo(expectedViolation);
    }

    private void addSourceEnd(long millis) {
        run.events.add(new WriterEvent.SourceEnds(
                HistoryFixture.WRITERS.get(0), HistoryFixture.toMicros(millis), new int[] {1}, new long[] {
                    run.getEndOffset(1, 2) + 1
                }));
    }

    private void setTimes(
            int epoch, long savedThroughMillis, Map<String, String> times, CommitCall.Snapshot... earlierSnapshots) {
        Map<String, String> summary = new HashMap<>(times);
        summary.put("epochsink.epoch.job00", Integer.toString(epoch));
        CommitCall call = run.createCall(epoch, epoch, summary);
        String watermark = "{\"saved_through\": \"" + formatTime(savedThroughMillis) + "\"}";
        run.calls.set(
                epoch - 1,
                new CommitCall(
                        call.table(),
                        call.receivedMicros(),
                        call.appliedMicros(),
                        call.repliedMicros(),
                        Stream.concat(Stream.of(earlierSnapshots), call.snapshots().stream())
                                .toList(),
                        call.mainSnapshotId(),
                        List.of(),
                        Map.of("epochsink.watermark.job00", watermark)));
    }

    private static String formatTime(long millis) {
        return Instant.EPOCH
                .plus(HistoryFixture.toMicros(millis), ChronoUnit.MICROS)
                .toString();
    }

    private List<String> checkTimes() {
        RunHistory history = run.buildHistory();
        var violations = new Violations();
        SourceTimeCheck.checkTable(history, run.load.table(), violations);
        return Stream.concat(
                        violations.toList().stream(),
                        SavedThroughCheck.checkTimes(history, Duration.ZERO, true).stream())
                .map(Violation::message)
                .toList();
    }
}
