package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.DeadLetterCounts;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.deadletter.DeadLetterBudget;
import io.epochsink.table.deadletter.DeletedRowCounter;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.SupersededEpochs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Table;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another client deletes or rewrites rows of the dead-letter table, or rolls it back. Each epoch has two dead letters. */
class ChangedDeadLetterTableTest extends SequencedTableTest {
    @Test
    void statusCountsDeletedDeadLettersThroughPublicationsAndAFailover() throws IOException {
        publishEpoch();
        publishEpoch();
        waitForDeletedCount(0);

        fixture.loadDeadLetterTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.equal("epoch", 1L))
                .commit();
        waitForDeletedCount(2);

        deleteFirstPosition();
        waitForDeletedCount(3);

        publishEpoch();
        restartNode(() -> {});
        waitForDeletedCount(3);
        assertThat(getCounts().getSavedCount()).isEqualTo(6);
    }

    /** The replay is that of one dead letter of epoch 1, which must not be subtracted twice. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void deadLettersThatADroppedTableCannotRegainCountAsDeleted(int replayedCount) {
        publishEpoch();
        node.close();
        if (replayedCount > 0) {
            committer.commitRequest(TestReplays.stageReplay(fixture, (LoadedTable) committer.loadTable(), job));
        }
        TableIdentifier identifier = TableIdentifier.parse(DEAD_LETTER_TABLE);
        fixture.storage.deleteObjects(
                fixture.listObjects(job.getState().getLayout().getDeadLetterDataLocation()));
        fixture.externalCatalog.dropTable(identifier, true);
        restartNode(() -> {});
        TableFixture.waitUntil("the table exists", () -> fixture.externalCatalog.tableExists(identifier));
        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        waitForDeadLetters(2);

        assertThat(readDeadLetterEpochs()).containsExactly(2L, 2L);
        waitForDeletedCount(2 - replayedCount);
        assertThat(fixture.auditTable()).get().asString().contains("received 2 rows up to epoch 2, expected 4");

        fixture.loadDeadLetterTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        waitForDeletedCount(4 - replayedCount);
        assertThat(getCounts().getSavedCount()).isEqualTo(4);
        assertThat(getCounts().getReplayedCount()).isEqualTo(replayedCount);
    }

    @Test
    void deadLettersOfADroppedTableCountAsDeletedOnceTheirLedgerEntryIsTrimmed() {
        publishEpoch();
        String entryLocation = Ledger.getEntryLocation(job.getCheckpoint());
        saveEpochs(1);
        restartNode(() -> {
            Ledger.openAt(fixture.storage, entryLocation).writeFloor(2);
            fixture.storage.deleteObjects(List.of(entryLocation));
            fixture.externalCatalog.dropTable(TableIdentifier.parse(DEAD_LETTER_TABLE), false);
            fixture.warehouse.createOrValidateTable(job.getState().getSpec()).join();
        });

        waitForDeletedCount(2);

        assertThat(node.getTableStatus().getUnpublishedDeadLetterCount()).isZero();
        assertThat(node.getTableStatus().getDeadLetterTable().getIsDeadLetterTable())
                .isTrue();
    }

    @Test
    void deadLettersAreNoLongerLostOnceTheirRollbackIsUndone() {
        long targetId = publishEpoch();
        long originalId = publishEpoch();
        // With its manifest list, the rolled-back snapshot would supply the rows.
        String listLocation = fixture.loadDeadLetterTable().snapshot(originalId).manifestListLocation();
        byte[] listContent = fixture.storage.getObject(listLocation);
        restartNode(() -> {
            fixture.storage.deleteObjects(
                    fixture.listObjects(job.getState().getLayout().getDeadLetterDataLocation()));
            setHead(targetId);
            fixture.storage.deleteObjects(List.of(listLocation));
        });
        TableFixture.waitUntil("2 dead letters are lost", () -> getCounts().getLostCount() == 2);
        waitForDeletedCount(2);

        fixture.storage.putObject(listLocation, listContent);
        setHead(originalId);

        waitForDeletedCount(0);
        assertThat(getCounts().getLostCount()).isZero();
    }

    @Test
    void quietTableGetsASecondSnapshotAfterAnotherClientHasExpiredItsHistory() {
        // A rewrite would add a snapshot too.
        fixture.loadDeadLetterTable()
                .updateProperties()
                .set("epochsink.maintenance.enabled", "false")
                .commit();
        publishEpoch();
        publishEpoch();

        restartNode(() -> {
            Table table = fixture.loadDeadLetterTable();
            table.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .cleanExpiredFiles(false)
                    .commit();
            assertThat(table.snapshots()).hasSize(1);
        });

        TableFixture.waitUntil(
                "the table has two snapshots",
                () -> getMetadata(fixture.loadDeadLetterTable()).snapshots().size() == 2);
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
    }

    @Test
    void statusNamesTheRowsOfAnAcceptedRollback() {
        long targetId = fixture.loadTable().currentSnapshot().snapshotId();
        saveEpochs(2);
        restartNode(() -> {
            fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
            assertThat(committer.acceptRollback(targetId)).isEmpty();
        });

        TableFixture.waitUntil(
                "the status names 12 lost rows",
                () -> node.getTableStatus()
                        .getLostEpochsOrDefault(job.getState().getUuid(), "")
                        .endsWith("epochs 1 to 2 of job parcels, with 12 rows"));
    }

    /** The row count of a replay watermark omits the offsets that release 0.2.0 replayed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openCountIsKnownAfterAReplayUnlessItFollowsOneByRelease020(boolean hasOffsetList) {
        publishEpoch();
        restartNode(() -> {
            if (hasOffsetList) {
                String location = fixture.loadTable().location() + "/replays/offsets.json";
                fixture.storage.putObject(
                        location, "{\"format_version\":1,\"slices\":{\"1\":[[0,1]]}}".getBytes(StandardCharsets.UTF_8));
                fixture.loadTable()
                        .updateProperties()
                        .set(ReplayWatermark.PROPERTY_PREFIX + job.getName(), location)
                        .commit();
            }
            committer.commitRequest(TestReplays.stageReplay(fixture, (LoadedTable) committer.loadTable(), job));
        });
        if (!hasOffsetList) {
            waitForDeletedCount(0);
        }
        publishEpoch();
        TableFixture.waitUntil(
                "the status has 4 saved dead letters", () -> getCounts().getSavedCount() == 4);

        assertThat(getCounts().getReplayedCount()).isEqualTo(1);
        assertThat(getCounts().hasDeletedCount()).isEqualTo(!hasOffsetList);
        assertThat(countDeletedRows(new DeadLetterBudget(1 << 30))).hasSize(hasOffsetList ? 0 : 1);
    }

    /** A budget of no bytes takes one pass for each replayed row. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1 << 30})
    void deletedCountDoesNotDependOnTheBudget(int heapBytes) {
        publishEpoch();
        Table table = fixture.loadDeadLetterTable();
        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        node.saveEpochs(job, job.prepareEpoch(job.stageEpoch(0, 3)));
        waitForDeadLetters(6);
        node.close();
        // The first two offsets have live rows, and the third has none.
        for (long offset : new long[] {4, 5, 1 << 20}) {
            committer.commitRequest(
                    TestReplays.stageReplay(fixture, (LoadedTable) committer.loadTable(), job, job.getName(), offset));
        }

        // Both writers use one slice name, so the 6 live rows have the offsets 4 to 6.
        assertThat(countDeletedRows(new DeadLetterBudget(heapBytes))).containsValue(8L - 3 - 2);
    }

    private Map<String, Long> countDeletedRows(DeadLetterBudget budget) {
        LoadedTable deadLetters =
                (LoadedTable) new TestCommitter(fixture.warehouse.openTable(DEAD_LETTER_TABLE)).loadTable();
        return new DeletedRowCounter(
                        fixture.storage, new ReplayLedger(fixture.storage), budget, deadLetters, (LoadedTable)
                                committer.loadTable())
                .countDeletedRows();
    }

    /** The head has the rows of epoch 2, although its ancestors have not published them. */
    @Test
    void rolledBackDeadLettersAreComparedWithAnAvroFile() {
        rollBackWithFile(FileFormat.AVRO);

        waitForDeadLetters(6);

        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L, 3L, 3L);
    }

    @Test
    void orcFileThatMayHaveRolledBackDeadLettersStopsThePublicationUntilItsRewrite() {
        DataFile orcFile = rollBackWithFile(FileFormat.ORC);
        waitForBlocker("the ORC file " + orcFile.location() + " may have some of them. Rewrite it as Parquet");

        Table table = fixture.loadDeadLetterTable();
        table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .deleteFile(orcFile)
                .addFile(DataFiles.builder(table.spec())
                        .copy(orcFile)
                        .withPath(orcFile.location().replace(".orc", ""))
                        .withFormat(FileFormat.AVRO)
                        .build())
                .commit();

        waitForDeadLetters(6);
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L, 3L, 3L);
    }

    /** Release 0.4.0 records the earlier job's last snapshot, and release 0.3.0 only its epochs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackPastAJobThatAnEarlierReleaseReplacedStopsThePublication(boolean hasSequenceNumber) {
        Table table = fixture.loadDeadLetterTable();
        table.newFastAppend().commit();
        long targetId = table.currentSnapshot().snapshotId();
        long firstId = publishEpoch();
        table.refresh();
        String sequenceNumber =
                ",\"earlier_job_sequence_number\":" + table.snapshot(firstId).sequenceNumber();
        table.updateProperties()
                .set(
                        SupersededEpochs.PROPERTY_PREFIX + job.getName(),
                        "{\"version\":1,\"first_epoch\":1,\"last_epoch\":1%s}"
                                .formatted(hasSequenceNumber ? sequenceNumber : ""))
                .commit();
        publishEpoch();
        restartNode(() -> setHead(firstId));
        waitForDeadLetters(4);

        restartNode(() -> setHead(targetId));
        waitForBlocker("was replaced before release 0.5.0");
        waitForBlocker("epochsink table accept-rollback %s %d".formatted(DEAD_LETTER_TABLE, targetId));
        assertThat(readDeadLetterEpochs()).isEmpty();

        TestCommitter deadLetters = new TestCommitter(fixture.warehouse.openTable(DEAD_LETTER_TABLE));
        CommitIntent acceptance = new CommitIntent.Request(
                TableRequest.newBuilder()
                        .setId("acceptance")
                        .setAcceptedRollbackSnapshotId(targetId)
                        .build(),
                "");
        assertThat(deadLetters.sendRequest(deadLetters.buildRequest(acceptance)))
                .isInstanceOf(CallOutcome.Acknowledged.class);
        waitForDeadLetters(4);
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
    }

    /** Returns the id of the snapshot that has published the new epoch. */
    private long publishEpoch() {
        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        TableFixture.waitUntil(
                "the epoch is published",
                () -> readDeadLetterEpochs().contains(job.getCheckpoint().getEpoch()));
        return fixture.loadDeadLetterTable().currentSnapshot().snapshotId();
    }

    private void setHead(long snapshotId) {
        fixture.loadDeadLetterTable()
                .manageSnapshots()
                .setCurrentSnapshot(snapshotId)
                .commit();
    }

    /** Publishes three epochs, rolls back to the first, and appends the second in a file that it returns. No test reads an ORC file, so it does not exist. */
    private DataFile rollBackWithFile(FileFormat format) {
        long targetId = publishEpoch();
        publishEpoch();
        publishEpoch();
        DataFile avroFile = copyEpochToAvro(2);
        DataFile file = DataFiles.builder(fixture.loadDeadLetterTable().spec())
                .copy(avroFile)
                .withPath(format.addExtension(avroFile.location()))
                .withFormat(format)
                .build();
        restartNode(() -> {
            setHead(targetId);
            fixture.loadDeadLetterTable().newFastAppend().appendFile(file).commit();
        });
        return file;
    }

    private DataFile copyEpochToAvro(long epoch) {
        Table table = fixture.loadDeadLetterTable();
        try (CloseableIterable<Record> rows = IcebergGenerics.read(table)
                .where(Expressions.equal("epoch", epoch))
                .build()) {
            DataWriter<Record> writer = Avro.writeData(createOutputFile(table, FileFormat.AVRO))
                    .forTable(table)
                    .createWriterFunc(org.apache.iceberg.data.avro.DataWriter::create)
                    .build();
            writer.write(rows);
            writer.close();
            return writer.toDataFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void deleteFirstPosition() throws IOException {
        Table table = fixture.loadDeadLetterTable();
        PositionDeleteWriter<Record> writer = Parquet.writeDeletes(createOutputFile(table, FileFormat.PARQUET))
                .withSpec(table.spec())
                .buildPositionWriter();
        try (writer;
                var tasks = table.newScan().planFiles()) {
            writer.write(PositionDelete.<Record>create()
                    .set(tasks.iterator().next().file().location(), 0));
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    }

    private static OutputFile createOutputFile(Table table, FileFormat format) {
        return table.io().newOutputFile(format.addExtension(table.location() + "/data/" + UUID.randomUUID()));
    }

    private DeadLetterCounts getCounts() {
        return node.getTableStatus().getDeadLettersOrDefault(job.getName(), DeadLetterCounts.getDefaultInstance());
    }

    private void waitForDeletedCount(long expectedCount) {
        TableFixture.waitUntil("the status has %d deleted dead letters".formatted(expectedCount), () -> {
            DeadLetterCounts counts = getCounts();
            return counts.hasDeletedCount() && counts.getDeletedCount() == expectedCount;
        });
    }

    private void waitForBlocker(String expectedText) {
        TableFixture.waitUntil(
                "the status has the text: " + expectedText,
                () -> node.getTableStatus().getDeadLetterTable().getBlockedBy().contains(expectedText));
    }
}
