package io.epochsink.writer.staging;

import com.sun.management.OperatingSystemMXBean;
import io.epochsink.writer.record.RecordDecoderFactory;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures the time from an epoch's close until its files are encoded, at one epoch a second with 50 logs. The
 * arguments are {@code close|arrival ROWS_PER_EPOCH THREAD_COUNT}. {@code arrival} is a prototype that decodes the
 * records in ten steps during the epoch; journal/writer-throughput.md says why the stager does not.
 */
public final class CloseLatencyBenchmark {
    private static final int INPUT_COUNT = 50;
    private static final int STEP_COUNT = 10;
    private static final int WARM_UP_EPOCH_COUNT = 15;
    private static final int MEASURED_EPOCH_COUNT = 30;

    private CloseLatencyBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        int rowsPerInput = Integer.parseInt(arguments[1]) / INPUT_COUNT;
        List<StagingInput> inputs = IntStream.range(0, INPUT_COUNT)
                .mapToObj(index -> StagingBenchmark.createRequest(RecordEncoding.JSON, rowsPerInput, index)
                        .inputs()
                        .get(0))
                .toList();
        StagingRequest request = new StagingRequest(StagingBenchmark.ALIGN, 0, 1, inputs, StagingFixture.LIMITS);
        StagingPlan plan = StagingPlan.compilePlan(
                request.align().getSpec(), request.align().getLayout(), RecordDecoderFactory.NONE);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long[] latencyNanos = new long[MEASURED_EPOCH_COUNT];
        long startCpuNanos = 0;
        try (EncoderPool pool = new EncoderPool(Integer.parseInt(arguments[2]))) {
            for (int epoch = -WARM_UP_EPOCH_COUNT; epoch < MEASURED_EPOCH_COUNT; epoch++) {
                startCpuNanos = epoch == 0 ? system.getProcessCpuTime() : startCpuNanos;
                latencyNanos[Math.max(0, epoch)] = runEpoch(plan, request, pool, arguments[0].equals("arrival"));
            }
        }
        Arrays.sort(latencyNanos);
        System.out.printf(
                "%s: encoded %.1f ms after the close at p50, %.1f ms CPU per epoch%n",
                String.join(" ", arguments),
                latencyNanos[MEASURED_EPOCH_COUNT / 2] / 1e6,
                (system.getProcessCpuTime() - startCpuNanos) / 1e6 / MEASURED_EPOCH_COUNT);
    }

    /** Returns the nanoseconds from the close until the files are encoded. */
    private static long runEpoch(StagingPlan plan, StagingRequest request, EncoderPool pool, boolean decodesOnArrival)
            throws InterruptedException {
        StagingMemory.Lease lease = new StagingMemory(1 << 30).requestLease(0, 0, granted -> {});
        EpochBuilder draft = new EpochBuilder(plan, request.limits(), lease, Long.MAX_VALUE);
        if (!decodesOnArrival) {
            Thread.sleep(1_000);
            long closeNanos = System.nanoTime();
            new EpochEncoder(plan, request, draft, pool).encodeEpoch().join();
            return System.nanoTime() - closeNanos;
        }
        InputDecoder decoder = new InputDecoder(plan, request, draft, pool.getLargeRecordLock());
        long closeNanos = 0;
        for (int index = 0; index < INPUT_COUNT; index++) {
            if (index % (INPUT_COUNT / STEP_COUNT) == 0) {
                Thread.sleep(1_000 / STEP_COUNT);
                closeNanos = System.nanoTime();
            }
            try (RecordCursor cursor = request.inputs().get(index).cursors().get()) {
                while (cursor.next()) {
                    decoder.tryAddRecord(cursor);
                }
            }
        }
        decoder.finishDecoding();
        draft.listDataFileBatches().stream().flatMap(List::stream).forEach(FileBuilder::encodeFile);
        return System.nanoTime() - closeNanos;
    }
}
