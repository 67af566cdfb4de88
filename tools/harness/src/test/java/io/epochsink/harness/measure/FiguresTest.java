package io.epochsink.harness.measure;

import static io.epochsink.harness.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.InjectedFault;
import io.epochsink.harness.history.WriterEvent.Saved;
import io.epochsink.tablesim.api.Latency;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FiguresTest {
    private static final RunTimes TIMES = new RunTimes(toMicros(0), toMicros(0), toMicros(3_000), toMicros(10_000));

    private final HistoryFixture run = new HistoryFixture();

    @Test
    void measuresFromArrivalAndFromClose() {
        Figures figures = computeFigures();
        assertThat(figures.getFreshness().count()).isEqualTo(run.load.countEvents());
        assertThat(figures.getFreshness().p50()).isCloseTo(820, within(3.0));
        assertThat(figures.getFreshness().max()).isCloseTo(1_320, within(3.0));
        assertThat(figures.getFreshnessCurve().get("10")).isCloseTo(420, within(3.0));
        assertThat(figures.getFreshnessCurve().get("99.5")).isCloseTo(1_315, within(3.0));
        assertThat(figures.getCloseToSaved().p50()).isCloseTo(320, within(1.0));
        assertThat(figures.getOverhead(0, 1).p50()).isCloseTo(30 + 20, within(1.0));
        assertThat(figures.getFreshnessSeries()).hasSize(3);
    }

    @Test
    void countsUnsavedEventsAtTheirAge() {
        run.events.removeIf(event -> event instanceof Saved saved && saved.epoch() == 3);
        assertThat(computeFigures().getFreshness().max()).isCloseTo(10_000 - 2_000, within(10.0));
    }

    @Test
    void omitsTheOverheadOfAnEpochThatFoundACallInFlight() {
        run.calls.add(new CommitCall(
                run.load.table(),
                toMicros(1_900),
                CommitCall.NEVER,
                toMicros(2_010),
                List.of(),
                CommitCall.NO_SNAPSHOT,
                List.of(),
                Map.of()));
        assertThat(computeFigures().getOverhead(0, 1).count()).isEqualTo(2);
    }

    @Test
    void measuresTheStallOfTheWorstSliceAndIgnoresAnEmptyEpoch() {
        run.replaceEvents(Saved.class, saved -> {
            if (saved.slices()[0] == 0 || saved.epoch() == 1) {
                return saved;
            }
            return saved.epoch() == 2 ? run.createSaved(1, 1, 2_320) : run.createSaved(1, 3, 4_000);
        });
        var fault = new InjectedFault("kill", "", toMicros(1_500), toMicros(2_500));
        Figures.FaultFigures figures = new Figures(run.buildHistory(), List.of(fault), TIMES)
                .getFaults()
                .get(0);
        assertThat(figures.atS()).isEqualTo(1.5);
        assertThat(figures.stallMs()).isEqualTo(4_000 - 1_320);
        assertThat(figures.catchUpMs()).isEqualTo(4_000 - 2_500);
    }

    @Test
    void doesNotCountAnAlignmentAsProgress() {
        run.events.removeIf(event -> event instanceof Saved saved && saved.epoch() == 2);
        for (int slice = 0; slice < 2; slice++) {
            run.addAdmission(HistoryFixture.WRITERS.get(slice), slice, HistoryFixture.ROUND, 3, 2_400);
        }

        assertThat(computeFigures().getMaxStallMillis()).isEqualTo(3_320 - 1_320);
    }

    @Test
    void pricesRequestsAcrossARestartOfTheSimulator() {
        StorageUsage usage = StorageUsage.fromSamples(
                List.of(
                        Map.of("put_requests", 500L, "get_requests", 100L),
                        Map.of("put_requests", 1_700L, "get_requests", 3_100L, "list_requests", 200L),
                        Map.of("put_requests", 600L, "get_requests", 1_000L, "head_requests", 1_000L)),
                2);

        assertThat(usage.putRequestsPerSecond()).isEqualTo(900);
        assertThat(usage.computeCostPerDay()).isCloseTo(432 + 86.4, within(1e-6));
    }

    /** The expected values come from a separate implementation of the model, with its own random numbers. */
    @ParameterizedTest
    @CsvSource({"PLAIN, 1, false, 3120", "HEDGED, 1, false, 1580", "CHAINED, 1, true, 2940", "HEDGED, 60, false, 1790"})
    void computesTheKnownFloors(FloorModel.Policy policy, int jobCount, boolean serialized, double expectedP99Millis) {
        var workload = new FloorModel.Workload(
                jobCount,
                1_000_000,
                0,
                (jobCount == 1 ? 50_000 : 5_000) * 1_000_000L,
                serialized,
                index -> Latency.DEFAULT_COMMIT.getDraw(1, "table", index).latencyMicros());
        assertThat(FloorModel.computeFreshness(policy, workload).p99())
                .isCloseTo(expectedP99Millis, within(0.08 * expectedP99Millis));
    }

    private Figures computeFigures() {
        return new Figures(run.buildHistory(), List.of(), TIMES);
    }
}
