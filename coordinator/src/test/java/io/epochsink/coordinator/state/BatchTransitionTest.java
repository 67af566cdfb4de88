package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.ClusterTransitions.newRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundStatus;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchTransitionTest {
    private static final int JOB_COUNT = 4;
    private static final RoundId ROUND =
            RoundId.newBuilder().setClusterUuid("cluster").setTerm(1).build();

    @Test
    void batchHasTheResultsAndTheStateOfSingleRecords() {
        int committedCount = 0;
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            ClusterState expected = createState(JOB_COUNT);
            BatchTransition batch = new BatchTransition(expected);
            for (int index = 0; index < 200; index++) {
                LogRecord record = drawRecord(expected, random);
                Transition transition = ClusterTransitions.applyRecord(expected, record);
                expected = transition.state();
                assertThat(batch.applyRecord(record)).isEqualTo(transition.result());
            }
            assertThat(batch.buildState()).isEqualTo(expected);
            committedCount +=
                    (int) expected.getJobsOrThrow("job0").getCommitted().getEpoch();
        }
        assertThat(committedCount).isGreaterThan(100);
    }

    @Test
    void failoverAllocatesNoMoreForEachJobWithAThousandJobs() {
        long expectedBytes = measureFailoverBytes(100) / 100;

        assertThat(measureFailoverBytes(1_000) / 1_000).isLessThan(2 * expectedBytes);
    }

    /** Returns the bytes that are allocated by the records with which each job starts a new round. */
    private static long measureFailoverBytes(int jobCount) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        BatchTransition batch = new BatchTransition(createState(jobCount));
        RoundId round = ROUND.toBuilder().setNumber(1).build();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < jobCount; index++) {
            String name = "job" + index;
            for (LogRecord record :
                    List.of(createVerification(name), createRoundOpening(name, round), createAssignment(name, round))) {
                assertThat(batch.applyRecord(record).getRejection()).isEmpty();
            }
        }
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static LogRecord createVerification(String name) {
        LogRecord.Builder record = newRecord();
        record.getCommitterRecordBuilder()
                .setTable("table")
                .setTerm(1)
                .addUpdatesBuilder()
                .setJob(name)
                .setJobUuid(name)
                .setVerifyTerm(1);
        return record.build();
    }

    private static LogRecord createRoundOpening(String name, RoundId round) {
        LogRecord.Builder record = newRecord();
        record.getCoordinatorRecordBuilder().setJob(name).setRound(round).getOpenRoundBuilder();
        return record.build();
    }

    private static LogRecord createAssignment(String name, RoundId round) {
        LogRecord.Builder record = newRecord();
        record.getCoordinatorRecordBuilder().setJob(name).setRound(round).getAssignRoundBuilder();
        return record.build();
    }

    /** Some records name an unknown job, an ended term or a wrong epoch. */
    private static LogRecord drawRecord(ClusterState state, Random random) {
        String name = "job" + random.nextInt(JOB_COUNT + 1);
        JobState job = state.getJobsOrDefault(name, JobState.getDefaultInstance());
        LogRecord.Builder record = newRecord();
        int kind = random.nextInt(130);
        if (kind >= 127) {
            return createRoundOpening(
                    name,
                    ROUND.toBuilder()
                            .setNumber(job.getRound().getNumber() + random.nextInt(2))
                            .build());
        }
        if (kind >= 105) {
            return createAssignment(name, job.getRound());
        }
        if (kind >= 100) {
            return createVerification(name);
        }
        if (kind == 0) {
            record.getAlterJobBuilder().setJob(name).setPaused(true);
        } else if (kind < 50) {
            record.getCoordinatorRecordBuilder()
                    .setJob(name)
                    .setRound(job.getRound())
                    .getPrepareEpochBuilder()
                    .getCheckpointBuilder()
                    .setEpoch(Jobs.getLastPrepared(job).getEpoch() + (kind < 45 ? 1 : 2));
        } else {
            record.getCommitterRecordBuilder()
                    .setTable("table")
                    .setTerm(kind < 95 ? 1 : 2)
                    .addUpdatesBuilder()
                    .setJob(name)
                    .setJobUuid(name)
                    .getCommitEpochBuilder()
                    .setEpoch(job.getCommitted().getEpoch() + 1);
        }
        return record.build();
    }

    private static ClusterState createState(int jobCount) {
        Ownership owner = Ownership.newBuilder().setTerm(1).build();
        ClusterState.Builder state = ClusterTransitions.INITIAL_STATE.toBuilder()
                .setClusterUuid("cluster")
                .setLastTerm(1)
                .putTables("table", owner);
        for (int index = 0; index < jobCount; index++) {
            String name = "job" + index;
            JobState.Builder job = JobState.newBuilder()
                    .setUuid(name)
                    .setOwner(owner)
                    .setAdopted(true)
                    .setRound(ROUND)
                    .setRoundStatus(RoundStatus.ROUND_STATUS_ASSIGNED);
            job.getSpecBuilder().setName(name).setTable("table");
            state.putJobs(name, job.build());
        }
        return state.build();
    }
}
