package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class IdleEpochTest {
    private final Scenario.Builder builder = new Scenario.Builder();

    @Test
    void jobWithoutRecordsClosesAnEpochPerIdleIntervalAndStaysFresh() {
        builder.idleEpochIntervalMillis = 60_000;
        builder.run(scenario -> {
            scenario.world.getChecker(Scenario.JOB).getSource().stopProducing();
            scenario.runSeconds(30);
            long firstEpoch = scenario.getSavedEpoch();

            scenario.runSeconds(600);

            assertThat(scenario.getSavedEpoch() - firstEpoch).isEqualTo(10);
            assertThat(scenario.getStatus().getFreshnessMs()).isLessThanOrEqualTo(2_000);
            assertThat(scenario.getStatus().getBlockedBy()).isEmpty();
        });
    }

    @Test
    void recordsAfterIdlePeriodsAreSavedAsQuicklyAsWithoutTheOption() {
        builder.recordsPerSecond = 0.1;
        double expectedSeconds = measureMeanFreshnessSeconds(3_000);

        builder.idleEpochIntervalMillis = 3_600_000;

        assertThat(measureMeanFreshnessSeconds(700)).isLessThan(expectedSeconds + 0.1);
    }

    private double measureMeanFreshnessSeconds(int maxEpochCount) {
        LongSummaryStatistics freshnessNanos = new LongSummaryStatistics();
        builder.run(scenario -> {
            scenario.world.getChecker(Scenario.JOB).setFreshnessRecorder(freshnessNanos);
            scenario.runSeconds(2_990);
            assertThat(scenario.getSavedEpoch()).isLessThanOrEqualTo(maxEpochCount);
        });
        assertThat(freshnessNanos.getCount()).isGreaterThan(200);
        return freshnessNanos.getAverage() / 1e9;
    }
}
