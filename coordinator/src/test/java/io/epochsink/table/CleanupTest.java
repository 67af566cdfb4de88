package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

class CleanupTest extends MaintainedTableTest {
    @Test
    void deletesOrphansAndNothingThatIsNeededOrForeign() {
        TestJob job = startJobWithCleanup("0");
        committer.commitEpoch(job);
        long tagged = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().createTag("audit", tagged).commit();
        String data = fixture.loadTable().location() + "/data";
        List<String> foreign = List.of(
                fixture.writeExternalFile(fixture.loadTable(), 1).location(),
                data + "/epochsink/notes.txt",
                data + "/epochsink/" + UUID.randomUUID() + "/0a/1-1-1-0-0a.parquet",
                data + "/epochsink/rewrites-" + UUID.randomUUID() + "/0a/1-0a.parquet");
        foreign.forEach(location -> fixture.storage.putObject(location, new byte[1]));
        Checkpoint committed = job.getCheckpoint();
        committer.buildRequest(job.toBatch(job.prepareEpoch()));
        List<String> abandoned = job.getLastStagedLocations();
        job.rewindTo(committed);
        committer.commitEpoch(job);
        List<String> compacted = job.getLastStagedLocations();
        List<String> oldMetadata = fixture.listObjects(fixture.loadTable().location() + "/metadata/epochsink/lists-");
        TestJob stalled = fixture.startJob(committer, TestJob.createSpec("stalled"));
        PreparedEpoch prepared = stalled.prepareEpoch();

        TableFixture.repeatUntil(
                "the orphans are deleted",
                () -> committer.commitEpoch(job),
                () -> Stream.concat(abandoned.stream(), compacted.stream()).noneMatch(fixture::hasObject)
                        && oldMetadata.stream().filter(fixture::hasObject).count() == 1);

        assertThat(foreign).allMatch(fixture::hasObject);
        assertThat(fixture.readIds(tagged)).containsExactlyInAnyOrderElementsOf(job.ids.subList(0, 6));
        committer.commitBatch(stalled.toBatch(prepared));
        fixture.loadTable()
                .snapshots()
                .forEach(snapshot -> assertThat(fixture.readIds(snapshot.snapshotId()))
                        .hasSize(Integer.parseInt(snapshot.summary().get("total-records"))));
        assertTableHolds(job, stalled.ids.toArray(Long[]::new));
    }

    @Test
    void keepsTheMetadataOfARenamedTableAtTheSameLocation() {
        TestJob predecessor = startJob();
        TableIdentifier renamed = TableIdentifier.of("analytics", "archived");
        String location = fixture.loadTable().location();
        fixture.externalCatalog.renameTable(TableIdentifier.parse(TableFixture.TABLE), renamed);
        fixture.externalCatalog
                .buildTable(
                        TableIdentifier.parse(TableFixture.TABLE),
                        TableDefinition.parse(predecessor.getState().getSpec()).schema())
                .withLocation(location)
                .withProperty("write.metadata.previous-versions-max", "1")
                .create();
        replaceCommitter();
        TestJob job = startJob();
        long firstCommitMillis = fixture.loadTable().currentSnapshot().timestampMillis();
        // Storage reports times in whole seconds.
        TableFixture.repeatUntil(
                "a second has passed", () -> {}, () -> System.currentTimeMillis() > firstCommitMillis + 1_000);
        fixture.externalCatalog
                .loadTable(renamed)
                .updateProperties()
                .set("comment", "archive")
                .commit();
        String renamedMetadata = getMetadataLocation(fixture.externalCatalog.loadTable(renamed));
        committer.commitEpoch(job);
        String oldMetadata = getMetadataLocation(fixture.loadTable());
        committer.commitEpochs(job, 8);

        SequencedTableTest.enableMaintenance(fixture.loadTable());
        TableFixture.repeatUntil(
                "the old metadata file is deleted", committer::loadTable, () -> !fixture.hasObject(oldMetadata));
        waitForPasses(1, committer::loadTable);

        assertThat(fixture.hasObject(renamedMetadata)).isTrue();
    }

    @Test
    void requestInFlightSurvivesOrphanRemoval() {
        TestJob job = startJobWithCleanup("0");
        committer.commitEpoch(job);
        CommitRequest inFlight = committer.buildRequest(job.toBatch(job.prepareEpoch()));

        waitForPasses(3, committer::loadTable);

        assertThat(committer.sendRequest(inFlight)).isEqualTo(new CallOutcome.Acknowledged());
        assertTableHolds(job);
    }

