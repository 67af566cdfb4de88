package io.epochsink.harness.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochsink.harness.measure.EpochSteps.Sample;
import io.epochsink.harness.measure.EpochSteps.Step;
import org.junit.jupiter.api.Test;

class EpochStepsTest {
    @Test
    void slowestJobIsTheMaximumOfEachSecond() {
        var steps = new EpochSteps();
        steps.addSample(new Sample(Step.APPLIED, 0, 900_000));
        for (long second = 1; second <= 3; second++) {
            steps.addSample(new Sample(Step.PREPARED, second * 1_000_000 - 2_000, 10_000));
            steps.addSample(new Sample(Step.PREPARED, second * 1_000_000, 20_000));
            steps.addSample(new Sample(Step.PREPARED, second * 1_000_000 + 2_000, second * 100_000));
        }

        var figures = steps.computeFigures();

        assertThat(figures.keySet()).containsExactly("prepared", "applied");
        assertThat(figures.get("prepared").allJobs().p50()).isCloseTo(20, within(0.5));
        assertThat(figures.get("prepared").slowestJob().p50()).isCloseTo(200, within(0.5));
        assertThat(figures.get("prepared").slowestJob().count()).isEqualTo(3);
    }
}
