package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageCheckerTest {
    private final TestJob job = new TestJob();
    private final CompletableFuture<OptionalLong> secondFileSize = new CompletableFuture<>();

    @BeforeEach
    void reportEpoch() {
        job.first.sendReport(job.first.createReport());
        job.fileSizeReader = location -> secondFileSize;
        job.second.sendReport(job.second.createReport());
    }

    @Test
    void epochIsPreparedOnlyAfterTheFirstFileOfEachProcessWasFound() {
        assertThat(job.getJob().getPreparedList()).isEmpty();

        secondFileSize.complete(OptionalLong.of(100));
        job.loop.runDueTasks();

        assertThat(job.getJob().getPreparedList()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false, does not exist", "true, has 0 bytes"})
    void processWhoseFileIsMissingOrTruncatedIsRefused(boolean fileExists, String expectedReason) {
        secondFileSize.complete(fileExists ? OptionalLong.of(0) : OptionalLong.empty());
        job.loop.runDueTasks();
        job.second.sendJoin(2);
        job.first.sendJoin(2);

        assertThat(job.getJob().getPreparedList()).isEmpty();
        assertThat(job.getJob().getMembersList()).containsExactly("a");
        assertThat(job.second.listRefusals())
                .hasSize(2)
                .allSatisfy(refusal -> assertThat(refusal.getReason()).contains(expectedReason));
        assertThat(job.coordinator.getStatus().getBlockedBy()).contains("Process b is refused", expectedReason);
    }

    @Test
    void storageErrorRefusesNoWriterAndIsShownInTheStatus() {
        secondFileSize.completeExceptionally(new IOException("HTTP 503"));
        job.loop.runDueTasks();

        assertThat(job.getJob().getPreparedList()).isEmpty();
        assertThat(job.second.listRefusals()).isEmpty();
        assertThat(job.coordinator.getStatus().getBlockedBy()).contains("object storage", "HTTP 503");
    }
}
