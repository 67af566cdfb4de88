package io.epochsink.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator whose catalog or storage is not the one that has the job's table. */
class OtherEnvironmentTest extends SimulatedTableTest {
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 1", "true, 1"})
    void otherCatalogFailsEpochs(boolean hasSameName, int savedEpochCount, @TempDir Path directory) throws IOException {
        TestJob job = startJob();
        committer.commitEpochs(job, savedEpochCount);
        CompletedEpoch epoch = job.stageEpoch(1, false);
        try (TableFixture other = new TableFixture(directory)) {
            if (hasSameName) {
                other.startJob(other.openCommitter(), job.getState().getSpec());
            }

            assertThatThrownBy(() -> other.warehouse.writeEpoch(epoch).join())
                    .hasMessageContaining(job.getState().getLayout().getTableUuid());
        }
    }

    @Test
    void lostMountFailsEpochsAndRequests(@TempDir Path directory) throws IOException {
        Path mountPoint = directory.resolve("warehouse");
        Map<String, String> properties =
                Map.of("uri", "jdbc:sqlite:" + directory.resolve("catalog.db"), "warehouse", "file:" + mountPoint);
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(properties);
                ObjectStorage storage = ObjectStorage.create(properties);
                TableStore store = warehouse.openTable(TableFixture.TABLE)) {
            TestCommitter local = new TestCommitter(store);
            TestJob job = TestJob.startJob(warehouse, storage, local, TestJob.createSpec("parcels"));
            local.commitEpoch(job);
            CommitIntent prepared = job.toBatch(job.prepareEpoch());
            CompletedEpoch next = job.stageEpoch(1, false);
            TableView base = local.loadTable();
            Rewrite rewrite = new Rewrite(
                    base.getVersion().uuid(),
                    RewriteTask.getDefaultInstance(),
                    RewriteResult.getDefaultInstance(),
                    Set.of());
            MaintenanceStore maintenance = store.getMaintenanceStore();
            assertThat(maintenance.verifyRewrite(base, rewrite, List.of()).join())
                    .isTrue();

            Files.move(mountPoint, directory.resolve("unmounted"));

            assertAll(
                    () -> assertThatThrownBy(() ->
                                    store.buildRequest(base, List.of(prepared)).join())
                            .hasMessageContaining("mount"),
                    // No output of this rewrite is missing, as if all had been written below the mount point.
                    () -> assertThatThrownBy(() -> maintenance
                                    .verifyRewrite(base, rewrite, List.of())
                                    .join())
                            .hasMessageContaining("mount"),
                    () -> assertThatThrownBy(() -> warehouse.writeEpoch(next).join())
                            .hasMessageContaining("no such object"));
        }
    }

    @Test
    void lostDataMountFailsTheVerificationOfARewrite(@TempDir Path directory) throws IOException {
        Path mountPoint = directory.resolve("data");
        Map<String, String> properties = Map.of(
                "uri", "jdbc:sqlite:" + directory.resolve("catalog.db"), "warehouse", "file:" + directory + "/tables");
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(properties);
                ObjectStorage storage = ObjectStorage.create(properties);
                TableStore store = warehouse.openTable(TableFixture.TABLE)) {
            TestCommitter local = new TestCommitter(store);
            JobSpec spec = TestJob.createSpec("parcels").toBuilder()
                    .putTableProperties("write.data.path", "file:" + mountPoint)
                    .build();
            local.commitEpoch(TestJob.startJob(warehouse, storage, local, spec));
            TableView base = local.loadTable();
            MaintenanceStore maintenance = store.getMaintenanceStore();
            RewriteTask.Builder task = RewriteTask.newBuilder();
            maintenance.readManifests(base).join().forEach(manifest -> task.addInputs(manifest.info()));
            Rewrite rewrite =
                    new Rewrite(base.getVersion().uuid(), task.build(), RewriteResult.getDefaultInstance(), Set.of());
            assertThat(maintenance.verifyRewrite(base, rewrite, List.of()).join())
                    .isTrue();

            Files.move(mountPoint, directory.resolve("unmounted"));

            assertThatThrownBy(maintenance.verifyRewrite(base, rewrite, List.of())::join)
                    .hasMessageContaining("mount");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void lostDataMountFailsEpochs(int savedEpochCount, @TempDir Path directory) throws IOException {
        Path mountPoint = Files.createDirectory(directory.resolve("data"));
        Map<String, String> properties = Map.of(
                "uri", "jdbc:sqlite:" + directory.resolve("catalog.db"), "warehouse", "file:" + directory + "/tables");
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(properties);
                ObjectStorage storage = ObjectStorage.create(properties);
                TableStore store = warehouse.openTable(TableFixture.TABLE)) {
            TestCommitter local = new TestCommitter(store);
            JobSpec spec = TestJob.createSpec("parcels").toBuilder()
                    .putTableProperties("write.data.path", "file:" + mountPoint)
                    .build();
            TestJob job = TestJob.startJob(warehouse, storage, local, spec);
            for (int epoch = 0; epoch < savedEpochCount; epoch++) {
                local.commitEpoch(job);
            }

            Files.move(mountPoint, directory.resolve("unmounted"));
            Executable promisedBehavior =
                    () -> assertThatThrownBy(() -> local.commitEpoch(job)).hasMessageContaining("check the mount");

            if (savedEpochCount == 0) {
                KnownIssue.expectFailure("On `file:`, a separate mount for data files", promisedBehavior);
            } else {
                assertAll(promisedBehavior);
                String tableUuid = job.getState().getLayout().getTableUuid();
                assertThatThrownBy(warehouse.probeTable(TableFixture.TABLE, tableUuid)::join)
                        .hasMessageContaining("check the mount");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"analytics.control", "other.control", ""})
    void otherStoreLeavesNoUnreadableTableInAJdbcCatalog(String earlierTable, @TempDir Path directory)
            throws IOException {
        Map<String, String> properties = new HashMap<>(fixture.properties);
        properties.put("type", "jdbc");
        properties.put("uri", "jdbc:sqlite:" + directory.resolve("catalog.db"));
        properties.put("warehouse", "s3://warehouse/jdbc");
        JobSpec spec = TestJob.createSpec("parcels");
        try (TableFixture other = new TableFixture(Files.createDirectory(directory.resolve("other")));
                IcebergWarehouse warehouse = IcebergWarehouse.open(properties)) {
            if (!earlierTable.isEmpty()) {
                warehouse
                        .createOrValidateTable(
                                spec.toBuilder().setTable(earlierTable).build())
                        .join();
            }
            Map<String, String> otherProperties = new HashMap<>(properties);
            otherProperties.put("s3.endpoint", requireNonNull(other.properties.get("s3.endpoint")));
            try (IcebergWarehouse otherWarehouse = IcebergWarehouse.open(otherProperties)) {
                var unusedRefusal = catchThrowable(otherWarehouse.createOrValidateTable(spec)::join);
            }

            Executable promisedBehavior = () ->
                    assertThatCode(warehouse.createOrValidateTable(spec)::join).doesNotThrowAnyException();
            if (earlierTable.isEmpty()) {
                KnownIssue.expectFailure("A coordinator has another store's `s3.endpoint`", promisedBehavior);
            } else {
                assertAll(promisedBehavior);
            }
        }
    }

    @Test
    void otherStoreFailsFirstRequestAndProbe(@TempDir Path directory) throws IOException {
        fixture.warehouse.createOrValidateTable(TestJob.createSpec("parcels")).join();
        try (TableFixture other = new TableFixture(directory)) {
            Map<String, String> properties = new HashMap<>(fixture.properties);
            properties.put("s3.endpoint", requireNonNull(other.properties.get("s3.endpoint")));
            try (IcebergWarehouse warehouse = IcebergWarehouse.open(properties);
                    TableStore store = warehouse.openTable(TableFixture.TABLE)) {
                assertThatThrownBy(() -> new TestCommitter(store).commitFence())
                        .hasMessageContaining("check the storage endpoint");
                assertThatThrownBy(warehouse.probeTable(TableFixture.TABLE, "")::join)
                        .hasMessageContaining("check the storage endpoint");
            }
            other.warehouse.probeTable(TableFixture.TABLE, "").join();
        }
        assertThat(fixture.loadTable().currentSnapshot()).isNull();
        fixture.warehouse.probeTable(TableFixture.TABLE, "").join();
    }

    @Test
    void tableWithAnotherUuidAndTheSameSnapshotsIsAcceptedAlsoAfterTheirExpiry() {
        committer.commitEpoch(startJob());
        TableMetadata original =
                ((HasTableOperations) fixture.loadTable()).operations().current();
        String location = original.location() + "/metadata/99999-migrated.metadata.json";
        String json = TableMetadataParser.toJson(original)
                .replaceFirst(original.uuid(), UUID.randomUUID().toString());
        fixture.storage.putObject(location, json.getBytes(StandardCharsets.UTF_8));
        Table second = fixture.externalCatalog.registerTable(TableIdentifier.parse("analytics.second"), location);
        JobSpec spec = TestJob.createSpec("other").toBuilder()
                .setTable("analytics.second")
                .build();
        assertThat(second.uuid().toString()).isNotEqualTo(original.uuid());
        fixture.warehouse.createOrValidateTable(spec).join();

        second.newFastAppend().commit();
        try (TableStore store = fixture.warehouse.openTable("analytics.second")) {
            TableView beforeExpiry = store.loadTable().join();
            second.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE / 2)
                    .deleteWith(file -> {})
                    .commit();
            assertThatThrownBy(fixture.warehouse.createOrValidateTable(spec)::join)
                    .hasMessageContaining("epochsink.former-uuid");
            second.updateProperties()
                    .set("epochsink.former-uuid", original.uuid())
                    .commit();
            fixture.warehouse.createOrValidateTable(spec).join();

            second.updateProperties().remove("epochsink.former-uuid").commit();
            store.readJobRecords(beforeExpiry, true).join();
            fixture.warehouse.createOrValidateTable(spec).join();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void tableWithTheWatermarksOfAnotherIsRefused(int externalCommitCount) {
        committer.commitEpoch(startJob());
        Table original = fixture.loadTable();
        Table second = fixture.externalCatalog.createTable(
                TableIdentifier.parse("analytics.second"), original.schema(), original.spec(), original.properties());
        for (int index = 0; index < externalCommitCount; index++) {
            second.newFastAppend().commit();
        }
        JobSpec spec = TestJob.createSpec("other").toBuilder()
                .setTable("analytics.second")
                .build();

        assertThatThrownBy(fixture.warehouse.createOrValidateTable(spec)::join)
                .hasMessageContaining("copied from table " + original.uuid())
                .hasMessageContaining("epochsink.watermark.parcels");

        second.updateProperties()
                .remove("epochsink.watermark.parcels")
                .remove("epochsink.lineage")
                .commit();
        fixture.warehouse.createOrValidateTable(spec).join();
    }
}
