package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.table.api.JobPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SavedPositionsTest extends SimulatedTableTest {
    /** A job's coordinator holds the result for as long as the job runs. */
    @Test
    void positionsOfDeletedJobsTakeBoundedMemory() {
        int deletedJobCount = 3;
        for (int index = 0; index < deletedJobCount; index++) {
            TestJob job = fixture.startJob(committer, TestJob.createSpec("deleted" + index));
            String prefix = job.getName() + "/";
            job.changeState(state -> state.addAllSlices(IntStream.range(0, 10_000)
                    .mapToObj(file ->
                            Slice.newBuilder().setName(prefix + file + ".jsonl").build())
                    .toList()));
            committer.commitEpoch(job);
        }

        Map<String, JobPosition> positions =
                fixture.warehouse.readPositions(TableFixture.TABLE, Set.of()).join();

        assertThat(positions).hasSize(deletedJobCount);
        KnownIssue.expectFailure(
                "A table's deleted jobs have millions of files",
                () -> assertThat(positions.values().stream()
                                .mapToInt(position -> position.slices().size())
                                .sum())
                        .as("the file names in the heap")
                        .isLessThanOrEqualTo(Limits.MAX_SLICES_PER_JOB));
    }

    @Test
    void runningJobsShareThePositionOfADeletedJob() {
        TestJob job = startJob();
        committer.commitEpoch(job);

        List<JobPosition> positions = Stream.of("a", "b", "c")
                .map(name -> fixture.warehouse.readPositions(TableFixture.TABLE, Set.of(name)))
                .toList()
                .stream()
                .map(read -> read.join().get(job.getName()))
                .toList();
        assertThat(positions).allSatisfy(position -> assertThat(position).isSameAs(positions.get(0)));

        committer.commitEpoch(job);
        JobPosition next = fixture.warehouse
                .readPositions(TableFixture.TABLE, Set.of())
                .join()
                .get(job.getName());
        assertThat(next.checkpoint().getEpoch())
                .isEqualTo(positions.get(0).checkpoint().getEpoch() + 1);
    }
}
