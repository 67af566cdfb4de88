package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.ReplaceSpec;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.store.SimulatedRequest;
import io.epochsink.simulation.store.TableListener;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link JobChecker} compares the schema under which each record is saved with the one at its arrival. */
class SchemaChangeTest {
    @Test
    void heldChangeIsNotAppliedAfterAnotherClientHasChangedTheSchema() {
        new Scenario.Builder().run(scenario -> {
            scenario.getTable().addListener(new TableListener() {
                @Override
                public void onRequestBuilt(SimulatedRequest request) {
                    scenario.getTable().setHolding(request.changesSchema());
                }
            });
            new RequestClient(scenario.world).requestSchema(Scenario.JOB, /* isValid= */ true);
            scenario.waitUntil(() -> scenario.getTable().getHeldCallCount() > 0);
            scenario.getTable().getExternalClient().changeSchema();
            int schemaId = scenario.getTable().getState().getSchemaId();

            scenario.getTable().releaseHeldCalls();

            assertThat(scenario.getTable().getState().getSchemaId()).isEqualTo(schemaId);
        });
    }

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
    void jobMayAskForOtherChangesUntilThreeInARowAreRefused() {
        new Scenario.Builder().run(scenario -> {
            for (int expectedCount : List.of(1, 2, 0)) {
                new RequestClient(scenario.world).requestSchema(Scenario.JOB, false);
                scenario.waitForSavedEpochs(3);

                assertThat(scenario.getJob().getLayout().getSchemaRefusal()).isNotEmpty();
                assertThat(scenario.getJob().getLayout().getRefusedSchemaJsonsList())
                        .hasSize(expectedCount);
            }
        });
    }

    @Test
    void jobKeepsItsRoundUntilAnAddedColumnMatchesOneOfItsKeys() {
        new Scenario.Builder().runEachStep(10, (scenario, step) -> {
            RoundId round = scenario.getJob().getRound();
            long firstEpoch = scenario.getSavedEpoch();
            for (int index = 0; index < 60; index++) {
                scenario.getTable().getExternalClient().addColumn("unused" + index);
                scenario.runSeconds(0.5);
            }
            assertThat(scenario.getJob().getRound()).isEqualTo(round);
            assertThat(scenario.getSavedEpoch()).isGreaterThan(firstEpoch + 5);

            scenario.runSeconds(step * 0.1);
            scenario.getTable().getExternalClient().addColumn(ObjectStore.Row.EXTRA_KEYS.get(0));
            scenario.waitUntil(
                    () -> scenario.getJob().getLayout().getSchemaJson().equals("61"));
        });
    }

    @Test
    void statusHasABlockerWhileEachEpochIsStagedAgain() {
        new Scenario.Builder().run(scenario -> {
            for (int index = 0; index < 150; index++) {
                // No round and commit fit between two of these changes.
                for (int change = 0; change < 10; change++) {
                    scenario.getTable().getExternalClient().changeSchema();
                    scenario.runSeconds(0.02);
                }
                assertThat(index < 75 || !scenario.getStatus().getBlockedBy().isEmpty())
                        .as("a blocker after %d changes", 10 * index)
                        .isTrue();
            }
        });
    }

    /** P10, at a rate of changes at which only some epochs are saved. */
    @Test
    void statusHasABlockerUnlessAnEpochWasSavedRecently() {
        new Scenario.Builder().run(scenario -> {
            int changeCountSinceSave = 0;
            for (int index = 0; index < 150; index++) {
                long savedEpoch = scenario.getSavedEpoch();
                scenario.getTable().getExternalClient().changeSchema();
                scenario.runSeconds(0.2);
                changeCountSinceSave = scenario.getSavedEpoch() > savedEpoch ? 0 : changeCountSinceSave + 1;
                assertThat(changeCountSinceSave < 50
                                || !scenario.getStatus().getBlockedBy().isEmpty())
                        .as("a blocker, or an epoch saved within 10 s, after %d changes", index)
                        .isTrue();
            }
        });
    }

    @Test
    void jobSavesWhileTheSchemaChangesSeveralTimesInEachEpoch() {
        new Scenario.Builder().run(scenario -> {
            for (int period = 0; period < 3; period++) {
                long firstEpoch = scenario.getSavedEpoch();
                for (int change = 0; change < 50; change++) {
                    scenario.getTable().getExternalClient().changeSchema();
                    scenario.runSeconds(0.2);
                }
                assertThat(scenario.getSavedEpoch()).isGreaterThan(firstEpoch);
            }
        });
    }

    @Test
    void jobWithALongIntervalDelaysNoChangeBeyondSeconds() {
        Scenario.Builder builder = new Scenario.Builder();
        builder.jobCount = 2;
        builder.sharesTable = true;
        builder.run(scenario -> {
            // The check of status assumes that a record waits for no longer than 10 s.
            scenario.world.getChecker("job1").getSource().stopProducing();
            scenario.runSeconds(5);
            JobSpec spec = scenario.getJob("job1").getSpec();
            JobSpec slowSpec = spec.toBuilder().setEpochIntervalMs(600_000).build();
            scenario.world.alterJob(AlterJob.newBuilder()
                    .setJob("job1")
                    .setReplaceSpec(ReplaceSpec.newBuilder().setExpected(spec).setSpec(slowSpec)));

            for (int second = 0; second < 20; second++) {
                new RequestClient(scenario.world).requestSchema(Scenario.JOB, true);
                scenario.runSeconds(1);
            }

            assertThat(scenario.getTable().getState().getSchemaId()).isGreaterThan(2);
            scenario.world.alterJob(AlterJob.newBuilder()
                    .setJob("job1")
                    .setReplaceSpec(
                            ReplaceSpec.newBuilder().setExpected(slowSpec).setSpec(spec)));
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
