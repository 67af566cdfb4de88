package io.epochsink.coordinator.job.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.SourceCoverage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job of two writers with one slice each. All times are in seconds, and epochs close at second 1,000. Unless a test sets {@link #reportedSeconds}, every listing follows the reports. */
class EpochTimesTest {
    private static final long NONE = -1;

    private final JobState.Builder job = JobState.newBuilder()
            .addSlices(Slice.newBuilder().setName("a-0"))
            .addSlices(Slice.newBuilder().setName("a-1"));
    private Checkpoint checkpoint = Checkpoint.getDefaultInstance();

    private double reportedSeconds;

    @BeforeEach
    void setSpec() {
        job.getSpecBuilder().setEventTimeColumn("time").setIdleSliceTimeoutMs(60_000);
        setOptions("{'topic': 'a'}");
    }

    @Test
    void savedThroughTimeIsTheEarliestOfTheSlicesTheListingAndTheClose() {
        assertThat(closeEpoch(createReport(10, 500, 600), createReport(20, 400, NONE)))
                .isEqualTo("through 400, source 10");
        assertThat(closeEpoch(createReport(10, 700, 600), createReport(20, 800, NONE)))
                .isEqualTo("through 600, source 10");
        assertThat(closeEpoch(createReport(10, 5_000, 5_000), createReport(20, 5_000, NONE)))
                .isEqualTo("through 1000, source 10");
    }

    @Test
    void neitherTimeExistsBeforeEverySliceIsCoveredAndTheListingIsComplete() {
        assertThat(closeEpoch(createReport(10, 500, 500), createReport(20, NONE, NONE)))
                .isEqualTo("through -1, source -1");
        assertThat(closeEpoch(createReport(10, 500, NONE), createReport(20, 500, NONE)))
                .isEqualTo("through -1, source -1");
    }

    @Test
    void sourceTimeStopsAtTheSavedThroughTimeWhichANewRoundDoesNotLower() {
        closeCoveredEpoch(10, 500);

        assertThat(closeEpoch(createReport(900, NONE, 900), createReport(900, NONE, NONE)))
                .isEqualTo("through 500, source 500");
    }

    @Test
    void sourceTimeStaysUntilTheRoundHasListedTheSlices() {
        closeCoveredEpoch(10, 500);

        assertThat(closeEpoch(createReport(400, 900, NONE), createReport(400, 900, NONE)))
                .isEqualTo("through 500, source 10");
        assertThat(closeCoveredEpoch(400, 900)).isEqualTo("through 900, source 400");
    }

    @Test
    void sourceTimeAdvancesOnlyToTimesThatWereReportedBeforeTheListing() {
        closeCoveredEpoch(10, 500);

        assertThat(closeEpochAt(901, 100, 900)).isEqualTo("through 900, source 10");
        assertThat(closeEpochAt(902, 200, 901)).isEqualTo("through 901, source 10");
        assertThat(closeEpochAt(903, 300, 902)).isEqualTo("through 902, source 100");
        assertThat(closeEpochAt(990, 400, 902)).isEqualTo("through 902, source 100");
        assertThat(closeEpochAt(992, 400, 991)).isEqualTo("through 991, source 400");
        assertThat(EpochTimes.awaitsListing(job.getSpec(), checkpoint)).isFalse();
    }

    @Test
    void listingWithinTheLeadOfAWritersClockCoversNothing() {
        closeEpochAt(900.6, 100, 900);

        assertThat(closeEpochAt(902, 100, 901)).isEqualTo("through 901, source -1");
    }

    @Test
    void sliceThatTheListingHasFoundLimitsThePendingTimes() {
        closeCoveredEpoch(10, 500);
        closeEpochAt(901, 300, 900);

        Report newSlice = createReport(NONE, 902, NONE).toBuilder()
                .setSourceTimeMicros(Long.MIN_VALUE)
                .build();
        assertThat(closeEpoch(createReport(300, 902, 902), newSlice)).isEqualTo("through 902, source 10");
        assertThat(closeEpochAt(904, 50, 902)).isEqualTo("through 902, source 50");
        assertThat(closeEpochAt(905, NONE, 903)).isEqualTo("through 903, source 50");
    }

    @Test
    void lastTimeCountsAfterItsSlicesHaveBecomeIdle() {
        closeEpochAt(901, 300, 900);

        assertThat(closeEpochAt(902, NONE, 900)).isEqualTo("through 900, source -1");
        assertThat(EpochTimes.awaitsListing(job.getSpec(), checkpoint)).isTrue();
        assertThat(closeEpochAt(903, NONE, 902)).isEqualTo("through 902, source 300");
    }

    @Test
    void emptyInputHoldsOnlyTheSourceTimesThatWereReportedSinceItAppeared() {
        closeEpochAt(801, 100, 800);
        closeEpochAt(806, 300, 800);

        assertThat(closeEpochWithEmptyInput(300, 900, 805)).isEqualTo("through 900, source 100");
        assertThat(closeEpochAt(951, 300, 950)).isEqualTo("through 950, source 300");
    }

    @Test
    void emptyInputHoldsAnIdleJob() {
        job.getSpecBuilder().setAdvanceWhenIdle(true);

        assertThat(closeEpochWithEmptyInput(NONE, 800, 0)).isEqualTo("through 800, source -1");
        assertThat(closeEpochWithEmptyInput(NONE, 900, 850)).isEqualTo("through 900, source 790");
    }

    @Test
    void sourceTimeAdvancesIfEveryListingTakesThirtyEpochs() {
        for (int seconds = 800; seconds < 1_000; seconds++) {
            closeEpochAt(seconds, seconds - 700, seconds - 30);

            assertThat(checkpoint.getSourceTimeMicros()).isLessThan((seconds - 730) * 1_000_000L);
            assertThat(checkpoint.getCompleteness().getPendingSourceTimesCount())
                    .isLessThanOrEqualTo(8);
        }
        assertThat(checkpoint.getSourceTimeMicros()).isGreaterThan(235_000_000);
    }

    /** A program that lists its slices at any interval advances to at least the events of its previous listing. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 60})
    void sourceTimeOfAnApplicationTrailsByAtMostOneListingInterval(int intervalSeconds) {
        job.getSpecBuilder().getSourceBuilder().setType("application");
        for (int seconds = 600; seconds < 1_000; seconds++) {
            int listedSeconds = seconds - seconds % intervalSeconds;
            closeEpochAt(seconds, seconds - 500, listedSeconds);

            if (listedSeconds > 600) {
                assertThat(checkpoint.getSourceTimeMicros() / 1_000_000)
                        .isBetween(listedSeconds - intervalSeconds - 500L, listedSeconds - 500L);
            }
        }
    }

    @Test
    void pendingTimesFromAFastClockDoNotHoldTheSourceTime() {
        closeEpochAt(90_000, 100, 900);
        closeEpochAt(901, 100, 900);

        assertThat(closeEpochAt(903, 100, 902)).isEqualTo("through 902, source 100");
    }

    @Test
    void onlyAnUpdateOfTheInputResetsBothTimes() {
        closeCoveredEpoch(400, 500);
        setOptions("{'topics': ['a'], 'group_id': 'other'}");
        assertThat(closeCoveredEpoch(400, NONE)).isEqualTo("through 500, source 400");

        setOptions("{'topics': ['a', 'b']}");
        assertThat(closeCoveredEpoch(400, NONE)).isEqualTo("through -1, source -1");
        assertThat(closeCoveredEpoch(30, 600)).isEqualTo("through 600, source 30");

        job.getSpecBuilder().setEventTimeColumn("other_time");
        assertThat(closeCoveredEpoch(20, 700)).isEqualTo("through 700, source 20");
    }

    @Test
    void idleJobAdvancesOnlyWithAdvanceWhenIdleAndOnlyIfEverySliceIsIdle() {
        closeCoveredEpoch(10, 100);
        assertThat(closeCoveredEpoch(NONE, 500)).isEqualTo("through 500, source 10");

        job.getSpecBuilder().setAdvanceWhenIdle(true);
        assertThat(closeEpoch(createReport(NONE, 600, 600), createReport(10, 600, NONE)))
                .isEqualTo("through 600, source 10");
        assertThat(closeCoveredEpoch(NONE, 700)).isEqualTo("through 700, source 640");
    }

    @Test
    void writersWithoutEndOffsetsKeepTheRuleOfEventTimesOnlyAmongThemselves() {
        assertThat(closeEpoch(createUncoveredReport(10), createUncoveredReport(20)))
                .isEqualTo("through -1, source 10");
        assertThat(closeEpoch(createReport(30, 500, 500), createUncoveredReport(30)))
                .isEqualTo("through -1, source 10");
        assertThat(closeCoveredEpoch(40, 500)).isEqualTo("through 500, source 40");
        assertThat(closeEpoch(createUncoveredReport(50), createUncoveredReport(50)))
                .isEqualTo("through 500, source 40");
        assertThat(closeEpoch(createUncoveredReport(600), createUncoveredReport(600)))
                .isEqualTo("through 500, source 40");
        assertThat(closeCoveredEpoch(600, 700)).isEqualTo("through 700, source 600");
    }

    @Test
    void backfillThatHasNotCaughtUpGetsNoSourceTimeFromReportsWithoutCoverage() {
        closeCoveredEpoch(10, NONE);

        assertThat(closeEpoch(createUncoveredReport(20), createUncoveredReport(20)))
                .isEqualTo("through -1, source -1");
    }

    @Test
    void inputDigestIsStable() {
        job.getSpecBuilder().clearEventTimeColumn();
        closeCoveredEpoch(10, 100);

        assertThat(checkpoint.getCompleteness().getInputDigest()).isEqualTo(0x85555565f6597889L);
    }

    private void setOptions(String json) {
        job.getSpecBuilder().getSourceBuilder().setType("kafka").setOptionsJson(json.replace('\'', '"'));
    }

    private String closeEpochAt(double nowSeconds, long eventSeconds, long listedSeconds) {
        reportedSeconds = nowSeconds;
        return closeCoveredEpoch(eventSeconds, listedSeconds);
    }

    private String closeEpochWithEmptyInput(long eventSeconds, long listedSeconds, long absentSeconds) {
        reportedSeconds = listedSeconds + 1;
        Report.Builder first = createReport(eventSeconds, listedSeconds, listedSeconds).toBuilder();
        first.getCoverageBuilder().setEmptyInputAgeMs((listedSeconds - absentSeconds) * 1_000);
        return closeEpoch(first.build(), createReport(eventSeconds, listedSeconds, NONE));
    }

    private String closeCoveredEpoch(long eventSeconds, long coveredSeconds) {
        return closeEpoch(
                createReport(eventSeconds, coveredSeconds, coveredSeconds),
                createReport(eventSeconds, coveredSeconds, NONE));
    }

    private String closeEpoch(Report first, Report second) {
        Checkpoint.Builder next = Checkpoint.newBuilder().addEndOffsets(0).addEndOffsets(0);
        new EpochTimes(job.build(), checkpoint, List.of(first, second), 1_000_000, (long) (reportedSeconds * 1_000))
                .setTimes(next);
        checkpoint = next.build();
        Completeness completeness = checkpoint.getCompleteness();
        return "through %d, source %d"
                .formatted(
                        completeness.hasSavedThroughUnixMs() ? completeness.getSavedThroughUnixMs() / 1_000 : NONE,
                        checkpoint.hasSourceTimeMicros() ? checkpoint.getSourceTimeMicros() / 1_000_000 : NONE);
    }

    private static Report createUncoveredReport(long eventSeconds) {
        return createReport(eventSeconds, NONE, NONE).toBuilder()
                .clearCoverage()
                .build();
    }

    private static Report createReport(long eventSeconds, long coveredSeconds, long listedSeconds) {
        Report.Builder report = Report.newBuilder().addRanges(SliceRange.getDefaultInstance());
        SourceCoverage.Builder coverage = report.getCoverageBuilder();
        if (eventSeconds != NONE) {
            report.setSourceTimeMicros(eventSeconds * 1_000_000);
        }
        if (coveredSeconds != NONE) {
            coverage.setCoveredUnixMs(coveredSeconds * 1_000);
        }
        if (listedSeconds != NONE) {
            coverage.setListedUnixMs(listedSeconds * 1_000);
        }
        return report.build();
    }
}
