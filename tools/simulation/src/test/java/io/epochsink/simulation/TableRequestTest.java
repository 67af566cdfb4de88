package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.state.TableRequests;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.ReplaceSpec;
import io.epochsink.protocol.v1.ReplayBatch;
import io.epochsink.protocol.v1.RequestOutcome;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.store.CatalogLimitation;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.ReplayFiles;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** {@link io.epochsink.simulation.check.RequestChecker} checks every commit of these runs. */
class TableRequestTest {
    @Test
    void retiredJobGainsNoEpochFromItsCutOffCommitter() {
        new Scenario.Builder().runEachStep(4, (scenario, step) -> {
            World world = scenario.world;
            if (step % 2 == 1) {
                // The committer is then cut off during an adoption, after it has confirmed its term.
                scenario.getTable().getExternalClient().changeSchema();
            }
            scenario.getTable().setDroppingAll(true);
            scenario.runSeconds(4);
            String node = cutOffCommitter(scenario);
            JobState job = scenario.getJob();

            world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setDelete(job.getUuid()));
            assertThat(waitForOutcome(scenario, new RequestClient(world).retireJob(job.getSpec())))
                    .isEmpty();
            reconnectStore(scenario, node);

            assertThat(scenario.getTable()
                            .getState()
                            .findSourceTime(Scenario.JOB)
                            .orElseThrow()
                            .retired())
                    .isTrue();
            world.submitJob(job.getSpec());
            scenario.waitUntil(
                    () -> scenario.getSavedEpoch() > job.getCommitted().getEpoch());
        });
    }

    /** With more than one later request, the table has evicted the outcome. */
    @Test
    void cutOffCommitterDoesNotRepeatARequest() {
        new Scenario.Builder().runEachStep(4, (scenario, laterRequestCount) -> {
            scenario.getTable().setDroppingAll(true);
            String id = resetSourceTime(scenario);
            scenario.runSeconds(2);
            String node = cutOffCommitter(scenario);

            assertThat(waitForOutcome(scenario, id)).isEmpty();
            for (int index = 0; index < laterRequestCount; index++) {
                assertThat(waitForOutcome(scenario, resetSourceTime(scenario))).isEmpty();
            }
            reconnectStore(scenario, node);

            assertThat(scenario.getJob().getLayout().getSourceTimeGeneration()).isEqualTo(laterRequestCount + 1);
        });
    }

    @Test
    void changedInputResetsTheTimesOfAPausedJobOnce() {
        new Scenario.Builder().runEachStep(4, (scenario, step) -> {
            scenario.getTable().setDroppingAll(true);
            scenario.runSeconds(step);
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(true));
            JobSpec spec = scenario.getJob().getSpec();
            scenario.world.alterJob(AlterJob.newBuilder()
                    .setJob(Scenario.JOB)
                    .setReplaceSpec(ReplaceSpec.newBuilder()
                            .setExpected(spec)
                            .setSpec(spec.toBuilder().setEventTimeColumn("time"))
                            .setChangesInput(true)));
            scenario.runSeconds(1);
            reconnectStore(scenario, cutOffCommitter(scenario));

            JobState job = scenario.getJob();
            assertThat(job.getLayout().getSourceTimeGeneration()).isOne();
            assertThat(job.getPreparedList()).isEmpty();
            assertThat(job.getPreviousInputEpoch()).isZero();
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(false));
        });
    }

    @Test
    void invalidAndForbiddenRequestsAreRefusedWithTheirReasons() {
        new Scenario.Builder().run(scenario -> {
            RequestClient client = new RequestClient(scenario.world);
            String table = scenario.getTable().getName();
            scenario.getTable().addLimitation(CatalogLimitation.REFUSES_SCHEMA_CHANGES);
            TableRequest.Builder raise = TableRequest.newBuilder();
            raise.getSourceTimeBuilder().setJob(Scenario.JOB).getResetBuilder().setSourceTimeMicros(2_000_000);

            assertThat(waitForOutcome(scenario, client.submitRequest(table, raise)))
                    .contains("from none to 1970-01-01T00:00:02Z");
            assertThat(waitForOutcome(
                            scenario, client.retireJob(scenario.getJob().getSpec())))
                    .contains("can still write");
            assertThat(waitForOutcome(
                            scenario,
                            client.submitRequest(
                                    table, TableRequest.newBuilder().setSchemaJson("1"))))
                    .contains("403");
        });
    }

    @Test
    void requestLeavesARolledBackTableAloneUntilItIsRepaired() {
        new Scenario.Builder().run(scenario -> {
            SimulatedTable table = scenario.getTable();
            Snapshot formerHead = table.getState().findSnapshot(TableState.MAIN).orElseThrow();
            table.getExternalClient().rollBack();
            TableState rolledBack = table.getState();

            String id = resetSourceTime(scenario);
            scenario.runSeconds(20);

            assertThat(table.getState()).isSameAs(rolledBack);
            table.getExternalClient().setReference(TableState.MAIN, formerHead, false);
            assertThat(waitForOutcome(scenario, id)).isEmpty();
        });
    }

    /** Returns the committer's node, which reaches neither the log nor the store, and has lost its terms. */
    private static String cutOffCommitter(Scenario scenario) {
        CoordinatorMachine owner = scenario.getOwner();
        scenario.world.network.block(Network.LOG, owner.name);
        scenario.world.network.block(owner.name, Network.LOG);
        scenario.world.network.block(owner.name, Network.STORE);
        scenario.waitUntil(() -> !scenario.getJob().getOwner().getNodeId().equals(owner.name));
        scenario.getTable().setDroppingAll(false);
        return owner.name;
    }

    private static void reconnectStore(Scenario scenario, String node) {
        scenario.world.network.unblock(node, Network.STORE);
        scenario.runSeconds(45);
        scenario.world.network.unblock(Network.LOG, node);
        scenario.world.network.unblock(node, Network.LOG);
    }

    private static String resetSourceTime(Scenario scenario) {
        TableRequest.Builder request = TableRequest.newBuilder();
        request.getSourceTimeBuilder().setJob(Scenario.JOB).getResetBuilder();
        return new RequestClient(scenario.world)
                .submitRequest(scenario.getTable().getName(), request);
    }

    private static String waitForOutcome(Scenario scenario, String id) {
        Supplier<Optional<RequestOutcome>> outcome =
                () -> TableRequests.findOutcome(scenario.world.getLog().getState(), id);
        scenario.waitUntil(() -> outcome.get().isPresent());
        return outcome.get().orElseThrow().getError();
    }

    @Test
    void filesOfAKilledReplayAreDeletedAndItsLateRequestIsRefused() {
        Scenario.Builder builder = new Scenario.Builder();
        builder.shortenMaintenanceIntervals();
        builder.run(scenario -> {
            RequestClient client = new RequestClient(scenario.world);
            ReplayBatch batch = client.stageReplay(scenario.getJob().getSpec());
            scenario.waitUntil(() -> !scenario.world.objects.hasObject(batch.getEntryLocation()));

            client.submitRequest(
                    scenario.getJob().getSpec().getTable(),
                    TableRequest.newBuilder().setReplay(batch));
            scenario.waitForSavedEpochs(5);

            assertThat(ReplayFiles.getLastBatches(scenario.getTable().getState().getVersion()))
                    .isEmpty();
        });
    }
}
