package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;

class CommitTest extends SimulatedTableTest {
    @Test
    void publishesEpochWithSummaryAndWatermark() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);

        Table table = fixture.loadTable();
        assertThat(table.currentSnapshot().summary())
                .containsEntry("epochsink.epoch.parcels", "2")
                .containsEntry("epochsink.source-time.parcels", "1970-01-01T00:00:02Z")
                .containsEntry("added-records", "6")
                .containsEntry("total-records", "12")
                .containsEntry(
                        "total-files-size",
                        ""
                                + fixture.listLiveFiles().stream()
                                        .mapToLong(DataFile::fileSizeInBytes)
                                        .sum());
        JsonNode watermark = JsonUtil.mapper().readTree(table.properties().get("epochsink.watermark.parcels"));
        assertThat(watermark.get("version").asInt()).isEqualTo(1);
        assertThat(watermark.get("epoch").asLong()).isEqualTo(2);
        assertThat(watermark.get("source_time").asText()).isEqualTo("1970-01-01T00:00:02Z");
        assertThat(watermark.get("ledger").asText()).doesNotStartWith(table.location());
        assertThat(table.properties()).containsEntry("commit.retry.num-retries", "20");
        assertTableHolds(job);
    }

    @Test
    void addsMissingRetryPropertiesAndKeepsExistingOnes() throws IOException {
        TestJob job = startJob();
        fixture.loadTable()
                .updateProperties()
                .remove("commit.retry.num-retries")
                .set("commit.retry.max-wait-ms", "7")
                .commit();

        committer.commitEpochs(job, 1);

        assertThat(fixture.loadTable().properties())
                .containsEntry("commit.retry.num-retries", "20")
                .containsEntry("commit.retry.max-wait-ms", "7");
    }

    @Test
    void writesStatisticsAndPartitionsThatPruneScans() throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);

        Table table = fixture.loadTable();
        try (CloseableIterable<FileScanTask> odd =
                        table.newScan().filter(Expressions.equal("parity", 1)).planFiles();
                CloseableIterable<FileScanTask> first = table.newScan()
                        .filter(Expressions.equal("id", job.ids.get(0)))
                        .planFiles()) {
            assertThat(odd).hasSize(3);
            assertThat(first).hasSize(1);
        }
    }

    @Test
    void givesIncrementalReadersExactlyTheNewRows() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long first = committer.loadTable().getHeadSnapshotId();
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch(), job.prepareEpoch()));

        assertThat(TableFixture.readColumn(
                        IcebergGenerics.read(fixture.loadTable()).appendsAfter(first), "id"))
                .containsExactlyInAnyOrderElementsOf(job.ids.subList(6, 12));
    }

    @Test
    void commitsChainsOfSeveralJobsInOneCall() {
        TestJob parcels = startJob();
        TestJob vehicles = fixture.startJob(committer, TestJob.createSpec("vehicles"));
        int callCount = fixture.simulator.getHistory(0).size();

        committer.commitBatch(new CommitIntent.Epochs(List.of(
                parcels.toJobEpochs(parcels.prepareEpoch(), parcels.prepareEpoch()),
                vehicles.toJobEpochs(vehicles.prepareEpoch()))));

        assertThat(fixture.simulator.getHistory(0)).hasSize(callCount + 1);
        Table table = fixture.loadTable();
        assertThat(table.currentSnapshot().summary())
                .containsEntry("epochsink.epoch.parcels", "2")
                .doesNotContainKey("epochsink.epoch.vehicles");
        assertThat(table.snapshot(table.currentSnapshot().parentId()).summary())
                .containsEntry("epochsink.epoch.parcels", "1")
                .containsEntry("epochsink.epoch.vehicles", "1");
        assertTableHolds(parcels, vehicles.ids.toArray(Long[]::new));
    }

    @Test
    void appliesOneOfManyConcurrentCallsOnOneBase() {
        TestJob job = startJob();
        CommitIntent batch = job.toBatch(job.prepareEpoch());
        List<CommitRequest> requests = List.of(committer.buildRequest(batch), committer.buildRequest(batch));

        List<CompletableFuture<CallOutcome>> calls = IntStream.range(0, 8)
                .mapToObj(index -> committer.store().sendRequest(requests.get(index % 2)))
                .toList();

        assertThat(calls.stream().map(CompletableFuture::join)).containsOnlyOnce(new CallOutcome.Acknowledged());
        assertTableHolds(job);
    }

    @Test
    void keepsExternalAppendsAndSchemaAndSpecChanges() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        fixture.appendExternalRow(1);
        fixture.loadTable()
                .updateSchema()
                .addColumn("note", Types.StringType.get())
                .commit();

        CommitRequest request = committer.buildRequest(job.toBatch(job.prepareEpoch()));
        PreparedEpoch inOldLayout = job.prepareEpoch();
        fixture.loadTable().updateSpec().removeField("parity").commit();
        fixture.loadTable().updateProperties().set("owner", "billing").commit();
        assertThat(committer.sendRequest(request)).isEqualTo(new CallOutcome.Acknowledged());
        committer.commitBatch(job.toBatch(inOldLayout));
        job.updateLayout(committer.loadTable());
        committer.commitEpoch(job);

        Table table = fixture.loadTable();
        assertThat(job.getState().getLayout().getSchemaJson()).contains("note");
        assertThat(table.schema().findField("note")).isNotNull();
        assertThat(table.spec().isUnpartitioned()).isTrue();
        assertThat(table.properties()).containsEntry("owner", "billing");
        assertTableHolds(job, 1L);
    }

    @Test
    void keepsTheRetentionSettingsOfMain() {
        TestJob job = startJob();
        fixture.loadTable().manageSnapshots().setMinSnapshotsToKeep("main", 7).commit();

        committer.commitEpoch(job);

        assertThat(fixture.loadTable().refs().get("main").minSnapshotsToKeep()).isEqualTo(7);
    }

    @Test
    void commitsAfterSnapshotFromClockThatIsAhead() {
        TestJob job = startJob();
        var operations = ((HasTableOperations) fixture.loadTable()).operations();
        TableMetadata base = operations.current();
        long aheadMillis = System.currentTimeMillis() + 45_000;
        Snapshot ahead = SnapshotParser.fromJson("""
                {"snapshot-id": 7, "parent-snapshot-id": %d, "sequence-number": %d, "timestamp-ms": %d,
                 "summary": {"operation": "append"}, "manifest-list": "%s"}""".formatted(
                        base.currentSnapshot().snapshotId(),
                        base.nextSequenceNumber(),
                        aheadMillis,
                        base.currentSnapshot().manifestListLocation()));
        operations.commit(
                base,
                TableMetadata.buildFrom(base).setBranchSnapshot(ahead, "main").build());

        committer.commitEpoch(job);

        assertThat(fixture.loadTable().currentSnapshot().timestampMillis()).isGreaterThan(aheadMillis);
        assertTableHolds(job);
    }

    @Test
    void refusesEpochThatDoesNotFollowTheWatermark() {
        TestJob job = startJob();
        PreparedEpoch first = job.prepareEpoch();
        job.rewindTo(Checkpoint.getDefaultInstance());
        job.prepareEpoch();
        PreparedEpoch secondOfOtherChain = job.prepareEpoch();
        committer.commitBatch(job.toBatch(first));

        assertThat(committer.buildResult(job.toBatch(first))).isInstanceOf(BuildResult.Uncommittable.class);
        assertThat(committer.buildResult(job.toBatch(secondOfOtherChain)))
                .isInstanceOf(BuildResult.Uncommittable.class);
    }

    @Test
    void stopsOnlyTheJobWhoseWatermarkIsUnreadable() {
        TestJob job = startJob();
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.watermark.other", "{\"version\": 2, \"epoch\": 9}")
                .commit();

        committer.commitBatch(new CommitIntent.Fence(Map.of("other", "uuid")));
        committer.commitEpoch(job);

        assertThatThrownBy(() -> committer.loadTable().findWatermark("other"))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining("epochsink.watermark.other: its version is '2'");
    }

    @Test
    void refusesTableAfterUpgradeToFormatVersion3() {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        fixture.loadTable().updateProperties().set("format-version", "3").commit();

        assertThat(committer.buildResult(job.toBatch(epoch)))
                .isInstanceOfSatisfying(
                        BuildResult.Uncommittable.class,
                        result -> assertThat(result.reason()).contains("format-version is 3"));
    }

    @Test
    void recoversPositionThroughSkipReferences() {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        Checkpoint ancestor = job.getCheckpoint();
        Checkpoint abandoned = job.prepareEpoch().getCheckpoint();
        job.rewindTo(ancestor);
        for (int request = 0; request < 3; request++) {
            committer.commitBatch(job.toBatch(
                    Stream.generate(job::prepareEmptyEpoch).limit(50).toArray(PreparedEpoch[]::new)));
        }
        Watermark watermark = committer.loadWatermark(job);

        assertThat(committer.store().readPosition(watermark, ancestor).join().checkpoint())
                .isEqualTo(job.getCheckpoint());
        assertThatThrownBy(() ->
                        committer.store().readPosition(watermark, abandoned).join())
                .hasCauseInstanceOf(InvalidJobException.class)
                .hasMessageContaining("does not descend from the saved epoch 4");
        assertTableHolds(job);
    }

    @Test
    void replacingMainByABranchThatForkedEarlierIsARollback() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().createBranch("work").commit();
        committer.commitEpoch(job);
        fixture.loadTable().newAppend().toBranch("work").commit();
        committer.commitFence();

        fixture.loadTable().manageSnapshots().replaceBranch("main", "work").commit();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(1);
    }

    @Test
    void keepsExternalManifestWithoutPartitionSummariesReadable() {
        TestJob job = startJob();
        fixture.appendExternalRow(1);
        // The summaries are optional in a manifest list, and Iceberg's Java writer cannot omit them.
        Snapshot external = fixture.loadTable().currentSnapshot();
        ManifestInfo manifest = ManifestLists.parseList(
                        external.manifestListLocation(), fixture.storage.getObject(external.manifestListLocation()))
                .get(0);
        fixture.storage.putObject(
                external.manifestListLocation(),
                new ManifestLists(fixture.storage)
                        .encodeList(
                                external,
                                List.of(manifest.toBuilder()
                                        .clearPartitions()
                                        .setLacksPartitions(true)
                                        .build())));

        committer.commitEpoch(job);

        assertThat(TableFixture.readColumn(
                        IcebergGenerics.read(fixture.loadTable()).where(Expressions.equal("parity", 1)), "id"))
                .contains(1L);
    }
}
