package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochVerifierTest extends SequencedTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobIsCommittedWhileTheCheckOfAnotherHangs(boolean isOtherEpochOld) throws Exception {
        node.close();
        TestJob other = fixture.startJob(
                committer, job.getState().getSpec().toBuilder().setName("other").build());
        node = new TestNode(
                fixture,
                node.getState().toBuilder()
                        .putAllJobs(TestNode.createState(other).getJobsMap())
                        .build());

        try (var hold = fixture.simulator.addFault(
                Fault.hold(Target.HEAD).forSubstring(job.getState().getUuid()))) {
            node.addPreparedEpochs(job, prepareOldEpoch(job));
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
            node.saveEpochs(other, isOtherEpochOld ? prepareOldEpoch(other) : other.prepareEpoch());

            assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(other.ids);
        }
        node.waitUntilSaved(job);
        assertTableHolds(job, other.ids.toArray(Long[]::new));
    }

    @Test
    void failedCheckCommitsNothingAndIsRepeated() {
        PreparedEpoch epoch = prepareOldEpoch(job);
        fixture.storage.deleteObjects(job.getLastStagedLocations().subList(0, 1));
        fixture.simulator.addFault(Fault.error(Target.HEAD, 403));

        node.addPreparedEpochs(job, epoch);
        TableFixture.waitUntil(
                "status names the check",
                () -> node.getTableStatus().getBlockedBy().contains("staged files of job parcels"));
        fixture.simulator.clearFaults();

        assertEpochIsDiscarded();
    }

    @Test
    void fileThatIsDeletedDuringAnOutageIsFoundByTheNextCheck() throws Exception {
        try (var outage =
                fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forSubstring("epochsink.epoch."))) {
            node.addPreparedEpochs(job, prepareOldEpoch(job));
            outage.waitUntilTriggered(1, TableFixture.TIMEOUT);

            fixture.storage.deleteObjects(job.getLastStagedLocations().subList(0, 1));

            assertEpochIsDiscarded();
        }
    }

    @Test
    void youngEpochIsCheckedBeforeItsCallIsRepeated() {
        PreparedEpoch epoch = job.prepareEpoch().toBuilder()
                .setClosedAtUnixMs(System.currentTimeMillis())
                .build();
        fixture.storage.deleteObjects(job.getLastStagedLocations().subList(0, 1));
        // The scheduler can send a request twice at once.
        fixture.simulator.addFault(
                Fault.error(Target.COMMIT, 500).forSubstring("epochsink.epoch.").withMaxCount(2));

        node.addPreparedEpochs(job, epoch);

        assertEpochIsDiscarded();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committedEpochIsNotSavedWhileItLacksAFile(boolean isManifest) {
        ClusterState state = commitUnrecordedEpoch();
        Table table = fixture.loadTable();
        String location = isManifest
                ? table.currentSnapshot().dataManifests(table.io()).get(0).path()
                : job.getLastStagedLocations().get(0);
        byte[] content = fixture.storage.getObject(location);
        fixture.storage.deleteObjects(List.of(location));
        // The adoption of a new partition spec also records the table's epoch.
        table.updateSpec().addField(Expressions.bucket("id", 3)).commit();

        node = new TestNode(fixture, state);

        assertJobStopsWithoutSaving(location);
        node.alterJob(job, AlterJob.newBuilder().setPaused(false));
        assertJobStopsWithoutSaving(location);

        fixture.storage.putObject(location, content);
        node.alterJob(job, AlterJob.newBuilder().setPaused(false));
        node.waitUntilSaved(job);
        assertTableHolds(job);
    }

    @Test
    void committedEpochIsSavedIfItsFileReturnsBeforeTheJobStops() {
        ClusterState state = commitUnrecordedEpoch();
        String location = job.getLastStagedLocations().get(0);
        byte[] content = fixture.storage.getObject(location);
        fixture.storage.deleteObjects(List.of(location));
        long startCount = countTableLoads();
        node = new TestNode(fixture, state);
        // The committer polls after a failed check, and stops the job after 40 loads.
        TableFixture.waitUntil("the committer polls the table", () -> countTableLoads() >= startCount + 15);

        fixture.storage.putObject(location, content);

        TableFixture.waitUntil("the epoch is saved", () -> {
            JobState current = node.getState().getJobsOrThrow(job.getName());
            assertThat(current.getFailure()).isEmpty();
            return current.getCommitted().getEpoch() == 1;
        });
        assertTableHolds(job);
    }

    @Test
    void youngEpochIsCheckedAfterItsCommit() {
        saveEpochs(1);
        PreparedEpoch epoch = job.prepareEpoch();
        String location = job.getLastStagedLocations().get(0);
        fixture.storage.deleteObjects(List.of(location));

        node.addPreparedEpochs(job, epoch);

        TableFixture.waitUntil("the job has failed or has discarded the epoch", () -> {
            JobState state = node.getState().getJobsOrThrow(job.getName());
            assertThat(state.getCommitted().getEpoch()).isEqualTo(1);
            return state.getFailure().contains(location) || state.getPreparedCount() == 0;
        });
        if (node.getState().getJobsOrThrow(job.getName()).getFailure().isEmpty()) {
            assertThat(committer.loadWatermark(job).epoch()).isEqualTo(1);
        }
    }

    @Test
    void youngEpochOnAFileSystemIsCheckedBeforeItsCommit(@TempDir Path directory) {
        node.close();
        fixture.loadTable()
                .updateProperties()
                .set("write.data.path", "file:" + directory)
                .commit();
        job = fixture.startJob(
                committer, job.getState().getSpec().toBuilder().setName("local").build());
        node = new TestNode(fixture, TestNode.createState(job));
        PreparedEpoch epoch = job.prepareEpoch();
        fixture.storage.deleteObjects(job.getLastStagedLocations());

        node.addPreparedEpochs(job, epoch);

        assertEpochIsDiscarded();
    }

    @Test
    void epochOfAnHourAgoIsDiscardedButItsSuccessorIsNotDespiteAWrongClock() {
        // The committer's first change of the layout would end the round.
        saveEpochs(1);
        node.close();
        JobState.Builder running = node.getState().getJobsOrThrow(job.getName()).toBuilder()
                .setRoundStatus(RoundStatus.ROUND_STATUS_ASSIGNED);
        running.getRoundBuilder().setTerm(running.getOwner().getTerm());
        node = new TestNode(
                fixture,
                node.getState().toBuilder()
                        .putJobs(job.getName(), running.build())
                        .build());
        PreparedEpoch epoch = addAge(job.prepareEpoch(), Duration.ofHours(1));

        node.addPreparedEpochs(job, epoch);
        TableFixture.waitUntil(
                "the epoch is discarded",
                () -> node.getState().getJobsOrThrow(job.getName()).getPreparedCount() == 0);
        assertThat(committer.loadWatermark(job).epoch()).isEqualTo(1);

        node.saveEpochs(job, addAge(epoch, Duration.ofSeconds(1)));
        assertTableHolds(job);
    }

    @Test
    void epochOfAnHourAgoIsCommittedIfNoWriterHasItsRecords() {
        node.saveEpochs(job, addAge(job.prepareEpoch(), Duration.ofHours(1)));

        assertTableHolds(job);
    }

    @Test
    void hungCheckOfCommittedFilesNamesStorage() {
        saveEpochs(1);
        PreparedEpoch epoch = job.prepareEpoch();

        try (var unused = fixture.simulator.addFault(Fault.hold(Target.HEAD).forSubstring(".parquet"))) {
            node.addPreparedEpochs(job, epoch);

            TableFixture.waitUntil(
                    "the status names storage",
                    () -> node.getTableStatus().getBlockedBy().contains("s for object storage"));
            assertThat(node.getTableStatus().getBlockedCause()).isEqualTo("object_storage");
        }
    }

    @Test
    void committedEpochIsSavedIfAnotherClientHasRemovedItsFileFromTheTable() {
        ClusterState state = commitUnrecordedEpoch();
        String location = job.getLastStagedLocations().get(0);
        fixture.loadTable().newDelete().deleteFile(location).commit();
        fixture.storage.deleteObjects(List.of(location));

        node = new TestNode(fixture, state);

        node.waitUntilSaved(job);
        assertThat(node.getState().getJobsOrThrow(job.getName()).getFailure()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void adoptedEpochIsNotSavedWhileItLacksAFile(boolean isNewJob) {
        node.close();
        committer.commitEpoch(job);
        String location = job.getLastStagedLocations().get(0);
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch()));
        byte[] content = fixture.storage.getObject(location);
        fixture.storage.deleteObjects(List.of(location));

        startNodeWithoutEpochs(isNewJob);

        assertJobStopsWithoutSaving(location);
        fixture.storage.putObject(location, content);
        node.alterJob(job, AlterJob.newBuilder().setPaused(false));
        node.waitUntilSaved(job);
        assertTableHolds(job);
    }

    @Test
    void jobIsAdoptedAfterItsFilesWereRemovedAndItsLedgerWasTrimmed() {
        node.close();
        committer.commitEpoch(job);
        String firstEntry = Ledger.getEntryLocation(job.getCheckpoint());
        committer.commitEpoch(job);
        Table table = fixture.loadTable();
        String manifest =
                table.currentSnapshot().dataManifests(table.io()).get(0).path();
        committer.commitEpoch(job);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        fixture.storage.deleteObjects(job.getLastStagedLocations());
        fixture.storage.deleteObjects(List.of(firstEntry, manifest));

        startNodeWithoutEpochs(true);

        node.waitUntilSaved(job);
    }

    @Test
    void requestInFlightIsFencedOnceUpsertIsEnabled() throws Exception {
        saveEpochs(1);
        long headId = committer.loadTable().getHeadSnapshotId();
        try (var hold = fixture.simulator.addFault(Fault.hold(Target.COMMIT).forSubstring("epochsink.epoch."))) {
            node.addPreparedEpochs(job, job.prepareEpoch());
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);

            fixture.loadTable()
                    .updateProperties()
                    .set("write.upsert.enabled", "true")
                    .commit();

            TableFixture.waitUntil("main has moved", () -> committer.loadTable().getHeadSnapshotId() != headId);
        }
        assertThat(committer.loadWatermark(job).epoch()).isEqualTo(1);
    }

    /** No requirement asserts a property, so the request in flight is applied. */
    @Test
    void noEpochFollowsTheRequestThatWasInFlightWhenUpsertWasEnabled() {
        node.close();
        CommitRequest request = committer.buildRequest(job.toBatch(job.prepareEpoch()));
        fixture.loadTable()
                .updateProperties()
                .set("write.upsert.enabled", "true")
                .commit();

        committer.sendRequest(request);

        node = new TestNode(fixture, node.getState());

        TableFixture.waitUntil(
                "the job has stopped",
                () -> node.getState().getJobsOrThrow(job.getName()).getFailure().contains("write.upsert.enabled"));
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
    }

    /** Closes the node, and returns a state in which an old epoch that the table has is still prepared. */
    private ClusterState commitUnrecordedEpoch() {
        return commitUnrecordedEpoch(job.prepareEpoch());
    }

    private ClusterState commitUnrecordedEpoch(PreparedEpoch prepared) {
        node.close();
        PreparedEpoch epoch = addAge(prepared, Duration.ofMinutes(1));
        committer.commitBatch(job.toBatch(epoch));
        ClusterState state = node.getState();
        return state.toBuilder()
                .putJobs(
                        job.getName(),
                        state.getJobsOrThrow(job.getName()).toBuilder()
                                .addPrepared(epoch)
                                .build())
                .build();
    }

    private void startNodeWithoutEpochs(boolean isNewJob) {
        ClusterState state = node.getState();
        JobState initial = state.getJobsOrThrow(job.getName()).toBuilder()
                .setAdopted(!isNewJob)
                .build();
        node = new TestNode(
                fixture, state.toBuilder().putJobs(job.getName(), initial).build());
    }

    private long countTableLoads() {
        return fixture.simulator.getCounters().get("table_load_requests");
    }

    private void assertJobStopsWithoutSaving(String missingLocation) {
        TableFixture.waitUntil("the job has failed", () -> {
            JobState state = node.getState().getJobsOrThrow(job.getName());
            assertThat(state.getCommitted().getEpoch()).isZero();
            return state.getFailure().contains(missingLocation);
        });
    }

    private void assertEpochIsDiscarded() {
        TableFixture.waitUntil(
                "the epoch is discarded",
                () -> node.getState().getJobsOrThrow(job.getName()).getPreparedCount() == 0);
        assertThat(committer.loadWatermark(job).epoch()).isZero();
    }

    private static PreparedEpoch prepareOldEpoch(TestJob job) {
        return addAge(job.prepareEpoch(), Duration.ofMinutes(1));
    }

    private static PreparedEpoch addAge(PreparedEpoch epoch, Duration age) {
        return epoch.toBuilder()
                .setClosedAtUnixMs(epoch.getClosedAtUnixMs() - age.toMillis())
                .build();
    }
}
