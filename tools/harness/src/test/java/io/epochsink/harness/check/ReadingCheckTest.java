package io.epochsink.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.HistoryFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingCheckTest {
    private final HistoryFixture run = new HistoryFixture(Map.of("duration", "20s"));
    private Duration epochInterval = Duration.ofSeconds(1);

    @BeforeEach
    void commitEpochsThatReadOnlyTheFirstSlice() {
        for (int epoch = HistoryFixture.LAST_EPOCH + 1; epoch <= 15; epoch++) {
            run.events.add(run.createReport(HistoryFixture.WRITERS.get(0), 0, epoch));
            run.calls.add(run.createCall(
                    epoch, epoch, Map.of("epochsink.epoch." + run.load.name(), Integer.toString(epoch))));
        }
    }

    @Test
    void findsAnUnreadSliceOfAHealthyJob() {
        assertThat(checkHealthyStatus(run.load.name(), 13))
                .map(Violation::message)
                .satisfiesExactly(
                        message -> assertThat(message).contains("slice 1 has been waiting since epoch 3"),
                        message -> assertThat(message).contains("slice 1 had been waiting for 10"));
    }

    @Test
    void acceptsAShortDelay() {
        assertThat(checkHealthyStatus(run.load.name(), 12)).isEmpty();
    }

    @Test
    void acceptsAJobThatDidNotReportHealthy() {
        assertThat(checkHealthyStatus("other", 13)).isEmpty();
    }

    @Test
    void findsAHealthyStatusOfAJobThatCommitsNothing() {
        run.calls.subList(HistoryFixture.LAST_EPOCH, run.calls.size()).clear();

        assertThat(checkStatusAt(12_900)).isEmpty();
        assertThat(checkStatusAt(13_100))
                .singleElement()
                .asString()
                .startsWith("P10")
                .contains("had been waiting for 100");
    }

    @ParameterizedTest
    @CsvSource({"5, 13", "6, 14", "10, 18"})
    void allowsTheIntervalPlusFiveSecondsForLongEpochs(int intervalSeconds, int firstViolationSeconds) {
        run.calls.subList(HistoryFixture.LAST_EPOCH, run.calls.size()).clear();
        epochInterval = Duration.ofSeconds(intervalSeconds);

        assertThat(checkStatusAt(1_000L * firstViolationSeconds - 100)).isEmpty();
        assertThat(checkStatusAt(1_000L * firstViolationSeconds + 100)).hasSize(1);
    }

    private List<Violation> checkStatusAt(long millis) {
        return ReadingCheck.checkStatuses(
                run.buildHistory(),
                Set.of(new ReadingCheck.HealthyStatus(
                        run.load.name(), HistoryFixture.LAST_EPOCH, HistoryFixture.toMicros(millis))),
                epochInterval);
    }

    private List<Violation> checkHealthyStatus(String job, long epoch) {
        return ReadingCheck.checkStatuses(
                run.buildHistory(),
                Set.of(new ReadingCheck.HealthyStatus(job, epoch, HistoryFixture.toMicros(1_000 * epoch + 500))),
                epochInterval);
    }
}
