package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.audit.AuditOptions;
import io.epochsink.table.audit.TableAuditor;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.migration.DeletedJob;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job is deleted after a backup of the catalog. Each epoch has 6 rows. */
class DeletedJobAuditTest extends SequencedTableTest {
    @Test
    void auditFailsAfterARestoreUntilTheJobHasSavedItsRecordsAgain() {
        saveEpochs(1);
        Checkpoint restored = job.getCheckpoint();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        saveEpochs(1);
        deleteJob();
        assertThat(fixture.auditTable()).isEmpty();

        restoreTable(backup);

        assertThat(fixture.auditTable()).get().asString().contains("had saved 12 records", "the table has 6");
        job.rewindTo(restored);
        committer.commitEpoch(job);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void auditFailsAfterARestoreIfStorageAndTheNodeFailedAtTheDeletion() {
        saveEpochs(1);
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        saveEpochs(1);
        fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("/jobs/"));
        node.deleteJob(job);
        TableFixture.waitUntil(
                "the status names the deletion",
                () -> node.getTableStatus().getBlockedBy().contains("record the deletion of job parcels"));
        restartNode(() -> {
            restoreTable(backup);
            fixture.simulator.clearFaults();
        });
        waitForDeletions();

        Optional<String> discrepancy = fixture.auditTable();
        assertThat(discrepancy).isPresent();
    }

    @Test
    void auditFailsAfterARestoreIfTheJobWasDeletedDuringARollingUpgrade() {
        saveEpochs(1);
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        saveEpochs(1);
        node.close();
        node = new TestNode(
                fixture, node.getState().toBuilder().setFormatVersion(4).build());

        node.deleteJob(job);
        restoreTable(backup);

        TableFixture.waitUntil("the audit fails", () -> fixture.auditTable().isPresent());
        assertThat(fixture.auditTable()).get().asString().contains("had saved 12 records", "the table has 6");
    }

    @Test
    void rowsAreNotVerifiedAfterARestoreIfTheCoordinatorsHaveForgottenTheJob() {
        node.close();
        TestJob forgotten = fixture.startJob(
                committer,
                TestJob.createSpec("forgotten").toBuilder()
                        .setMaxSnapshotsPerRequest(1)
                        .build());
        committer.commitEpoch(forgotten);
        Checkpoint restored = forgotten.getCheckpoint();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        committer.commitEpoch(forgotten);
        forgotten.prepareEpoch();
        forgotten.prepareEpoch();
        assertThat(listAuditLines()).noneMatch(line -> line.contains("had saved"));

        restoreTable(backup);

        assertThat(listAuditLines())
                .anyMatch(
                        line -> line.contains("job forgotten: NOT VERIFIED") && line.contains("had saved 12 records"));
        forgotten.rewindTo(restored);
        committer.commitEpochs(forgotten, 3);
        assertThat(listAuditLines()).noneMatch(line -> line.contains("NOT VERIFIED"));
    }

    @Test
    void lastEpochOfAForgottenJobIsNotVerifiedAfterARestore() {
        saveEpochs(1);
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        saveEpochs(1);
        node.close();
        assertThat(listAuditLines()).noneMatch(line -> line.contains("NOT VERIFIED"));

        restoreTable(backup);

        assertThat(listAuditLines())
                .anyMatch(line -> line.contains("job parcels: NOT VERIFIED") && line.contains("has 12 records"));
    }

    @Test
    void epochThatIsCommittedDuringTheAuditLeavesNoRowUnverified() throws Exception {
        node.close();
        TestJob running = fixture.startJob(committer, TestJob.createSpec("running"));
        committer.commitEpoch(running);
        CompletedEpoch staged = running.stageEpoch(3, false);
        PreparedEpoch prepared = running.prepareEpoch(new CompletedEpoch(
                staged.job(), staged.previous(), staged.checkpoint(), System.currentTimeMillis(), staged.reports()));
        assertThat(listAuditLines()).anyMatch(line -> line.contains("job running: NOT VERIFIED"));

        FutureTask<List<String>> audit = new FutureTask<>(() -> listAuditLines(Duration.ofMinutes(5)));
        Thread thread = new Thread(audit, "audit");
        thread.start();
        TableFixture.waitUntil(
                "the audit polls the table, or ends",
                () -> audit.isDone()
                        || Stream.of(thread.getStackTrace())
                                .anyMatch(frame -> frame.getMethodName().equals("sleepUninterruptibly")));
        committer.commitBatch(running.toBatch(prepared));

        assertThat(audit.get()).noneMatch(line -> line.contains("NOT VERIFIED"));
    }

    @Test
    void epochThatADeletionHasAbandonedLeavesNoRowUnverified() {
        saveEpochs(1);
        deleteJob();
        job.prepareEpoch();

        assertThat(listAuditLines()).noneMatch(line -> line.contains("NOT VERIFIED"));
    }

