package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.metadata.RegisteredJobs;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/** The source time of a table that lacks saved epochs of a job. */
class LostEpochsTest extends SequencedTableTest {
    @Test
    void jobWithoutAWatermarkHoldsTheSourceTimeAlsoAfterItsDeletion() {
        saveEpochs(1);
        waitForSourceTime();
        JobState.Builder lost = node.getState().getJobsOrThrow(job.getName()).toBuilder()
                .setUuid(UUID.randomUUID().toString())
                .setFailure("The table lacks saved epochs");
        lost.getSpecBuilder().setName("lost");
        node.close();
        node = new TestNode(
                fixture,
                node.getState().toBuilder().putJobs("lost", lost.build()).build());

        saveEpochs(1);
        assertThat(fixture.loadTable().currentSnapshot().summary())
                .doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);

        node.close();
        node = new TestNode(
                fixture, node.getState().toBuilder().removeJobs("lost").build());
        saveEpochs(1);
        assertThat(fixture.loadTable().currentSnapshot().summary())
                .doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);
    }

    @Test
    void failedJobHoldsTheSourceTimeWhileNoOtherJobCommits() {
        saveEpochs(1);
        JobState.Builder lost = node.getState().getJobsOrThrow(job.getName()).toBuilder()
                .setUuid(UUID.randomUUID().toString())
                .setFailure("The table lacks saved epochs");
        lost.getSpecBuilder().setName("lost");
        node.close();
        node = new TestNode(
                fixture,
                node.getState().toBuilder().putJobs("lost", lost.build()).build());

        TableFixture.waitUntil(
                "the job has a watermark",
                () -> fixture.loadTable().properties().containsKey("epochsink.watermark.lost"));

        assertThat(fixture.loadTable().properties()).doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);
    }

    @Test
    void nodeWithoutAQuorumDoesNotRestoreARemovedWatermark() {
        saveEpochs(1);
        committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("other")));
        JobState failed = node.getState().getJobsOrThrow(job.getName()).toBuilder()
                .setFailure("A record is invalid")
                .build();
        node.close();
        node = new TestNode(
                fixture,
                node.getState().toBuilder().putJobs(job.getName(), failed).build());
        node.disconnectLog();
        String property = "epochsink.watermark." + job.getName();

        fixture.loadTable().updateProperties().remove(property).commit();

        TableFixture.waitUntil(
                "the node has acted on the removal",
                () -> node.getFailedAppendCount() >= 3
                        || fixture.loadTable().properties().containsKey(property));
        assertThat(fixture.loadTable().properties()).doesNotContainKey(property);
    }

    @Test
    void nodeWithoutAQuorumDoesNotRegisterAJobThatItsSuccessorHasAdoptedAndRemoved() {
        saveEpochs(1);
        String uuid = UUID.randomUUID().toString();
        JobState submitted = JobState.newBuilder()
                .setSpec(TestJob.createSpec("late"))
                .setUuid(uuid)
                .setOwner(node.getState().getJobsOrThrow(job.getName()).getOwner())
                .build();
        node.close();
        try (var refusal =
                fixture.simulator.addFault(Fault.error(Target.COMMIT, 503).forSubstring(uuid))) {
            node = new TestNode(
                    fixture,
                    node.getState().toBuilder().putJobs("late", submitted).build());
            TableFixture.waitUntil("the registration is sent", () -> refusal.getTriggerCount() > 0);
            node.disconnectLog();

            // The registration by the successor and the removal of that watermark leave these two changes.
            fixture.loadTable()
                    .updateProperties()
                    .set(
                            RegisteredJobs.PROPERTY,
                            RegisteredJobs.findNextValue(getMetadata(fixture.loadTable()), List.of(uuid))
                                    .orElseThrow())
                    .commit();
            fixture.appendExternalRow(-1);
        }

        String property = "epochsink.watermark.late";
        TableFixture.waitUntil(
                "the node has acted on the removal",
                () -> node.getFailedAppendCount() >= 3
                        || fixture.loadTable().properties().containsKey(property));
        assertThat(fixture.loadTable().properties()).doesNotContainKey(property);
    }

    @Test
    void jobOfADroppedTableDoesNotHoldTheSourceTime() {
        saveEpochs(1);
        JobState.Builder lost = node.getState().getJobsOrThrow(job.getName()).toBuilder()
                .setUuid(UUID.randomUUID().toString())
                .setFailure("The table was dropped");
        lost.getSpecBuilder().setName("lost");
        lost.getLayoutBuilder().setTableUuid(UUID.randomUUID().toString());
        node.close();
        node = new TestNode(
                fixture,
                node.getState().toBuilder().putJobs("lost", lost.build()).build());

        saveEpochs(1);

        assertThat(fixture.loadTable().properties()).doesNotContainKey("epochsink.watermark.lost");
        waitForSourceTime();
    }

    @Test
    void jobThatBothTheCatalogAndTheClusterHaveLostHoldsTheSourceTime() {
        saveEpochs(1);
        restartNode(this::saveAndLoseJob);

        saveEpochs(1);

        Map<String, String> summary = fixture.loadTable().currentSnapshot().summary();
        assertThat(summary).doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);
    }

    @Test
    void lostJobHoldsTheSourceTimeIfItsLedgerIsUnreadable() {
        saveEpochs(1);
        restartNode(() -> fixture.simulator.addFault(Fault.error(Target.GET, 403)
                .forSubstring(saveAndLoseJob().getState().getUuid())));

        saveEpochs(1);

        Map<String, String> summary = fixture.loadTable().currentSnapshot().summary();
        assertThat(summary).doesNotContainKey(TableVersion.SOURCE_TIME_PROPERTY);
    }

    @Test
    void resubmittedJobWhoseWatermarkWasRemovedIsNotRegisteredAgain() {
        saveEpochs(1);
        restartNode(() -> {
            saveAndLoseJob();
            committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("lost")));
            fixture.loadTable()
                    .updateProperties()
                    .remove("epochsink.watermark.lost")
                    .commit();
        });

        saveEpochs(1);

        assertThat(fixture.loadTable().properties()).doesNotContainKey("epochsink.watermark.lost");
    }

    /** Saves an epoch of the job "lost", and restores the catalog to before its submission. */
    private TestJob saveAndLoseJob() {
        String backup = getMetadata(fixture.loadTable()).metadataFileLocation();
        TestJob lost = fixture.startJob(committer, TestJob.createSpec("lost"));
        committer.commitEpoch(lost);
        restoreTable(backup);
        return lost;
    }

    @Test
    void jobWhoseWatermarkWasRemovedIsNotRegisteredAgain() {
        restartNode(() -> {
            committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("removed")));
            fixture.loadTable()
                    .updateProperties()
                    .remove("epochsink.watermark.removed")
                    .commit();
        });

        saveEpochs(1);

        assertThat(fixture.loadTable().properties()).doesNotContainKey("epochsink.watermark.removed");
        waitForSourceTime();
    }

    @Test
    void registeredCopyHasNotLostTheLaterJobsOfItsOwner() {
        saveEpochs(1);
        fixture.externalCatalog.registerTable(
                TableIdentifier.parse("analytics.copy"),
                getMetadata(fixture.loadTable()).metadataFileLocation());
        restartNode(() -> committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("later"))));

        try (TableStore copy = fixture.warehouse.openTable("analytics.copy")) {
            TableView view = copy.loadTable().join();
            assertThat(copy.readJobRecords(view, true).join().listLostJobs(view))
                    .isEmpty();
        }
    }

    @Test
    void statusHasNoTimesAfterARollback() {
        saveEpochs(1);
        long snapshotId = fixture.loadTable().currentSnapshot().snapshotId();
        saveEpochs(1);

        restartNode(() ->
                fixture.loadTable().manageSnapshots().rollbackTo(snapshotId).commit());

        TableFixture.waitUntil(
                "the table is loaded", () -> node.getTableStatus().getSnapshotCount() > 0);
        TableStatus status = node.getTableStatus();
        assertThat(status.getSourceTime()).isEmpty();
        assertThat(status.getSavedThrough()).isEmpty();
        assertThat(status.getSourceTimeJobsList()).containsExactly(job.getName());
    }
}
