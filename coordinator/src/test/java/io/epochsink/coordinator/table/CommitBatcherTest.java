package io.epochsink.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.runtime.Alarm;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitBatcherTest {
    private final ManualEventLoop loop = new ManualEventLoop();
    private final CommitBatcher batcher = new CommitBatcher(loop, new Alarm(loop, () -> {}));
    private final Map<String, Long> epochsByJob = new TreeMap<>(Map.of("a", 1L, "b", 1L, "c", 1L));
    private final Set<String> readyJobs = new HashSet<>();
    private final Map<String, Long> closeMillisByJob = new TreeMap<>();

    @BeforeEach
    void commitFirstEpochs() {
        prepareEpochs("a", "b", "c");
        commitAndAdvance(Duration.ofSeconds(1));
    }

    @Test
    void commitStartsWhenTheLastJobIsReady() {
        prepareEpochs("a");
        loop.advance(Duration.ofMillis(100));
        assertThat(isCommitDue()).isFalse();
        prepareEpochs("b");
        assertThat(isCommitDue()).isFalse();

        prepareEpochs("c");

        assertThat(isCommitDue()).isTrue();
    }

    @Test
    void stuckJobDelaysOneCommitBy40MillisecondsAndNoLaterOne() {
        prepareEpochs("a", "b");
        loop.advance(Duration.ofMillis(40));
        assertThat(isCommitDue()).isTrue();
        commitAndAdvance(Duration.ofMillis(960));

        prepareEpochs("a", "b");

        assertThat(isCommitDue()).isTrue();
    }

    @Test
    void jobsWithBacklogsLeaveAGapBetweenCommits() {
        commitAndAdvance(Duration.ofMillis(249));
        prepareEpochs("a", "b", "c");
        assertThat(isCommitDue()).isFalse();

        loop.advance(Duration.ofMillis(1));

        assertThat(isCommitDue()).isTrue();
    }

    @Test
    void eagerCommitStartsWithThreeQuartersOfTheJobsAndTheRestFollowAtOnce() {
        prepareEpochs("a", "b", "c", "d");
        commitAndAdvance(Duration.ofSeconds(1));

        prepareEpochs("a", "b");
        assertThat(batcher.checkCommitDue(true)).isFalse();
        prepareEpochs("c");
        assertThat(batcher.checkCommitDue(true)).isTrue();
        assertThat(isCommitDue()).isFalse();

        commitAndAdvance(Duration.ofMillis(100));
        prepareEpochs("d");
        assertThat(batcher.checkCommitDue(true)).isTrue();
    }

    @Test
    void eagerCommitWaitsForSlowJobsForAnEighthOfTheInterval() {
        prepareEpochs("a");
        loop.advance(Duration.ofMillis(124));
        assertThat(batcher.checkCommitDue(true)).isFalse();

        loop.advance(Duration.ofMillis(1));
        assertThat(batcher.checkCommitDue(true)).isTrue();
    }

    @Test
    void eagerCommitsAreLimitedToFourPerIntervalOnAverage() {
        int commitCount = 0;
        for (int millis = 0; millis < 10_000; millis += 10) {
            prepareEpochs("a", "b", "c");
            if (batcher.checkCommitDue(true)) {
                commitAndAdvance(Duration.ZERO);
                commitCount++;
            }
            loop.advance(Duration.ofMillis(10));
        }

        assertThat(commitCount).isEqualTo(41);
    }

    private void prepareEpochs(String... jobs) {
        for (String job : jobs) {
            epochsByJob.merge(job, 1L, Long::sum);
            readyJobs.add(job);
            closeMillisByJob.put(job, loop.getUnixMillis());
        }
        batcher.setJobs(epochsByJob.entrySet().stream()
                .map(job -> JobState.newBuilder()
                        .setSpec(JobSpec.newBuilder().setName(job.getKey()).setEpochIntervalMs(1_000))
                        .addPrepared(PreparedEpoch.newBuilder()
                                .setCheckpoint(Checkpoint.newBuilder().setEpoch(job.getValue()))
                                .setClosedAtUnixMs(closeMillisByJob.getOrDefault(job.getKey(), 0L)))
                        .build())
                .toList());
        batcher.setReadyJobs(readyJobs);
    }

    private void commitAndAdvance(Duration duration) {
        batcher.recordCommit();
        readyJobs.clear();
        batcher.setReadyJobs(readyJobs);
        loop.advance(duration);
    }

    private boolean isCommitDue() {
        return batcher.checkCommitDue(false);
    }
}
