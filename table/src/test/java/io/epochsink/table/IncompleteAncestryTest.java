package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether {@code main} holds a job's epochs, when the table's metadata does not show its whole ancestry. */
class IncompleteAncestryTest extends SimulatedTableTest {
    private static final String BRANCH = "correction";

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void replacementOfMainByABranchWithAnExpiredBaseIsARollback(boolean isCompacted, boolean isAppendExpired) {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        long baseSnapshotId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().createBranch(BRANCH).commit();
        committer.commitEpochs(job, 8);
        Table table = fixture.loadTable();
        DataFile file = fixture.writeExternalFile(table, 1);
        table.newFastAppend().appendFile(file).toBranch(BRANCH).commit();
        Snapshot append = table.snapshot(BRANCH);
        if (isCompacted) {
            table.newRewrite()
                    .validateFromSnapshot(append.snapshotId())
                    .dataSequenceNumber(append.sequenceNumber())
                    .deleteFile(file)
                    .addFile(fixture.writeExternalFile(table, 1))
                    .toBranch(BRANCH)
                    .commit();
        } else {
            committer.commitFence();
        }
        expireSnapshot(baseSnapshotId);
        if (isAppendExpired) {
            expireSnapshot(append.snapshotId());
        }

        fixture.loadTable().manageSnapshots().replaceBranch("main", BRANCH).commit();

        assertThat(fixture.readIds()).hasSize(19);
        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
        assertThat(committer.buildResult(job.toBatch(job.prepareEpoch())))
                .isInstanceOf(BuildResult.Uncommittable.class);
        assertThat(fixture.auditTable().orElseThrow()).contains("rolled back", "to 11");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void externalAppendsInACatalogWithoutHistoryAreNoRollback(int appendCount) throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch()));
        List<Long> externalIds = LongStream.range(0, appendCount).boxed().toList();
        externalIds.forEach(fixture::appendExternalRow);

        removeHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(3);
        committer.commitEpoch(job);
        assertTableHolds(job, externalIds.toArray(Long[]::new));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void ancestryWithoutParentIdsIsUnknownAfterAnAcceptanceWithoutNewRows(boolean hasOwnFiles, boolean isReplaced)
            throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        if (!hasOwnFiles) {
            fixture.loadTable()
                    .newDelete()
                    .deleteFromRowFilter(Expressions.alwaysTrue())
                    .commit();
        }
        fixture.appendExternalRow(0);
        fixture.loadTable().updateProperties().remove(Lineage.PROPERTY).commit();
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch()));

        if (isReplaced) {
            TableOperations operations = ((HasTableOperations) fixture.loadTable()).operations();
            TableMetadata base = operations.current();
            operations.commit(
                    base, TableMetadata.buildFrom(base).removeRef("main").build());
        }
        LongStream.range(1, 4).forEach(fixture::appendExternalRow);
        Table table = fixture.loadTable();
        String parentList = table.snapshot(table.currentSnapshot().parentId()).manifestListLocation();
        removeHistory();
        table.io().deleteFile(parentList);
        fixture.deleteEarlierVersions();

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
        assertThat(committer.isAncestryUnknown()).isTrue();
    }

    /** PyIceberg gives all attempts of a commit one number, and may leave the lists of the failed ones. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "z"})
    void listOfAFailedAttemptInACatalogWithoutHistoryIsNoRollback(String attemptUuid) throws IOException {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Snapshot staleParent = fixture.loadTable().currentSnapshot();
        committer.commitEpochs(job, 2);
        fixture.appendExternalRow(0);
        Snapshot committed = fixture.loadTable().currentSnapshot();
        ObjectNode failed = (ObjectNode) JsonUtil.mapper().readTree(SnapshotParser.toJson(committed));
        failed.put("parent-snapshot-id", staleParent.snapshotId())
                .put("sequence-number", staleParent.sequenceNumber() + 1);
        fixture.storage.putObject(
                committed.manifestListLocation().replaceFirst("(/snap-[0-9]+-[0-9]+-).*", "$1" + attemptUuid + ".avro"),
                new ManifestLists(fixture.storage).encodeList(SnapshotParser.fromJson(failed.toString()), List.of()));
        fixture.appendExternalRow(1);

        removeHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(3);
    }

    @Test
    void changeOfTheDataPathInACatalogWithoutHistoryIsNoRollback() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.appendExternalRow(0);
        fixture.appendExternalRow(1);
        fixture.loadTable()
                .updateProperties()
                .set("write.data.path", "s3://warehouse/moved")
                .commit();
        removeHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @Test
    void externalDeleteOfTheNewestFilesInACatalogWithoutHistoryIsNoRollback() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();

        removeHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @Test
    void rollbackInACatalogWithoutHistoryIsDetected() throws IOException {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long firstSnapshotId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(firstSnapshotId).commit();
        fixture.appendExternalRow(1);

        removeHistory();

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void incompleteSnapshotInACatalogWithoutHistoryStopsCommits(int laterAppendCount) throws IOException {
        TestJob job = startJob();
        committer.commitEpoch(job);
        List<ManifestFile> firstManifests = fixture.loadTable()
                .currentSnapshot()
                .allManifests(fixture.loadTable().io());
        committer.commitEpoch(job);
        fixture.loadTable().newFastAppend().commit();
        Snapshot incomplete = fixture.loadTable().currentSnapshot();
        fixture.storage.putObject(
                incomplete.manifestListLocation(),
                new ManifestLists(fixture.storage)
                        .encodeList(incomplete, Lists.transform(firstManifests, Manifests::toInfo)));
        LongStream.range(0, laterAppendCount)
                .forEach(index -> fixture.loadTable().newFastAppend().commit());

        removeHistory();

        assertThatThrownBy(committer::commitFence)
                .hasMessageContainingAll("lacks 2 data files with 6 rows", "accept-snapshot analytics.events 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void observedRollbackOutlivesCompactionAndExpiry(boolean isCommitterReplaced) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long firstSnapshotId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(firstSnapshotId).commit();
        observeHead(isCommitterReplaced);

        Table table = fixture.loadTable();
        DataFile file = fixture.appendExternalRow(100);
        LongStream.range(0, job.ids.size()).forEach(fixture::appendExternalRow);
        table.refresh();
        table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .dataSequenceNumber(table.currentSnapshot().sequenceNumber())
                .deleteFile(file)
                .addFile(fixture.writeExternalFile(table, 100))
                .commit();
        expireHistory();

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
        waitForStoredPosition();
        assertThat(fixture.auditTable()).get().asString().contains("rolled back");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoneRollbackIsForgottenAfterCompactionAndExpiry(boolean isCommitterReplaced) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long firstSnapshotId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        long headSnapshotId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().rollbackTo(firstSnapshotId).commit();
        observeHead(isCommitterReplaced);
        fixture.loadTable().manageSnapshots().setCurrentSnapshot(headSnapshotId).commit();

        fixture.appendExternalRow(100);
        fixture.appendExternalRow(101);
        Table table = fixture.loadTable();
        RewriteFiles rewrite = table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .dataSequenceNumber(table.currentSnapshot().sequenceNumber());
        table.newScan().planFiles().forEach(task -> {
            rewrite.deleteFile(task.file());
            LongStream.range(0, task.file().recordCount())
                    .forEach(id -> rewrite.addFile(fixture.writeExternalFile(table, id)));
        });
        rewrite.commit();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE / 2).commit();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void observedDeleteOfTheNewestFilesIsNoRollbackAfterExpiry(boolean isCommitterReplaced) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        observeHead(isCommitterReplaced);

        fixture.appendExternalRow(1);
        expireHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void observedHeadIsEvidenceWhileItIsRetained(boolean isCommitterReplaced, boolean hasLaterAppend) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.compactAllFiles();
        fixture.appendExternalRow(1);
        observeHead(isCommitterReplaced);

        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .commit();
        if (hasLaterAppend) {
            fixture.appendExternalRow(2);
        }
        fixture.deleteEarlierVersions();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @Test
    void unobservedDeleteAndAppendInACatalogWithoutHistoryAreNoRollback() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        fixture.appendExternalRow(1);
        fixture.appendExternalRow(2);

        removeHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @Test
    void rollbackNamesOnlyLostEpochsAfterTheEarlierOnesHaveExpired() {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        committer.commitFence();
        expireHistory();
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitFence();
        committer.commitEpochs(job, 2);

        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unobservedRollbackIsFoundAfterCompactionAndExpiry(boolean hasEarlierVersions) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long firstSnapshotId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(firstSnapshotId).commit();
        DataFile file = fixture.appendExternalRow(100);
        LongStream.range(0, job.ids.size()).forEach(fixture::appendExternalRow);
        Table table = fixture.loadTable();
        table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .dataSequenceNumber(table.currentSnapshot().sequenceNumber())
                .deleteFile(file)
                .addFile(fixture.writeExternalFile(table, 100))
                .commit();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE / 2).commit();
        if (!hasEarlierVersions) {
            fixture.deleteEarlierVersions();
        }

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
        assertThat(committer.isAncestryUnknown()).isNotEqualTo(hasEarlierVersions);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unobservedDeleteOfTheNewestFilesIsNoRollbackAfterExpiry(boolean hasEarlierVersions) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        Table table = fixture.loadTable();
        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        fixture.appendExternalRow(1);
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .commit();
        if (!hasEarlierVersions) {
            fixture.deleteEarlierVersions();
        }

        assertThat(committer.loadWatermark(job).isRolledBack()).isNotEqualTo(hasEarlierVersions);
        assertThat(committer.isAncestryUnknown()).isNotEqualTo(hasEarlierVersions);
        committer.commitFence();
        assertThat(committer.isAncestryUnknown()).isNotEqualTo(hasEarlierVersions);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deleteIsNoRollbackAfterManyUnobservedCommits(boolean hasEarlierVersions) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();

        commitManyExpiringSnapshots(hasEarlierVersions);

        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackIsFoundAfterManyUnobservedCommits(boolean hasEarlierVersions) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long firstSnapshotId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(firstSnapshotId).commit();
        DataFile file = fixture.appendExternalRow(100);
        LongStream.range(0, job.ids.size()).forEach(fixture::appendExternalRow);
        Table table = fixture.loadTable();
        table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .dataSequenceNumber(table.currentSnapshot().sequenceNumber())
                .deleteFile(file)
                .addFile(fixture.writeExternalFile(table, 100))
                .commit();

        commitManyExpiringSnapshots(hasEarlierVersions);

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
    }

    @Test
    void jobContinuesWithEveryRowOnceUnknownAncestryIsAccepted() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.compactAllFiles();
        appendTwiceAndExpire();
        fixture.deleteEarlierVersions();
        long headId = committer.loadTable().getHeadSnapshotId();
        CommitIntent epoch = job.toBatch(job.prepareEpoch());
        assertThat(committer.buildResult(epoch).toString())
                .contains("ancestry cannot be verified", "table accept-rollback analytics.events " + headId);

        // Otherwise a job with another name could save the same records again.
        assertThat(fixture.warehouse.readPositions(TableFixture.TABLE, Set.of()).join())
                .containsOnlyKeys("parcels");

        assertThat(committer.acceptRollback(headId)).isEmpty();

        assertThat(committer.isAncestryUnknown()).isFalse();
        committer.commitBatch(epoch);
        assertTableHolds(job, -1L, -2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedReadOfAnEarlierVersionFailsTheLoadAndDecidesNothing(boolean isTruncated) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        appendTwiceAndExpire();
        fixture.simulator.addFault(
                (isTruncated ? Fault.truncate() : Fault.error(Target.GET, 403)).forSubstring(".metadata.json"));

        assertThatThrownBy(committer.store().loadTable()::join).hasMessageContaining(".metadata.json");

        fixture.simulator.clearFaults();
        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, lacks epochs 4 to 6", "false, lacks at most epochs 1 to 6"})
    void rollbackToASnapshotWithoutRetainedNeighborsNamesNoEpochAsLostThatMainHas(
            boolean isOwnTarget, String expectedRange) {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        committer.commitFence();
        if (!isOwnTarget) {
            fixture.appendExternalRow(-1);
        }
        long targetId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().createTag("target", targetId).commit();
        committer.commitEpochs(job, 3);
        expireHistory();

        fixture.loadTable().manageSnapshots().setCurrentSnapshot(targetId).commit();

        assertThat(fixture.auditTable()).get().asString().contains(expectedRange);
        committer.commitFence();
        assertThat(fixture.auditTable()).get().asString().contains(expectedRange);
    }

    private void appendTwiceAndExpire() {
        fixture.appendExternalRow(-1);
        fixture.appendExternalRow(-2);
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .commit();
    }

    /** Leaves the ancestry either in more metadata files than one metadata log lists, or only in manifest lists. */
    @Test
    void searchOfEarlierVersionsContinuesAfterAFailedLoad() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        commitManyExpiringSnapshots(true);
        // The search reads about 80 versions, newest first.
        try (var unused =
                fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring("/metadata/00015-"))) {
            assertThatThrownBy(committer::loadTable).hasMessageContaining("was denied");
        }
        fixture.loadTable().newFastAppend().commit();
        long startCount = fixture.simulator.getCounters().get("get_requests");

        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();

        assertThat(fixture.simulator.getCounters().get("get_requests") - startCount)
                .isLessThan(30);
    }

    private void commitManyExpiringSnapshots(boolean hasEarlierVersions) {
        Table table = fixture.loadTable();
        table.updateProperties()
                .set("write.metadata.previous-versions-max", "10")
                .set("write.metadata.delete-after-commit.enabled", Boolean.toString(!hasEarlierVersions))
                .commit();
        for (int index = 0; index < 40; index++) {
            table.newFastAppend().commit();
            table.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE / 2)
                    .cleanupLevel(
                            hasEarlierVersions ? ExpireSnapshots.CleanupLevel.ALL : ExpireSnapshots.CleanupLevel.NONE)
                    .commit();
        }
        if (!hasEarlierVersions) {
            fixture.deleteEarlierVersions();
        }
    }

    /** Lets the committer load the table. A replacement has only what that one has stored. */
    private void observeHead(boolean isCommitterReplaced) {
        committer.loadTable();
        if (isCommitterReplaced) {
            waitForStoredPosition();
            replaceCommitter();
        }
    }

    private void waitForStoredPosition() {
        String location = ((LoadedTable) committer.loadTable()).getLocations().ledger() + "/main-position";
        TableFixture.waitUntil("the position of main is stored", () -> fixture.hasObject(location));
    }

    private void expireHistory() {
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .deleteWith(location -> {})
                .commit();
    }

    private void expireSnapshot(long snapshotId) {
        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(snapshotId)
                .deleteWith(location -> {})
                .commit();
    }

    /** Leaves the metadata as Nessie returns it: only the current snapshot, without its parent's id. */
    private void removeHistory() throws IOException {
        TableOperations operations = ((BaseTable) fixture.loadTable()).operations();
        TableMetadata base = operations.current();
        ObjectNode head = (ObjectNode) JsonUtil.mapper().readTree(SnapshotParser.toJson(base.currentSnapshot()));
        head.put("snapshot-id", 1)
                .put("sequence-number", base.nextSequenceNumber())
                .remove("parent-snapshot-id");
        operations.commit(
                base,
                TableMetadata.buildFrom(base)
                        .setBranchSnapshot(SnapshotParser.fromJson(head.toString()), "main")
                        .removeSnapshots(base.snapshots())
                        .build());
    }
}
