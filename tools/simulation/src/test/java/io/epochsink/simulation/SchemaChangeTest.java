package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@link JobChecker} compares the schema under which each record is saved with the one at its arrival. */
class SchemaChangeTest {
    @Test
    void recordsAfterAChangeAtAnyPointOfAnEpochAreSavedUnderTheNewSchema() {
        new Scenario.Builder().runEachStep(20, (scenario, step) -> {
            scenario.runSeconds(step * 0.05);
            scenario.getTable().getExternalClient().changeSchema();
            scenario.waitForSavedEpochs(3);

            assertThat(scenario.getJob().getLayout().getSchemaJson()).isEqualTo("1");
        });
    }

    @Test
    void jobThatKeepsRequestingColumnsLetsTheOthersSaveBetweenItsChanges() {
        Scenario.Builder builder = new Scenario.Builder();
        builder.jobCount = 2;
        builder.sharesTable = true;
        builder.run(scenario -> {
            long firstEpoch = scenario.getSavedEpoch();

            scenario.waitUntil(() -> {
                new RequestClient(scenario.world).requestSchema("job1", true);
                return scenario.getTable().getState().getSchemaId() == 11;
            });

            assertThat(scenario.getSavedEpoch()).isGreaterThanOrEqualTo(firstEpoch + 10);
        });
    }

    @Test
    void secondChangeAtAnyPointOfTheRecoveryFromTheFirstIsAppliedToo() {
        new Scenario.Builder().runEachStep(30, (scenario, step) -> {
            scenario.getTable().getExternalClient().changeSchema();
            scenario.runSeconds(step * 0.1);
            scenario.getTable().getExternalClient().changeSchema();
            scenario.waitForSavedEpochs(3);

            assertThat(scenario.getJob().getLayout().getSchemaJson()).isEqualTo("2");
        });
    }
}