    @Test
    void filesOfExpiredSnapshotOutliveItByTheGracePeriodAcrossFailover() {
        TestJob job = startJobWithCleanup("12000");
        committer.commitEpochs(job, 2);
        Table slowReader = fixture.loadTable();
        List<Long> expected = List.copyOf(job.ids);
        String staged = job.getLastStagedLocations().get(0);
        TableFixture.repeatUntil(
                "the files are compacted",
                () -> committer.commitEpoch(job),
                () -> fixture.listLiveFiles().stream()
                        .noneMatch(file -> file.location().equals(staged)));
        committer.commitEpochs(job, 5);
        assertThat(fixture.loadTable().snapshot(slowReader.currentSnapshot().snapshotId()))
                .isNull();

        waitForPasses(1, committer::loadTable);
        assertThat(TableFixture.readColumn(IcebergGenerics.read(slowReader), "id"))
                .containsExactlyInAnyOrderElementsOf(expected);

        replaceCommitter();
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.orphan-removal.grace-period-ms", "2000")
                .commit();
        TableFixture.repeatUntil(
                "the successor deletes the file", this::commitPendingMaintenance, () -> !fixture.hasObject(staged));
        assertTableHolds(job);
    }

    @Test
    void erasedRowsOfAnIdleTableLeaveEveryFile() {
        TestJob job = startJob(
                "epochsink.maintenance.enabled", "true",
                "epochsink.expiry.history-retention-ms", "1000",
                "epochsink.expiry.history-interval-ms", "1000",
                "epochsink.rewrite.interval-ms", "0",
                "epochsink.orphan-removal.grace-period-ms", "2000");
        committer.commitEpochs(job, 3);
        TableFixture.repeatUntil(
                "the files are compacted",
                this::commitPendingMaintenance,
                () -> fixture.listLiveFiles().size() == 2);

        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();

        waitUntilDeleted(
                fixture.listObjects(fixture.loadTable().location() + "/data/"), this::commitPendingMaintenance);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void filesAndLedgerOfAJobWithoutWatermarkAreDeleted() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        TestJob removed = fixture.startJob(committer, TestJob.createSpec("removed"));
        String entry = Ledger.getEntryLocation(removed.prepareEpoch().getCheckpoint());
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + "removed")
                .commit();
        SequencedTableTest.enableMaintenance(fixture.loadTable());

        waitUntilDeleted(removed.getLastStagedLocations(), this::commitPendingMaintenance);
        waitForPasses(1, committer::loadTable);
        assertThat(fixture.hasObject(entry)).isTrue();

        SequencedTableTest.enableMaintenance(fixture.loadTable(), "epochsink.ledger-trimming.retention-ms", "0");
        waitUntilDeleted(List.of(entry), committer::loadTable);
        assertTableHolds(job);
    }

    /** The table has no earlier marker, so the first deletion is the sweep's. The planners get no load after the change. */
    @Test
    void noFileIsDeletedAfterGarbageCollectionIsTurnedOff() {
        TestJob job = startJob();
        SequencedTableTest.enableMaintenance(fixture.loadTable(), "epochsink.orphan-removal.enabled", "false");
        committer.commitEpochs(job, 6);
        Table table = fixture.loadTable();
        List<String> manifestLists = fixture.listObjects(table.location() + "/metadata/epochsink/lists-");
        // Storage reports times in whole seconds, and an orphan must be older than the marker.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1_100));
        var hold = fixture.simulator.addFault(Fault.hold(Target.DELETE));
        table.updateProperties().remove("epochsink.orphan-removal.enabled").commit();
        TableFixture.repeatUntil(
                "the sweep has reached an orphan", () -> committer.commitEpoch(job), () -> hold.getTriggerCount() > 0);

        table.updateProperties().set("gc.enabled", "false").commit();

        assertThat(manifestLists).allMatch(fixture::hasObject);
        hold.close();
        TableFixture.waitUntil(
                "the sweep has deleted a file, or is off",
                () -> !manifestLists.stream().allMatch(fixture::hasObject)
                        || getPlanners().getStatus().getTasksList().toString().contains("gc.enabled"));
        KnownIssue.expectFailure(
                "`gc.enabled=false` is set, or the table is rolled back",
                () -> assertThat(manifestLists).allMatch(fixture::hasObject));
    }

    private void commitPendingMaintenance() {
        committer.loadTable();
        if (getPlanners().hasPendingMaintenance() && buildMaintenanceRequest() instanceof BuildResult.Built built) {
            committer.sendRequest(built.request());
        }
    }

    private TestJob startJobWithCleanup(String gracePeriodMillis) {
        return startJob(
                "epochsink.maintenance.enabled", "true",
                "epochsink.expiry.max-snapshots", "2",
                "epochsink.expiry.history-retention-ms", "0",
                "epochsink.rewrite.interval-ms", "0",
                "epochsink.orphan-removal.grace-period-ms", gracePeriodMillis);
    }

    private static String getMetadataLocation(Table table) {
        return ((HasTableOperations) table).operations().current().metadataFileLocation();
    }
}
