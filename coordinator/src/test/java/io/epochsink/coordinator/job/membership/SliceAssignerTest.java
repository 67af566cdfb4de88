package io.epochsink.coordinator.job.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AssignRound;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SliceAssignerTest {
    @Property(tries = 300)
    void rescaleIsBalancedAndTakesSlicesOnlyFromMembersThatGainNone(
            @ForAll @IntRange(min = 1, max = 200) int sliceCount,
            @ForAll @IntRange(min = 1, max = 60) int firstCount,
            @ForAll @IntRange(min = 1, max = 60) int secondCount,
            @ForAll @IntRange(max = 20) int firstSurvivor) {
        JobState before = assignSlices(createJob(sliceCount), 0, firstCount);

        JobState after = assignSlices(before, firstSurvivor, secondCount);

        assertThat(after.getSliceOwnersCount()).isEqualTo(sliceCount);
        for (String member : after.getMembersList()) {
            List<Integer> oldSlices = listSlices(before, member);
            List<Integer> newSlices = listSlices(after, member);
            assertThat(newSlices.size()).isBetween(sliceCount / secondCount, (sliceCount - 1) / secondCount + 1);
            assertThat(oldSlices.containsAll(newSlices) || newSlices.containsAll(oldSlices))
                    .isTrue();
        }
    }

    @Test
    void scaleDownMovesOnlyTheSlicesOfRemovedWriters() {
        JobState job = assignSlices(createJob(2_000), 0, 400);

        SliceAssigner.Assignment assignment = SliceAssigner.assignSlices(job, listWriterIds(0, 250));

        assertThat(assignment.movedSliceCount()).isEqualTo(150 * 5);
        assertThat(Collections.frequency(assignment.record().getSliceOwnersList(), 249))
                .isEqualTo(8);
    }

    private static JobState createJob(int sliceCount) {
        return JobState.newBuilder()
                .setSpec(JobSpec.newBuilder().setFixedSliceCount(sliceCount))
                .build();
    }

    private static JobState assignSlices(JobState job, int firstWriter, int writerCount) {
        AssignRound record = SliceAssigner.assignSlices(job, listWriterIds(firstWriter, writerCount))
                .record();
        return JobState.newBuilder()
                .setSpec(job.getSpec())
                .addAllMembers(record.getMembersList())
                .addAllSliceOwners(record.getSliceOwnersList())
                .build();
    }

    private static List<String> listWriterIds(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(index -> "w" + index)
                .toList();
    }

    private static List<Integer> listSlices(JobState job, String member) {
        return IntStream.range(0, job.getSliceOwnersCount())
                .filter(slice -> job.getMembers(job.getSliceOwners(slice)).equals(member))
                .boxed()
                .toList();
    }
}
