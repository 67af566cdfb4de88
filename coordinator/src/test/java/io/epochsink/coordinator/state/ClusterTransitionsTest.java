package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.ClusterTransitions.newRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.AppendSlices;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CommitterRecord;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.DrainNode;
import io.epochsink.protocol.v1.ExpireNode;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.Rebalance;
import io.epochsink.protocol.v1.RegisterNode;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SubmitJob;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterTransitionsTest {
    private ClusterState state = ClusterTransitions.INITIAL_STATE;

    @Test
    void jobsOfAnExpiredNodeAreSpreadOverTheOthersInNewTerms() {
        registerNodes("a", "b", "c");
        submitJobs(60);
        assertThat(countJobsByNode().values()).allMatch(count -> count >= 18 && count <= 21);
        long lastTerm = state.getLastTerm();
        long movedCount = countJobsByNode().get("a");

        applyRecord(
                newRecord().setExpireNode(ExpireNode.newBuilder().setNodeId("a").setIncarnation("a1")));

        assertThat(countJobsByNode()).containsOnlyKeys("b", "c");
        assertThat(Jobs.listJobs(state))
                .filteredOn(job -> job.getOwner().getTerm() > lastTerm)
                .hasSize((int) movedCount);
        assertThat(state.getTablesOrThrow("events").getNodeId()).isIn("b", "c");
    }

    @Test
    void sameJobFileIsAcceptedFromAReleaseThatDerivesAnotherPayloadDigest() {
        submitJobs(1);
        JobSpec.Builder spec = createSpec(0);
        spec.getSourceBuilder().setPayloadDigest(1);
        assertThat(submitJob(spec)).isEmpty();

        spec.getSourceBuilder().setOptionsJson("{\"topic\":\"other\"}");
        assertThat(submitJob(spec)).contains("different values of source");
    }

    @Test
    void rebalancingEndsWithAnEvenLoad() {
        registerNodes("a");
        submitJobs(12);
        registerNodes("b", "c");

        int moveCount = 0;
        while (ClusterTransitions.isRebalanceUseful(state) && moveCount++ < 100) {
            applyRecord(newRecord().setRebalance(Rebalance.getDefaultInstance()));
        }

        assertThat(moveCount).isEqualTo(8);
        assertThat(countJobsByNode().values()).containsOnly(4L);
    }

    @Test
    void drainingNodeKeepsItsJobsOnlyWhileItIsAlone() {
        registerNodes("a");
        submitJobs(2);
        applyRecord(
                newRecord().setDrainNode(DrainNode.newBuilder().setNodeId("a").setDraining(true)));
        assertThat(countJobsByNode()).containsOnlyKeys("a");

        registerNodes("b");

        assertThat(countJobsByNode()).containsOnlyKeys("b");
    }

    @Test
    void recordsOfAnEndedTermAreRejected() {
        registerNodes("a", "b");
        submitJobs(1);
        Ownership job = state.getJobsOrThrow("job0").getOwner();
        Ownership table = state.getTablesOrThrow("events");
        applyRecord(
                newRecord().setExpireNode(ExpireNode.newBuilder().setNodeId("a").setIncarnation("a1")));

        assertThat(applyRecord(newRecord()
                        .setCoordinatorRecord(CoordinatorRecord.newBuilder()
                                .setJob("job0")
                                .setRound(RoundId.newBuilder()
                                        .setClusterUuid("cluster")
                                        .setTerm(job.getTerm()))
                                .setFailJob("reason"))))
                .contains("term has ended");
        assertThat(applyRecord(newRecord()
                        .setCommitterRecord(
                                CommitterRecord.newBuilder().setTable("events").setTerm(table.getTerm()))))
                .contains("term has ended");
    }

    /** The slices of one such job take 5.5 MB of the default heap's 1,500 MB. */
    @Test
    void sliceIsRefusedOnceThoseOfAllJobsFillTheHeap() {
        registerNodes("a");
        assertThat(submitJob(createSpec(0).clearFixedSliceCount())).isEmpty();
        JobState job = state.getJobsOrThrow("job0").toBuilder().setAdopted(true).build();
        JobState fullJob = job.toBuilder()
                .addAllSlices(IntStream.range(0, 20_000)
                        .mapToObj(index -> Slice.newBuilder()
                                .setName("n".repeat(135) + index)
                                .build())
                        .toList())
                .build();
        ClusterState.Builder fullState = state.toBuilder().putJobs("job0", job);
        for (int index = 1; index < 300; index++) {
            fullState.putJobs(
                    "job" + index,
                    fullJob.toBuilder()
                            .setSpec(createSpec(index).clearFixedSliceCount())
                            .build());
        }
        state = fullState.build();

        applyRecord(newRecord()
                .setCoordinatorRecord(CoordinatorRecord.newBuilder()
                        .setJob("job0")
                        .setRound(RoundId.newBuilder()
                                .setClusterUuid("cluster")
                                .setTerm(job.getOwner().getTerm()))
                        .setAppendSlices(AppendSlices.newBuilder()
                                .addSlices(Slice.newBuilder().setName("slice")))));

        KnownIssue.expectFailure(
                "A cluster's jobs have millions of slices",
                () -> assertThat(state.getJobsOrThrow("job0").getSlicesList()).isEmpty());
    }

    @Test
    void resubmissionKeepsARescaleAndNamesAChangedField() {
        submitJobs(1);
        assertThat(rescaleJob(250)).isEmpty();

        assertThat(submitJob(createSpec(0))).isEmpty();
        assertThat(submitJob(createSpec(0).setEpochIntervalMs(5))).contains("different values of epoch_interval_ms");
        assertThat(state.getJobsOrThrow("job0").getSpec().getWriterCount()).isEqualTo(250);
    }

    @Test
    void deletionBeforeAdoptionStartsADeadLetterDrain() {
        submitJobs(1);

        applyRecord(newRecord().setAlterJob(AlterJob.newBuilder().setJob("job0").setDelete("uuid")));

        assertThat(state.getDeadLetterDrainsMap()).isEqualTo(Map.of("events", 1L));
    }

    @Test
    void writerCountMustNotExceedTheSliceCount() {
        submitJobs(1);

        assertThat(rescaleJob(2_001)).contains("between 1 and 2000, but is 2001");
        assertThat(rescaleJob(0)).contains("between 1 and 2000, but is 0");
    }

    @Test
    void recordOfALaterFormatIsNotSkipped() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> applyRecord(newRecord().setFormatVersion(99)))
                .withMessageContaining("format_version 99");
    }

    private String applyRecord(LogRecord.Builder record) {
        Transition transition = ClusterTransitions.applyRecord(state, record.build());
        state = transition.state();
        return transition.result().getRejection();
    }

    private void registerNodes(String... ids) {
        for (String id : ids) {
            applyRecord(newRecord()
                    .setRegisterNode(RegisterNode.newBuilder()
                            .setProposedClusterUuid("cluster")
                            .setNode(NodeState.newBuilder().setId(id).setIncarnation(id + "1"))));
        }
    }

    private void submitJobs(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(submitJob(createSpec(index))).isEmpty();
        }
    }

    private String submitJob(JobSpec.Builder spec) {
        return applyRecord(
                newRecord().setSubmitJob(SubmitJob.newBuilder().setSpec(spec).setProposedUuid("uuid")));
    }

    private String rescaleJob(int writerCount) {
        return applyRecord(
                newRecord().setAlterJob(AlterJob.newBuilder().setJob("job0").setRescaleToWriterCount(writerCount)));
    }

    private Map<String, Long> countJobsByNode() {
        return Jobs.listJobs(state).stream()
                .collect(Collectors.groupingBy(job -> job.getOwner().getNodeId(), Collectors.counting()));
    }

    private static JobSpec.Builder createSpec(int index) {
        return JobSpec.newBuilder()
                .setName("job" + index)
                .setTable("events")
                .setWriterCount(400)
                .setMinWriterCount(1)
                .setFixedSliceCount(2_000)
                .setEpochIntervalMs(1_000)
                .setMaxSnapshotsPerRequest(1);
    }
}
