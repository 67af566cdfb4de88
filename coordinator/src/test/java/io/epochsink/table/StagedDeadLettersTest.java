package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.metadata.DeadLetterEpochs;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lifetime of the files in which writers stage dead letters. */
class StagedDeadLettersTest extends SequencedTableTest {
    private static final String HISTORY_RETENTION = "epochsink.expiry.history-retention-ms";
    private static final String LEDGER_RETENTION = "epochsink.ledger-trimming.retention-ms";

    @Test
    void filesAreKeptUntilTheirPublication() {
        setDeadLetterRetentionToZero();
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        List<String> stagedLocations = saveDeadLetters();
        enableMaintenance(fixture.loadTable());
        waitForSweep(fixture.loadTable());
        assertThat(stagedLocations).allMatch(fixture::hasObject);

        outage.close();

        waitForDeletion(stagedLocations);
    }

    @Test
    void commitsOfAnotherClientStartNoFurtherCopy() throws Exception {
        try (var upload = fixture.simulator.addFault(Fault.hold(Target.PUT).forSubstring("/copies-"))) {
            saveDeadLetters();
            upload.waitUntilTriggered(1, TableFixture.TIMEOUT);
            fixture.loadDeadLetterTable().newFastAppend().commit();
            TableFixture.waitUntil(
                    "the committer has loaded the other client's snapshot",
                    () -> node.getTableStatus().getDeadLetterTable().getSnapshotCount() == 1);
        }

        waitForDeadLetters(TestJob.WRITER_COUNT);

        assertThat(listCopies()).hasSize(1);
    }

    @Test
    void copiesOfAnEndedTermAreDeleted() throws Exception {
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        saveDeadLetters();
        outage.waitUntilTriggered(1, TableFixture.TIMEOUT);
        List<String> abandonedCopies = listCopies();
        assertThat(abandonedCopies).hasSize(1);
        restartNode(() -> {
            // A call of the ended term that is still in flight must not commit its copies.
            var refusal =
                    fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forSubstring("epochsink.watermark."));
            outage.close();
            fixture.loadDeadLetterTable().newFastAppend().commit();
            refusal.close();
        });
        waitForDeadLetters(TestJob.WRITER_COUNT);

        enableMaintenance(fixture.loadDeadLetterTable());

