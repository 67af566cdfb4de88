package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Slice;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.ReleasedInput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts after an accepted rollback of a job's only epoch. Each epoch has 3 offsets of each of two slices. */
class ReleasedInputTest extends SimulatedTableTest {
    private TestJob job;

    @BeforeEach
    void rollBackAllEpochs() {
        job = startJobAt("first", "t", 0);
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        assertThat(committer.acceptRollback(targetId)).isEmpty();
    }

    @Test
    void inputIsReleasedUntilTheJobContinues() {
        assertThat(isReleased(1, 2)).isTrue();

        committer.commitEpoch(job);

        assertThat(isReleased(1, 2)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"t, 0, true", "t, 3, false", "u, 0, false"})
    void recordStaysReleasedIfAnotherJobHasSavedIt(String topic, long startOffset, boolean isExpected) {
        committer.commitEpoch(startJobAt("second", topic, startOffset));
        moveStartOffsets();
        committer.commitEpoch(job);

        assertThat(isReleased(1, 2)).isEqualTo(isExpected);
        assertThat(isReleased(2, 3)).isFalse();
    }

    @Test
    void recordStaysReleasedIfAnotherJobsWatermarkWasRemoved() {
        committer.commitEpoch(startJobAt("second", "t", 0));
        moveStartOffsets();
        committer.commitEpoch(job);

        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.watermark.second")
                .commit();

        assertThat(isReleased(1, 2)).isTrue();
    }

    @Test
    void sliceWithAnEmptyRangeStaysReleased() {
        moveStartOffsets();
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch()));

        assertThat(isReleased(1, 2)).isTrue();
    }

    private boolean isReleased(long epoch, long offset) {
        return new ReleasedInput(fixture.storage, (LoadedTable) committer.loadTable(), job.getName())
                .containsRecord(epoch, "t-0", offset);
    }

    /** Gives the job the slices that it gets when it is submitted again. */
    private void moveStartOffsets() {
        job.changeState(state -> state.getSlicesBuilderList().forEach(slice -> slice.setStartOffset(3)));
    }

    private TestJob startJobAt(String name, String topic, long startOffset) {
        TestJob started = fixture.startJob(
                committer,
                TestJob.createSpec(name).toBuilder().clearFixedSliceCount().build());
        for (int partition = 0; partition < 2; partition++) {
            Slice slice = Slice.newBuilder()
                    .setName(topic + "-" + partition)
                    .setIdentity(topic.repeat(22))
                    .setStartOffset(startOffset)
                    .build();
            started.changeState(state -> state.addSlices(slice));
        }
        return started;
    }
}
