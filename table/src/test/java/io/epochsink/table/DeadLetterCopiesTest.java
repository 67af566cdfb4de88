package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.RequestFormat;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.deadletter.DeadLetterAppender;
import io.epochsink.table.deadletter.DeadLetterBudget;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files into which a publication copies dead letters. Each test starts with two unpublished ones. */
class DeadLetterCopiesTest extends SimulatedTableTest {
    private static final String DEAD_LETTER_TABLE = DeadLetterTable.getTableName(TableFixture.TABLE);

    private TestJob job;
    private TestCommitter publisher;

    @BeforeEach
    void saveFirstEpoch() {
        job = startJob();
        publisher = new TestCommitter(fixture.warehouse.openTable(DEAD_LETTER_TABLE));
        saveDeadLetters();
    }

    @AfterEach
    void closePublisher() {
        publisher.store().close();
    }

    @Test
    void copiesAreReusedAfterAFailedCommitAndOnAnotherBase() {
        buildWithoutCommit();
        List<String> copies = listCopies();
        buildWithoutCommit();
        fixture.loadDeadLetterTable().newFastAppend().commit();
        saveDeadLetters();

        publisher.commitBatch(planPublication());

        assertThat(listCopies()).isEqualTo(copies);
        assertThat(readEpochs()).containsExactly(1L, 1L);

        publisher.commitBatch(planPublication());

        assertThat(readEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"deletion", "revocation", "spec"})
    void invalidCopiesAreReplaced(String change) {
        buildWithoutCommit();
        List<String> copies = listCopies();
        long lease = ((StoredFile.RewriteFile) TableLocations.parseFileName(copies.get(0))
                        .orElseThrow()
                        .kind())
                .lease();
        switch (change) {
            case "deletion" -> fixture.storage.deleteObjects(copies);
            case "revocation" ->
                fixture.loadDeadLetterTable()
                        .updateProperties()
                        .set(Rewrite.LEASE_FLOOR_PROPERTY, Long.toString(lease + 1))
                        .commit();
            default ->
                fixture.loadDeadLetterTable().updateSpec().addField("job").commit();
        }

        publisher.commitBatch(planPublication());

        fixture.storage.deleteObjects(copies);
        assertThat(readEpochs()).containsExactly(1L, 1L);
    }

