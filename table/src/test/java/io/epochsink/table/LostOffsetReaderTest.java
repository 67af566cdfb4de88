package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.JobRecords;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.ledger.EpochWriter;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.PositionReader;
import io.epochsink.table.metadata.MetadataUploader;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The offsets that the ledger has and a restored table lacks. An epoch advances each of the two slices. */
class LostOffsetReaderTest extends SimulatedTableTest {
    private static final long SUCCESSOR_START_OFFSET = 1_000;
    private static final String TOPIC_ID = "0123456789abcdefghijkl";
    private static final Set<SliceKey> SLICES = Set.of(new SliceKey("t-0", TOPIC_ID), new SliceKey("t-1", TOPIC_ID));
    private static final Set<SliceKey> ADDED_SLICES = Set.of(new SliceKey("u-0", TOPIC_ID));

    /** The topic of the next epoch's slices. */
    private String topic = "t";

    @Test
    void restoreFromBeforeAJobLosesItsStartOffsets() {
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        commitEpoch(startJob(), 7);
        assertThat(readLostOffsets("parcels")).isEmpty();

        restoreTable(backup);

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
        assertThat(readLostOffsets("other")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostJobOfRelease4IsFoundBeforeAndAfterTheMigration(boolean migrates) {
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        commitEpoch(startJob(), 7);
        restoreTable(backup);
        fixture.deleteJobRecords();

        JobRecords records = committer
                .store()
                .readJobRecords(committer.loadTable(), migrates)
                .join();

        assertThat(records.listLostJobs(committer.loadTable())).containsOnlyKeys("parcels");
        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
        assertThat(fixture.listObjects(fixture.getJobRecordDirectory())).hasSize(migrates ? 3 : 0);
    }

    @Test
    void migrationRecordsWhatAJobWithoutADeletionRecordHasSaved() {
        TestJob deleted = startJob();
        commitEpoch(deleted, 0);
        List<Long> savedOffsets = deleted.getCheckpoint().getEndOffsetsList();
        String backup = backUpTable();
        commitEpoch(deleted, 0);
        fixture.deleteJobRecords();
        committer.store().readJobRecords(committer.loadTable(), true).join();

        restoreTable(backup);

        assertThat(readLostOffsets("renamed")).containsExactlyInAnyOrderElementsOf(savedOffsets);
        assertThat(fixture.auditTable()).get().asString().contains("had saved 12 records");
    }

    @Test
    void restoreFromBeforeTheFirstEpochLosesTheStartOffsets() {
        TestJob job = startJob();
        String backup = backUpTable();
        commitEpoch(job, 7);

        restoreTable(backup);

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
    }

    @Test
    void restoreFromBeforeTheCreationOfTheTableLosesTheStartOffsets() {
        commitEpoch(startJob(), 7);
        fixture.externalCatalog.dropTable(TableIdentifier.parse(TableFixture.TABLE), false);
        replaceCommitter();
        startJob();

        List<Long> offsets = readLostOffsets("parcels");

        assertThat(offsets).containsExactly(7L, 7L);
        assertThat(readLostOffsets("other")).isEmpty();
        assertThat(fixture.warehouse
                        .readLostOffsets(TestJob.createSpec("parcels"), SLICES, false)
                        .join())
                .isEmpty();
    }

    /** The catalog has no entry for the table after such a restore, and after a drop. */
    @Test
    void restoreFromBeforeTheCreationOfTheTableHoldsTheTableTimes() {
        commitEpoch(startJob(), 7);
        fixture.externalCatalog.dropTable(TableIdentifier.parse(TableFixture.TABLE), false);
        replaceCommitter();
        fixture.startJob(committer, TestJob.createSpec("other"));

        JobRecords records =
                committer.store().readJobRecords(committer.loadTable(), true).join();

        KnownIssue.expectFailure(
                "The catalog is restored to before a table's creation",
                () -> assertThat(records.listLostJobs(committer.loadTable())).containsOnlyKeys("parcels"));
    }

    @Test
    void tableWithAStateLocationFindsTheStartOffsetsOfAnEarlierTableWithoutOne() {
        commitEpoch(startJob(), 7);
        String ledgerRoot = fixture.loadTable().location() + "-state";
        fixture.externalCatalog.dropTable(TableIdentifier.parse(TableFixture.TABLE), false);
        replaceCommitter();
        fixture.startJob(committer, TestJob.createSpec("parcels", "epochsink.ledger.path", ledgerRoot));

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
    }

    @Test
    void tableWithAStateLocationNeedsNoAccessToTheDefaultLocation(@TempDir Path ledgerRoot) {
        startJob();
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.ledger.path", ledgerRoot.toString())
                .commit();

        try (var denial = fixture.simulator.addFault(Fault.error(Target.LIST, 403))) {
            assertThat(readLostOffsets("parcels")).isEmpty();
            assertThat(denial.getTriggerCount()).isPositive();
        }
        fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring("/jobs/"));
        assertThatThrownBy(() -> readLostOffsets("parcels")).hasMessageContaining("/jobs/");
    }

    @Test
    void jobOfRelease4GetsARecordBeforeItsFirstEpoch() {
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        TestJob job = startJob();
        fixture.deleteJobRecords();
        committer.store().readJobRecords(committer.loadTable(), true).join();
        commitEpoch(job, 7);

        restoreTable(backup);

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
    }

    @Test
    void jobWhoseEpochsWereAllRolledBackCoversNoLostOffsets() {
        TestJob rolledBack = fixture.startJob(committer, TestJob.createSpec("earlier"));
        long fenceId = fixture.loadTable().currentSnapshot().snapshotId();
        commitEpoch(rolledBack, 0);
        recordDeletion(rolledBack);
        fixture.loadTable().manageSnapshots().rollbackTo(fenceId).commit();
        assertThat(committer.acceptRollback(fenceId)).isEmpty();
        String backup = backUpTable();
        TestJob lost = startJob();
        commitEpoch(lost, 0);
        commitEpoch(lost, 0);
        recordDeletion(lost);
        commitEpoch(fixture.startJob(committer, TestJob.createSpec("successor")), SUCCESSOR_START_OFFSET);

        restoreTable(backup);

        assertThat(readLostOffsets("successor")).containsExactly(0L, 0L);
        assertThat(readLostOffsets("parcels")).containsExactly(0L, 0L);
    }

    @Test
    void restoreFromBeforeACutoverLosesTheLastOffsetsOfThePredecessor() {
        TestJob predecessor = startJob();
        commitEpoch(predecessor, 0);
        List<Long> savedOffsets = predecessor.getCheckpoint().getEndOffsetsList();
        String backup = backUpTable();
        commitEpoch(predecessor, 0);
        commitEpoch(fixture.startJob(committer, TestJob.createSpec("successor")), SUCCESSOR_START_OFFSET);

        restoreTable(backup);

        assertThat(readLostOffsets("successor")).containsExactlyInAnyOrderElementsOf(savedOffsets);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstJobUnderAnotherNameFindsTheLostOffsetsOfADeletedJob(boolean startsAtSavedOffsets) {
        TestJob deleted = startJob();
        commitEpoch(deleted, 0);
        List<Long> savedOffsets = deleted.getCheckpoint().getEndOffsetsList();
        String backup = backUpTable();
        commitEpoch(deleted, 0);
        restoreTable(backup);
        replaceCommitter();
        recordDeletion(deleted);

        TestJob renamed = fixture.startJob(committer, TestJob.createSpec("renamed"));
        assertThat(readLostOffsets("renamed")).containsExactlyInAnyOrderElementsOf(savedOffsets);

        if (startsAtSavedOffsets) {
            commitFirstEpochFrom(renamed, savedOffsets.get(0));
        } else {
            // The first epoch ends at savedOffsets, so it has none of the lost records.
            commitEpoch(renamed, 0);
            assertThat(readLostOffsets("third")).containsExactlyInAnyOrderElementsOf(savedOffsets);
            commitEpoch(renamed, 0);
        }
        assertThat(readLostOffsets("third")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobUnderAnotherNameLosesNothingWithoutARestore(boolean removesWatermark) {
        TestJob deleted = startJob();
        commitEpoch(deleted, 7);
        recordDeletion(deleted);
        prepareEpoch(deleted, 7);
        if (removesWatermark) {
            fixture.loadTable()
                    .updateProperties()
                    .remove("epochsink.watermark.parcels")
                    .commit();
        }

        assertThat(readLostOffsets("renamed")).isEmpty();
    }

    /** Epochs 2 and 3 are lost. They have slices that the job lacks after the restore. */
    @ParameterizedTest
    @CsvSource({"2, 0", "5, 0", "5, 4", "5, 6"})
    void lostSlicesAreFoundAfterTheJobHasPassedTheirEpochs(int laterEpochCount, int repeatedEpoch) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Checkpoint restored = job.getCheckpoint();
        String backup = backUpTable();
        commitEpoch(job, 7);
        commitEpoch(job, 7);
        restoreTable(backup);
        job.rewindTo(restored);

        for (int epoch = 2; epoch < 2 + laterEpochCount; epoch++) {
            if (epoch == repeatedEpoch) {
                Checkpoint previous = job.getCheckpoint();
                job.prepareEmptyEpoch();
                job.rewindTo(previous);
            }
            committer.commitEpoch(job);
        }

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
    }

    /** Epochs 2 and 3 are lost. Each later epoch has a second entry, like the copy of a slow upload. */
    @Test
    void lostSlicesAreFoundBeforeManyEpochsWithTwoEntries() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Checkpoint restored = job.getCheckpoint();
        String backup = backUpTable();
        commitEpoch(job, 7);
        commitEpoch(job, 7);
        restoreTable(backup);
        job.rewindTo(restored);
        committer.commitEpochs(job, 2);

        for (int count = 0; count < 20; count++) {
            Checkpoint previous = job.getCheckpoint();
            job.prepareEmptyEpoch();
            job.rewindTo(previous);
            committer.commitEpoch(job);
        }

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
    }

    @Test
    void discardedAttemptLosesNothing() {
        TestJob job = startJob();
        commitEpoch(job, 7);
        Checkpoint previous = job.getCheckpoint();
        prepareEpoch(job, 7);
        job.rewindTo(previous);
        commitEpoch(job, 7);

        assertThat(readLostOffsets("parcels")).isEmpty();
    }

    @Test
    void removalOfAWatermarkLosesNothing() {
        commitEpoch(startJob(), 7);
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.parcels")
                .commit();
        startJob();

        assertThat(readLostOffsets("parcels")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false"})
    void removalOfAWatermarkLosesNothingAfterExpiry(int removalCount, boolean hasUncommittedEpoch) {
        for (int index = 0; index < removalCount; index++) {
            TestJob job = startJob();
            commitEpoch(job, 7);
            if (hasUncommittedEpoch) {
                prepareEpoch(job, 7);
            }
            fixture.loadTable()
                    .updateProperties()
                    .remove("epochsink.watermark.parcels")
                    .commit();
        }
        startJob();
        expireHistory();

        assertThat(readLostOffsets("parcels")).isEmpty();
    }

    @Test
    void removalOfAWatermarkLosesNothingBesideRowsOfOtherClients() {
        commitEpoch(startJob(), 7);
        fixture.appendExternalRow(-1);
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.parcels")
                .commit();
        startJob();
        expireHistory();

        assertThat(readLostOffsets("parcels")).isEmpty();
    }

    @Test
    void removalOfAWatermarkUnderAnEarlierReleaseLosesNothingForAFixedStart() {
        commitEpochOfRelease3(startJob());
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.parcels")
                .commit();
        removeEvidenceOfLaterReleases();
        startJob();
        expireHistory();

        assertThat(fixture.warehouse
                        .readLostOffsets(TestJob.createSpec("parcels"), SLICES, false)
                        .join())
                .isEmpty();
    }

    @Test
    void restoreUnderAnEarlierReleaseLosesTheOffsetsOfAMovingStart() {
        restoreJobOfRelease3();

        assertThat(readLostOffsets("parcels")).containsExactly(1L, 1L);
    }

    @Test
    void restoreUnderAnEarlierReleaseHoldsTheTableTimes() {
        restoreJobOfRelease3();

        JobRecords records =
                committer.store().readJobRecords(committer.loadTable(), true).join();

        KnownIssue.expectFailure(
                "A restore of the catalog under release 0.3.0",
                () -> assertThat(records.listLostJobs(committer.loadTable())).containsOnlyKeys("parcels"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void jobOfTheRollingUpgradeIsLaterThanTheEarlierJobsOfItsName(int earlierJobCount) {
        for (int index = 0; index < earlierJobCount; index++) {
            commitEpoch(startJob(), 7);
            fixture.loadTable()
                    .updateProperties()
                    .remove("epochsink.watermark.parcels")
                    .commit();
        }
        fixture.deleteJobRecords();
        String backup = backUpTable();
        commitEpoch(startJob(), 500);
        JobRecords records =
                committer.store().readJobRecords(committer.loadTable(), true).join();
        assertThat(records.listLostJobs(committer.loadTable())).isEmpty();

        restoreTable(backup);

        JobRecords restored =
                committer.store().readJobRecords(committer.loadTable(), true).join();
        assertThat(restored.listLostJobs(committer.loadTable())).containsOnlyKeys("parcels");
        assertThat(readLostOffsets("parcels")).containsExactly(500L, 500L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void damagedRecordOfADeletedJobDelaysNoSliceOfAnotherTopic(int recordIndex) {
        TestJob deleted = startJob();
        commitEpoch(deleted, 7);
        recordDeletion(deleted);
        assertThat(readLostOffsets("other", ADDED_SLICES)).isEmpty();
        fixture.storage.putObject(
                fixture.listObjects(fixture.getJobRecordDirectory() + "parcels/")
                        .get(recordIndex),
                new byte[] {'{'});

        assertThat(readLostOffsets("other", ADDED_SLICES)).isEmpty();
    }

    /** Only the record of the deletion proves that the table had the second epoch. */
    @Test
    void damagedRecordIsNotDerivedFromARestoredWatermark() {
        TestJob deleted = startJob();
        commitEpoch(deleted, 7);
        String backup = backUpTable();
        commitEpoch(deleted, 7);
        recordDeletion(deleted);
        restoreTable(backup);
        fixture.listObjects(fixture.getJobRecordDirectory() + "parcels/")
                .forEach(location -> fixture.storage.putObject(location, new byte[] {'{'}));

        assertThat(fixture.warehouse.readLostOffsets(TestJob.createSpec("other"), SLICES, true))
                .failsWithin(TableFixture.TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("is not JSON");
    }

    @Test
    void removalOfAWatermarkDoesNotHideALaterRestore() {
        commitEpoch(startJob(), 7);
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.parcels")
                .commit();
        String backup = backUpTable();
        commitEpoch(startJob(), 500);

        restoreTable(backup);

        assertThat(readLostOffsets("parcels")).containsExactly(500L, 500L);
    }

    /** The lost epoch has 6 rows. */
    @ParameterizedTest
    @CsvSource({"6", "7"})
    void rowsOfOtherClientsDoNotHideARestore(int externalRowCount) {
        fixture.warehouse.createOrValidateTable(TestJob.createSpec("other")).join();
        LongStream.range(0, externalRowCount).forEach(fixture::appendExternalRow);
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        commitEpoch(startJob(), 7);

        restoreTable(backup);
        expireHistory();

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
    }

    @Test
    void repairedCutoverLosesNothingForTheNextSuccessor() {
        TestJob first = startJob();
        commitEpoch(first, 0);
        String backup = backUpTable();
        commitEpoch(first, 0);
        recordDeletion(first);
        restoreTable(backup);
        replaceCommitter();

        commitFirstEpochFrom(fixture.startJob(committer, TestJob.createSpec("second")), 3);

        assertThat(readLostOffsets("third")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"'', 6", "parcels, 3"})
    void successorHasSavedLostOffsetsOnlyUpToItsEndAndUnlessItRepeatsTheInput(String repeatedJob, long expectedOffset) {
        TestJob first = startJob();
        commitEpoch(first, 0);
        String backup = backUpTable();
        commitEpoch(first, 0);
        commitEpoch(first, 0);
        recordDeletion(first);
        restoreTable(backup);
        replaceCommitter();

        JobSpec second = TestJob.createSpec("second").toBuilder()
                .addRepeatsInputOf(repeatedJob)
                .build();
        commitFirstEpochFrom(fixture.startJob(committer, second), 3);

        assertThat(readLostOffsets("third")).containsExactly(expectedOffset, expectedOffset);
    }

    @Test
    void deletedJobThatHasPassedItsLostEpochsStillLacksTheirOffsets() {
        TestJob job = startJob();
        commitEpoch(job, 0);
        Checkpoint restored = job.getCheckpoint();
        String backup = backUpTable();
        commitEpoch(job, 0);
        recordDeletion(job);
        restoreTable(backup);
        job.rewindTo(restored);

        for (int count = 0; count < 2; count++) {
            committer.commitBatch(job.toBatch(prepareEpoch(job, job.stageEpoch(0, false), 0)));
        }

        assertThat(readLostOffsets("renamed")).containsExactly(3L, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordOfALostJobOutlivesItsLedgerUntilItsOffsetsAreSaved(boolean removesWatermark) {
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        TestJob lost = startJob();
        commitFirstEpochFrom(lost, 7);
        recordDeletion(lost);
        restoreTable(backup);
        fixture.storage.deleteObjects(fixture.listObjects(getLedgerDirectory(lost)));

        if (removesWatermark) {
            runAndRemoveJob(startJob(), 7);
        }

        assertThat(readLostOffsets("renamed")).isEqualTo(removesWatermark ? List.of() : List.of(7L, 7L));
    }

    @Test
    void removedRepetitionOfAnEarlierJobDoesNotCoverTheNextJobOfItsName() {
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        topic = "u";
        runAndRemoveJob(startJob(), 5);
        topic = "t";
        TestJob second = startJob();
        commitFirstEpochFrom(second, 7);
        recordDeletion(second);
        restoreTable(backup);

        topic = "u";
        runAndRemoveJob(startJob(), 5);

        assertThat(readLostOffsets("parcels")).containsExactly(7L, 7L);
        assertThat(readLostOffsets("parcels", ADDED_SLICES)).isEmpty();
        assertThat(fixture.auditTable()).get().asString().contains("job parcels: it had saved 6 records");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedJobCoversLostOffsetsOnlyIfItIsLater(boolean isLater) {
        if (!isLater) {
            runAndRemoveJob(fixture.startJob(committer, TestJob.createSpec("second")), 3);
        }
        TestJob first = startJob();
        commitEpoch(first, 0);
        String backup = backUpTable();
        commitEpoch(first, 0);
        recordDeletion(first);
        restoreTable(backup);
        replaceCommitter();

        if (isLater) {
            runAndRemoveJob(fixture.startJob(committer, TestJob.createSpec("second")), 3);
        }

        assertThat(readLostOffsets("third")).isEqualTo(isLater ? List.of() : List.of(3L, 3L));
        assertThat(fixture.auditTable().orElse("")).matches(isLater ? "" : "job parcels: it had saved 12 records.*");
    }

    @Test
    void jobThatRepeatsTheInputOfALostJobKeepsItsOwnStart() {
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        TestJob first = startJob();
        commitEpoch(first, 0);
        recordDeletion(first);
        JobSpec second = TestJob.createSpec("second").toBuilder()
                .addRepeatsInputOf("parcels")
                .build();
        commitEpoch(fixture.startJob(committer, second), 2);

        restoreTable(backup);

        assertThat(fixture.warehouse
                        .readLostOffsets(second, SLICES, true)
                        .join()
                        .values())
                .containsExactly(2L, 2L);
    }

    @Test
    void addedTopicOfARunningJobSearchesNoOtherLedger() {
        TestJob other = fixture.startJob(committer, TestJob.createSpec("other"));
        other.prepareEpoch();
        TestJob job = startJob();
        commitEpoch(job, 0);
        prepareEpoch(job, 0);
        committer.store().readJobRecords(committer.loadTable(), true).join();
        fixture.simulator.addFault(
                Fault.error(Target.GET, 403).forSubstring(other.getState().getUuid()));

        assertThat(readLostOffsets("parcels", ADDED_SLICES)).isEmpty();
        assertThatThrownBy(() -> readLostOffsets("other", ADDED_SLICES))
                .hasMessageContaining(other.getState().getUuid());
    }

    @Test
    void earlierRemovedJobDoesNotCoverTheStartOfALostJobWithoutRecords() {
        runAndRemoveJob(fixture.startJob(committer, TestJob.createSpec("earlier")), 0);
        String backup = backUpTable();
        TestJob lost = startJob();
        commitFirstEpochFrom(lost, 50, 0);
        recordDeletion(lost);

        restoreTable(backup);

        assertThat(readLostOffsets("parcels")).containsExactly(50L, 50L);
    }

    @Test
    void earlierRemovedJobDoesNotCoverTheRecordsThatALostJobHasReadAgain() {
        runAndRemoveJob(fixture.startJob(committer, TestJob.createSpec("earlier")), 5);
        String backup = backUpTable();
        TestJob lost = startJob();
        commitFirstEpochFrom(lost, 5);
        recordDeletion(lost);

        restoreTable(backup);

        assertThat(readLostOffsets("parcels")).containsExactly(5L, 5L);
        assertThat(readLostOffsets("renamed")).containsExactly(5L, 5L);
        assertThat(fixture.auditTable()).get().asString().contains("job parcels: it had saved 6 records");
    }

    /** The job's records name no earlier removal. */
    @Test
    void earlierRemovedJobDoesNotCoverTheRecordsOfALostJobOfRelease5() {
        runAndRemoveJob(fixture.startJob(committer, TestJob.createSpec("earlier")), 5);
        String backup = backUpTable();
        TestJob lost = startJob();
        fixture.storage.deleteObjects(fixture.listObjects(fixture.getJobRecordDirectory() + "parcels/"));
        commitFirstEpochFrom(lost, 5);
        recordDeletion(lost);
        restoreTable(backup);

        List<Long> offsets = readLostOffsets("renamed");

        KnownIssue.expectFailure(
                "A restore removes a whole Kafka job", () -> assertThat(offsets).containsExactly(5L, 5L));
    }

    @Test
    void laterRemovedJobCoversTheRecordsOfALostJob() {
        runAndRemoveJob(fixture.startJob(committer, TestJob.createSpec("earlier")), 5);
        String backup = backUpTable();
        TestJob lost = startJob();
        commitFirstEpochFrom(lost, 5);
        recordDeletion(lost);
        restoreTable(backup);

        runAndRemoveJob(fixture.startJob(committer, TestJob.createSpec("later")), 5);

        assertThat(readLostOffsets("renamed")).isEmpty();
    }

    private void runAndRemoveJob(TestJob job, long startOffset) {
        commitFirstEpochFrom(job, startOffset);
        recordDeletion(job);
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark." + job.getName())
                .commit();
    }

    private void restoreJobOfRelease3() {
        fixture.startJob(committer, TestJob.createSpec("other"));
        String backup = backUpTable();
        commitEpochOfRelease3(startJob());
        restoreTable(backup);
        removeEvidenceOfLaterReleases();
    }

    /** The first ledger entry of release 0.3.0 names no table. */
    private void commitEpochOfRelease3(TestJob job) {
        CompletedEpoch epoch = job.stageEpoch(3, false);
        JobState.Builder state = epoch.job().toBuilder();
        state.getSpecBuilder().clearTable();
        try (MetadataUploader uploader = new MetadataUploader(fixture.storage)) {
            committer.commitBatch(
                    job.toBatch(new EpochWriter(uploader, "").writeEpoch(addSlices(state, epoch, 1), encoded -> {})));
        }
    }

    /** Release 0.3.0 registered and recorded no job. */
    private void removeEvidenceOfLaterReleases() {
        fixture.deleteJobRecords();
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.registered-jobs")
                .commit();
    }

    private static String getLedgerDirectory(TestJob job) {
        return Ledger.parseState(job.getCheckpoint()).getDirectory();
    }

    private void expireHistory() {
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .deleteWith(location -> {})
                .commit();
    }

    private void commitEpoch(TestJob job, long startOffset) {
        if (job.getCheckpoint().getEpoch() == 0) {
            commitFirstEpochFrom(job, startOffset);
        } else {
            committer.commitBatch(job.toBatch(prepareEpoch(job, startOffset)));
        }
    }

    /** Adds {@code startOffset} to the ranges, which {@link TestJob} starts at 0. */
    private void commitFirstEpochFrom(TestJob job, long startOffset) {
        commitFirstEpochFrom(job, startOffset, 3);
    }

    private void commitFirstEpochFrom(TestJob job, long startOffset, int rowsPerFile) {
        CompletedEpoch epoch = job.stageEpoch(rowsPerFile, false);
        Checkpoint.Builder checkpoint = epoch.checkpoint().toBuilder();
        List<Report> reports = new ArrayList<>();
        for (Report report : epoch.reports()) {
            SliceRange.Builder range = report.getRanges(0).toBuilder();
            range.setStartOffset(startOffset).setEndOffset(startOffset + range.getEndOffset());
            checkpoint.setEndOffsets(range.getSlice(), range.getEndOffset());
            reports.add(report.toBuilder().setRanges(0, range).build());
        }
        CompletedEpoch shifted = new CompletedEpoch(
                epoch.job(), epoch.previous(), checkpoint.build(), epoch.closedAtUnixMillis(), reports);
        committer.commitBatch(job.toBatch(prepareEpoch(job, shifted, startOffset)));
    }

    private PreparedEpoch prepareEpoch(TestJob job, long startOffset) {
        return prepareEpoch(job, job.stageEpoch(3, false), startOffset);
    }

    private PreparedEpoch prepareEpoch(TestJob job, CompletedEpoch epoch, long startOffset) {
        return job.prepareEpoch(addSlices(epoch.job().toBuilder(), epoch, startOffset));
    }

    private CompletedEpoch addSlices(JobState.Builder state, CompletedEpoch epoch, long startOffset) {
        for (int index = 0; index < TestJob.WRITER_COUNT; index++) {
            // As with Kafka, each start offset above 0 has its own fingerprint.
            state.addSlices(Slice.newBuilder()
                    .setName(topic + "-" + index)
                    .setIdentity(TOPIC_ID)
                    .setStartOffset(startOffset)
                    .setStartFingerprint(startOffset));
        }
        return new CompletedEpoch(
                state.build(), epoch.previous(), epoch.checkpoint(), epoch.closedAtUnixMillis(), epoch.reports());
    }

    private void recordDeletion(TestJob job) {
        List<Slice> slices = PositionReader.readIntactPosition(
                        fixture.storage,
                        new Watermark(
                                job.getState().getUuid(),
                                job.getCheckpoint().getEpoch(),
                                job.getCheckpoint().getDigest(),
                                Ledger.getEntryLocation(job.getCheckpoint()),
                                0,
                                0))
                .slices();
        fixture.warehouse
                .recordDeletion(job.getState().toBuilder()
                        .addAllSlices(slices)
                        .setCommitted(job.getCheckpoint())
                        .build())
                .join();
    }

    private List<Long> readLostOffsets(String job) {
        return readLostOffsets(job, SLICES);
    }

    private List<Long> readLostOffsets(String job, Set<SliceKey> slices) {
        return List.copyOf(fixture.warehouse
                .readLostOffsets(TestJob.createSpec(job), slices, true)
                .join()
                .values());
    }

    private String backUpTable() {
        return ((HasTableOperations) fixture.loadTable()).operations().current().metadataFileLocation();
    }

    private void restoreTable(String metadataLocation) {
        TableIdentifier identifier = TableIdentifier.parse(TableFixture.TABLE);
        fixture.externalCatalog.dropTable(identifier, false);
        fixture.externalCatalog.registerTable(identifier, metadataLocation);
    }
}
