package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.simulation.check.TablePair;
import io.epochsink.simulation.check.TableSettings;
import io.epochsink.simulation.store.SimulatedRequest;
import io.epochsink.simulation.store.TableListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restores of the catalog from a backup. */
class CatalogRestoreTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    @Test
    void jobWithoutSavedEpochStopsIfTheRestoreRemovesItsWatermark() {
        cluster.run(scenario -> {
            CatalogRestore restore = restoreTable(scenario, 0);
            restore.resubmitAffectedJobs();
            scenario.world.coordinators.forEach(Machine::startIfStopped);
            scenario.waitUntil(() -> scenario.getJob().getAdopted());

            restoreTable(scenario, 0).startMachines();
            restore.awaitStoppedJobs();

            assertThat(scenario.getSavedEpoch()).isZero();
            assertThat(scenario.getJob().getFailure()).contains("its watermark was removed");
            assertThat(scenario.getTable().getState().getSnapshots()).isEmpty();
            restore.resubmitAffectedJobs();
        });
    }

    @Test
    void jobStopsIfADelayedRequestAddsOnlyTheFirstLostEpoch() {
        cluster.run(scenario -> {
            scenario.holdOneCommit();
            long backupNanos = scenario.world.scheduler.getNowNanos();
            long backupEpoch = getTableEpoch(scenario);
            scenario.waitForSavedEpochs(3);

            CatalogRestore restore = restoreTable(scenario, backupNanos);
            scenario.getTable().releaseHeldCalls();
            restore.startMachines();
            restore.awaitStoppedJobs();

            assertThat(getTableEpoch(scenario)).isEqualTo(backupEpoch + 1);
            assertThat(scenario.getJob().getFailure()).contains("watermark is at epoch " + (backupEpoch + 1));
            restore.resubmitAffectedJobs();
        });
    }

    @Test
    void checkFailsIfARequestFromAfterTheRestoreAddsALostEpoch() {
        assertThatThrownBy(() -> cluster.run(scenario -> {
                    List<SimulatedRequest> requests = new ArrayList<>();
                    scenario.getTable().addListener(new TableListener() {
                        @Override
                        public void onRequestBuilt(SimulatedRequest request) {
                            requests.add(request);
                        }
                    });
                    scenario.waitForSavedEpochs(1);
                    scenario.holdOneCommit();
                    long backupNanos = scenario.world.scheduler.getNowNanos();
                    scenario.waitForSavedEpochs(3);

                    restoreTable(scenario, backupNanos);
                    requests.forEach(scenario.world.getChecker(Scenario.JOB)::onRequestBuilt);
                    scenario.getTable().releaseHeldCalls();
                }))
                .hasMessageContaining("was added to a table that lacks an earlier one");
    }

    @Test
    void ledgerKeepsTheEntryOfEveryWatermarkWithinTheGracePeriod() {
        cluster.tableProperties.putAll(
                Map.of(TableSettings.GRACE_PERIOD, "8000", "epochsink.ledger-trimming.retention-ms", "0"));
        cluster.runEachStep(2, (scenario, step) -> {
            scenario.getTable()
                    .getExternalClient()
                    .setProperty("epochsink.orphan-removal.enabled", Boolean.toString(step == 0));
            scenario.runSeconds(20);
            String entry = scenario.getTable()
                    .getState()
                    .findWatermark(Scenario.JOB)
                    .orElseThrow()
                    .ledgerLocation();

            scenario.runSeconds(7.9);
            assertThat(scenario.world.objects.hasObject(entry)).isTrue();
            scenario.waitUntil(() -> !scenario.world.objects.hasObject(entry));
        });
    }

    @Test
    void delayedCallAppliesATableRequestThatTheRestoreHasUndone() {
        cluster.run(scenario -> {
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(true));
            scenario.runSeconds(90);
            scenario.getTable().setHolding(true);
            TableRequest.Builder request = TableRequest.newBuilder();
            request.getSettingsBuilder().putDefaultProperties("comment", "requested");
            new RequestClient(scenario.world).submitRequest(scenario.getTable().getName(), request);
            scenario.holdOneCommit();
            long backupNanos = scenario.world.scheduler.getNowNanos();
            scenario.waitUntil(() -> scenario.world.getLog().getState().getPendingRequestsCount() == 0);

            CatalogRestore restore = restoreTable(scenario, backupNanos);
            scenario.getTable().releaseHeldCalls();

            assertThat(scenario.getTable().getState().getVersion().properties()).containsEntry("comment", "requested");
            restore.startMachines();
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(false));
        });
    }

    /** A replica that serves every load looks like a restored catalog. */
    @Test
    void earlierVersionStopsTheJobOnlyAfterTwentySeconds() {
        cluster.run(scenario -> {
            long backupNanos = scenario.world.scheduler.getNowNanos();
            scenario.waitForSavedEpochs(3);
            CatalogRestore restore = restoreTable(scenario, backupNanos);
            restore.startMachines();

            scenario.runSeconds(19);
            assertThat(scenario.getJob().getFailure()).isEmpty();

            restore.awaitStoppedJobs();
            restore.resubmitAffectedJobs();
        });
    }

    /** Leaves all machines stopped. */
    private static CatalogRestore restoreTable(Scenario scenario, long backupNanos) {
        CatalogRestore restore = new CatalogRestore(scenario.world);
        restore.stopMachines(false);
        restore.restoreTables(List.of(scenario.getTable()), backupNanos);
        return restore;
    }

    private static long getTableEpoch(Scenario scenario) {
        return TablePair.getEpoch(scenario.getTable(), Scenario.JOB);
    }
}
