package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source time that a writer reports for one slice over several epochs. All times are in minutes. */
class SourceTimeTest {
    private final ClientFixture fixture = new ClientFixture();

    @BeforeEach
    void setEventTimeColumn() {
        fixture.spec = fixture.spec.toBuilder()
                .setEventTimeColumn("time")
                .setIdleSliceTimeoutMs(5_000)
                .build();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a spike alone in its epoch, 550 | 1510 | 551 551 551, 550 | 550 | 551",
        "one clock that is 30 minutes fast, 10 10 10 10 40 11 11 11 | 12 12 42 | 13, 11 | 12 | 13",
        "two fast clocks do not confirm each other, 10 10 10 10 10 11 11 11 11 11 | 300 300 | 12 12 12, 11 | 11 | 12",
        "a gap counts once a quarter of the records follow it, 10 10 10 10 10 11 11 11 | 40 40 | 41, 11 | 11 | 41",
        "evenly spaced records count at once, 10 20 30 40 50 60 70 80 | 90 | 100, 80 | 90 | 100",
        "a spike at the end of an epoch, 548 549 550 1510 | 551, 550 | 551",
        "a spike before the last record of an epoch, 550 1510 551 | 552 | 1511, 551 | 552 | 552",
        "a refuted spike is not confirmed later, 550 | 1510 | 551 | 552 | 1511, 550 | 550 | 551 | 552 | 552",
        "only the next two records can confirm a jump, 10 | 100 | 20 30 50, 10 | 10 | 50",
        "a spike among the first records of an epoch, 5 | 10 100 20 30 50, 5 | 50",
        "a gap confirmed in its epoch, 550 | 1510 1511, 550 | 1511",
        "a gap confirmed in the next epoch, 550 | 1510 | 1505, 550 | 550 | 1510",
        "a gap at the end of an epoch, 548 549 550 1510 | 1505, 550 | 1510",
        "a gap confirmed after one late record, 550 | 1510 | 551 | 1505, 550 | 550 | 551 | 1510",
        "a gap before every record, 100 | 300 | 500, 100 | 100 | 300",
        "a step of one hour is no jump, 550 | 610 | 671, 550 | 610 | 610",
        "late records before a current one, 1509 1510 | 20 30 1511, 1510 | 1511",
        "a spike as the first record of the slice, 1510 | 550 | 551, 1510 | 550 | 551",
        "a much earlier epoch replaces a confirmed time, 550 1510 1511 | 551 | 1512, 1511 | 551 | 551"
    })
    void countsAJumpOnlyOnceItIsConfirmed(String description, String epochs, String expectedMinutes) {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        StringJoiner reportedMinutes = new StringJoiner(" | ");
        long epoch = 0;
        for (String minutes : epochs.split(" \\| ", -1)) {
            reportedMinutes.add(Long.toString(reportEpoch(slice, 1, ++epoch, minutes)));
        }
        assertThat(reportedMinutes.toString()).as(description).isEqualTo(expectedMinutes);
    }

    @Test
    void jumpThatIsStagedAgainDoesNotConfirmItself() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        reportEpoch(slice, 1, 1, "550");
        reportEpoch(slice, 1, 2, "1510");

        fixture.completeRound(2, 2, Map.of(0, 1L));
        fixture.sendProgress(2, 2, 1);

        assertThat(fixture.stagedRecords)
                .extracting(ClientFixture.StagedRecord::offset)
                .containsExactly(0L, 1L, 1L);
        assertThat(getReportedMinutes()).isEqualTo(550);
    }

    @Test
    void savedJumpIsConfirmedInTheNextRound() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        assertThat(reportEpoch(slice, 1, 1, "550 1510")).isEqualTo(550);
        fixture.sendProgress(1, 1, 1);

        slice = fixture.completeRound(2, 2, Map.of(0, 2L)).get(0);

        assertThat(reportEpoch(slice, 2, 2, "1505")).isEqualTo(1510);
    }

    @Test
    void firstRecordAfterAMoveDoesNotCountAlone() {
        SliceWriter slice = fixture.completeRound(1, 5, Map.of(0, 1_000L)).get(0);

        assertThat(reportEpoch(slice, 1, 5, "40")).isNegative();
        assertThat(reportEpoch(slice, 1, 6, "11 11")).isEqualTo(11);
    }

    /** Appends a record for each of {@code minutes}, closes {@code epoch}, and returns the reported source time. */
    private long reportEpoch(SliceWriter slice, long round, long epoch, String minutes) {
        for (String minute : minutes.split(" ", -1)) {
            fixture.eventMicrosByOffset.put(slice.getNextOffset(), TimeUnit.MINUTES.toMicros(Long.parseLong(minute)));
            ClientFixture.appendRecords(slice, 1, 10);
        }
        fixture.sendProgress(round, epoch, epoch - 1);
        return getReportedMinutes();
    }

    private long getReportedMinutes() {
        return TimeUnit.MICROSECONDS.toMinutes(fixture.owner.getLastReport().getSourceTimeMicros());
    }
}
