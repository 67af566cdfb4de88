package io.epochsink.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.JobRecords;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The records of a job's life cycle, and the closing of a deleted job's watermark. */
class JobRecordTest extends SequencedTableTest {
    @Test
    void epochsOmitTheTimesUntilTheRecordsAreReadable() {
        saveEpochs(1);
        waitForSourceTime();
        restartNode(() -> {
            runAndRetireJob();
            fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring("/jobs/"));
        });

        saveEpochs(2);

        assertThat(fixture.loadTable().properties()).doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);
        assertThat(fixture.loadTable().currentSnapshot().summary())
                .doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);
        TableFixture.waitUntil(
                "the status has the cause",
                () -> node.getTableStatus().getBlockedBy().contains("read the job records"));
        TableFixture.waitUntil(
                "the status reports the omission", () -> node.getTableStatus().getIsSourceTimeOmitted());
        restartNode(fixture.simulator::clearFaults);
        waitForSourceTime();
        TableFixture.waitUntil(
                "the status has the source time",
                () -> !node.getTableStatus().getSourceTime().isEmpty());
        assertThat(node.getTableStatus().getIsSourceTimeOmitted()).isFalse();
    }

    @Test
    void serverErrorOfOneRecordOmitsTheTimesAndStopsNoEpoch() {
        stopNodeWithTimes();
        var unused =
                committer.store().readJobRecords(committer.loadTable(), true).join();
        fixture.simulator.addFault(Fault.error(Target.GET, 500).forSubstring("/backfill/"));

        // The fixture's warehouse has cached the record.
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(fixture.properties);
                TestNode restarted = new TestNode(warehouse, node.getState())) {
            restarted.saveEpochs(job, job.prepareEpoch());

            assertThat(fixture.loadTable().currentSnapshot().summary())
                    .doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);
            assertThat(warehouse.listStalledTableUuids()).isEmpty();
        }
    }

    @Test
    void damagedRecordOfAJobWithAWatermarkKeepsTheTimes() {
        saveEpochs(1);
        waitForSourceTime();
        String root = TableLocations.getLedgerRoot(TableLocations.readFrom(getMetadata(fixture.loadTable())));
        TableFixture.waitUntil(
                "the migration is complete",
                () -> fixture.listObjects(root + "/jobs/").stream().anyMatch(name -> name.contains("/migrated-")));
        node.close();
        long lastSequenceNumber = fixture.loadTable().currentSnapshot().sequenceNumber();
        assertThat(fixture.listObjects(root + "/jobs/"))
                .filteredOn(location -> location.contains("/parcels/"))
                .isNotEmpty()
                .allSatisfy(location -> fixture.storage.putObject(location, new byte[] {'{'}));

        startNodeWithPreparedEpoch();

        assertEpochIsSavedWithTimes(lastSequenceNumber);
    }

    @Test
    void skippedRecordsAreNeededOnceTheirJobIsRetired() {
        node.close();
        fixture.startJob(committer, TestJob.createSpec("backfill"));
        TableView view = committer.loadTable();
        JobRecords records = committer.store().readJobRecords(view, true).join();
        assertThat(records.coversView(view)).isTrue();

        retireJob();

        assertThat(records.coversView(committer.loadTable())).isFalse();
    }

    @Test
    void rollbackRemovesTheTimesFromThePropertiesUntilItIsUndone() {
        saveEpochs(1);
        long earlierId = fixture.loadTable().currentSnapshot().snapshotId();
        saveEpochs(1);
        waitForSourceTime();
        node.close();
        long headId = fixture.loadTable().currentSnapshot().snapshotId();
        fixture.loadTable().manageSnapshots().rollbackTo(earlierId).commit();

        node = new TestNode(fixture, node.getState());

        TableFixture.waitUntil(
                "the property is removed",
                () -> !fixture.loadTable().properties().containsKey(TableVersion.SOURCE_TIME_PROPERTY));
        assertThat(fixture.loadTable().currentSnapshot().snapshotId()).isEqualTo(earlierId);

        fixture.loadTable().manageSnapshots().setCurrentSnapshot(headId).commit();

        TableFixture.waitUntil(
                "the property is back",
                () -> fixture.loadTable().properties().containsKey(TableVersion.SOURCE_TIME_PROPERTY));
    }

    @Test
    @Tag("time-limit")
    void firstEpochOfANewCommitterWaitsForTheRecordsAndHasTheTimes() {
        long lastSequenceNumber = stopNodeWithTimes();
        fixture.simulator.addFault(
                Fault.error(Target.GET, 403).forSubstring("/jobs/").withMaxCount(2));

        startNodeWithPreparedEpoch();

        assertEpochIsSavedWithTimes(lastSequenceNumber);
    }

    @Test
    void epochWaitsForASlowReadOfTheRecords() {
        long lastSequenceNumber = stopNodeWithTimes();

        try (var hold = fixture.simulator.addFault(Fault.hold(Target.GET).forSubstring(".job.json"))) {
            startNodeWithPreparedEpoch();
            TableFixture.waitUntil(
                    "the status reports the delayed read",
                    () -> hold.getTriggerCount() > 0
                            && node.getTableStatus().getBlockedBy().contains("job records"));
        }

        assertEpochIsSavedWithTimes(lastSequenceNumber);
    }

    /** A read makes four attempts, and the backoff before the fifth read totals 3 s. */
    @Test
    void epochWaitsForTheRecordsDuringAnOutage() {
        long lastSequenceNumber = stopNodeWithTimes();

        try (var outage =
                fixture.simulator.addFault(Fault.error(Target.HEAD, 503).forSubstring("/migrated-"))) {
            startNodeWithPreparedEpoch();
            TableFixture.waitUntil("six reads have failed", () -> outage.getTriggerCount() >= 24);
            TableFixture.waitUntil(
                    "the table is stalled, so that a node with access can take it", this::isTableStalled);
        }

        assertEpochIsSavedWithTimes(lastSequenceNumber);
    }

    @Test
    void epochsHaveTheTimesWhileTheMigrationStoresRecords() throws Exception {
        saveEpochs(1);
        waitForSourceTime();
        String root = TableLocations.getLedgerRoot(TableLocations.readFrom(getMetadata(fixture.loadTable())));
        Supplier<List<String>> completions = () -> fixture.listObjects(root + "/jobs/").stream()
                .filter(location -> location.contains("/migrated-"))
                .toList();
        TableFixture.waitUntil(
                "the first migration is complete", () -> !completions.get().isEmpty());
        node.close();
        fixture.storage.deleteObjects(completions.get());

        try (var hold = fixture.simulator.addFault(Fault.hold(Target.PUT).forSubstring("/migrated-"))) {
            node = new TestNode(fixture, node.getState());
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
            saveEpochs(1);

            assertThat(fixture.loadTable().currentSnapshot().summary()).containsKey(TableVersion.SOURCE_TIME_PROPERTY);
        }
    }

    @Test
    void failedUploadOfAnActivationStallsTheTable() {
        fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("/jobs/"));
        node.close();

        TableStore store = fixture.warehouse.openTable(TableFixture.TABLE);
        assertThatThrownBy(store.recordActivation(store.loadTable().join(), job.getName())::join)
                .hasMessageContaining("/jobs/");
        store.close();

        TableFixture.waitUntil("the table is stalled", this::isTableStalled);
    }

    @Test
    void failedUploadOfADeletionStallsTheTable() {
        saveEpochs(1);
        JobState state = node.getState().getJobsOrThrow(job.getName());
        node.close();
        fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("/jobs/"));

        assertThatThrownBy(fixture.warehouse.recordDeletion(state)::join).hasMessageContaining("/jobs/");

        TableFixture.waitUntil(
                "the table is stalled",
                () -> fixture.warehouse
                        .listStalledTableUuids()
                        .contains(state.getLayout().getTableUuid()));
    }

    @Test
    void restoredRetirementEndsAndARepeatedOneIsKept() {
        node.close();
        runAndRetireJob();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        runAndRetireJob();
        runAndRetireJob();
        assertThat(listLostJobs(TableFixture.TABLE)).isEmpty();

        restoreTable(backup);
        fixture.appendExternalRow(-1);

        assertThat(listLostJobs(TableFixture.TABLE)).containsOnlyKeys("backfill");
        retireJob();
        assertThat(listLostJobs(TableFixture.TABLE)).isEmpty();
    }

    @Test
    void changedLedgerPathGetsTheRecordsOfAllWatermarks() {
        String root = fixture.loadTable().location() + "-state";
        restartNode(() -> committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("earlier"))));

        fixture.loadTable()
                .updateProperties()
                .set("epochsink.ledger.path", root)
                .commit();

        TableFixture.waitUntil(
                "the new path has a record",
                () -> fixture.listObjects(root + "/jobs/").stream()
                        .anyMatch(location -> location.contains("/earlier/")));
        saveEpochs(1);
        waitForSourceTime();
    }

    @Test
    void renamedTableDetectsARestoreToBeforeItsEarlierJobs() {
        node.close();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("earlier")));
        TableIdentifier renamed = TableIdentifier.parse("analytics.renamed");
        fixture.externalCatalog.renameTable(TableIdentifier.parse(TableFixture.TABLE), renamed);
        assertThat(listLostJobs(renamed.toString())).isEmpty();

        fixture.externalCatalog.dropTable(renamed, false);
        fixture.externalCatalog.registerTable(renamed, backup);

        assertThat(listLostJobs(renamed.toString())).containsOnlyKeys("earlier");
    }

    @Test
    void recordsOfAFormerCatalogCountAfterTheOwnerHasChanged() {
        saveEpochs(1);
        node.close();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("lost")));
        restoreTable(backup);
        Map<String, String> properties = new HashMap<>(fixture.properties);
        properties.compute("uri", (key, uri) -> requireNonNull(uri).replace("127.0.0.1", "localhost"));

        try (IcebergWarehouse moved = IcebergWarehouse.open(properties);
                TableStore store = moved.openTable(TableFixture.TABLE)) {
            assertThat(moved.getCatalogId()).isNotEqualTo(fixture.warehouse.getCatalogId());
            fixture.loadTable()
                    .updateProperties()
                    .set(TableVersion.OWNER_CATALOG_PROPERTY, moved.getCatalogId())
                    .commit();
            TableView view = store.loadTable().join();

            assertThat(store.readJobRecords(view, true).join().listLostJobs(view))
                    .containsOnlyKeys("lost");
        }
    }

    @Test
    void uncommittedFilesOfADeletedJobAreRemoved() {
        saveEpochs(1);
        TestJob other = fixture.startJob(
                committer,
                TestJob.createSpec("other").toBuilder()
                        .setMaxSnapshotsPerRequest(8)
                        .build());
        String directory = job.getState().getLayout().getDataLocation() + "/epochsink/"
                + job.getState().getUuid();
        List<String> savedFiles = fixture.listObjects(directory);
        job.prepareEpoch();
        assertThat(fixture.listObjects(directory)).hasSizeGreaterThan(savedFiles.size());

        node.deleteJob(job);
        waitForDeletions();
        node.close();
        node = new TestNode(fixture, TestNode.createState(other));
        enableMaintenance(fixture.loadTable());

        TableFixture.repeatUntil(
                "the files are deleted",
                () -> node.saveEpochs(other, other.prepareEmptyEpoch()),
                () -> savedFiles.containsAll(fixture.listObjects(directory)));
        node.close();
        assertThat(fixture.readIds()).hasSize(6);
    }

    @Test
    void committerWithEarlierStateDiscardsThePreparedEpochOfADeletedJob() {
        saveEpochs(1);
        ClusterState earlierState = node.getState().toBuilder()
                .putJobs(
                        job.getName(),
                        node.getState().getJobsOrThrow(job.getName()).toBuilder()
                                .addPrepared(job.prepareEpoch())
                                .build())
                .build();
        node.deleteJob(job);
        waitForDeletions();
        node.close();
        assertThat(committer.loadTable().isClosed(job.getName())).isTrue();

        node = new TestNode(fixture, earlierState);

        TableFixture.waitUntil(
                "the epoch is settled",
                () -> node.getState().getJobsOrThrow(job.getName()).getPreparedCount() == 0);
        assertThat(committer.loadWatermark(job).epoch()).isOne();
        assertThat(committer.loadTable().isClosed(job.getName())).isFalse();
    }

    @Test
    void deletionEndsWithoutARecordIfTheTableWasDropped() {
        saveEpochs(1);
        fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("/jobs/"));
        fixture.externalCatalog.dropTable(TableIdentifier.parse(TableFixture.TABLE), false);

        node.deleteJob(job);

        assertThat(node.getState().getDeletingJobsCount()).isOne();
        waitForDeletions();
    }

    private boolean isTableStalled() {
        return fixture.warehouse
                .listStalledTableUuids()
                .contains(job.getState().getLayout().getTableUuid());
    }

    /** Adds a retired job, whose records a new committer needs. Returns the sequence number of the last snapshot. */
    @CanIgnoreReturnValue
    private long stopNodeWithTimes() {
        saveEpochs(1);
        waitForSourceTime();
        node.close();
        runAndRetireJob();
        return fixture.loadTable().currentSnapshot().sequenceNumber();
    }

    private void startNodeWithPreparedEpoch() {
        ClusterState state = node.getState();
        JobState prepared = state.getJobsOrThrow(job.getName()).toBuilder()
                .addPrepared(job.prepareEpoch())
                .build();
        node = new TestNode(
                fixture, state.toBuilder().putJobs(job.getName(), prepared).build());
    }

    private void assertEpochIsSavedWithTimes(long lastSequenceNumber) {
        TableFixture.waitUntil(
                "the epoch is saved",
                () -> node.getState().getJobsOrThrow(job.getName()).getPreparedCount() == 0);
        assertThat(fixture.loadTable().snapshots())
                .filteredOn(snapshot -> snapshot.sequenceNumber() > lastSequenceNumber)
                .isNotEmpty()
                .allSatisfy(snapshot -> assertThat(snapshot.summary()).containsKey(TableVersion.SOURCE_TIME_PROPERTY));
    }

    private Map<String, String> listLostJobs(String table) {
        try (TableStore store = fixture.warehouse.openTable(table)) {
            TableView view = store.loadTable().join();
            return store.readJobRecords(view, true).join().listLostJobs(view);
        }
    }

    private void runAndRetireJob() {
        fixture.startJob(committer, TestJob.createSpec("backfill"));
        retireJob();
    }

    private void retireJob() {
        committer.commitRequest(TableRequest.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setSourceTime(SourceTimeEdit.newBuilder()
                        .setJob("backfill")
                        .setRetire(SourceTimeEdit.Retire.getDefaultInstance()))
                .build());
    }
}
