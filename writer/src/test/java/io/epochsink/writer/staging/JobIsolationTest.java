package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Align;
import io.epochsink.writer.record.RecordDecoderFactory;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs of one process whose uploads hang, beside a job whose storage works. */
@Timeout(60)
class JobIsolationTest {
    private static final Schema SCHEMA = new Schema(
            Types.NestedField.required(1, "id", Types.LongType.get()),
            Types.NestedField.required(2, "content", Types.BinaryType.get()));
    private static final int PARTITION_COUNT = 512;

    @AutoClose
    private final StagingFixture fixture = new StagingFixture();

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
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

    @Test
    void largeEpochsWhoseUploadsHangDoNotBlockAnotherJob() throws Exception {
        CompletableFuture<Void> release = new CompletableFuture<>();
        Set<String> directories = ConcurrentHashMap.newKeySet();
        Semaphore uploadingJobs = new Semaphore(0);
        fixture.storage.beforePut = location -> {
            if (location.contains("/hanging")) {
                uploadingJobs.release(directories.add(location.replaceAll(".*/(hanging\\d+)/.*", "$1")) ? 1 : 0);
                release.join();
            }
        };
        try (ParquetEpochStager stager =
                new ParquetEpochStager(fixture.storage, false, new MemoryBudget(32 << 20), RecordDecoderFactory.NONE)) {
            List<CompletableFuture<StagedEpoch>> hangingJobs = IntStream.range(0, 30)
                    .mapToObj(index -> stager.stageEpoch(createRequest("hanging" + index, 2_000)))
                    .toList();

            uploadingJobs.acquire(hangingJobs.size());

            assertThat(stager.stageEpoch(createRequest("healthy", 2_000)).get().files())
                    .isNotEmpty();
            assertThat(hangingJobs).noneMatch(CompletableFuture::isDone);
            assertThat(stager.getLeasedBytes()).isLessThanOrEqualTo(8L << 20);
        } finally {
            release.complete(null);
        }
    }

    private CompletableFuture<StagedEpoch> startStaging(String job) {
        return fixture.stager.stageEpoch(createRequest(job, 0));
    }

    /** Returns a request with one record for each partition, which has {@code randomByteCount} incompressible bytes. */
    private static StagingRequest createRequest(String job, int randomByteCount) {
        Align align =
                StagingFixture.createAlign(
                                SCHEMA,
                                PartitionSpec.builderFor(SCHEMA).identity("id").build(),
                                Map.of())
                        .toBuilder()
                        .setJobUuid(job)
                        .build();
        byte[] content = new byte[randomByteCount];
        new Random(1).nextBytes(content);
        StagingInput input = ListCursor.createInput(IntStream.range(0, PARTITION_COUNT)
                .mapToObj(id -> ListCursor.Entry.createJson(
                        0,
                        id,
                        "{\"id\":%d,\"content\":\"%s\"}"
                                .formatted(id, Base64.getEncoder().encodeToString(content))))
                .toList());
        return new StagingRequest(align, 0, 1, List.of(input), StagingFixture.LIMITS);
    }
}