    @Test
    void epochThatAPauseHasAbandonedLeavesNoRowUnverified() {
        saveEpochs(1);
        PreparedEpoch abandoned = job.prepareEpoch();
        node.alterJob(job, AlterJob.newBuilder().setPaused(true));

        recordAbandonment(2, abandoned.getClosedAtUnixMs() + 1);
        assertThat(listAuditLines()).anyMatch(line -> line.contains("NOT VERIFIED"));

        recordAbandonment(2, abandoned.getClosedAtUnixMs());
        assertThat(listAuditLines()).noneMatch(line -> line.contains("NOT VERIFIED"));
    }

    @Test
    void abandonedEpochDoesNotHideItsPredecessorAfterARestore() {
        saveEpochs(1);
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        saveEpochs(1);
        recordAbandonment(3, job.prepareEpoch().getClosedAtUnixMs());
        node.close();

        restoreTable(backup);

        assertThat(listAuditLines())
                .anyMatch(line -> line.contains("NOT VERIFIED") && line.contains("12 records up to epoch 2"));
    }

    @Test
    void epochThatAFailedOwnerHasStoredLeavesNoRowUnverified() {
        saveEpochs(1);
        restartNode(job::prepareEpoch);
        node.alterJob(job, AlterJob.newBuilder().setPaused(true));
        List<String> lines = listAuditLines();

        KnownIssue.expectFailure(
                "A job's owner fails while it stores an epoch",
                () -> assertThat(lines).noneMatch(line -> line.contains("NOT VERIFIED")));
    }

    private void recordAbandonment(long epoch, long closeUnixMillis) {
        fixture.warehouse
                .recordAbandonedEpoch(job.getState(), epoch, List.of(closeUnixMillis))
                .join();
    }

    /** The audit reads the branch with the missing entry first: it is longer, or the name of its last entry sorts first. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void missingEntryOfOneLedgerBranchDoesNotHideAnotherBranch(int secondEpochCount) {
        node.close();
        TestJob forgotten = fixture.startJob(
                committer,
                TestJob.createSpec("forgotten").toBuilder()
                        .setMaxSnapshotsPerRequest(1)
                        .build());
        committer.commitEpoch(forgotten);
        List<String> first = prepareBranch(forgotten, 3);
        List<String> second = prepareBranch(forgotten, secondEpochCount);
        boolean readsSecondFirst = secondEpochCount > 3 || second.get(2).compareTo(first.get(2)) < 0;

        fixture.storage.deleteObjects(List.of((readsSecondFirst ? second : first).get(1)));

        assertThat(listAuditLines())
                .anyMatch(
                        line -> line.contains("job forgotten: NOT VERIFIED") && line.contains("had saved 12 records"));
    }

    @Test
    void orphanRemovalKeepsTheRecordOfAJobThatARestoreHasRemoved() {
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        String entryLocation = Ledger.getEntryLocation(saveAndDeleteJob().getCheckpoint());
        restartNode(() -> {
            restoreTable(backup);
            enableMaintenance(fixture.loadTable(), "epochsink.ledger-trimming.retention-ms", "0");
        });

        TableFixture.repeatUntil(
                "the job's ledger is deleted", () -> saveEpochs(1), () -> !fixture.hasObject(entryLocation));
        node.close();

        assertThat(fixture.auditTable()).get().asString().contains("had saved 6 records");
    }

    @Test
    void earlierCopyPassesTheAudit() {
        saveEpochs(1);
        fixture.externalCatalog.registerTable(
                TableIdentifier.parse("analytics.copy"),
                getMetadata(fixture.loadTable()).metadataFileLocation());
        saveEpochs(1);

        deleteJob();

        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            assertThat(new TableAuditor(catalog, fixture.storage, line -> {}).auditTable("analytics.copy"))
                    .isEmpty();
        }
    }

    @Test
    void jobThatRestartsWithoutItsWatermarkPassesTheAudit() {
        saveEpochs(2);
        deleteJob();

        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.parcels")
                .commit();
        committer.commitEpoch(startJob());

        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void removedWatermarkOfAResubmittedJobCoversItsDeletionBeforeTheRestore() {
        committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("other")));
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        TestJob first = saveAndDeleteJob();
        restoreTable(backup);
        assertThat(fixture.auditTable()).get().asString().contains("had saved 6 records");
        assertThat(saveAndDeleteJob().getState().getUuid())
                .isNotEqualTo(first.getState().getUuid());

        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.later")
                .commit();
        committer.commitEpoch(job);

        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void rowsAreNotVerifiedAfterARestoreUnderAnotherCatalogAddress() {
        saveEpochs(1);
        waitForSourceTime();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        saveEpochs(1);
        node.close();
        fixture.deleteJobRecords();
        fixture.storage.putObject(
                Ledger.parseState(job.getCheckpoint()).getDirectory() + "deleted-0123abcd-"
                        + Hashing.crc32c().hashString(TableFixture.TABLE, StandardCharsets.UTF_8) + "-2",
                JsonProperties.formatValue(new DeletedJob("parcels", 2, 12, List.of(), List.of()))
                        .getBytes(StandardCharsets.UTF_8));

        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            TableAuditor auditor = new TableAuditor(catalog, fixture.storage, line -> {});
            assertThat(auditor.auditTable(TableFixture.TABLE)).isEmpty();
            assertThat(auditor.hasUnverifiedRows()).isFalse();

            restoreTable(backup);

            assertThat(auditor.auditTable(TableFixture.TABLE)).isEmpty();
            assertThat(auditor.hasUnverifiedRows()).isTrue();
        }
    }

    /** The files of both jobs have the same names and first 4 KiB. Those of the deleted job have the first-line hash 77. */
    @ParameterizedTest
    @CsvSource({"77, false", "0, false", "78, true"})
    void onlyTheSameFileCoversTheRecordsOfADeletedJob(long otherHash, boolean isDiscrepancy) {
        node.close();
        commitEpochOfFiles("other", otherHash);
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        fixture.warehouse.recordDeletion(commitEpochOfFiles("later", 77)).join();

        restoreTable(backup);

        assertThat(fixture.auditTable().orElse(""))
                .matches(isDiscrepancy ? ".*job later: it had saved 6 records.*" : "");
    }