        TableFixture.waitUntil(
                "the abandoned copies are deleted",
                () -> abandonedCopies.stream().noneMatch(fixture::hasObject));
    }

    @Test
    void statusCountsTheDeadLettersOfDeletedFiles() {
        var outage = fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("/copies-"));
        List<String> stagedLocations = saveDeadLetters();
        restartNode(() -> {
            fixture.storage.deleteObjects(stagedLocations);
            outage.close();
        });

        TableFixture.waitUntil(
                "the status has the lost dead letters",
                () -> node.getTableStatus().getDeadLettersMap().values().stream()
                        .anyMatch(counts -> counts.getLostCount() == TestJob.WRITER_COUNT));
    }

    @Test
    void missingLedgerEntryOfARemovedJobDiscardsNoLaterDeadLetter() {
        var outage = fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("/copies-"));
        saveDeadLetters();
        String firstEntry = committer.loadWatermark(job).ledgerLocation();
        saveDeadLetters();
        node.deleteJob(job);
        waitForDeletions();

        restartNode(() -> {
            removeWatermark();
            fixture.storage.deleteObjects(List.of(firstEntry));
            outage.close();
        });
        TableFixture.waitUntil("the drain has ended", () -> node.getState().getDeadLetterDrainsCount() == 0);

        assertThat(readDeadLetterEpochs()).containsExactly(2L, 2L);
    }

    @Test
    void deadLetterTableIsMaintainedWithoutAWatermarkThatHasDeadLetters() {
        saveDeadLetters();
        waitForDeadLetters(TestJob.WRITER_COUNT);
        node.close();
        removeWatermark();
        fixture.loadTable()
                .updateProperties()
                .remove(DeadLetterEpochs.PROPERTY_PREFIX + job.getName())
                .commit();

        startNode();

        TableFixture.waitUntil(
                "the dead-letter table has a sequencer",
                () -> node.getTableStatus().getDeadLetterTable().getSnapshotCount() > 0);
    }

    private List<String> listCopies() {
        return fixture.listObjects(fixture.loadDeadLetterTable().location() + "/data/epochsink/copies-");
    }

    @Test
    void unpublishedDeadLettersSurviveTheRemovalOfTheirWatermark() {
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        saveDeadLetters();
        node.deleteJob(job);
        waitForDeletions();

        restartNode(() -> {
            removeWatermark();
            outage.close();
        });
        TableFixture.waitUntil("the drain has ended", () -> node.getState().getDeadLetterDrainsCount() == 0);

        assertThat(readDeadLetterEpochs()).containsExactly(1L, 1L);
    }

    /** Each new job starts with new coordinator state, so only the table records its predecessors. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesOfRemovedJobsAreKeptUntilTheirPublication(boolean hasPublishedEpoch) {
        setDeadLetterRetentionToZero();
        List<Long> expectedEpochs = new ArrayList<>(Collections.nCopies(3 * TestJob.WRITER_COUNT, 1L));
        List<String> publishedLocations = List.of();
        if (hasPublishedEpoch) {
            publishedLocations = saveDeadLetters();
            waitForDeadLetters(TestJob.WRITER_COUNT);
            expectedEpochs.addAll(List.of(2L, 2L));
        }
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        saveDeadLetters();
        replaceJob();
        saveDeadLetters();
        replaceJob();
        List<String> stagedLocations = new ArrayList<>(saveDeadLetters());
        stagedLocations.removeAll(publishedLocations);
        enableMaintenance(fixture.loadTable(), LEDGER_RETENTION, "0");
        waitForSweep(fixture.loadTable());
        assertThat(stagedLocations).allMatch(fixture::hasObject);
        TableFixture.waitUntil(
                "the status counts the unpublished dead letters of all three jobs",
                () -> node.getTableStatus().getUnpublishedDeadLetterCount() == 3 * TestJob.WRITER_COUNT);

        restartNode(outage::close);

        TableFixture.waitUntil(
                "the staged files are deleted", () -> stagedLocations.stream().noneMatch(fixture::hasObject));
        // Without a grace period, orphan removal can delete files that the audit is reading.
        node.close();
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrderElementsOf(expectedEpochs);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void removedJobIsRepairedAndCompletedAfterARollbackOfTheDeadLetterTable() {
        saveDeadLetters();
        waitForDeadLetters(TestJob.WRITER_COUNT);
        long targetId = fixture.loadDeadLetterTable().currentSnapshot().snapshotId();
        saveDeadLetters();
        waitForDeadLetters(2 * TestJob.WRITER_COUNT);
        var outage = fixture.simulator.addFault(Fault.error(Target.GET, 500).forSubstring("/dead-letters/"));
        saveDeadLetters();
        node.close();
        fixture.loadDeadLetterTable()
                .manageSnapshots()
                .setCurrentSnapshot(targetId)
                .commit();
        replaceJob();
        saveDeadLetters();

        restartNode(outage::close);

        waitForDeadLetters(4 * TestJob.WRITER_COUNT);
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 1L, 1L, 2L, 2L, 3L, 3L);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void removedJobIsNotPublishedAgainAfterARestoreToBeforeItsSuccessor() {
        saveDeadLetters();
        waitForDeadLetters(TestJob.WRITER_COUNT);
        node.close();
        removeWatermark();
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        startNode();
        saveDeadLetters();
        waitForDeadLetters(2 * TestJob.WRITER_COUNT);
        node.close();
        restoreTable(backup);

        startNode();
        saveEpochs(1);
        saveDeadLetters();

        TableFixture.waitUntil(
                "epoch 2 is published", () -> readDeadLetterEpochs().contains(2L));
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 1L, 1L, 2L, 2L);
    }

    /** A committer of release 0.4.0 commits and publishes dead letters, but does not update the property. */
    @Test
    void removedJobIsNotPublishedAgainFromAnOutdatedProperty() {
        String property = DeadLetterEpochs.PROPERTY_PREFIX + job.getName();
        saveDeadLetters();
        String outdatedValue = fixture.loadTable().properties().get(property);
        saveDeadLetters();
        waitForDeadLetters(2 * TestJob.WRITER_COUNT);
        node.close();
        fixture.loadTable().updateProperties().set(property, outdatedValue).commit();
        replaceJob();
        saveEpochs(2);

        saveDeadLetters();

        TableFixture.waitUntil(
                "epoch 3 is published", () -> readDeadLetterEpochs().contains(3L));
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L, 3L, 3L);
        assertThat(fixture.auditTable()).isEmpty();
    }

    /** A committer of release 0.4.0 would omit a successor from the property, and the job would be published again after it. */
    @Test
    void propertyIsFirstWrittenAfterTheUpgradeAndCoversEarlierDeadLetters() {
        node.close();
        node = new TestNode(
                fixture, node.getState().toBuilder().setFormatVersion(4).build());
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        saveDeadLetters();
        assertThat(fixture.loadTable().properties())
                .doesNotContainKey(DeadLetterEpochs.PROPERTY_PREFIX + job.getName());

        node.close();
        node = new TestNode(
                fixture, node.getState().toBuilder().setFormatVersion(5).build());
        saveEpochs(1);
        replaceJob();
        restartNode(outage::close);

        waitForDeadLetters(TestJob.WRITER_COUNT);
        assertThat(readDeadLetterEpochs()).containsExactly(1L, 1L);
    }

    /** A cluster that has lost its state has version 4 until each of its nodes has started. */
    @Test
    void existingPropertyIsUpdatedBeforeANewClusterHasVersion5() {
        saveDeadLetters();
        waitForDeadLetters(TestJob.WRITER_COUNT);
        node.close();
        node = new TestNode(
                fixture, node.getState().toBuilder().setFormatVersion(4).build());
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        saveDeadLetters();

        replaceJob();
        restartNode(outage::close);

        waitForDeadLetters(2 * TestJob.WRITER_COUNT);
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
    }

    @Test
    void removedJobWithoutALedgerDoesNotDelayItsSuccessorInANewDeadLetterTable() {
        saveDeadLetters();
        waitForDeadLetters(TestJob.WRITER_COUNT);
        node.close();
        fixture.storage.deleteObjects(List.of(committer.loadWatermark(job).ledgerLocation()));
        fixture.externalCatalog.dropTable(TableIdentifier.parse(DEAD_LETTER_TABLE), true);
        replaceJob();
        saveEpochs(1);

        saveDeadLetters();

        TableFixture.waitUntil(
                "the table exists",
                () -> fixture.externalCatalog.tableExists(TableIdentifier.parse(DEAD_LETTER_TABLE)));
        waitForDeadLetters(TestJob.WRITER_COUNT);
        assertThat(readDeadLetterEpochs()).containsExactly(2L, 2L);
    }

    @Test
    void filesAreKeptForTheHistoryRetentionOfTheDeadLetterTable() {
        List<String> stagedLocations = saveDeadLetters();
        waitForDeadLetters(TestJob.WRITER_COUNT);
        enableMaintenance(fixture.loadTable());
        waitForSweep(fixture.loadTable());
        assertThat(stagedLocations).allMatch(fixture::hasObject);

        setDeadLetterRetentionToZero();

        waitForDeletion(stagedLocations);
    }

    @Test
    void filesThatAreStagedAfterTheDropOfTheDeadLetterTableAreDeleted() {
        TableIdentifier identifier = TableIdentifier.parse(DEAD_LETTER_TABLE);
        fixture.externalCatalog.dropTable(identifier, true);
        List<String> stagedLocations = saveDeadLetters();
        TableFixture.waitUntil("the table exists", () -> fixture.externalCatalog.tableExists(identifier));

        setDeadLetterRetentionToZero();
        enableMaintenance(fixture.loadTable());

        waitForDeletion(stagedLocations);
    }

    /** Release 0.1.0 staged them in the dead-letter table's directories, and releases 0.2.0 to 0.4.0 below its UUID there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesOfAnEarlierReleaseArePublishedOnce(boolean hasTableUuid) {
        TableLocations table = TableLocations.readFrom(getMetadata(fixture.loadDeadLetterTable()));
        TableLocations staging = hasTableUuid ? table.getStagingLocations() : table;
        job.setLayout(job.getState().getLayout().toBuilder()
                .setDeadLetterDataLocation(staging.data())
                .putWriteProperties(TableLocations.DEAD_LETTER_PROPERTY, staging.toJson())
                .build());
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        saveDeadLetters();
        job.updateLayout(committer.loadTable());
        saveDeadLetters();

        outage.close();

        waitForDeadLetters(2 * TestJob.WRITER_COUNT);
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostFileIsSkippedAndReportedByTheAudit(boolean isTruncated) {
        var outage = fixture.simulator.addFault(Fault.error(Target.GET, 500).forSubstring("/dead-letters/"));
        String location = saveDeadLetters().stream()
                .filter(name -> name.endsWith(".parquet"))
                .findFirst()
                .orElseThrow();
        restartNode(() -> {
            outage.close();
            if (isTruncated) {
                fixture.storage.putObject(location, Arrays.copyOf(fixture.storage.getObject(location), 10));
            } else {
                fixture.storage.deleteObjects(List.of(location));
            }
        });

        waitForDeadLetters(1);

        assertThat(readDeadLetterEpochs()).containsExactly(1L);
        assertThat(fixture.auditTable()).get().asString().contains("received 1 rows up to epoch 1, expected 2");
    }

    /** Saves an epoch with dead letters, and returns the locations of all staged dead-letter files and manifests. */
    private List<String> saveDeadLetters() {
        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        List<String> locations = fixture.listObjects(job.getState().getLayout().getDeadLetterDataLocation());
        assertThat(locations).isNotEmpty();
        return locations;
    }

    private void removeWatermark() {
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + job.getName())
                .commit();
    }

    /** Starts a new job with the same name. */
    private void replaceJob() {
        node.close();
        removeWatermark();
        startNode();
    }

    private void setDeadLetterRetentionToZero() {
        fixture.loadDeadLetterTable()
                .updateProperties()
                .set(HISTORY_RETENTION, "0")
                .commit();
    }

    private void waitForDeletion(List<String> stagedLocations) {
        TableFixture.waitUntil(
                "the staged files are deleted", () -> stagedLocations.stream().noneMatch(fixture::hasObject));
        assertThat(readDeadLetterEpochs()).containsExactly(1L, 1L);
    }
}
