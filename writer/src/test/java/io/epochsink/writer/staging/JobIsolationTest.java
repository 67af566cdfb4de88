package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Align;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs of one process whose uploads hang, beside a job whose storage works. */
@Timeout(60)
class JobIsolationTest {
    private static final Schema SCHEMA = new Schema(Types.NestedField.required(1, "id", Types.LongType.get()));
    private static final int PARTITION_COUNT = 512;

    @AutoClose
    private final StagingFixture fixture = new StagingFixture();

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void hangingUploadsDoNotBlockAnotherJob(int hangingJobCount) throws Exception {
        CompletableFuture<Void> release = new CompletableFuture<>();
        Semaphore hangingPuts = new Semaphore(0);
        fixture.storage.beforePut = location -> {
            if (location.contains("/hanging")) {
                hangingPuts.release();
                release.join();
            }
        };
        List<CompletableFuture<StagedEpoch>> hangingJobs = IntStream.range(0, hangingJobCount)
                .mapToObj(index -> startStaging("hanging" + index))
                .toList();
        try {
            hangingPuts.acquire(128);

            assertThat(startStaging("healthy").get().files()).hasSize(PARTITION_COUNT);
            assertThat(hangingJobs).noneMatch(CompletableFuture::isDone);
        } finally {
            release.complete(null);
        }
        assertThat(hangingJobs).allSatisfy(job -> assertThat(job.get().files()).hasSize(PARTITION_COUNT));
    }

    private CompletableFuture<StagedEpoch> startStaging(String job) {
        Align.Builder align =
                StagingFixture.createAlign(
                                SCHEMA,
                                PartitionSpec.builderFor(SCHEMA).identity("id").build(),
                                Map.of())
                        .toBuilder()
                        .setJobUuid(job);
        align.getSpecBuilder().setName(job);
        return fixture.startStaging(
                align.build(),
                IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(id -> ListCursor.Entry.createJson(0, id, "{\"id\":" + id + "}"))
                        .toList());
    }
}
