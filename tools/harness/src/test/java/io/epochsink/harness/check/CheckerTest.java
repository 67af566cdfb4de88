package io.epochsink.harness.check;

import static io.epochsink.harness.HistoryFixture.LAST_EPOCH;
import static io.epochsink.harness.HistoryFixture.ROUND;
import static io.epochsink.harness.HistoryFixture.WRITERS;
import static io.epochsink.harness.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.WriterEvent.Align;
import io.epochsink.harness.history.WriterEvent.GroupOffsets;
import io.epochsink.harness.history.WriterEvent.Join;
import io.epochsink.harness.history.WriterEvent.Report;
import io.epochsink.harness.history.WriterEvent.Saved;
import io.epochsink.harness.history.WriterEvent.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shows that each check can fail, by damaging a correct history in one way. */
class CheckerTest {
    private static final int FINAL_SCAN_INDEX = LAST_EPOCH;
    private static final Writer THIRD_WRITER = new Writer("x-0", "x");

    private HistoryFixture run = new HistoryFixture();
    private Checker.Limits limits = new Checker.Limits(Duration.ZERO, 1_000, toMicros(10_000));

    @Test
    void acceptsACorrectHistory() {
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void acceptsAFenceOrACompactionThatChangesNoRow() {
        run.calls.add(run.createCall(4, 4, Map.of()));
        run.observations.add(run.createObservation(Kind.INCREMENTAL, 4, 3, new OffsetCounts()));
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void acceptsAReaderThatSkippedExpiredSnapshots() {
        run.observations.add(run.createObservation(Kind.INCREMENTAL, 3, 1, run.getRows(1, 3)));
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void acceptsAnAlignThatArrivesAfterALaterRound() {
        run.events.add(new Join(THIRD_WRITER, toMicros(-900), 1));
        run.events.add(new Align(THIRD_WRITER, toMicros(2_500), "cluster/0/1", 1, 1, new int[] {0}, new long[] {0}));
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void ignoresTheReportsOfAnAbandonedRoundWithAHigherTerm() {
        run.events.add(new Join(THIRD_WRITER, toMicros(-900), 1));
        run.events.add(
                new Align(THIRD_WRITER, toMicros(-800), "cluster/9/9", 1, 1, new int[] {0, 1}, new long[] {0, 0}));
        run.events.add(new Report(
                THIRD_WRITER,
                toMicros(1_100),
                "cluster/9/9",
                1,
                0,
                new int[] {0, 1},
                new long[] {0, 0},
                new long[] {5, 5},
                0));
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void findsAnEarlyAcknowledgement() {
        run.events.add(run.createSaved(0, 2, 2_199));
        assertOnlyViolation(Promise.P1, "that epoch 2 is committed, but the catalog applied it at");
    }

    @Test
    void allowsForTheStatedClockSkew() {
        run.events.add(run.createSaved(0, 2, 2_199));
        limits = new Checker.Limits(Duration.ofMillis(1), 1_000, toMicros(10_000));
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void findsAnAcknowledgementOfAnEpochThatNeverLanded() {
        run.events.add(run.createSaved(0, 4, 4_320));
        assertOnlyViolation(Promise.P1, "never applied it");
    }

    @Test
    void findsAnAcknowledgementOfOtherOffsets() {
        run.events.add(new Saved(
                WRITERS.get(0), toMicros(1_400), ROUND, 1, new int[] {0}, new long[] {run.getEndOffset(0, 1) + 1}));
        assertOnlyViolation(Promise.P1, "but the committed epoch ends at " + run.getEndOffset(0, 1));
    }

    @Test
    void findsAConsumerGroupThatIsAheadOfTheTable() {
        long[] offsets = {run.getEndOffset(1, 2)};
        run.events.add(new GroupOffsets(THIRD_WRITER, toMicros(2_200), new int[] {1}, offsets));
        assertThat(checkHistory()).isEmpty();
        run.events.add(new GroupOffsets(THIRD_WRITER, toMicros(2_199), new int[] {1}, offsets));
        assertOnlyViolation(Promise.P1, "the consumer group had offset " + offsets[0]);
    }

    @Test
    void findsADuplicate() {
        run.changeRowCount(FINAL_SCAN_INDEX, 1, 7, 1);
        assertOnlyViolation(Promise.P2, "1 too many copies of slice 1 offsets [7, 8)");
    }

    @Test
    void findsALossThatADuplicateHidesFromTheRowCount() {
        run.changeRowCount(FINAL_SCAN_INDEX, 0, 7, 1);
        run.changeRowCount(FINAL_SCAN_INDEX, 0, 8, -1);
        assertOnlyViolation(Promise.P2, "lacks slice 0 offsets [8, 9)");
    }

    @Test
    void findsACompactionThatDuplicatesRows() {
        run.calls.add(run.createCall(4, 4, Map.of()));
        run.observations.add(run.createObservation(Kind.INCREMENTAL, 4, 3, run.getRows(0, 1)));
        assertOnlyViolation(Promise.P2, "snapshot 4");
    }

    @Test
    void findsALostRowOfAnOutsideClient() {
        run.calls.add(run.createCall(4, 4, Map.of(CommitCall.OUTSIDE_OFFSET_KEY, "5")));
        run.observations.set(
                FINAL_SCAN_INDEX, run.createObservation(Kind.FINAL_SCAN, 4, CommitCall.NO_SNAPSHOT, run.getRows(0, 3)));
        assertOnlyViolation(Promise.P2, "lacks slice 0 offsets [5, 6)");
    }

    @Test
    void findsMissingDeadLetters() {
        run = new HistoryFixture(Map.of("bad_record_fraction", "0.01"));
        assertOnlyViolation(Promise.P2, "the dead-letter table of analytics.events lacks");
    }

    @Test
    void refusesToPassWithoutAFinalScan() {
        run.observations.remove(FINAL_SCAN_INDEX);
        assertOnlyViolation(Promise.P2, "was not scanned");
    }

    @Test
    void addsShardsAndRefusesAMissingOne() {
        run.observations.set(FINAL_SCAN_INDEX, createFinalShard(0, run.getRows(0, 1)));
        assertThatThrownBy(this::checkHistory).hasMessageContaining("expected one of each of 2");
        run.observations.add(createFinalShard(1, run.getRows(1, 3)));
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void findsAPartialEpoch() {
        long offset = run.getEndOffset(1, 1);
        run.changeRowCount(1, 1, offset, -1);
        assertOnlyViolation(Promise.P3, "snapshot 2 (INCREMENTAL, epochs [2]) lacks slice 1 offsets [" + offset);
    }

    @Test
    void findsAGap() {
        run.calls.set(1, run.createCall(2, 2, Map.of()));
        assertViolation(Promise.P4, "adds epoch 3 after epoch 1");
    }

    @Test
    void findsAnEpochThatIsAppliedTwice() {
        run.calls.add(run.createCall(4, 4, run.calls.get(2).snapshots().get(0).summary()));
        assertOnlyViolation(Promise.P4, "adds epoch 3 after epoch 3");
    }

    @Test
    void findsACommitThatMovesMainBack() {
        run.calls.add(new CommitCall(
                run.load.table(),
                toMicros(4_000),
                toMicros(4_100),
                toMicros(4_200),
                List.of(),
                2,
                List.of(),
                Map.of()));
        assertOnlyViolation(Promise.P4, "main moved to snapshot 2, expected 3");
    }

    @Test
    void findsTwoOwners() {
        run.addAdmission(THIRD_WRITER, 0, ROUND, 1, -500);
        run.events.add(run.createReport(THIRD_WRITER, 0, 1));
        assertOnlyViolation(Promise.P5, "slice 0 of epoch 1 has two owners");
    }

    @Test
    void findsAnEpochWithoutOneSlice() {
        run.events.removeIf(event -> event instanceof Report report && report.epoch() == 3 && report.slices()[0] == 1);
        assertViolation(Promise.P5, "epoch 3 was committed without a report for slice 1");
    }

    @Test
    void findsARoundThatReplaysACommittedEpoch() {
        run.addAdmission(WRITERS.get(0), 0, "cluster/2/2", 3, 3_500);
        assertViolation(Promise.P6, "resumes at epoch 3, which was already committed");
    }

    @Test
    void findsARoundThatSkipsAnEpoch() {
        run.addAdmission(WRITERS.get(0), 0, "cluster/2/2", 5, 3_500);
        assertOnlyViolation(Promise.P6, "that epoch 4 is committed, but the catalog never applied it");
    }

    @Test
    void findsALogBeyondItsLimit() {
        limits = new Checker.Limits(Duration.ZERO, 999, toMicros(10_000));
        assertOnlyViolation(Promise.P7, "held 1000 bytes");
    }

    @Test
    void findsASilentAdmission() {
        run.replaceEvents(
                Join.class,
                join -> join.writer().equals(WRITERS.get(1))
                        ? new Join(join.writer(), toMicros(-499), join.sequence())
                        : join);
        assertOnlyViolation(Promise.P8, "w-1 (w) was admitted to round cluster/1/1");
    }

    @Test
    void findsAReportFromAWriterThatWasNeverAdmitted() {
        run.replaceEvents(
                Report.class,
                report -> report.slices()[0] == 0 ? run.createReport(THIRD_WRITER, 0, report.epoch()) : report);
        assertOnlyViolation(Promise.P8, "without having been assigned them");
    }

    @Test
    void findsAJobThatStoppedBeforeItsLastEvent() {
        run = new HistoryFixture(Map.of("duration", "4s"));
        assertOnlyViolation(Promise.LIVENESS, "the committed epochs end at offset");
    }

    private Observation createFinalShard(int shardIndex, OffsetCounts rows) {
        return new Observation(
                Kind.FINAL_SCAN,
                run.load.table(),
                LAST_EPOCH,
                CommitCall.NO_SNAPSHOT,
                shardIndex,
                2,
                Map.of(run.load.name(), rows.encodeRuns()),
                List.of());
    }

    private List<Violation> checkHistory() {
        return Checker.checkHistory(run.buildHistory(), limits);
    }

    private void assertOnlyViolation(Promise promise, String messagePart) {
        assertViolation(promise, messagePart);
        assertThat(checkHistory()).extracting(Violation::promise).containsOnly(promise);
    }

    private void assertViolation(Promise promise, String messagePart) {
        assertThat(checkHistory()).anySatisfy(violation -> {
            assertThat(violation.promise()).isEqualTo(promise);
            assertThat(violation.message()).contains(messagePart);
        });
    }
}
