package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.EpochStep;
import io.epochsink.protocol.v1.EpochTimeline;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedTableTest {
    private static final int JOB_COUNT = 12;

    @Test
    void jobsOnEveryNodeKnowTheStepsOfTheirCommits() {
        createBuilder().run(scenario -> {
            scenario.waitForSavedEpochs(3);

            for (String job : scenario.world.checkers.keySet()) {
                List<EpochTimeline> epochs = scenario.world
                        .getCoordinator(scenario.getJob(job).getOwner().getNodeId())
                        .getNode()
                        .getJobStatus(job)
                        .orElseThrow()
                        .getRecentEpochsList();
                assertThat(epochs)
                        .isNotEmpty()
                        .allSatisfy(epoch -> assertThat(Stream.of(
                                                EpochStep.REPORTED,
                                                EpochStep.LIST_STORED,
                                                EpochStep.CALL_SENT,
                                                EpochStep.SEEN_APPLIED)
                                        .map(step -> step.findMicros(epoch).orElseThrow()))
                                .isSorted());
            }
        });
    }

    private static Scenario.Builder createBuilder() {
        Scenario.Builder builder = new Scenario.Builder();
        builder.jobCount = JOB_COUNT;
        builder.sharesTable = true;
        builder.processCount = 1;
        builder.writersPerProcess = 1;
        builder.sliceCount = 1;
        builder.recordsPerSecond = 5;
        return builder;
    }
}
