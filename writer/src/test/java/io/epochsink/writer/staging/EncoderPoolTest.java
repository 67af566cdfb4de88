package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.Align;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncoderPoolTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void longTasksOfOneJobDelayNoOtherJob(int processorCount) {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (EncoderPool pool = new EncoderPool(new MemoryBudget(1L << 30), processorCount)) {
            var longTasks = pool.runTasks(createAlign("a"), processorCount + 1, release::join);

            assertThat(pool.runTasks(createAlign("b"), 2, () -> {})).succeedsWithin(TIMEOUT);

            release.complete(true);
            assertThat(longTasks).succeedsWithin(TIMEOUT);
        } finally {
            release.complete(true);
        }
    }

    @Test
    void longTasksOfTwoJobsDelayNoOtherJob() throws InterruptedException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        CountDownLatch startedCount = new CountDownLatch(2);
        try (EncoderPool pool = new EncoderPool(new MemoryBudget(1L << 30), 1)) {
            for (String jobUuid : List.of("a", "b")) {
                var unused = pool.runTasks(createAlign(jobUuid), 1, () -> {
                    startedCount.countDown();
                    release.join();
                });
            }
            assertThat(startedCount.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();

            var otherTask = pool.runTasks(createAlign("c"), 1, () -> {});

            KnownIssue.expectFailure(
                    "Two jobs send generated keys", () -> assertThat(otherTask).succeedsWithin(Duration.ofSeconds(1)));
        } finally {
            release.complete(true);
        }
    }

    private static Align createAlign(String jobUuid) {
        return Align.newBuilder().setJobUuid(jobUuid).build();
    }
}
