package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.Report;
import io.epochsink.table.api.CompletedEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Iceberg's Java library orders UUIDs as signed numbers, and other readers as unsigned bytes. */
class UuidPartitionTest extends MaintainedTableTest {
    private static final UUID LOW = UUID.fromString("10000000-0000-4000-8000-000000000000");
    private static final UUID HIGH = UUID.fromString("f0000000-0000-4000-8000-000000000000");

    private TestJob job;

    @BeforeEach
    void startPartitionedJob() {
        job = fixture.startJob(
                committer,
                TestJob.createSpec("parcels").toBuilder()
                        .addColumns(Column.newBuilder().setName("tenant").setType("uuid"))
                        .setPartitionBy(0, "tenant")
                        .build());
    }

    @Test
    void epochManifestIsPrunedByNeitherOrder() {
        commitEpoch(LOW, HIGH);

        assertEveryManifestMayContain(LOW, HIGH);
    }

    @Test
    void manifestOfOnePartitionKeepsItsSummary() {
        commitEpoch(HIGH, HIGH);

        assertThat(listManifests().get(0).partitions().get(0).lowerBound())
                .isEqualTo(UUIDUtil.convertToByteBuffer(HIGH));
    }

    @Test
    void mergedManifestIsPrunedByNeitherOrder() {
        commitEpoch(LOW, LOW);
        commitEpoch(HIGH, HIGH);
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.maintenance.enabled", "true")
                .set("epochsink.rewrite.interval-ms", "0")
                .set("epochsink.compaction.enabled", "false")
                .commit();

        TableFixture.repeatUntil(
                "the manifests are merged",
                () -> committer.commitBatch(job.toBatch(job.prepareEmptyEpoch())),
                () -> listManifests().size() == 1);

        assertEveryManifestMayContain(LOW, HIGH);
    }

    @Test
    void manifestThatAnotherClientMergedIsPrunedByNeitherOrderAfterTheNextCommit() {
        commitEpoch(LOW, LOW);
        commitEpoch(HIGH, HIGH);
        fixture.loadTable().rewriteManifests().clusterBy(file -> "all").commit();

        committer.commitFence();

        assertEveryManifestMayContain(LOW, HIGH);
    }

    /** Commits one file for each writer, in the given partitions. */
    private void commitEpoch(UUID... partitions) {
        CompletedEpoch epoch = job.stageEpoch(1, false);
        List<Report> reports = new ArrayList<>();
        for (int writer = 0; writer < partitions.length; writer++) {
            Report.Builder report = epoch.reports().get(writer).toBuilder();
            report.getFilesBuilder(0)
                    .clearColumns()
                    .setPartition(
                            0,
                            PartitionValue.newBuilder()
                                    .setValue(ByteString.copyFrom(UUIDUtil.convert(partitions[writer]))));
            reports.add(report.build());
        }
        committer.commitBatch(job.toBatch(job.prepareEpoch(new CompletedEpoch(
                epoch.job(), epoch.previous(), epoch.checkpoint(), epoch.closedAtUnixMillis(), reports))));
    }

    private void assertEveryManifestMayContain(UUID... values) {
        for (UUID value : values) {
            assertThat(fixture.loadTable()
                            .newScan()
                            .filter(Expressions.equal("tenant", value))
                            .planFiles())
                    .isNotEmpty();
            assertThat(listManifests()).isNotEmpty().allMatch(manifest -> mayContainUnsigned(manifest, value));
        }
    }

    /** As in PyIceberg, absent summaries match every value, and absent bounds match none. */
    private static boolean mayContainUnsigned(ManifestFile manifest, UUID value) {
        if (manifest.partitions() == null) {
            return true;
        }
        ManifestFile.PartitionFieldSummary summary = manifest.partitions().get(0);
        return summary.lowerBound() != null
                && Comparators.unsignedBytes().compare(summary.lowerBound(), UUIDUtil.convertToByteBuffer(value)) <= 0
                && Comparators.unsignedBytes().compare(UUIDUtil.convertToByteBuffer(value), summary.upperBound()) <= 0;
    }

    private List<ManifestFile> listManifests() {
        Table table = fixture.loadTable();
        return table.currentSnapshot().dataManifests(table.io()).stream()
                .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
                .toList();
    }
}
