package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.LocalStatus;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.TableStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobDetailsMergerTest {
    private static final JobState JOB = JobState.newBuilder()
            .setSpec(JobSpec.newBuilder().setName("parcels").setTable("test.events"))
            .setOwner(Ownership.newBuilder().setNodeId("c0").setTerm(4))
            .setAdopted(true)
            .setCommitted(Checkpoint.newBuilder().setEpoch(7))
            .build();
    private static final ClusterState STATE = ClusterState.newBuilder()
            .putTables(
                    "test.events",
                    Ownership.newBuilder().setNodeId("c1").setTerm(5).build())
            .build();
    private static final LocalStatus BLOCKED_COMMITTER = LocalStatus.newBuilder()
            .addTables(
                    TableStatus.newBuilder().setTable("test.events").setTerm(5).setBlockedBy("HTTP 503"))
            .build();

    @Test
    void answersFromTheReplicatedStateWhenTheOwnerIsSilent() {
        JobStatus status = mergeStatus(BLOCKED_COMMITTER);

        assertThat(status.getSavedEpoch()).isEqualTo(7);
        assertThat(status.getBlockedBy()).isEqualTo("The job's coordinator on node c0 does not answer");
    }

    @ParameterizedTest
    @CsvSource({
        "ROUND_STATUS_ASSIGNED, false, unknown",
        "ROUND_STATUS_ASSIGNED, true, paused",
        "ROUND_STATUS_OPEN, false, aligning"
    })
    void jobOfASilentOwnerIsNotAligningAfterItsRoundWasAssigned(
            RoundStatus roundStatus, boolean isPaused, String expectedPhase) {
        JobState job =
                JOB.toBuilder().setRoundStatus(roundStatus).setPaused(isPaused).build();

        JobStatus status =
                new JobDetailsMerger(STATE, List.of()).mergeDetails(job, 0).getStatus();

        assertThat(status.getPhase()).isEqualTo(expectedPhase);
    }

    @Test
    void ignoresTheReportOfAnEarlierTerm() {
        assertThat(mergeStatus(createReport(3, 8, "")).getBlockedBy()).contains("does not answer");
    }

    @Test
    void ownerThatHasNotAppliedTheAdoptionDoesNotHideTheAdoptedEpoch() {
        LocalStatus.Builder owner = createReport(4, 0, "").toBuilder();
        owner.getJobsBuilder(0).clearSavedEpoch();

        assertThat(mergeStatus(owner.build()).getSavedEpoch()).isEqualTo(7);
    }

    @Test
    void namesTheStoreCallWhenAPreparedEpochWaits() {
        assertThat(mergeStatus(createReport(4, 8, "Epoch 8 waits"), BLOCKED_COMMITTER)
                        .getBlockedBy())
                .isEqualTo("HTTP 503. Epoch 8 waits");
    }

    @Test
    void namesASilentCommitterWhenAPreparedEpochWaits() {
        assertThat(mergeStatus(createReport(4, 8, "")).getBlockedBy())
                .isEqualTo("The table's committer on node c1 does not answer");
    }

    @Test
    void doesNotBlameTheCommitterWhenNothingIsPrepared() {
        assertThat(mergeStatus(createReport(4, 7, "Epoch 8 lacks reports"), BLOCKED_COMMITTER)
                        .getBlockedBy())
                .isEqualTo("Epoch 8 lacks reports");
    }

    @Test
    void failedJobHasNoSourceTimeIfItsTableHasNone() {
        JobState.Builder job = JOB.toBuilder().setFailure("rolled back");
        job.getCommittedBuilder().setSourceTimeMicros(1);
        LocalStatus.Builder committer = BLOCKED_COMMITTER.toBuilder();
        committer.getTablesBuilder(0).addSourceTimeJobs("parcels");

        JobStatus status = new JobDetailsMerger(STATE, List.of(committer.build()))
                .mergeDetails(job.build(), 0)
                .getStatus();

        assertThat(status.hasSourceTimeMicros()).isFalse();
    }

    @Test
    void pendingCommitHasTheCauseThatTheCommitterNames() {
        LocalStatus.Builder owner = createReport(4, 8, "").toBuilder();
        owner.getJobsBuilder(0).addBlockersBuilder().setCause("catalog");
        LocalStatus.Builder committer = BLOCKED_COMMITTER.toBuilder();
        committer.getTablesBuilder(0).setBlockedCause("object_storage");

        assertThat(mergeStatus(owner.build(), committer.build()).getBlockersList())
                .extracting(Blocker::getCause)
                .containsExactly("object_storage", "object_storage");
        assertThat(mergeStatus(owner.build(), BLOCKED_COMMITTER).getBlockersList())
                .extracting(Blocker::getCause)
                .containsExactly("catalog", "catalog");
        assertThat(mergeStatus(owner.build()).getBlockersList())
                .extracting(Blocker::getCause)
                .containsExactly("coordinator", "coordinator");
    }

    @Test
    void jobOfASilentOwnerHasAFreshness() {
        JobState job = JOB.toBuilder().setUnsavedSinceUnixMs(10_000).build();

        assertThat(new JobDetailsMerger(STATE, List.of())
                        .mergeDetails(job, 50_000)
                        .getStatus()
                        .getFreshnessMs())
                .isEqualTo(40_000);
    }

    private static JobStatus mergeStatus(LocalStatus... reports) {
        return new JobDetailsMerger(STATE, List.of(reports))
                .mergeDetails(JOB, 0)
                .getStatus();
    }

    private static LocalStatus createReport(long term, long preparedEpoch, String blockedBy) {
        return LocalStatus.newBuilder()
                .addJobs(JobStatus.newBuilder()
                        .setName("parcels")
                        .setTerm(term)
                        .setSavedEpoch(7)
                        .setPreparedEpoch(preparedEpoch)
                        .addAllBlockers(
                                blockedBy.isEmpty()
                                        ? List.of()
                                        : List.of(BlockerCause.CATALOG.createBlocker(blockedBy)))
                        .setBlockedBy(blockedBy))
                .build();
    }
}
