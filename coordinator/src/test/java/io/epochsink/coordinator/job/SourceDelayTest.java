package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Completeness;
import io.epochsink.sources.options.SourceSpecs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator that has just taken its job knows the source lag from the replicated state. */
class SourceDelayTest {
    private final TestJob job = new TestJob();

    @ParameterizedTest
    @CsvSource({"8000, ''", "9000, The job is 9 s behind its source", "15000, The job is 15 s behind its source"})
    void oldSavedThroughTimeIsABlocker(long ageMillis, String expectedText) {
        assertThat(getBlockedBy(Completeness.newBuilder().setSavedThroughUnixMs(job.loop.getUnixMillis() - ageMillis)))
                .isEqualTo(expectedText);
    }

    @ParameterizedTest
    @CsvSource({"0, ''", "5, The job has not caught up with its source yet"})
    void backlogOfANewInputIsABlocker(long remainingOffsetCount, String expectedText) {
        assertThat(getBlockedBy(Completeness.newBuilder()
                        .setFirstCloseUnixMs(job.loop.getUnixMillis())
                        .setRemainingOffsetCount(remainingOffsetCount)))
                .isEqualTo(expectedText);
    }

    private String getBlockedBy(Completeness.Builder completeness) {
        job.changeJob(state -> state.getCommittedBuilder()
                .setCompleteness(completeness.setInputDigest(SourceSpecs.computeInputDigest(state.getSpec()))));
        return job.coordinator.getStatus().getBlockedBy();
    }
}
