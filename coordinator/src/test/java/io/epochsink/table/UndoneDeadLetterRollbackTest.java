package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.audit.AuditOptions;
import io.epochsink.table.audit.TableAuditor;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.SupersededEpochs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends each request of the publication itself, so that {@code main} can move between any two. */
class UndoneDeadLetterRollbackTest extends RewritableTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoingARollbackPastTheFirstDeadLetterDuplicatesNone(boolean commitsFence) {
        TestJob job = startJob();
        openDeadLetters().commitFence();
        long emptyId = getHeadId();
        publishEpochs(job, 1);
        long originalId = publishEpochs(job, 1);
        setHead(emptyId);
        long republishedId = publishEpochs(job, 1);

        setHead(originalId);
        if (commitsFence) {
            openDeadLetters().commitFence();
        }
        publishEpochs(job, 1);
        assertEpochs(1, 2, 3, 4);

        setHead(republishedId);
        publishEpochs(job, 1);
        assertEpochs(1, 2, 3, 4, 5);
        assertAuditPasses();
    }

    /** One request publishes at most 100 epochs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoingARollbackDuringTheRepublicationDuplicatesNone(boolean isTargetEmpty) {
        TestJob job = startJob();
        openDeadLetters().commitFence();
        long emptyId = getHeadId();
        long firstId = publishEpochs(job, 1);
        publishEpochs(job, 100);
        publishEpochs(job, 100);
        long originalId = publishEpochs(job, 4);
        setHead(isTargetEmpty ? emptyId : firstId);
        publishEpochs(job, 0);

        setHead(originalId);
        publishEpochs(job, isTargetEmpty ? 0 : 1);
        publishEpochs(job, isTargetEmpty ? 2 : 1);

        assertEpochs(LongStream.rangeClosed(1, 207).toArray());
        assertAuditPasses();
    }

    @Test
    void auditPassesAfterUndoingARollbackPastDeletedStagedFiles() {
        TestJob job = startJob();
        long targetId = publishEpochs(job, 1);
        long originalId = publishEpochs(job, 1);
        fixture.storage.deleteObjects(
                fixture.listObjects(job.getState().getLayout().getDeadLetterDataLocation()));
        // With its manifest list, the rolled-back snapshot would supply the rows.
        String listLocation = fixture.loadDeadLetterTable().snapshot(originalId).manifestListLocation();
        byte[] listContent = fixture.storage.getObject(listLocation);
        setHead(targetId);
        fixture.storage.deleteObjects(List.of(listLocation));
        publishEpochs(job, 0);
        fixture.storage.putObject(listLocation, listContent);
        assertThat(fixture.auditTable()).get().asString().contains("received 2 rows");

        setHead(originalId);
        publishEpochs(job, 1);

        assertEpochs(1, 2, 3);
        assertThat(assertAuditPasses()).noneMatch(line -> line.contains("NOT VERIFIED"));
    }

    /** The target has the epochs 2 to 4 from before the restore, which have other dead letters. */
    @Test
    void rollbackPastARestorePublishesRepeatedEpochNumbersAgain() {
        TestJob job = startJob();
        publishEpochs(job, 1);
        Runnable restore = backUpMainTable(job);
        long targetId = publishEpochs(job, 3);
        restore.run();
        long headId = publishEpochs(job, 1);

        setHead(targetId);
        publishEpochs(job, 2);
        assertEpochs(1, 2, 3, 4, 2, 3, 4);

        setHead(headId);
        publishEpochs(job, 1);
        assertEpochs(1, 2, 3, 4, 2, 3, 4, 5);
    }

    /** Head 0 has the staged files of epoch 1, and the heads 1 and 2 have copies. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void undoingARollbackAfterARestoreDuplicatesNone(int headIndex) {
        TestJob job = startJob();
        openDeadLetters().commitFence();
        long emptyId = getHeadId();
        long[] headIds = {publishEpochs(job, 1), 0, 0};
        Runnable restore = backUpMainTable(job);
        for (int index = 1; index < headIds.length; index++) {
            setHead(emptyId);
            headIds[index] = publishEpochs(job, 0);
        }
        publishEpochs(job, 1);
        restore.run();
        publishEpochs(job, 1);

        setHead(headIds[headIndex]);
        publishEpochs(job, 1);

        assertEpochs(1, 2, 3);
        assertAuditPasses();
    }

    /** The target's epochs 2 and 3 were superseded by the first restore, although the second one keeps these numbers. */
    @Test
    void rollbackPastTwoRestoresPublishesTheEpochsBetweenThemAgain() {
        TestJob job = startJob();
        publishEpochs(job, 1);
        Runnable firstRestore = backUpMainTable(job);
        long targetId = publishEpochs(job, 2);
        firstRestore.run();
        long intermediateId = publishEpochs(job, 2);
        Runnable secondRestore = backUpMainTable(job);
        publishEpochs(job, 1);
        secondRestore.run();
        publishEpochs(job, 1);

        setHead(targetId);
        publishEpochs(job, 1);
        assertEpochs(1, 2, 3, 2, 3, 4, 5);

        setHead(intermediateId);
        publishEpochs(job, 1);
        assertEpochs(1, 2, 3, 2, 3, 4, 5, 6);
    }

    /** One request publishes at most 100 epochs. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void undoingARollbackOfAnEarlierReleaseDuplicatesNone(int epochCount) {
        TestJob job = startJob();
        openDeadLetters().commitFence();
        long emptyId = getHeadId();
        publishEpochs(job, epochCount);
        long originalId = publishEpochs(job, 2);
        setHead(emptyId);
        publishEpochs(job, 0);
        publishEpochs(job, 1);
        removeRepublications(job);

        setHead(originalId);
        publishEpochs(job, 0);
        publishEpochs(job, 1);

        assertEpochs(LongStream.rangeClosed(1, epochCount + 4).toArray());
        assertAuditPasses();
    }

    @Test
    void undoingASecondRollbackOfAnEarlierReleaseDuplicatesNone() {
        TestJob job = startJob();
        openDeadLetters().commitFence();
        long emptyId = getHeadId();
        publishEpochs(job, 1);
        setHead(emptyId);
        long copiedId = publishEpochs(job, 0);
        setHead(emptyId);
        publishEpochs(job, 0);
        removeRepublications(job);

        setHead(copiedId);
        publishEpochs(job, 1);

        assertEpochs(1, 2);
    }

    @Test
    void epochsOfARemovedWatermarkDoNotCountAsPublished() {
        TestJob job = startJob();
        Runnable restore = backUpMainTable(job);
        long targetId = publishEpochs(job, 2);
        restore.run();
        fixture.loadDeadLetterTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + job.getName())
                .commit();
        publishEpochs(job, 1);

        setHead(targetId);
        publishEpochs(job, 1);

        assertEpochs(1, 2, 1, 2);
    }

    @Test
    void publishesAfterARollbackToARestoredTag() {
        TestJob job = startJob();
        long taggedId = publishEpochs(job, 1);
        publishEpochs(job, 1);
        Table table = fixture.loadDeadLetterTable();
        table.manageSnapshots().createTag("target", taggedId).commit();
        String metadataLocation = SequencedTableTest.getMetadata(table).metadataFileLocation();
        table.manageSnapshots().removeTag("target").commit();
        table.expireSnapshots()
                .expireSnapshotId(taggedId)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
        openDeadLetters().commitBatch(new CommitIntent.RestoreReference("target", metadataLocation));

        setHead(fixture.loadDeadLetterTable().snapshot("target").snapshotId());
        publishEpochs(job, 1);

        assertEpochs(1, 2, 3);
    }

    @Test
    void publishesAfterARollbackToASnapshotWithoutPublishedEpochs() {
        TestJob job = startJob();
        long targetId = publishEpochs(job, 1);
        removePublishedEpochs();
        publishEpochs(job, 1);

        setHead(targetId);
        publishEpochs(job, 1);

        assertEpochs(1, 2, 3);
        assertAuditPasses();
    }

    @Test
    void cherryPickOfARolledBackSnapshotDuplicatesNone() {
        TestJob job = startJob();
        long targetId = publishEpochs(job, 1);
        publishEpochs(job, 1);
        long pickedId = publishEpochs(job, 1);

        setHead(targetId);
        fixture.loadDeadLetterTable().manageSnapshots().cherrypick(pickedId).commit();
        publishEpochs(job, 1);

        assertEpochs(1, 2, 3, 4);
        assertAuditPasses();
    }

    /** One request publishes at most 100 epochs. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 101", "true, 101"})
    void rolledBackDeadLettersOfARemovedJobReturnOnce(boolean isNameReused, int epochCount) {
        TestJob first = startJob();
        long targetId = publishEpochs(first, 1);
        publishEpochs(first, epochCount - 1);
        long originalId = publishEpochs(first, 1);
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + first.getName())
                .commit();
        TestJob second = startJob();
        if (isNameReused) {
            originalId = publishEpochs(second, 1);
        }

        long secondEpochCount = second.getCheckpoint().getEpoch();
        for (long headId : List.of(targetId, originalId, targetId)) {
            setHead(headId);
            publishEarlierJobs(second);
            publishEpochs(second, 1);

            assertEpochs(LongStream.concat(
                            LongStream.rangeClosed(1, epochCount + 1), LongStream.rangeClosed(1, ++secondEpochCount))
                    .toArray());
            assertThat(assertAuditPasses()).noneMatch(line -> line.contains("NOT VERIFIED"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void auditReportsDeadLettersOfARemovedJobThatCannotReturn(boolean isLedgerDeleted) {
        TestJob first = startJob();
        long targetId = publishEpochs(first, 1);
        publishEpochs(first, 1);
        String ledgerDirectory = Ledger.openAt(
                        fixture.storage, committer.loadWatermark(first).ledgerLocation())
                .getDirectory();
        fixture.storage.deleteObjects(fixture.listObjects(
                isLedgerDeleted ? ledgerDirectory : first.getState().getLayout().getDeadLetterDataLocation()));
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + first.getName())
                .commit();
        TestJob second = startJob();
        publishEpochs(second, 1);

        setHead(targetId);
        publishEarlierJobs(second);
        publishEpochs(second, 0);

        assertEpochs(1, 1);
        assertThat(assertAuditPasses()).anyMatch(line -> line.contains("dead letters of an earlier job"));
    }

    @ParameterizedTest
    @CsvSource({"0.2.0, false", "0.2.0, true", "0.3.0, true", "0.4.0, true"})
    void rollbackPastAJobThatAnEarlierReleaseReplacedRequiresAcceptance(String release, boolean isNameReusedAgain) {
        TestJob first = startJob();
        long targetId = publishEpochs(first, 1);
        publishEpochs(first, 1);
        long lastSequenceNumber =
                fixture.loadDeadLetterTable().currentSnapshot().sequenceNumber();
        TestJob job = replaceJob(first);
        long successorId = publishEpochs(job, 1);
        removeEarlierJob(job, release, lastSequenceNumber);
        if (isNameReusedAgain) {
            job = replaceJob(job);
        }
        publishEpochs(job, 1);
        String name = job.getName();
        TestCommitter deadLetters = openDeadLetters();

        setHead(successorId);
        assertThat(deadLetters.loadTable().findPublishedEpoch(name)).isPresent();

        setHead(targetId);
        assertThatThrownBy(() -> deadLetters.loadTable().findPublishedEpoch(name))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining("was replaced before release 0.5.0");

        deadLetters.sendRequest(deadLetters.buildRequest(new CommitIntent.Request(
                TableRequest.newBuilder()
                        .setId("acceptance")
                        .setAcceptedRollbackSnapshotId(targetId)
                        .build(),
                "")));
        publishEarlierJobs(job);
        publishEpochs(job, 0);
        assertEpochs(1, 1, isNameReusedAgain ? 1 : 2);
    }

    private TestJob replaceJob(TestJob job) {
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + job.getName())
                .commit();
        return startJob();
    }

    /** Leaves the properties as {@code release} writes them when it replaces a job of two epochs. */
    private void removeEarlierJob(TestJob successor, String release, long lastSequenceNumber) {
        Table table = fixture.loadDeadLetterTable();
        String property = SupersededEpochs.PROPERTY_PREFIX + successor.getName();
        if (release.equals("0.2.0")) {
            String lineage = table.properties().get(Lineage.PROPERTY);
            table.updateProperties()
                    .remove(property)
                    .set(Lineage.PROPERTY, lineage.replaceFirst("(\"external_row_count\":)\\d+", "$10"))
                    .commit();
        } else {
            String field = release.equals("0.4.0") ? ",\"earlier_job_sequence_number\":" + lastSequenceNumber : "";
            table.updateProperties()
                    .set(property, "{\"version\":1,\"first_epoch\":1,\"last_epoch\":2%s}".formatted(field))
                    .commit();
        }
        if (!release.equals("0.4.0")) {
            removeRepublications(successor);
        }
    }

    private void publishEarlierJobs(TestJob job) {
        TestCommitter deadLetters = openDeadLetters();
        Supplier<Optional<CommitIntent.JobDeadLetters>> findEarlierJob = () -> deadLetters
                .loadTable()
                .findEarlierJob(job.getName(), job.getState().getUuid());
        TableFixture.repeatUntil(
                "every earlier job is complete",
                () -> findEarlierJob
                        .get()
                        .ifPresent(earlier -> deadLetters.commitBatch(new CommitIntent.DeadLetters(List.of(earlier)))),
                () -> findEarlierJob.get().isEmpty());
    }

    /** Leaves the snapshots as release 0.2.0 writes them. */
    private void removePublishedEpochs() {
        String location =
                SequencedTableTest.getMetadata(fixture.loadDeadLetterTable()).metadataFileLocation();
        String json = TableMetadataParser.toJson(SequencedTableTest.getMetadata(fixture.loadDeadLetterTable()));
        assertThat(json).contains(Summaries.PUBLISHED_EPOCHS);
        String copyLocation = location.replaceFirst("[^/]*$", "00009-" + UUID.randomUUID() + ".metadata.json");
        fixture.storage.putObject(
                copyLocation, json.replace(Summaries.PUBLISHED_EPOCHS, "unused").getBytes(StandardCharsets.UTF_8));
        TableIdentifier identifier = TableIdentifier.parse(DeadLetterTable.getTableName(TableFixture.TABLE));
        fixture.externalCatalog.dropTable(identifier, false);
        fixture.externalCatalog.registerTable(identifier, copyLocation);
    }

    /** Leaves the watermark as release 0.3.0 writes it. */
    private void removeRepublications(TestJob job) {
        Table table = fixture.loadDeadLetterTable();
        String property = JobWatermark.PROPERTY_PREFIX + job.getName();
        String json = table.properties().get(property);
        table.updateProperties()
                .set(property, json.substring(0, json.indexOf(",\"republications\"")) + "}")
                .commit();
    }

    /** Returns the action that restores the backup. */
    private Runnable backUpMainTable(TestJob job) {
        Checkpoint checkpoint = job.getCheckpoint();
        String location = SequencedTableTest.getMetadata(fixture.loadTable()).metadataFileLocation();
        return () -> {
            TableIdentifier identifier = TableIdentifier.parse(TableFixture.TABLE);
            fixture.externalCatalog.dropTable(identifier, false);
            fixture.externalCatalog.registerTable(identifier, location);
            job.rewindTo(checkpoint);
        };
    }

    /** Commits {@code epochCount} new epochs, then one request to the dead-letter table. Returns its snapshot id. */
    private long publishEpochs(TestJob job, int epochCount) {
        for (int remaining = epochCount; remaining > 0; remaining -= 2) {
            committer.commitBatch(
                    remaining == 1
                            ? job.toBatch(job.prepareEpochWithDeadLetters())
                            : job.toBatch(job.prepareEpochWithDeadLetters(), job.prepareEpochWithDeadLetters()));
        }
        Watermark committed = committer.loadWatermark(job);
        TestCommitter deadLetters = openDeadLetters();
        deadLetters.commitBatch(new CommitIntent.DeadLetters(
                List.of(DeadLetterBacklog.compareTables(job.getName(), committed, deadLetters.loadTable())
                        .orElseThrow())));
        return getHeadId();
    }

    private TestCommitter openDeadLetters() {
        return new TestCommitter(fixture.warehouse.openTable(DeadLetterTable.getTableName(TableFixture.TABLE)));
    }

    private long getHeadId() {
        return fixture.loadDeadLetterTable().currentSnapshot().snapshotId();
    }

    private void setHead(long snapshotId) {
        fixture.loadDeadLetterTable()
                .manageSnapshots()
                .setCurrentSnapshot(snapshotId)
                .commit();
    }

    /** Each writer has one dead letter in each epoch. */
    private void assertEpochs(long... expectedEpochs) {
        assertThat(TableFixture.readColumn(IcebergGenerics.read(fixture.loadDeadLetterTable()), "epoch"))
                .containsExactlyInAnyOrderElementsOf(LongStream.of(expectedEpochs)
                        .flatMap(epoch -> LongStream.generate(() -> epoch).limit(TestJob.WRITER_COUNT))
                        .boxed()
                        .toList());
    }

    /** Returns the audit's output. */
    private List<String> assertAuditPasses() {
        List<String> lines = new ArrayList<>();
        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            assertThat(new TableAuditor(catalog, fixture.storage, lines::add)
                            .auditTable(TableFixture.TABLE, new AuditOptions(OptionalLong.empty(), Duration.ZERO)))
                    .isEmpty();
        }
        return lines;
    }
}
