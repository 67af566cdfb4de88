package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.common.DynConstructors;
import org.apache.iceberg.common.DynMethods;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryTest extends MaintainedTableTest {
    private static final int GUARD_SNAPSHOT_COUNT = 1;

    @Test
    void retainsConstantCountWithSparseHistoryAtNoExtraCall() {
        TestJob job = startJobWithExpiry(
                "epochsink.expiry.max-snapshots", "35", "epochsink.expiry.history-interval-ms", "1000000000000");
        long first = committer.loadTable().getHeadSnapshotId();
        int callCount = fixture.simulator.getHistory(0).size();

        committer.commitEpochs(job, 50);

        assertThat(fixture.simulator.getHistory(0)).hasSize(callCount + 50);
        // The limit applies to the base of a request, which adds one.
        assertThat(listSnapshotIds()).hasSize(36 + GUARD_SNAPSHOT_COUNT).contains(first);
        assertTableHolds(job);
    }

    /** Every job is in every snapshot, and has a name that compresses badly. */
    @ParameterizedTest
    @CsvSource({"4, 400000, 300", "16, 500000, 150", "60, 600000, 150", "600, 900000, 30"})
    void metadataOfASharedTableStaysSmall(int jobCount, int maxBytes, int minSnapshotCount) {
        TestJob first = startJob("epochsink.maintenance.enabled", "true");
        Checkpoint template = first.prepareEmptyEpoch().getCheckpoint();
        Map<String, String> uuidsByJob = new TreeMap<>();
        while (uuidsByJob.size() < jobCount - 1) {
            String uuid = UUID.randomUUID().toString();
            uuidsByJob.put("parcel-scans-" + uuid.substring(0, 8), uuid);
        }
        committer.commitBatch(new CommitIntent.Fence(uuidsByJob));
        long epochCount = minSnapshotCount + 60L;
        List<PreparedEpoch> epochs = LongStream.rangeClosed(1, epochCount)
                .mapToObj(epoch -> PreparedEpoch.newBuilder()
                        .setCheckpoint(template.toBuilder().setEpoch(epoch))
                        .setPreviousDigest(epoch == 1 ? ByteString.EMPTY : template.getDigest())
                        .build())
                .toList();

        for (List<PreparedEpoch> chain : Lists.partition(epochs, 16)) {
            committer.commitBatch(new CommitIntent.Epochs(uuidsByJob.entrySet().stream()
                    .map(job -> new CommitIntent.JobEpochs(job.getKey(), job.getValue(), chain))
                    .toList()));
        }

        TableMetadata metadata = ((LoadedTable) committer.loadTable()).getMetadata();
        assertThat(TableMetadataParser.toJson(metadata).length()).isLessThan(maxBytes);
        assertThat(metadata.snapshots().size()).isGreaterThan(minSnapshotCount);
        assertThat(uuidsByJob.keySet()).allSatisfy(job -> {
            assertThat(Summaries.findEpoch(metadata.currentSnapshot(), job)).hasValue(epochCount);
            assertThat(metadata.currentSnapshot().summary().containsKey("epochsink.epoch." + job))
                    .isEqualTo(jobCount <= 100);
            assertThat(metadata.currentSnapshot().summary().containsKey("epochsink.source-time." + job))
                    .isEqualTo(jobCount <= 16);
        });
    }

    @Test
    void retainsTagsBranchesAndExternalSnapshots() {
        TestJob job = startJobWithExpiry();
        committer.commitEpoch(job);
        long tagged = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().createTag("audit", tagged).commit();
        committer.commitEpoch(job);
        long branchParent = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        long branchHead = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable()
                .manageSnapshots()
                .createBranch("work", branchHead)
                .setMinSnapshotsToKeep("work", 2)
                .commit();
        fixture.appendExternalRow(1);
        long external = committer.loadTable().getHeadSnapshotId();

        committer.commitEpochs(job, 8);

        assertThat(listSnapshotIds())
                .contains(tagged, branchParent, branchHead, external)
                .hasSize(4 + 3 + GUARD_SNAPSHOT_COUNT);
        assertThat(fixture.readIds(tagged)).containsExactlyInAnyOrderElementsOf(job.ids.subList(0, 6));
    }

    @ParameterizedTest
    @CsvSource({
        "history.expire.min-snapshots-to-keep, 5, 6",
        "history.expire.max-snapshot-age-ms, 3600000, 9",
        "gc.enabled, false, 9",
        "epochsink.expiry.enabled, false, 9",
        "epochsink.expiry.enabled, TRUE, 3",
        "epochsink.expiry.max-snapshots, many, 9"
    })
    void respectsTableProperty(String key, String value, int expectedCount) {
        TestJob job = startJobWithExpiry();
        fixture.loadTable().updateProperties().set(key, value).commit();

        committer.commitEpochs(job, 8);

        assertThat(listSnapshotIds()).hasSize(expectedCount);
    }

    @Test
    void idleJobResumesAfterAllItsSnapshotsExpired() {
        TestJob job = startJobWithExpiry();
        committer.commitEpochs(job, 2);
        TestJob other = fixture.startJob(committer, TestJob.createSpec("other"));
        committer.commitEpochs(other, 6);
        replaceCommitter();

        assertThat(fixture.loadTable().snapshots())
                .noneMatch(snapshot -> snapshot.summary().containsKey("epochsink.epoch.parcels"));
        committer.commitEpoch(job);
        assertTableHolds(job, other.ids.toArray(Long[]::new));
    }

    @Test
    void externalExpiryOfIceberg19KeepsLiveFilesOfSnapshotsBeforeAGap() {
        TestJob job = startJobWithExpiry();
        fixture.appendExternalRow(1);
        committer.commitEpochs(job, 8);
        fixture.loadTable().rewriteManifests().clusterBy(file -> "all").commit();

        expireSnapshotsAsIceberg19();

        assertTableHolds(job, 1L);
    }

    @Test
    void snapshotsWithErasedRowsExpireAfterTheDeletingSnapshot() {
        TestJob job = startJobWithExpiry(
                "epochsink.expiry.max-snapshots", "150", "epochsink.expiry.history-interval-ms", "3600000");
        committer.commitEpochs(job, 2);
        long erasedId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        long deletingId = committer.loadTable().getHeadSnapshotId();
        committer.commitFence();
        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(deletingId)
                .cleanExpiredFiles(false)
                .commit();
        replaceCommitter();
        committer.commitFence();
        assertThat(listSnapshotIds()).contains(erasedId).doesNotContain(deletingId);

        fixture.loadTable()
                .updateProperties()
                .set("epochsink.expiry.history-interval-ms", "1")
                .set("epochsink.expiry.history-retention-ms", "1")
                .commit();

        TableFixture.repeatUntil(
                "the snapshot with the rows has expired",
                committer::commitFence,
                () -> !listSnapshotIds().contains(erasedId));
        assertThat(fixture.loadTable().currentSnapshot().sequenceNumber()).isLessThan(150);
    }

    @Test
    void guardTagRetainsOnlyItsOwnSnapshot() {
        TestJob job = startJobWithExpiry();
        fixture.appendExternalRow(1);

        committer.commitEpochs(job, 12);

        assertThat(fixture.loadTable().refs()).containsOnlyKeys("main", "epochsink-history-guard");
        assertThat(listSnapshotIds()).hasSize(1 + 3 + GUARD_SNAPSHOT_COUNT);
    }

    @Test
    void catalogThatRefusesTheTagGetsNoGap() {
        TestJob job = startJobWithRefusedTag(8);
        fixture.loadTable().rewriteManifests().clusterBy(file -> "all").commit();

        expireSnapshotsAsIceberg19();

        assertTableHolds(job, 1L);
    }

    @Test
    void catalogThatKeepsRefusingTheTagGetsBoundedHistoryOnceOtherClientsSnapshotsAreExpired() {
        TestJob job = startJobWithRefusedTag(24);
        Snapshot oldest = SnapshotUtil.oldestAncestor(fixture.loadTable());
        assertThat(Summaries.isOwnSnapshot(oldest)).isFalse();
        int snapshotCount = listSnapshotIds().size();
        assertThat(snapshotCount).isEqualTo(25);
        KnownIssue.expectFailure(
                "The catalog refuses the tag", () -> assertThat(snapshotCount).isLessThanOrEqualTo(1 + 3));

        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(oldest.snapshotId())
                .commit();
        committer.settleEpoch(job, job.prepareEpoch());

        assertThat(listSnapshotIds()).hasSize(3);
        assertTableHolds(job, 1L);
    }

    @ParameterizedTest
    @CsvSource({"remove-snapshots, 400", "remove-snapshots, 403", "epochsink-history-guard, 406"})
    void catalogThatRefusesAnOptionalUpdateStillGetsEpochs(String update, int status) {
        TestJob job = startJobWithExpiry();
        fixture.appendExternalRow(1);
        fixture.simulator.addFault(Fault.error(Target.COMMIT, status).forSubstring(update));

        for (int index = 0; index < 6; index++) {
            committer.settleEpoch(job, job.prepareEpoch());
        }

        assertTableHolds(job, 1L);
    }

    @Test
    void incrementalScanAndTimeTravelFailAcrossAGap() {
        TestJob job = startJobWithExpiry();
        fixture.appendExternalRow(1);
        Snapshot beforeGap = fixture.loadTable().currentSnapshot();
        committer.commitEpoch(job);
        long gapMillis = fixture.loadTable().currentSnapshot().timestampMillis();
        committer.commitEpochs(job, 8);
        Table table = fixture.loadTable();

        assertThatThrownBy(() -> table.newIncrementalAppendScan()
                        .fromSnapshotExclusive(beforeGap.snapshotId())
                        .planFiles())
                .hasMessageContaining("is not a parent ancestor");
        assertThatThrownBy(() -> table.newScan().asOfTime(gapMillis)).hasMessageContaining("Cannot find a snapshot");
    }

    @Test
    void correctionThatOutlastsTheConsecutiveSnapshotsFailsAndChangesNothing() {
        TestJob job = startJobWithExpiry();
        OverwriteFiles correction = startCorrection();
        committer.commitEpochs(job, 8);

        assertThatThrownBy(correction::commit)
                .isInstanceOf(ValidationException.class)
                .hasMessageContaining("Cannot determine history");
        assertTableHolds(job, 1L);
    }

    @Test
    void correctionOfAnyDurationLandsIfTheTableRetainsSnapshotsByAge() {
        TestJob job = startJobWithExpiry("history.expire.max-snapshot-age-ms", "3600000");
        OverwriteFiles correction = startCorrection();
        committer.commitEpochs(job, 8);

        correction.commit();

        committer.commitEpoch(job);
        assertTableHolds(job, 3L);
    }

    @Test
    void tableWithoutAGapGetsNoTag() {
        committer.commitEpochs(startJobWithExpiry(), 8);

        assertThat(fixture.loadTable().refs()).containsOnlyKeys("main");
    }

    @Test
    void longHistoryIsExpiredOverSeveralRequests() {
        TestJob job = startJobWithExpiry();
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.expiry.enabled", "false")
                .commit();
        for (int request = 0; request < 5; request++) {
            committer.commitBatch(job.toBatch(
                    Stream.generate(job::prepareEmptyEpoch).limit(60).toArray(PreparedEpoch[]::new)));
        }
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.expiry.enabled")
                .commit();

        committer.commitEpoch(job);
        assertThat(listSnapshotIds()).hasSize(302 - 256);
        committer.commitEpoch(job);
        assertThat(listSnapshotIds()).hasSize(3);
    }

    /** Replaces row 1 by row 3, with the validations of Spark's copy-on-write {@code UPDATE}. */
    private OverwriteFiles startCorrection() {
        DataFile original = fixture.appendExternalRow(1);
        Table table = fixture.loadTable();
        return table.newOverwrite()
                .deleteFile(original)
                .addFile(fixture.writeExternalFile(table, 3))
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .conflictDetectionFilter(Expressions.lessThan("id", 10))
                .validateNoConflictingData()
                .validateNoConflictingDeletes();
    }

    /** Commits an external row and then {@code epochCount} epochs, while the catalog refuses the guard tag. */
    private TestJob startJobWithRefusedTag(int epochCount) {
        TestJob job = startJobWithExpiry();
        fixture.appendExternalRow(1);
        var refusal =
                fixture.simulator.addFault(Fault.error(Target.COMMIT, 400).forSubstring("epochsink-history-guard"));
        for (int index = 0; index < epochCount; index++) {
            committer.settleEpoch(job, job.prepareEpoch());
        }
        refusal.close();
        assertThat(fixture.loadTable().refs()).containsOnlyKeys("main");
        return job;
    }

    /** Up to 1.9, {@code expireSnapshots()} chooses its cleanup by the number of references alone. */
    private void expireSnapshotsAsIceberg19() {
        Table table = fixture.loadTable();
        TableOperations operations = ((HasTableOperations) table).operations();
        TableMetadata before = operations.current();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
        TableMetadata after = operations.refresh();
        String strategy = after.refs().size() == 1 ? "IncrementalFileCleanup" : "ReachableFileCleanup";
        ExecutorService executor = MoreExecutors.newDirectExecutorService();
        Consumer<String> deleteFile = table.io()::deleteFile;
        Object cleanup = DynConstructors.builder()
                .hiddenImpl(
                        "org.apache.iceberg." + strategy,
                        FileIO.class,
                        ExecutorService.class,
                        ExecutorService.class,
                        Consumer.class)
                .build()
                .newInstance(table.io(), executor, executor, deleteFile);
        DynMethods.builder("cleanFiles")
                .hiddenImpl(
                        cleanup.getClass(),
                        TableMetadata.class,
                        TableMetadata.class,
                        ExpireSnapshots.CleanupLevel.class)
                .build(cleanup)
                .invoke(before, after, ExpireSnapshots.CleanupLevel.ALL);
    }

    private TestJob startJobWithExpiry(String... overrides) {
        Stream<String> defaults = Stream.of(
                "epochsink.maintenance.enabled", "true",
                "epochsink.compaction.enabled", "false",
                "epochsink.manifest-merge.enabled", "false",
                "epochsink.expiry.max-snapshots", "2");
        Stream<String> rest =
                overrides.length == 0 ? Stream.of("epochsink.expiry.history-retention-ms", "0") : Stream.of(overrides);
        return startJob(Stream.concat(defaults, rest).toArray(String[]::new));
    }

    private List<Long> listSnapshotIds() {
        return Lists.newArrayList(Iterables.transform(fixture.loadTable().snapshots(), Snapshot::snapshotId));
    }
}
