package io.epochsink.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommittedRewrite;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.TableView;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction of a table from which another client deletes rows. */
class CompactionDeletesTest extends CompactedTableTest {
    enum ExternalDelete {
        FILE,
        POSITION,
        EQUALITY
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

    @ParameterizedTest
    @CsvSource({"POSITION, false", "EQUALITY, false", "POSITION, true"})
    void rowsArePurgedAfterTheSourceColumnOfTheirSpecIsDropped(ExternalDelete kind, boolean reusesName)
            throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        deleteFromLastEpoch(job, kind);
        Table table = fixture.loadTable();
        Map<Integer, PartitionSpec> originalSpecs = table.specs();
        table.updateSpec().removeField("parity").commit();
        table.updateSchema().deleteColumn("parity").commit();
        if (reusesName) {
            table.updateSchema().addColumn("parity", Types.DateType.get()).commit();
        }
        enableMaintenance();

        commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 2 && countDeleteFiles() == 0);

        assertTableHolds(job);
        table.refresh();
        List<String> partitions = new ArrayList<>();
        for (ManifestFile manifest : table.currentSnapshot().dataManifests(table.io())) {
            try (var files = ManifestFiles.read(manifest, table.io(), originalSpecs)) {
                files.forEach(
                        file -> partitions.add(String.valueOf(file.partition().get(0, Object.class))));
            }
        }
        assertThat(partitions).containsExactlyInAnyOrder("0", "1");
    }

    @Test
    void rowsArePurgedFromAManifestThatWasWrittenWithoutTheSourceColumn() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        deleteFromLastEpoch(job, ExternalDelete.POSITION);
        Table table = fixture.loadTable();
        table.updateSpec().removeField("parity").commit();
        table.updateSchema().deleteColumn("parity").commit();
        table.rewriteManifests().clusterBy(file -> 0).commit();
        enableMaintenance();

        commitRewritesUntil(job, () -> countDeleteFiles() == 0);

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

    @ParameterizedTest
    @EnumSource(names = {"POSITION", "EQUALITY"})
    void deletedRowIsPurgedFromAFinalFile(ExternalDelete kind) throws IOException {
        TestJob job = startJobWithFinalFiles();
        List<DataFile> files = fixture.listLiveFiles();
        DataFile file = files.get(0);
        deleteFirstRow(job, file, kind);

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

    @ParameterizedTest
    @EnumSource(names = {"POSITION", "EQUALITY"})
    void deleteFileIsKeptUntilAPurgeHasReallyRemovedItsRows(ExternalDelete kind) throws IOException {
        TestJob job = startJobWithFinalFiles();
        AtomicBoolean hasSkippedPurge = new AtomicBoolean();
        taskFilter = task -> task.getPurgesDeletedRows() && !hasSkippedPurge.getAndSet(true)
                ? task.toBuilder().clearPurgesDeletedRows().build()
                : task;

        deleteFirstRow(job, fixture.listLiveFiles().get(0), kind);

        commitRewritesUntil(job, () -> countDeleteFiles() == 0);
        assertThat(hasSkippedPurge).isTrue();
        assertTableHolds(job);
    }

    @ParameterizedTest
    @ValueSource(strings = {"write.data.path", "write.metadata.path"})
    void deletedRowIsPurgedFromAFileInAFormerDirectory(String property) throws IOException {
        TestJob job = startJobWithFinalFiles();
        fixture.loadTable()
                .updateProperties()
                .set(property, "s3://warehouse/moved")
                .commit();

        deleteFirstRow(job, fixture.listLiveFiles().get(0), ExternalDelete.EQUALITY);

        commitRewritesUntil(job, () -> countDeleteFiles() == 0);
        assertTableHolds(job);
    }

    @ParameterizedTest
    @EnumSource(names = {"POSITION", "EQUALITY"})
    void auditFailsIfADroppedDeleteFileNamesALiveRow(ExternalDelete kind) throws IOException {
        TestJob job = startJobWithFinalFiles();
        taskFilter = task -> task.toBuilder()
                .clearPurgesDeletedRows()
                .clearUnaffectedManifests()
                .build();
        DataFile file = fixture.listLiveFiles().get(0);
        deleteFirstRow(job, file, kind);
        TableFixture.repeatUntil("the delete file is dropped", this::commitOneRewrite, () -> countDeleteFiles() == 0);

        assertThat(fixture.auditTable()).get().asString().contains(file.location(), "1 deleted rows");

        deleteFirstRow(job, file, kind);
        assertTableHolds(job);
    }

    @Test
    void verificationOfManyFilesContinuesInFurtherTasks() throws IOException {
        TestJob job = startJob("write.target-file-size-bytes", "10");
        committer.commitEpochs(job, 20);
        enableMaintenance();
        TableFixture.repeatUntil("all files are final", this::commitOneRewrite, this::hasOnlyFinalFiles);
        AtomicBoolean hasContinued = new AtomicBoolean();
        taskFilter = task -> {
            hasContinued.compareAndSet(false, task.getVerifiedFileCount() > 0);
            return task;
        };

        deleteFirstRow(job, fixture.listLiveFiles().get(0), ExternalDelete.EQUALITY);

        commitRewritesUntil(job, () -> countDeleteFiles() == 0);
        assertThat(hasContinued).isTrue();
    }

    /** PyIceberg lists such a minimum for a manifest with an entry from format version 1, whose sequence number is 0. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowStaysDeletedIfAnotherClientOverstatesAMinimumSequenceNumber(boolean isOwnFile) throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        DataFile external = fixture.appendExternalRow(2);
        job.ids.add(2L);
        deleteFirstRow(
                job,
                findFile(isOwnFile ? job.getLastStagedLocations().get(0) : external.location()),
                ExternalDelete.POSITION);
        fixture.loadTable().rewriteManifests().clusterBy(file -> 0).commit();
        Snapshot head = fixture.loadTable().currentSnapshot();
        String list = head.manifestListLocation();
        List<ManifestInfo> manifests = ManifestLists.parseList(list, fixture.storage.getObject(list)).stream()
                .map(manifest -> manifest.toBuilder()
                        .setMinSequenceNumber(manifest.getSequenceNumber())
                        .build())
                .toList();
        fixture.storage.putObject(list, new ManifestLists(fixture.storage).encodeList(head, manifests));
        enableMaintenance();

        commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 3);

        assertTableHolds(job);
    }

    @Test
    void auditFailsIfADroppedDeleteFileNamesALiveRowOfAnotherClient() throws IOException {
        startJob();
        DataFile external = fixture.appendExternalRow(2);
        Table table = fixture.loadTable();
        DeleteFile deletes = writePositionDelete(table, external);
        table.newRowDelta().addDeletes(deletes).commit();
        table.newRewrite().deleteFile(deletes).commit();

        assertThat(fixture.auditTable()).get().asString().contains(external.location(), "1 deleted rows");
    }

    @Test
    void auditPassesIfAnAcceptedRollbackHasUndoneADelete() throws IOException {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Table table = fixture.loadTable();
        long targetId = table.currentSnapshot().snapshotId();
        table.newRowDelta()
                .addDeletes(writePositionDelete(table, fixture.listLiveFiles().get(0)))
                .commit();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();

        assertThat(committer.acceptRollback(targetId)).isEmpty();

        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void rowsArePurgedAfterTheirKeyColumnIsDropped() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        deleteFromLastEpoch(job, ExternalDelete.EQUALITY);
        fixture.loadTable().updateSchema().deleteColumn("id").commit();

        assertThat(countRowsAfterFirstRewrite()).isEqualTo(job.ids.size());
        TableFixture.repeatUntil(
                "the delete file is dropped", this::sendMaintenanceRequest, () -> countDeleteFiles() == 0);
    }

    @Test
    void fileUnderADroppedRequiredKeyIsNotRewritten() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        deleteFromLastEpoch(job, ExternalDelete.EQUALITY);
        fixture.loadTable()
                .updateSchema()
                .allowIncompatibleChanges()
                .requireColumn("id")
                .commit();
        fixture.loadTable().updateSchema().deleteColumn("id").commit();

        enableMaintenance();
        commitOneRewrite();

        // Readers would refuse an output without the key column while the delete file applies to it.
        assertThat(fixture.listLiveFiles())
                .map(DataFile::location)
                .contains(job.getLastStagedLocations().get(0));
    }

    @Test
    void nullInADroppedKeyColumnDeletesNoOtherRow() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        Table table = fixture.loadTable();
        table.updateSchema().makeColumnOptional("id").commit();
        DataFile file = findFile(job.getLastStagedLocations().get(0));
        table.newRowDelta().addDeletes(writeEqualityDelete(table, file, null)).commit();
        table.updateSchema().deleteColumn("id").commit();

        assertThat(countRowsAfterFirstRewrite()).isEqualTo(job.ids.size());
        // An output would have a null key in every row.
        assertThat(fixture.listLiveFiles()).map(DataFile::location).contains(file.location());
    }

    /** The delete file also has a key of null, so no data file under it is rewritten. */
    @Test
    void rowIsPurgedIfItsDroppedKeyColumnHasANull() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        Table table = fixture.loadTable();
        table.updateSchema().makeColumnOptional("id").commit();
        DataFile file = findFile(job.getLastStagedLocations().get(0));
        Long erasedId = job.ids.remove(job.ids.size() - 6);
        table.newRowDelta()
                .addDeletes(writeEqualityDeletes(table, file, Arrays.asList(erasedId, null)))
                .commit();
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
        table.updateSchema().deleteColumn("id").commit();

        long storedRowCount = countRowsAfterFirstRewrite();

        KnownIssue.expectFailure(
                "Rows are erased by a delete file",
                () -> assertThat(storedRowCount).isEqualTo(job.ids.size()));
    }

    private long countRowsAfterFirstRewrite() {
        enableMaintenance();
        commitOneRewrite();
        return fixture.listLiveFiles().stream().mapToLong(DataFile::recordCount).sum();
    }

    private TestJob startJobWithFinalFiles() {
        TestJob job = startJob("write.target-file-size-bytes", "100");
        committer.commitEpochs(job, 2);
        enableMaintenance();
        commitRewritesUntil(job, this::hasOnlyFinalFiles);
        return job;
    }

    @ParameterizedTest
    @CsvSource({"POSITION, .parquet", "EQUALITY, .parquet", "POSITION, .avro"})
    void reversalOfAPurgeKeepsItsRowsDeleted(ExternalDelete kind, String deletedSuffix) throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        deleteFromLastEpoch(job, kind);
        List<String> inputs = Lists.transform(fixture.listLiveFiles(), DataFile::location);
        BuildResult.Built request = buildFirstRewrite();
        fixture.storage.deleteObjects(listOutputs(deletedSuffix));
        committer.sendRequest(request.request());
        replaceCommitter();

        TableFixture.repeatUntil("the rewrite is reversed", this::sendMaintenanceRequest, this::hasReversal);
        // The reversed snapshot stays unreadable, and lists the inputs as deleted.
        fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertThat(fixture.listLiveFiles()).map(DataFile::location).containsExactlyInAnyOrderElementsOf(inputs);
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
        commitRewritesUntil(job, () -> fixture.listLiveFiles().size() == 2 && countDeleteFiles() == 0);
        assertTableHolds(job);
    }

    @ParameterizedTest
    @CsvSource({"POSITION, false", "POSITION, true", "EQUALITY, true", "FILE, false"})
    void rowsOfALostOutputReturnAfterADeleteInAnotherPartition(ExternalDelete kind, boolean rewritesManifests)
            throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        BuildResult.Built request = buildFirstRewrite();
        fixture.storage.deleteObjects(listOutputs(".parquet").subList(0, 1));
        committer.sendRequest(request.request());
        DataFile survivor = findFile(listOutputs(".parquet").get(0));
        if (kind == ExternalDelete.FILE) {
            job.ids.removeAll(TableFixture.readColumn(
                    IcebergGenerics.read(fixture.loadTable())
                            .where(Expressions.equal(
                                    "parity", survivor.partition().get(0, Integer.class))),
                    "id"));
            fixture.loadTable().newDelete().deleteFile(survivor).commit();
        } else {
            deleteFirstRow(job, survivor, kind);
        }
        if (rewritesManifests) {
            fixture.loadTable().rewriteManifests().clusterBy(file -> 0).commit();
        }
        replaceCommitter();

        assertRewriteIsReversed(job);
    }

    @ParameterizedTest
    @EnumSource(names = {"POSITION", "EQUALITY"})
    void reversalOfAPurgeRestoresTheDeleteFileThatAnotherClientDropped(ExternalDelete kind) throws IOException {
        TestJob job = startJob();
        committer.commitEpoch(job);
        deleteFromLastEpoch(job, kind);
        DeleteFile deletes = findDeleteFile();
        // The outputs take the sequence number of the last epoch, which is above that of the delete.
        committer.commitEpochs(job, 2);
        BuildResult.Built request = buildFirstRewrite();
        fixture.storage.deleteObjects(listOutputs(".parquet"));
        committer.sendRequest(request.request());
        CommitIntent preparedReversal =
                new CommitIntent.Rewrites(List.of(prepareReversal().join()));
        assertThat(fixture.openCommitter().buildResult(preparedReversal)).isInstanceOf(BuildResult.Built.class);

        fixture.loadTable().newRewrite().deleteFile(deletes).commit();

        assertThat(fixture.openCommitter().buildResult(preparedReversal))
                .isInstanceOf(BuildResult.NothingToCommit.class);
        replaceCommitter();
        assertRewriteIsReversed(job);
        assertThat(fixture.loadTable().currentSnapshot().summary())
                .containsEntry("total-position-deletes", "0")
                .containsEntry("total-equality-deletes", "0");
    }

    @Test
    void rewriteWithoutItsManifestIsReversedAfterAnEqualityDelete() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        BuildResult.Built request = buildFirstRewrite();
        DataFile input = fixture.listLiveFiles().get(0);
        fixture.storage.deleteObjects(listOutputs(".parquet"));
        fixture.storage.deleteObjects(listOutputs(".avro"));
        committer.sendRequest(request.request());
        deleteFirstRow(job, input, ExternalDelete.EQUALITY);

        commitReversal(prepareReversal().join());

        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
    }

    @Test
    void rowsOfALostOutputReturnAfterAPositionDeleteInItsPartition() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        committer.sendRequest(buildFirstRewrite().request());
        String lostLocation = listOutputs(".parquet").get(0);
        deleteFirstRow(job, findFile(lostLocation), ExternalDelete.POSITION);
        fixture.storage.deleteObjects(List.of(lostLocation));

        CompletableFuture<Rewrite> reversal = prepareReversal();

        assertThatThrownBy(reversal::join).hasMessageContaining("by position");
        KnownIssue.expectFailure("It deletes a compaction's output", () -> {
            assertThatCode(reversal::join).doesNotThrowAnyException();
            commitReversal(reversal.join());
            assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
        });
    }

    @Test
    void rewritesResumeIfALostOutputReturnsAfterARefusedReversal() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        BuildResult.Built request = buildFirstRewrite();
        String lostLocation = listOutputs(".parquet").get(0);
        byte[] content = fixture.storage.getObject(lostLocation);
        fixture.storage.deleteObjects(List.of(lostLocation));
        committer.sendRequest(request.request());
        deleteFirstRow(job, findFile(lostLocation), ExternalDelete.POSITION);
        TableFixture.repeatUntil(
                "the reversal is refused",
                committer::loadTable,
                () -> getPlanners().getStatus().toString().contains("by position"));

        fixture.storage.putObject(lostLocation, content);

        commitRewritesUntil(job, () -> countDeleteFiles() == 0);
        assertTableHolds(job);
    }

    /** The rewrite's snapshot stays unreadable, so it expires before the audit. */
    private void assertRewriteIsReversed(TestJob job) {
        TableFixture.repeatUntil("the rewrite is reversed", this::sendMaintenanceRequest, this::hasReversal);
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
        fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        assertTableHolds(job);
        commitRewritesUntil(job, () -> hasOnlyFinalFiles() && countDeleteFiles() == 0);
        assertTableHolds(job);
    }

    private CompletableFuture<Rewrite> prepareReversal() {
        TableView view = committer.loadTable();
        return committer
                .store()
                .getMaintenanceStore()
                .prepareReversal(
                        view, CommittedRewrite.readFrom(view.getVersion()).orElseThrow(), 100);
    }

    private void commitReversal(Rewrite reversal) {
        fixture.openCommitter().commitBatch(new CommitIntent.Rewrites(List.of(reversal)));
    }

    private BuildResult.Built buildFirstRewrite() {
        enableMaintenance();
        AtomicReference<BuildResult> result = new AtomicReference<>();
        TableFixture.repeatUntil(
                "a rewrite is built",
                () -> result.set(buildMaintenanceRequest()),
                () -> result.get() instanceof BuildResult.Built);
        return (BuildResult.Built) requireNonNull(result.get());
    }

    private List<String> listOutputs(String suffix) {
        return fixture.listObjects(fixture.loadTable().location()).stream()
                .filter(location -> location.contains("/rewrites-") && location.endsWith(suffix))
                .toList();
    }

    private void sendMaintenanceRequest() {
        if (buildMaintenanceRequest() instanceof BuildResult.Built built) {
            committer.sendRequest(built.request());
        }
    }

    private boolean hasReversal() {
        return fixture.loadTable().properties().containsKey("epochsink.last-reversal");
    }

    private void deleteFirstRow(TestJob job, DataFile file, ExternalDelete kind) throws IOException {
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
    }

    private int countDeleteFiles() {
        return Integer.parseInt(fixture.loadTable().currentSnapshot().summary().get("total-delete-files"));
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

    private DeleteFile findDeleteFile() throws IOException {
        try (var tasks = fixture.loadTable().newScan().planFiles()) {
            return Iterables.get(Iterables.concat(Iterables.transform(tasks, FileScanTask::deletes)), 0);
        }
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

    private static DeleteFile writeEqualityDelete(Table table, DataFile file, @Nullable Long id) throws IOException {
        return writeEqualityDeletes(table, file, Collections.singletonList(id));
    }

    private static DeleteFile writeEqualityDeletes(Table table, DataFile file, List<@Nullable Long> ids)
            throws IOException {
        Schema schema = table.schema().select("id");
        EqualityDeleteWriter<Object> writer = startDeleteFile(table, file)
                .rowSchema(schema)
                .createWriterFunc(GenericParquetWriter::create)
                .equalityFieldIds(1)
                .buildEqualityWriter();
        try (writer) {
            for (Long id : ids) {
                GenericRecord key = GenericRecord.create(schema);
                key.set(0, id);
                writer.write(key);
            }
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
