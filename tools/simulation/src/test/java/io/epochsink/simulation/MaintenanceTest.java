package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.simulation.check.TableSettings;
import io.epochsink.simulation.store.CatalogLimitation;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.store.SimulatedRequest;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableListener;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Races of maintenance that random runs reach too rarely, or whose outcome they cannot require. */
class MaintenanceTest {
    private static final String TAG = "month-end";

    private final Scenario.Builder cluster = new Scenario.Builder();

    MaintenanceTest() {
        cluster.shortenMaintenanceIntervals();
    }

    @Test
    void tagThatARequestInFlightRemovesIsRestoredWithItsRows() {
        cluster.runEachStep(10, (scenario, step) -> {
            Snapshot tagged = tagExpiringSnapshot(scenario);

            scenario.runSeconds(30);

            Snapshot restored = scenario.getTable().getState().findSnapshot(TAG).orElseThrow();
            assertThat(restored.scanRowIds()).isEqualTo(tagged.scanRowIds());
            assertThat(restored.streamLocations()).allMatch(scenario.world.objects::hasObject);
        });
    }

    @Test
    void nothingIsDeletedWhileARemovedTagIsNotRestored() {
        cluster.runEachStep(10, (scenario, step) -> {
            tagExpiringSnapshot(scenario);
            scenario.getTable().setDroppingAll(true);
            scenario.runSeconds(3);

            assertThat(countDeletions(scenario, 4)).isZero();
            scenario.getTable().setDroppingAll(false);
        });
    }

    /** The request asserts that the name is unused, which holds again once the second tag is dropped. */
    @Test
    void filesOfAHeldRestorationAreKeptWhileAnotherTagHasItsName() {
        cluster.runEachStep(10, (scenario, step) -> {
            scenario.runSeconds(step);
            Snapshot tagged = tagExpiringSnapshot(scenario);
            scenario.getTable().setHolding(true);
            scenario.runSeconds(3);
            scenario.getTable().getExternalClient().setReference(TAG, getHead(scenario), true);
            scenario.runSeconds(25);

            scenario.getTable().getExternalClient().dropReference(TAG);
            assertThat(tagged.streamLocations().skip(1)).allMatch(scenario.world.objects::hasObject);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
        });
    }

    @Test
    void nothingIsDeletedWhileARollbackIsUnresolved() {
        assertDeletionStops(3, table -> table.getExternalClient().rollBack(), table -> {});
    }

    @Test
    void nothingIsDeletedWhileTheTableCannotBeLoaded() {
        assertDeletionStops(12, table -> table.setFailingLoads(true), table -> table.setFailingLoads(false));
    }

    @Test
    void nothingIsDeletedWhileGarbageCollectionIsDisabled() {
        assertDeletionStops(
                3, table -> table.getExternalClient().setProperty(TableSettings.GC_ENABLED, "false"), table -> {});
    }

