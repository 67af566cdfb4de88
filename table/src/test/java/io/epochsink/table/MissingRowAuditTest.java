package io.epochsink.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.table.audit.AuditCommand;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Other clients' changes neither hide saved rows that are missing, nor count as such. Each epoch has 6 rows. */
class MissingRowAuditTest extends SimulatedTableTest {
    @Test
    void insertedRowsDoNotHideMissingRows() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        appendExternalRows(7);
        committer.commitEpoch(job);
        expireAllButHead();

        loseEpoch(job, getHeadId());

        assertMissingRowCount(6);
    }

    @Test
    void rowsOfAnEarlierSinkDoNotHideMissingRows() {
        fixture.warehouse.createOrValidateTable(TestJob.createSpec("parcels")).join();
        appendExternalRows(7);
        expireAllButHead();
        TestJob job = startJob();
        committer.commitEpoch(job);
        assertThat(runAudit()).contains("OK");

        loseEpoch(job, getHeadId());

        assertMissingRowCount(6);
    }

    @Test
    void insertedRowsDoNotHideARollbackToASnapshotWithoutItsParent() {
        TestJob job = startJob();
        appendExternalRows(5);
        committer.commitEpoch(job);
        appendExternalRows(2);
        long targetId = requireNonNull(fixture.loadTable().currentSnapshot().parentId());
        committer.commitEpoch(job);
        committer.commitFence();
        expireOwnSnapshots();
        committer.commitFence();

        fixture.loadTable().manageSnapshots().setCurrentSnapshot(targetId).commit();
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
        committer.commitEpoch(job);

        assertMissingRowCount(6);
    }

    @Test
    void rolledBackDeletionDoesNotExplainMissingRows() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        long targetId = getHeadId();
        deleteAllRows();

        loseEpoch(job, targetId);

        assertMissingRowCount(6);
    }

    @Test
    void rolledBackInsertionIsNoDiscrepancy() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long targetId = getHeadId();
        appendExternalRows(1);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        committer.commitEpochs(job, 2);
        expireOwnSnapshots();

        assertThat(runAudit("--deleted-rows=0")).contains("OK");
    }

    @Test
    void deletionStaysExplainedAfterItsSnapshotHasExpired() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        deleteAllRows();
        committer.commitEpoch(job);
        expireAllButHead();

        assertThat(runAudit("--deleted-rows=0")).contains("OK");
    }

    @Test
    void expiredInsertionsDoNotHideAnAcceptedRollback() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long targetId = getHeadId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        appendExternalRows(7);
        expireAllButHead();
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
        committer.commitEpoch(job);

        assertThat(runAudit()).contains("NOT VERIFIED: after an accepted rollback, 6 saved rows");
        assertThat(runAudit("--deleted-rows=5")).doesNotContain("OK");
        assertThat(runAudit("--deleted-rows=6")).contains("OK");
    }

    @Test
    void deletionThatExpiresBeforeTheNextEpochIsVerified() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        commitAndExpireDeletion();
        assertThat(runAudit()).contains("OK");

        committer.commitEpoch(job);
        fixture.deleteEarlierVersions();
        assertThat(runAudit()).contains("OK");

        loseEpoch(job, getHeadId());
        assertMissingRowCount(6);
    }

    @Test
    void deletionThatNoMetadataFileRecordsIsNoDiscrepancy() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        commitAndExpireDeletion();
        fixture.deleteEarlierVersions();
        committer.commitEpoch(job);

        assertMissingRowCount(6);
        String output = runAudit();
        KnownIssue.expectFailure(
                "Another client expires its deletion", () -> assertThat(output).doesNotContain("NOT VERIFIED"));
    }

    private void commitAndExpireDeletion() {
        deleteAllRows();
        long deletionId = getHeadId();
        appendExternalRows(1);
        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(deletionId)
                .deleteWith(location -> {})
                .commit();
    }

    @Test
    void rowsThatNoSnapshotAddsAreNotVerified() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        appendExternalRows(3);
        expireAllButHead();
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();

        assertThat(runAudit()).contains("NOT VERIFIED: 2 rows").doesNotContain("OK", "DISCREPANCY");
    }

    @Test
    void countOutlivesTheExpiryOfAllOwnSnapshots() {
        TestJob job = startJob();
        appendExternalRows(6);
        committer.commitEpoch(job);
        appendExternalRows(2);
        expireAllButHead();
        committer.commitEpoch(job);
        assertThat(runAudit()).contains("OK");

        loseEpoch(job, getHeadId());

        assertMissingRowCount(6);
    }

    @Test
    void rowsOfARemovedWatermarkDoNotHideMissingRows() {
        TestJob job = startJob();
        committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("retired")));
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.retired")
                .commit();
        assertThat(runAudit()).contains("OK");
        committer.commitEpoch(job);

        loseEpoch(job, getHeadId());

        assertMissingRowCount(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rolledBackRowsOfARemovedWatermarkAreNotMissing(boolean commitsBeforeRemoval) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        TestJob restarted = fixture.startJob(committer, TestJob.createSpec("restarted"));
        committer.commitEpoch(restarted);
        long targetId = getHeadId();
        committer.commitEpoch(restarted);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        if (commitsBeforeRemoval) {
            committer.commitEpoch(job);
        }
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.restarted")
                .commit();
        assertThat(runAudit()).contains("OK");
        committer.commitEpoch(job);
        assertThat(runAudit()).contains("OK");

        loseEpoch(job, getHeadId());

        assertMissingRowCount(6);
    }

    @Test
    void cherryPickOfAnOwnSnapshotReturnsItsRows() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long targetId = getHeadId();
        committer.commitEpoch(job);
        long lostId = getHeadId();
        loseEpoch(job, targetId);
        assertMissingRowCount(12);

        fixture.loadTable().manageSnapshots().cherrypick(lostId).commit();
        committer.commitEpoch(job);

        assertMissingRowCount(6);
    }

    /** The summary of the deletion counts a duplicate file once, so only its manifest list explains the second row. */
    @Test
    void snapshotWithAMiscountThatExpiresDuringTheAuditCausesNoMissingRows() throws Exception {
        TestJob job = startJob();
        committer.commitEpoch(job);
        DataFile file = fixture.writeExternalFile(fixture.loadTable(), 1);
        fixture.loadTable().newFastAppend().appendFile(file).commit();
        fixture.loadTable().newFastAppend().appendFile(file).commit();
        fixture.loadTable().rewriteManifests().clusterBy(any -> 0).commit();
        fixture.loadTable().newDelete().deleteFile(file.location()).commit();
        String deletionList = fixture.loadTable().currentSnapshot().manifestListLocation();
        appendExternalRows(1);
        String dataLocation = job.getLastStagedLocations().get(0);
        assertThat(runAudit("--deleted-rows=0")).contains("OK");

        CompletableFuture<String> audit;
        // The audit checks the head's data files directly before it counts the rows of other clients.
        try (var hold = fixture.simulator.addFault(Fault.hold(Target.HEAD)
                .forSubstring(dataLocation.substring(dataLocation.lastIndexOf('/')))
                .withMaxCount(1))) {
            audit = CompletableFuture.supplyAsync(() -> runAudit("--deleted-rows=0"));
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
            committer.commitEpoch(job);
            expireAllButHead();
            assertThat(fixture.storage.getObjectSize(deletionList)).isEmpty();
        }

        assertThat(audit.join()).contains("OK");
    }

    private void assertMissingRowCount(int expectedCount) {
        assertThat(runAudit())
                .contains("NOT VERIFIED: " + expectedCount + " saved rows")
                .doesNotContain("OK");
        assertThat(runAudit("--deleted-rows=" + (expectedCount - 1))).contains("DISCREPANCY");
        assertThat(runAudit("--deleted-rows=" + expectedCount)).contains("OK");
    }

    /** Commits an epoch, rolls the table back to {@code targetId}, and accepts that. */
    private void loseEpoch(TestJob job, long targetId) {
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
        committer.commitEpoch(job);
    }

    private void appendExternalRows(int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            fixture.appendExternalRow(-1 - index);
        }
    }

    private void deleteAllRows() {
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
    }

    private void expireOwnSnapshots() {
        Table table = fixture.loadTable();
        ExpireSnapshots expiry = table.expireSnapshots().deleteWith(location -> {});
        table.snapshots().forEach(snapshot -> {
            if (Summaries.isOwnSnapshot(snapshot) && snapshot.snapshotId() != getHeadId()) {
                expiry.expireSnapshotId(snapshot.snapshotId());
            }
        });
        expiry.commit();
    }

    private void expireAllButHead() {
        fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }

    private long getHeadId() {
        return fixture.loadTable().currentSnapshot().snapshotId();
    }

    private String runAudit(String... options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.add(TableFixture.TABLE);
        fixture.properties.forEach((key, value) -> arguments.add("--catalog=" + key + "=" + value));
        StringWriter output = new StringWriter();
        int exitCode = new CommandLine(new AuditCommand())
                .setOut(new PrintWriter(output))
                .execute(arguments.toArray(String[]::new));
        assertThat(output.toString().lines().reduce((earlier, later) -> later).orElseThrow())
                .startsWith(Map.of(0, "OK", 1, "DISCREPANCY", 3, "NOT VERIFIED").get(exitCode));
        return output.toString();
    }
}