    @ParameterizedTest
    @CsvSource({".jsonl, false", "-other.jsonl, true"})
    void recordsOfOtherFilesDoNotCoverThoseThatARestoreHasRemoved(String suffix, boolean isUnverified) {
        node.close();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        fixture.warehouse.recordDeletion(commitEpochOfFiles("later", 77)).join();
        restoreTable(backup);

        commitEpochOfFiles("later", suffix, 77);

        assertThat(listAuditLines().stream().anyMatch(line -> line.contains("job later: NOT VERIFIED")))
                .isEqualTo(isUnverified);
    }

    private JobState commitEpochOfFiles(String name, long firstLinesHash) {
        return commitEpochOfFiles(name, ".jsonl", firstLinesHash);
    }

    /** Starts the job {@code name}, and returns its state after one epoch. */
    private JobState commitEpochOfFiles(String name, String suffix, long firstLinesHash) {
        TestJob fileJob = fixture.startJob(committer, TestJob.createSpec(name));
        CompletedEpoch epoch = fileJob.stageEpoch(3, false);
        JobState.Builder state = epoch.job().toBuilder();
        for (int index = 0; index < TestJob.WRITER_COUNT; index++) {
            state.putFirstLinesHashes(index, firstLinesHash)
                    .addSlicesBuilder()
                    .setName(index + suffix)
                    .setIdentity("4096:ab");
        }
        committer.commitBatch(fileJob.toBatch(fileJob.prepareEpoch(new CompletedEpoch(
                state.build(), epoch.previous(), epoch.checkpoint(), epoch.closedAtUnixMillis(), epoch.reports()))));
        return state.setCommitted(fileJob.getCheckpoint()).build();
    }

    /** Returns the locations of {@code epochCount} new ledger entries, and leaves the checkpoint of {@code branchJob} unchanged. */
    private static List<String> prepareBranch(TestJob branchJob, int epochCount) {
        Checkpoint start = branchJob.getCheckpoint();
        List<String> locations = new ArrayList<>();
        while (locations.size() < epochCount) {
            locations.add(Ledger.getEntryLocation(branchJob.prepareEpoch().getCheckpoint()));
        }
        branchJob.rewindTo(start);
        return locations;
    }

    private List<String> listAuditLines() {
        return listAuditLines(Duration.ZERO);
    }

    private List<String> listAuditLines(Duration commitTimeout) {
        List<String> lines = new ArrayList<>();
        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            assertThat(new TableAuditor(catalog, fixture.storage, lines::add)
                            .auditTable(
                                    TableFixture.TABLE,
                                    new AuditOptions(OptionalLong.empty(), Duration.ZERO, commitTimeout)))
                    .isEmpty();
        }
        return lines;
    }

    private TestJob saveAndDeleteJob() {
        TestJob later = fixture.startJob(committer, TestJob.createSpec("later"));
        committer.commitEpoch(later);
        fixture.warehouse
                .recordDeletion(later.getState().toBuilder()
                        .setCommitted(later.getCheckpoint())
                        .build())
                .join();
        return later;
    }

    private void deleteJob() {
        node.deleteJob(job);
        waitForDeletions();
    }
}
