package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.AlterJob;
import org.junit.jupiter.api.Test;

class PrebuiltRequestTest {
    /** The pause abandons an epoch whose request may be built, and the fence of the new job is the next request. */
    @Test
    void requestOfAnEpochThatWasNeverPreparedIsNotSent() {
        new Scenario.Builder().runEachStep(30, (scenario, step) -> {
            scenario.waitUntil(() -> scenario.getStatus().getClosedEpoch() > scenario.getSavedEpoch());
            scenario.runSeconds(step * 0.001);
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(true));
            long preparedEpoch = Jobs.getLastPrepared(scenario.getJob()).getEpoch();

            scenario.world.submitJob(
                    scenario.getJob().getSpec().toBuilder().setName("other").build());
            scenario.runSeconds(20);

            assertThat(scenario.getSavedEpoch()).isEqualTo(preparedEpoch);
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(false));
        });
    }
}