    @Test
    void idleTableGetsFewCommitsIfTheCatalogIgnoresTheMoveOfTheGuardTag() {
        cluster.run(scenario -> {
            scenario.getTable()
                    .getExternalClient()
                    .setReference(CommitIntent.GuardTag.TAG, pauseUntilCompacted(scenario), true);
            scenario.getTable().addLimitation(CatalogLimitation.IGNORES_TAGS);
            long versionNumber = scenario.getTable().getState().getVersionNumber();

            scenario.runSeconds(300);

            assertThat(scenario.getTable().getState().getVersionNumber() - versionNumber)
                    .isBetween(1L, 12L);
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(false));
        });
    }

    @Test
    void oldRewriteWhoseOutputAnotherClientDeletedIsNotCommitted() {
        assertDeletedOutputIsNotCommitted(45);
    }

    @Test
    void rewriteIsVerifiedShortlyBeforeEachRequest() {
        assertDeletedOutputIsNotCommitted(5);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void rewriteWhoseOutputIsDeletedDuringItsCommitIsReversed(boolean deletesManifest, boolean failsOver) {
        cluster.runEachStep(10, (scenario, step) -> {
            scenario.runSeconds(10 + step);
            ObjectStore objects = scenario.world.objects;
            List<String> deleted = new ArrayList<>();
            scenario.getTable().addListener(new TableListener() {
                @Override
                public void onRequestApplied(SimulatedRequest request) {
                    request.rewriteSnapshots().stream()
                            .flatMap(snapshot -> snapshot.manifests().stream()
                                    .filter(manifest -> manifest.info().getSnapshotId() == snapshot.id()
                                            && manifest.info().getAddedFileCount() > 0))
                            .limit(deleted.isEmpty() ? 1 : 0)
                            .map(output -> deletesManifest
                                    ? output.getLocation()
                                    : output.files().get(0).location())
                            .forEach(deleted::add);
                    deleted.forEach(objects::deleteObject);
                }
            });
            scenario.waitUntil(() -> !deleted.isEmpty());
            if (failsOver) {
                CoordinatorMachine owner = scenario.getOwner();
                owner.kill(true);
                owner.startIfStopped();
            }

            scenario.runSeconds(90);

            assertThat(getHead(scenario).streamLocations()).allMatch(objects::hasObject);
        });
    }

    /** The removal has listed the unreferenced files during the outage, and deletes them after every check. */
    @Test
    void filesOfAnHourAgoAreNotCommitted() {
        cluster.runEachStep(1, (scenario, step) -> {
            ObjectStore objects = scenario.world.objects;
            scenario.runSeconds(10);
            scenario.getTable().setDroppingAll(true);
            scenario.runSeconds(25);
            Set<String> retained = scenario.getTable().getState().getSnapshots().values().stream()
                    .flatMap(Snapshot::streamLocations)
                    .collect(Collectors.toSet());
            List<String> orphans = objects.listFiles("table0/", "")
                    .map(StoredFile::location)
                    .filter(location -> !retained.contains(location))
                    .toList();
            Set<String> committed = new HashSet<>();
            scenario.getTable().addListener(new TableListener() {
                @Override
                public void onRequestApplied(SimulatedRequest request) {
                    getHead(scenario).streamLocations().forEach(committed::add);
                }
            });
            scenario.runSeconds(3_700);

            scenario.getTable().setDroppingAll(false);
            scenario.runSeconds(90);

            assertThat(committed).isNotEmpty().doesNotContainAnyElementsOf(orphans);
        });
    }

    /** The catalog's outage ends {@code remainingSeconds} after the deletion. */
    private void assertDeletedOutputIsNotCommitted(int remainingSeconds) {
        cluster.run(scenario -> {
            ObjectStore objects = scenario.world.objects;
            scenario.runSeconds(10);
            scenario.getTable().setDroppingAll(true);
            scenario.runSeconds(25);
            Set<String> retained = scenario.getTable().getState().getSnapshots().values().stream()
                    .flatMap(Snapshot::streamLocations)
                    .collect(Collectors.toSet());
            List<String> outputs = objects.listFiles("table0/data-", "")
                    .map(StoredFile::location)
                    .filter(location -> !retained.contains(location))
                    .toList();
            assertThat(outputs).isNotEmpty();
            outputs.forEach(objects::deleteObject);
            scenario.runSeconds(remainingSeconds);

            scenario.getTable().setDroppingAll(false);
            scenario.runSeconds(30);

            assertThat(getHead(scenario).streamLocations()).allMatch(objects::hasObject);
            assertThat(scenario.getTable().getState().getVersion().properties())
                    .doesNotContainKey("epochsink.last-reversal");
        });
    }

    @Test
    void purgeOfADeleteThatWasRolledBackIsNotCommitted() {
        cluster.run(scenario -> {
            Snapshot beforeDelete = pauseUntilCompacted(scenario);
            scenario.getTable().getExternalClient().deleteRow(false);

            assertPendingRewriteKeepsRowsAfterRollback(scenario, beforeDelete);
        });
    }

    @Test
    void deleteFileIsNotDroppedAfterItsPurgeWasRolledBack() {
        cluster.runEachStep(10, (scenario, step) -> {
            pauseUntilCompacted(scenario);
            scenario.getTable().getExternalClient().deleteRow(false);
            Snapshot beforePurge = getHead(scenario);
            scenario.getTable().getExternalClient().setReference(TAG, beforePurge, true);
            scenario.waitUntil(() -> !getHead(scenario).manifests().equals(beforePurge.manifests()));

            assertPendingRewriteKeepsRowsAfterRollback(scenario, beforePurge);
        });
    }

    /** While deletion is off, an operator may add orphans to the table again. */
    @Test
    void sweepThatWasSuspendedDoesNotContinue() {
        cluster.runEachStep(30, (scenario, step) -> {
            waitForDeletion(scenario);
            scenario.runEvents(step);
            // Every storage call fails, so the sweep is still in progress when the sequencer sees the property.
            scenario.getTable().setFaultProbability(1);
            scenario.getTable().getExternalClient().setProperty(TableSettings.GC_ENABLED, "false");
            scenario.runSeconds(20);
            scenario.getTable().setFaultProbability(0);
            scenario.getTable().getExternalClient().addOrphansToBranch();
            scenario.getTable().getExternalClient().setProperty(TableSettings.GC_ENABLED, "true");

            assertThat(countDeletions(scenario, 20)).isPositive();
        });
    }

    @Test
    void deadLettersOfARequestThatLandsAfterItsJobWasDeletedArePublished() {
        cluster.badRecordPolicy = BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER;
        cluster.run(scenario -> {
            scenario.getTable().setHolding(true);
            scenario.runSeconds(8);
            scenario.world.alterJob(AlterJob.newBuilder()
                    .setJob(Scenario.JOB)
                    .setDelete(scenario.getJob().getUuid()));
            scenario.runSeconds(8);
            // The outage outlasts the deletion, which keeps the table's committer running too.
            SimulatedTable deadLetters = scenario.world.getTable("table0" + TableState.DEAD_LETTER_SUFFIX);
            deadLetters.setDroppingAll(true);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
            scenario.runSeconds(20);
            deadLetters.setDroppingAll(false);

            scenario.world.awaitDeadLetters();
            scenario.world.submitJob(scenario.world.configuration.jobs().get(0));
        });
    }

    private void assertDeletionStops(
            int reactionSeconds, Consumer<SimulatedTable> fault, Consumer<SimulatedTable> repair) {
        cluster.run(scenario -> {
            // Otherwise the wait for a commit would stop the deletions too.
            scenario.getTable().getExternalClient().setProperty("epochsink.restoration-floor", "50000");
            assertThat(countDeletions(scenario, 20)).isPositive();
            fault.accept(scenario.getTable());
            scenario.runSeconds(reactionSeconds);

            assertThat(countDeletions(scenario, 30)).isZero();
            repair.accept(scenario.getTable());
        });
    }

    private static void assertPendingRewriteKeepsRowsAfterRollback(Scenario scenario, Snapshot target) {
        scenario.getTable().setDroppingAll(true);
        scenario.runSeconds(20);
        scenario.getTable().getExternalClient().setReference(TableState.MAIN, target, false);
        // No new purge can then finish and share the pending rewrite's snapshot.
        target.manifests()
                .forEach(manifest ->
                        manifest.files().forEach(file -> scenario.world.objects.setTruncated(file.location(), true)));
        scenario.getTable().setDroppingAll(false);
        scenario.runSeconds(30);

        assertThat(getHead(scenario).scanRowIds()).isEqualTo(target.scanRowIds());
        scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(false));
    }

    /** Returns the head. */
    private static Snapshot pauseUntilCompacted(Scenario scenario) {
        scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setPaused(true));
        scenario.runSeconds(90);
        return getHead(scenario);
    }

    private static Snapshot getHead(Scenario scenario) {
        return scenario.getTable().getState().findSnapshot(TableState.MAIN).orElseThrow();
    }

    /** Tags a snapshot just before a request that expires it is applied, and returns the snapshot once it has expired. */
    private static Snapshot tagExpiringSnapshot(Scenario scenario) {
        scenario.runSeconds(15);
        SimulatedTable table = scenario.getTable();
        List<Snapshot> tagged = new ArrayList<>();
        table.addListener(new TableListener() {
            @Override
            public void onRequestAccepted(SimulatedRequest request) {
                if (tagged.isEmpty() && !request.expiredSnapshotIds().isEmpty()) {
                    tagged.add(table.getState()
                            .getSnapshots()
                            .get(request.expiredSnapshotIds().get(0)));
                    table.getExternalClient().setReference(TAG, tagged.get(0), true);
                }
            }
        });
        scenario.waitUntil(() -> !tagged.isEmpty());
        assertThat(table.getState().findSnapshot(TAG)).isEmpty();
        return tagged.get(0);
    }

    private static long countDeletions(Scenario scenario, double seconds) {
        List<String> locations = recordDeletions(scenario);
        scenario.runSeconds(seconds);
        return locations.size();
    }

    /** A pass deletes its older markers just before it sweeps. */
    private static void waitForDeletion(Scenario scenario) {
        scenario.runSeconds(15);
        List<String> locations = recordDeletions(scenario);
        scenario.waitUntil(() -> locations.stream().anyMatch(location -> location.contains("/markers/")));
    }

    private static List<String> recordDeletions(Scenario scenario) {
        List<String> deleted = new ArrayList<>();
        scenario.getTable().addListener(new TableListener() {
            @Override
            public void onDeletionSent(List<String> locations) {
                deleted.addAll(locations);
            }
        });
        return deleted;
    }
}