    @Test
    void longBacklogIsReadAndPublishedInParts() {
        saveEpochsWithDeadLetters(269);

        assertThat(publisher
                        .store()
                        .readBacklog(planPublication().jobs().get(0))
                        .join()
                        .epochs())
                .extracting(EntryReference::getEpoch)
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, 128).boxed().toList());
        publishParts(3);
        assertThat(readEpochs()).containsExactlyInAnyOrderElementsOf(listExpectedEpochs(270));
    }

    /** The second request after the rollback reads a start of the backlog that ends before the last rolled-back epoch. */
    @Test
    void rolledBackRowsAfterTheStartOfABacklogAreComparedWithTheHead() {
        publishParts(1);
        Table table = fixture.loadDeadLetterTable();
        long targetId = table.currentSnapshot().snapshotId();
        saveEpochsWithDeadLetters(329);
        publishParts(4);
        table.refresh();
        Iterable<DataFile> lastFiles = table.currentSnapshot().addedDataFiles(table.io());
        table.manageSnapshots().rollbackTo(targetId).commit();
        table.newFastAppend().appendFile(Iterables.getOnlyElement(lastFiles)).commit();

        publishParts(4);

        assertThat(readEpochs()).containsExactlyInAnyOrderElementsOf(listExpectedEpochs(330));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalOfTheWatermarkFromTheDeadLetterTableDoublesNoRow(boolean hasLaterCommit) {
        publishParts(1);
        fixture.loadDeadLetterTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + job.getName())
                .commit();
        if (hasLaterCommit) {
            publisher.commitFence();
        }
        saveDeadLetters();

        publishParts(1);

        assertThat(readEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void restoreToBeforeTheReplacementOfAJobDoublesNoRow() {
        publishParts(1);
        CommitIntent.DeadLetters first = planPublication();
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + job.getName())
                .commit();
        job = startJob();
        saveDeadLetters();
        publishParts(1);

        publisher.commitBatch(new CommitIntent.DeadLetters(List.of(DeadLetterBacklog.compareTables(
                        job.getName(), first.jobs().get(0).committed(), publisher.loadTable())
                .orElseThrow())));

        assertThat(readEpochs()).containsExactly(1L, 1L, 1L, 1L);
    }

    @Test
    void ledgerOfARemovedJobMayLackOnlyItsOldestEntries() {
        String firstEntry = committer.loadWatermark(job).ledgerLocation();
        saveDeadLetters();
        String secondEntry = committer.loadWatermark(job).ledgerLocation();
        saveDeadLetters();
        CommitIntent.JobDeadLetters removed = planPublication().jobs().get(0).asRemovedJob();

        fixture.storage.deleteObjects(List.of(secondEntry));
        assertThatThrownBy(publisher.store().readBacklog(removed)::join).hasMessageContaining(secondEntry);

        fixture.storage.deleteObjects(List.of(firstEntry));
        publisher.commitBatch(new CommitIntent.DeadLetters(List.of(removed)));
        assertThat(readEpochs()).containsExactly(3L, 3L);
    }

    @Test
    void rowsThatADeleteFileHasErasedDoNotReturnAfterARollback() {
        publishParts(1);
        long targetId = fixture.loadDeadLetterTable().currentSnapshot().snapshotId();
        saveDeadLetters();
        publishParts(1);
        Table table = fixture.loadDeadLetterTable();
        table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .ofPositionDeletes()
                        .withPath(table.location() + "/data/deletes.parquet")
                        .withPartition(
                                Iterables.getLast(table.newScan().planFiles()).partition())
                        .withFileSizeInBytes(1)
                        .withRecordCount(2)
                        .build())
                .commit();
        saveDeadLetters();
        publishParts(1);
        fixture.storage.deleteObjects(
                fixture.listObjects(job.getState().getLayout().getDeadLetterDataLocation()));
        fixture.loadDeadLetterTable().manageSnapshots().rollbackTo(targetId).commit();

        publishParts(1);

        assertThat(readEpochs()).containsExactly(1L, 1L);
    }

    @Test
    void rolledBackDeadLettersReturnAfterTheDeletionOfTheirStagedFiles() {
        publishParts(1);
        long targetId = fixture.loadDeadLetterTable().currentSnapshot().snapshotId();
        saveDeadLetters();
        publishParts(1);
        fixture.storage.deleteObjects(
                fixture.listObjects(job.getState().getLayout().getDeadLetterDataLocation()));
        fixture.loadDeadLetterTable().manageSnapshots().rollbackTo(targetId).commit();

        publishParts(1);

        assertThat(readEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void endOfTheTermCancelsTheBuild() throws Exception {
        try (var upload = fixture.simulator.addFault(Fault.hold(Target.PUT).forSubstring("/copies-"))) {
            CompletableFuture<BuildResult> build =
                    publisher.store().buildRequest(publisher.loadTable(), List.of(planPublication()));
            upload.waitUntilTriggered(1, TableFixture.TIMEOUT);

            publisher.store().close();

            assertThat(build).isCancelled();
        }
    }

    /** A budget of no bytes admits one copy at a time. */
    @Test
    void tablesShareOneBudget() throws Exception {
        DeadLetterBudget budget = new DeadLetterBudget(0);
        FutureTask<Void> first = new FutureTask<>(() -> copyRows(budget), null);
        FutureTask<Void> second = new FutureTask<>(() -> copyRows(budget), null);
        try (var upload = fixture.simulator.addFault(Fault.hold(Target.PUT).forSubstring("/copies-"))) {
            new Thread(first).start();
            upload.waitUntilTriggered(1, TableFixture.TIMEOUT);
            Thread thread = new Thread(second);
            thread.start();
            TableFixture.waitUntil(
                    "the second copy waits or uploads",
                    () -> upload.getTriggerCount() > 1
                            || Arrays.stream(thread.getStackTrace())
                                    .anyMatch(frame -> frame.getClassName().equals(Semaphore.class.getName())));

            assertThat(upload.getTriggerCount()).isEqualTo(1);
        }
        first.get();
        second.get();
        assertThat(listCopies()).hasSize(2);
    }

    /** Builds as a table of its own would. */
    private void copyRows(DeadLetterBudget budget) {
        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            TableClient client = new TableClient(catalog, fixture.storage, DEAD_LETTER_TABLE);
            DeadLetterAppender appender = new DeadLetterAppender(fixture.storage, budget, Runnable::run);
            CommitIntent.JobDeadLetters unpublished = planPublication().jobs().get(0);
            DeadLetterBacklog backlog = appender.readBacklog(unpublished);
            appender.appendDeadLetters(
                    client.startRequest((LoadedTable) client.loadTable()),
                    List.of(new RequestFormat.DeadLetterSelection(unpublished, backlog, backlog.epochs(), 0)));
        }
    }

    private void saveEpochsWithDeadLetters(int count) {
        Lists.partition(
                        Stream.generate(() -> job.prepareEpoch(job.stageEpoch(0, 1)))
                                .limit(count)
                                .toList(),
                        50)
                .forEach(epochs -> committer.commitBatch(job.toBatch(epochs.toArray(PreparedEpoch[]::new))));
    }

    private void publishParts(int count) {
        for (int index = 0; index < count; index++) {
            publisher.commitBatch(planPublication());
        }
    }

    private static List<Long> listExpectedEpochs(long lastEpoch) {
        return LongStream.rangeClosed(1, lastEpoch)
                .boxed()
                .flatMap(epoch -> Stream.of(epoch, epoch))
                .toList();
    }

    private void saveDeadLetters() {
        committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters()));
    }

    private CommitIntent.DeadLetters planPublication() {
        return new CommitIntent.DeadLetters(List.of(
                DeadLetterBacklog.compareTables(job.getName(), committer.loadWatermark(job), publisher.loadTable())
                        .orElseThrow()));
    }

    private void buildWithoutCommit() {
        assertThat(publisher.buildResult(planPublication())).isInstanceOf(BuildResult.Built.class);
    }

    private List<String> listCopies() {
        return fixture.listObjects(fixture.loadDeadLetterTable().location() + "/data/epochsink/copies-");
    }

    private List<Long> readEpochs() {
        return TableFixture.readColumn(IcebergGenerics.read(fixture.loadDeadLetterTable()), "epoch");
    }
}
