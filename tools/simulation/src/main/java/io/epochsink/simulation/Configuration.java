package io.epochsink.simulation;

import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.coordinator.node.NodeSettings;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.simulation.check.TableSettings;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.StoreProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The sizes, rates and latencies of one run. Every writer process hosts {@code writersPerProcess} writers of each job.
 *
 * @param sliceCount per job; a job whose spec has no fixed slice count discovers them
 * @param partitionCount of each table
 * @param columnCount of each table
 * @param ungroupedProcessCount how many writer processes do not support staging groups
 * @param recordsPerSecond per job
 */
public record Configuration(
        int nodeCount,
        int processCount,
        int writersPerProcess,
        List<JobSpec> jobs,
        int sliceCount,
        int partitionCount,
        int columnCount,
        int ungroupedProcessCount,
        double recordsPerSecond,
        double skew,
        long maxLogBytes,
        Duration maxNetworkDelay,
        StoreProfile store,
        NodeSettings settings) {

    public int getWriterCapacity() {
        return processCount * writersPerProcess;
    }

    /** Returns the highest writer count to which a job can be rescaled and still be complete. */
    int getMaxWriterCount() {
        return Math.min(sliceCount, getWriterCapacity());
    }

    /** With {@code allowsSmallLimits}, the logs or the report memory can be too small for the load. */
    static Configuration drawConfiguration(Scheduler scheduler, int jobCount, boolean allowsSmallLimits) {
        RandomGenerator random = scheduler.getRandom();
        int processCount = random.nextInt(1, 5);
        int writersPerProcess = random.nextInt(1, 4);
        int sliceCount = random.nextInt(1, 14);
        boolean sharedTable = random.nextBoolean();
        String pool = scheduler.drawChance(0.25) ? "pool" : "";
        List<JobSpec> jobs = new ArrayList<>();
        while (jobs.size() < jobCount) {
            int writerCount = random.nextInt(1, Math.min(sliceCount, processCount * writersPerProcess) + 1);
            jobs.add(JobSpec.newBuilder()
                    .setName("job" + jobs.size())
                    .setTable(sharedTable ? "shared" : "table" + jobs.size())
                    .setPool(pool)
                    .setWriterCount(writerCount)
                    .setMinWriterCount(scheduler.drawChance(0.7) ? 1 : random.nextInt(1, writerCount + 1))
                    .setEpochIntervalMs(scheduler.drawElement(List.of(300, 1_000, 1_000, 2_000)))
                    .setIdleEpochIntervalMs(scheduler.drawElement(List.of(0, 0, 3_600_000)))
                    .setEventTimeColumn("event_time")
                    .setIdleSliceTimeoutMs(1_000)
                    .setAdvanceWhenIdle(jobs.size() % 2 == 0)
                    .setFixedSliceCount(scheduler.drawChance(0.7) ? sliceCount : 0)
                    .setMaxSnapshotsPerRequest(scheduler.drawElement(List.of(1, 1, 4)))
                    .setBadRecordPolicy(
                            random.nextBoolean()
                                    ? BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER
                                    : BadRecordPolicy.BAD_RECORD_POLICY_FAIL)
                    .putAllTableProperties(TableSettings.drawProperties(scheduler))
                    .build());
        }
        int partitionCount = scheduler.drawElement(List.of(1, 1, 1, 1, 6, 6, 64, 1_000));
        int columnCount = scheduler.drawElement(List.of(1, 1, 1, 10, 10, 10, 100, 1_000));

        // A small table reaches the limits of a small memory, as a wide table with many partitions reaches the default
        // ones.
        boolean hasSmallReportMemory = allowsSmallLimits && partitionCount * columnCount <= 60 && random.nextBoolean();
        return new Configuration(
                scheduler.drawElement(List.of(1, 2, 3)),
                processCount,
                writersPerProcess,
                jobs,
                sliceCount,
                partitionCount,
                columnCount,
                scheduler.drawElement(List.of(0, 0, 1, processCount)),
                scheduler.drawElement(List.of(1, 10, 10, 40)),
                scheduler.drawElement(List.of(1, 3, 100)),
                allowsSmallLimits ? scheduler.drawElement(List.of(4 << 10, 16 << 10, 1 << 20)) : 1 << 20,
                scheduler.drawDuration(0.5, 60),
                drawStoreProfile(scheduler),
                createSettings(
                        hasSmallReportMemory ? 256 << 10 : JobSettings.DEFAULTS.reportMemoryBytes(),
                        scheduler.drawElement(List.of(0, 60, JobSettings.DEFAULTS.maxInlineBytes()))));
    }

    static NodeSettings createSettings(long reportMemoryBytes, int maxInlineBytes) {
        NodeSettings defaults = NodeSettings.DEFAULTS;
        return new NodeSettings(
                defaults.sessionTimeout(),
                defaults.job().withMemoryLimits(reportMemoryBytes, maxInlineBytes),
                defaults.commit());
    }

    static StoreProfile drawStoreProfile(Scheduler scheduler) {
        Duration median = scheduler.drawDuration(10, 1_500);
        return new StoreProfile(
                median,
                median.multipliedBy(scheduler.getRandom().nextInt(1, 8)),
                scheduler.drawChance(0.4),
                scheduler.drawChance(0.3));
    }
}
