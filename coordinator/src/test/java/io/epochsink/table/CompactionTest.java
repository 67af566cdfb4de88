package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochsink.coordinator.table.PlannedStore;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.rewrite.RewriteExecutor;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompactionTest extends MaintainedTableTest {
    private final AtomicInteger finishedTaskCount = new AtomicInteger();
    /** A finished task's result is withheld until this completes. */
    private volatile CompletableFuture<Void> resultGate = CompletableFuture.completedFuture(null);

    enum ExternalDelete {
        FILE,
        POSITION,
        EQUALITY
    }

    @Override
    RewriteExecutor selectExecutor(RewriteExecutor local) {
        return new RewriteExecutor() {
            @Override
            public CompletableFuture<RewriteResult> execute(RewriteTask task) {
                return local.execute(task)
                        .whenComplete((result, failure) -> finishedTaskCount.incrementAndGet())
                        .thenCombine(resultGate, (result, unused) -> result);
            }

            @Override
            public int getCapacity() {
                return local.getCapacity();
            }
        };
    }

    @Test
    void compactionUnderContinuousCommitsKeepsRowsAndCostsNoCall() {
        TestJob job = startJob();
        enableMaintenance();
        int callCount = fixture.simulator.getHistory(0).size();

        TableFixture.repeatUntil(
                "a manifest of level 2 is committed", () -> committer.commitEpoch(job), () -> hasManifestOfLevel(2));

        assertThat(fixture.simulator.getHistory(0))
                .hasSize(callCount + (int) job.getCheckpoint().getEpoch());
        assertThat(fixture.listLiveFiles().size())
                .isLessThan((int) job.getCheckpoint().getEpoch() * TestJob.WRITER_COUNT);
        assertThat(fixture.loadTable().currentSnapshot().summary())
                .containsEntry(
                        "total-files-size",
                        ""
                                + fixture.listLiveFiles().stream()
                                        .mapToLong(DataFile::fileSizeInBytes)
                                        .sum());
        assertTableHolds(job);
    }

    @Test
    void idleTableIsCompactedToOneFilePerPartitionWithStatistics() {
        TestJob job = startJob();
        committer.commitEpochs(job, 5);
        DataFile external = fixture.appendExternalRow(1);
        long externalSnapshotId = fixture.loadTable().currentSnapshot().snapshotId();
        enableMaintenance();

        commitOneRewrite();

        assertThat(fixture.loadTable().currentSnapshot().operation()).isEqualTo(DataOperations.REPLACE);
        List<DataFile> files = fixture.listLiveFiles();
        assertThat(files).hasSize(3).extracting(DataFile::location).contains(external.location());
        DataFile even = files.stream()
                .filter(file -> file.partition().get(0, Integer.class) == 0)
                .findFirst()
                .orElseThrow();
        List<Long> evenIds = job.ids.stream().filter(id -> id % 2 == 0).toList();
        assertThat(even.recordCount()).isEqualTo(evenIds.size());
        assertThat(Conversions.<Long>fromByteBuffer(
                        Types.LongType.get(), even.lowerBounds().get(1)))
                .isEqualTo(Collections.min(evenIds));
        assertThat(Conversions.<Long>fromByteBuffer(
                        Types.LongType.get(), even.upperBounds().get(1)))
                .isEqualTo(Collections.max(evenIds));
        assertThat(fixture.readIds(externalSnapshotId)).hasSameElementsAs(fixture.readIds());
        assertTableHolds(job, 1L);
    }

    @Test
    void mergesManifestsWithoutTouchingFilesWhenCompactionIsOff() {
        TestJob job = startJob("epochsink.compaction.enabled", "false");
        enableMaintenance();

        TableFixture.repeatUntil(
                "a manifest of level 2 is committed", () -> committer.commitEpoch(job), () -> hasManifestOfLevel(2));

        List<DataFile> files = fixture.listLiveFiles();
        assertThat(files).hasSize((int) job.getCheckpoint().getEpoch() * TestJob.WRITER_COUNT);
        assertThat(files)
                .allSatisfy(file -> assertThat(file.dataSequenceNumber()).isEqualTo(file.fileSequenceNumber()));
        assertThat(files.stream().map(DataFile::dataSequenceNumber).distinct())
                .hasSize((int) job.getCheckpoint().getEpoch());
        assertTableHolds(job);
    }

    @Test
    void compactionWhoseReplyIsLostIsAddedOnce() {
        TestJob job = startJob();
        committer.commitEpochs(job, 4);
        enableMaintenance();
        waitForPendingMaintenance();
        CommitRequest request = ((BuildResult.Built) buildMaintenanceRequest()).request();
        fixture.simulator.addFault(Fault.reset(Target.COMMIT).afterApplying().withMaxCount(1));

        assertThat(committer.sendRequest(request)).isInstanceOf(CallOutcome.Failed.class);

        assertThat(buildMaintenanceRequest()).isEqualTo(new BuildResult.NothingToCommit());
        assertThat(committer.sendRequest(request)).isEqualTo(new CallOutcome.Conflict());
        assertThat(fixture.listLiveFiles()).hasSize(2);
        assertTableHolds(job);
    }

    @Test
    void rewriteOfDeposedCommitterIsNotAddedBesideItsSuccessors() {
        TestJob job = startJob();
        committer.commitEpochs(job, 4);
        enableMaintenance();
        waitForPendingMaintenance();
        PlannedStore deposed = getPlanners();
        committer = openCommitter();

        commitOneRewrite();

        assertThat(deposed.buildMaintenanceRequest()).isEqualTo(new BuildResult.NothingToCommit());
        assertTableHolds(job);
    }

    @Test
    void rewriteIsDiscardedAfterItsLeaseBecauseOrphanRemovalMayDeleteItsFiles() {
        TestJob job = startJob("epochsink.rewrite.lease-commits", "1", "epochsink.rewrite.chain-snapshots", "false");
        committer.commitEpochs(job, 2);
        enableMaintenance();
        waitForPendingMaintenance();
        resultGate = new CompletableFuture<>();

        committer.commitFence();
        assertThat(buildMaintenanceRequest()).isInstanceOf(BuildResult.Built.class);
        committer.commitFence();
        assertThat(buildMaintenanceRequest()).isEqualTo(new BuildResult.NothingToCommit());
    }

    @ParameterizedTest
    @EnumSource
    void rowsDeletedWhileCompactionRunsStayDeleted(ExternalDelete kind) throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 4);
        resultGate = new CompletableFuture<>();
        enableMaintenance();
        TableFixture.repeatUntil(
                "a rewrite has read the files", committer::loadTable, () -> finishedTaskCount.get() > 0);

        deleteFromLastEpoch(job, kind);
        resultGate.complete(null);
        commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 2 && countDeleteFiles() == 0);

        assertTableHolds(job);
    }

    @ParameterizedTest
    @EnumSource
    void rowsDeletedBeforeCompactionStayDeleted(ExternalDelete kind) throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        deleteFromLastEpoch(job, kind);
        committer.commitEpochs(job, 2);
        List<Long> expected = fixture.readIds();
        enableMaintenance();

        commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 2 && countDeleteFiles() == 0);

        assertThat(expected).containsExactlyInAnyOrderElementsOf(job.ids);
        assertTableHolds(job);
    }

    @Test
    void positionDeleteWithTruncatedBoundsIsApplied() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        Table table = fixture.loadTable();
        DataFile file = findFile(job.getLastStagedLocations().get(0));
        table.newRowDelta()
                .addDeletes(writePositionDelete(table, file, MetricsConfig.getDefault()))
                .commit();
        job.ids.remove(job.ids.size() - 6);
        committer.commitEpochs(job, 2);
        enableMaintenance();

        commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 2 && countDeleteFiles() == 0);

        assertTableHolds(job);
    }

    @Test
    void externalPositionDeleteOfCompactedFileFailsItsValidation() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        Table table = fixture.loadTable();
        String location = job.getLastStagedLocations().get(0);
        var delete = table.newRowDelta()
                .addDeletes(writePositionDelete(table, findFile(location)))
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .validateDataFilesExist(List.of(location));
        enableMaintenance();
        TableFixture.repeatUntil(
                "the file is compacted",
                () -> committer.commitEpoch(job),
                () -> fixture.listLiveFiles().stream()
                        .noneMatch(file -> file.location().equals(location)));

        assertThatThrownBy(delete::commit)
                .isInstanceOf(ValidationException.class)
                .hasMessageContaining("missing data files");
    }

    @Test
    void catalogThatRefusesChainsGetsSeparateRequests() {
        fixture.simulator.updateSettings(settings -> settings.withRejectMultipleSnapshots(true));
        TestJob job = startJob();
        enableMaintenance();

        TableFixture.repeatUntil(
                "a rewrite needs its own request",
                () -> committer.settleEpoch(job, job.prepareEpoch()),
                getPlanners()::hasPendingMaintenance);
        commitOneRewrite();

        assertThat(hasManifestOfLevel(1)).isTrue();
        assertTableHolds(job);
    }

    @Test
    void corruptFileDoesNotBlockCompactionOfOtherEpochs() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        String corrupt = job.getLastStagedLocations().get(0);
        fixture.storage.putObject(corrupt, new byte[] {1, 2, 3});
        enableMaintenance();

        TableFixture.repeatUntil(
                "a rewrite is committed", () -> committer.commitEpoch(job), () -> hasManifestOfLevel(1));

        assertThat(fixture.listLiveFiles()).extracting(DataFile::location).contains(corrupt);
    }

    @ParameterizedTest
    @EnumSource(names = {"POSITION", "EQUALITY"})
    void deletedRowIsPurgedFromAFinalFile(ExternalDelete kind) throws IOException {
        TestJob job = startJob("write.target-file-size-bytes", "100");
        committer.commitEpochs(job, 2);
        enableMaintenance();
        commitRewritesUntil(job, this::hasOnlyFinalFiles);
        List<DataFile> files = fixture.listLiveFiles();
        DataFile file = files.get(0);
        Long id = Conversions.fromByteBuffer(
                Types.LongType.get(), file.lowerBounds().get(1));
        Table table = fixture.loadTable();
        table.newRowDelta()
                .addDeletes(
                        kind == ExternalDelete.POSITION
                                ? writePositionDelete(table, file)
                                : writeEqualityDelete(table, file, id))
                .commit();
        job.ids.remove(id);

        commitRewritesUntil(job, () -> countDeleteFiles() == 0);

        assertThat(fixture.listLiveFiles())
                .map(DataFile::location)
                .doesNotContain(file.location())
                .containsAll(Lists.transform(files.subList(1, files.size()), DataFile::location));
        assertThat(fixture.loadTable().currentSnapshot().summary())
                .containsAllEntriesOf(
                        Map.of("total-records", "11", "total-position-deletes", "0", "total-equality-deletes", "0"));
        assertTableHolds(job);
    }

    @Test
    void rowReturnsIfItsDeleteIsRolledBackWhileCompactionRuns() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        List<Long> expected = List.copyOf(job.ids);
        long snapshotId = fixture.loadTable().currentSnapshot().snapshotId();
        deleteFromLastEpoch(job, ExternalDelete.POSITION);
        resultGate = new CompletableFuture<>();
        enableMaintenance();
        TableFixture.repeatUntil(
                "a rewrite has read the files", committer::loadTable, () -> finishedTaskCount.get() > 0);

        fixture.loadTable().manageSnapshots().rollbackTo(snapshotId).commit();
        resultGate.complete(null);
        commitOneRewrite();

        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void equalityDeleteSparesALaterRowWithItsKey() throws IOException {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Table table = fixture.loadTable();
        DataFile file = findFile(job.getLastStagedLocations().get(0));
        PreparedEpoch later = job.prepareEpoch();
        table.newRowDelta()
                .addDeletes(writeEqualityDelete(table, file, job.ids.get(job.ids.size() - 6)))
                .commit();
        committer.settleEpoch(job, later);
        enableMaintenance();

        commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 2 && countDeleteFiles() == 0);

        assertTableHolds(job);
    }

    @Test
    void deleteFileOfAnotherClientsDataFileIsKept() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        DataFile external = fixture.appendExternalRow(2);
        Table table = fixture.loadTable();
        table.newRowDelta().addDeletes(writePositionDelete(table, external)).commit();
        deleteFromLastEpoch(job, ExternalDelete.POSITION);
        enableMaintenance();

        commitRewritesUntil(job, () -> countDeleteFiles() < 2);

        assertThat(countDeleteFiles()).isEqualTo(1);
        assertTableHolds(job);
    }

    @Test
    void lateRowsEndInOneSortedFileWithTheirPartition() {
        TestJob job = fixture.startJob(
                committer,
                TestJob.createSpec("parcels").toBuilder().addSortBy("id desc").build());
        enableMaintenance();
        for (int index = 0; index < 2; index++) {
            committer.commitEpoch(job);
            commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 2 && hasOnlyFinalFiles());
        }

        assertThat(fixture.readIds())
                .filteredOn(id -> id % 2 == 0)
                .hasSize(6)
                .isSortedAccordingTo(Comparator.reverseOrder());
        assertTableHolds(job);
    }

    /** Checks the table's rows after each commit. */
    private void commitRewritesUntil(TestJob job, BooleanSupplier condition) {
        for (int commitCount = 0; !condition.getAsBoolean(); commitCount++) {
            assertThat(commitCount).as("rewrite commits").isLessThan(30);
            commitOneRewrite();
            assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
        }
    }

    private boolean hasOnlyFinalFiles() {
        return fixture.listLiveFiles().stream().map(DataFile::location).allMatch(TableLocations::isFinalFileLocation);
    }

    private int countDeleteFiles() {
        return Integer.parseInt(fixture.loadTable().currentSnapshot().summary().get("total-delete-files"));
    }

    private void enableMaintenance() {
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.maintenance.enabled", "true")
                .set("epochsink.rewrite.interval-ms", "0")
                .commit();
    }

    private void waitForPendingMaintenance() {
        TableFixture.repeatUntil("a rewrite is pending", committer::loadTable, getPlanners()::hasPendingMaintenance);
    }

    private void commitOneRewrite() {
        long head = fixture.loadTable().currentSnapshot().snapshotId();
        TableFixture.repeatUntil(
                "a rewrite is committed",
                () -> {
                    if (buildMaintenanceRequest() instanceof BuildResult.Built built) {
                        committer.sendRequest(built.request());
                    }
                },
                () -> committer.loadTable().getHeadSnapshotId() != head);
    }

    private boolean hasManifestOfLevel(int level) {
        Table table = fixture.loadTable();
        TableLocations locations = TableLocations.readFrom(
                ((HasTableOperations) table).operations().current());
        return table.currentSnapshot().dataManifests(table.io()).stream()
                .anyMatch(manifest -> locations.getManifestLevel(manifest.path()) == level);
    }

    /** Deletes the first row of the last epoch, or its whole file, from the table and from the job's ids. */
    private void deleteFromLastEpoch(TestJob job, ExternalDelete kind) throws IOException {
        Table table = fixture.loadTable();
        DataFile file = findFile(job.getLastStagedLocations().get(0));
        int firstIndex = job.ids.size() - 6;
        switch (kind) {
            case FILE -> table.newDelete().deleteFile(file).commit();
            case POSITION ->
                table.newRowDelta().addDeletes(writePositionDelete(table, file)).commit();
            case EQUALITY ->
                table.newRowDelta()
                        .addDeletes(writeEqualityDelete(table, file, job.ids.get(firstIndex)))
                        .commit();
        }
        job.ids
                .subList(firstIndex, firstIndex + (kind == ExternalDelete.FILE ? 3 : 1))
                .clear();
    }

    private DataFile findFile(String location) {
        return fixture.listLiveFiles().stream()
                .filter(file -> file.location().equals(location))
                .findFirst()
                .orElseThrow();
    }

    private static DeleteFile writePositionDelete(Table table, DataFile file) throws IOException {
        return writePositionDelete(table, file, MetricsConfig.forPositionDelete());
    }

    private static DeleteFile writePositionDelete(Table table, DataFile file, MetricsConfig metrics)
            throws IOException {
        PositionDeleteWriter<Object> writer =
                startDeleteFile(table, file).metricsConfig(metrics).buildPositionWriter();
        try (writer) {
            writer.write(PositionDelete.create().set(file.location(), 0));
        }
        return writer.toDeleteFile();
    }

    private static DeleteFile writeEqualityDelete(Table table, DataFile file, long id) throws IOException {
        Schema schema = table.schema().select("id");
        EqualityDeleteWriter<Object> writer = startDeleteFile(table, file)
                .rowSchema(schema)
                .createWriterFunc(GenericParquetWriter::create)
                .equalityFieldIds(1)
                .buildEqualityWriter();
        try (writer) {
            writer.write(GenericRecord.create(schema).copy("id", id));
        }
        return writer.toDeleteFile();
    }

    private static Parquet.DeleteWriteBuilder startDeleteFile(Table table, DataFile file) {
        return Parquet.writeDeletes(
                        table.io().newOutputFile(table.location() + "/data/delete-" + UUID.randomUUID() + ".parquet"))
                .withSpec(table.spec())
                .withPartition(file.partition());
    }
}
