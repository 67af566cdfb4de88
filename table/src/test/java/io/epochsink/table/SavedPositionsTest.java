package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.api.JobPosition;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SavedPositionsTest extends SimulatedTableTest {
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
