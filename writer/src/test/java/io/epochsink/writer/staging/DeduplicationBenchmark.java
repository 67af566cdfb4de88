package io.epochsink.writer.staging;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import io.epochsink.protocol.v1.Align;
import io.epochsink.writer.deduplication.KeyPositions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Measures what deduplication adds to staging: 33,000 JSON records per epoch in 32 slices, with a window of 300 epochs. Each epoch is
 * staged with and without it, alternately. journal/deduplication.md has the command.
 */
public final class DeduplicationBenchmark {
    private static final int SLICE_COUNT = 32;
    private static final int RECORDS_PER_SLICE = 33_000 / SLICE_COUNT;
    private static final int WINDOW_EPOCH_COUNT = 300;
    private static final int EPOCHS_PER_SAMPLE = 50;

    private DeduplicationBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "keys");
        Align.Builder builder = StagingBenchmark.ALIGN.toBuilder().setKeyDirectory(directory + "/keys/");
        Path dataDirectory = directory.resolve("data");
        builder.getLayoutBuilder().setDataLocation(dataDirectory.toString()).clearDeadLetterDataLocation();
        Align plain = builder.build();
        builder.getSpecBuilder()
                .setName("deduplicated")
                .getDeduplicationBuilder()
                .addKeyColumns("event_id")
                .setWindowRecordCount((long) WINDOW_EPOCH_COUNT * RECORDS_PER_SLICE);
        Align deduplicated = builder.build();
        Random random = new Random(1);
        KeyPositions keys = KeyPositions.NONE;
        long[] cpuNanos = new long[2];
        long epoch = 1;
        try (ParquetEpochStager stager = ParquetEpochStager.create(Map.of())) {
            for (; epoch <= WINDOW_EPOCH_COUNT + 3 * EPOCHS_PER_SAMPLE; epoch++) {
                List<StagingInput> inputs = createInputs(random);
                for (long turn = epoch; turn < epoch + 2; turn++) {
                    int variant = (int) (turn % 2);
                    long startNanos = getCpuNanos();
                    keys = keys.applyUpdates(
                            stageEpoch(stager, variant == 0 ? plain : deduplicated, epoch, inputs, keys)
                                    .selection());
                    cpuNanos[variant] += getCpuNanos() - startNanos;
                }
                if (epoch % EPOCHS_PER_SAMPLE == 0) {
                    long recordCount = (long) EPOCHS_PER_SAMPLE * SLICE_COUNT * RECORDS_PER_SLICE;
                    System.out.printf(
                            "epoch %d: %d ns per record without, %d with%n",
                            epoch, cpuNanos[0] / recordCount, cpuNanos[1] / recordCount);
                    Arrays.fill(cpuNanos, 0);
                    MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
                }
            }
            long fullHeapBytes = measureHeapBytes();
            // A round without deduplication frees the keys.
            stager.warmUp(plain);
            long emptyHeapBytes = measureHeapBytes();
            long keyCount = keys.histories().values().stream()
                    .mapToLong(history -> history.getEndIndex() - history.getFirstIndex())
                    .sum();
            System.out.printf(
                    "%d keys, %.1f bytes each%n", keyCount, (double) (fullHeapBytes - emptyHeapBytes) / keyCount);
            List<StagingInput> inputs = createInputs(random);
            long startNanos = System.nanoTime();
            long startCpuNanos = getCpuNanos();
            var unused = stageEpoch(stager, deduplicated, epoch, inputs, keys);
            System.out.printf(
                    "load of all keys, and one epoch: %d ms, %d ms of CPU%n",
                    (System.nanoTime() - startNanos) / 1_000_000, (getCpuNanos() - startCpuNanos) / 1_000_000);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static StagedEpoch stageEpoch(
            ParquetEpochStager stager, Align align, long epoch, List<StagingInput> inputs, KeyPositions keys) {
        StagingRequest request = new StagingRequest(align, 0, epoch, inputs, StagingFixture.LIMITS);
        return stager.stageEpoch(
                        align.getSpec().hasDeduplication()
                                ? request.withKeys(new KeyPositions(
                                        keys.histories(),
                                        IntStream.range(0, SLICE_COUNT).boxed().toList()))
                                : request)
                .join();
    }

    private static List<StagingInput> createInputs(Random random) {
        return IntStream.range(0, SLICE_COUNT)
                .mapToObj(slice -> ListCursor.createInput(IntStream.range(0, RECORDS_PER_SLICE)
                        .mapToObj(offset -> ListCursor.Entry.createJson(slice, offset, createRecord(random)))
                        .toList()))
                .toList();
    }

    private static String createRecord(Random random) {
        return "{\"event_id\":\"" + new UUID(random.nextLong(), random.nextLong())
                + "\",\"event_time\":\"2026-10-01T12:00:00." + random.nextInt(100_000, 1_000_000)
                + "Z\",\"parcel_id\":\"parcel-" + random.nextInt(10_000_000)
                + "\",\"vehicle_id\":" + random.nextInt(5_000)
                + ",\"event_type\":\"scan\",\"depot\":\"depot-" + random.nextInt(40)
                + "\",\"amount_cents\":" + random.nextInt(10_000)
                + ",\"latitude\":52." + random.nextInt(1_000_000)
                + ",\"longitude\":13." + random.nextInt(1_000_000)
                + ",\"sequence\":" + random.nextInt(1 << 30) + "}";
    }

    private static long getCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
