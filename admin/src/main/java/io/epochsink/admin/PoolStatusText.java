package io.epochsink.admin;

import io.epochsink.protocol.v1.JobLoad;
import io.epochsink.protocol.v1.PoolOverview;
import io.epochsink.protocol.v1.PoolProcessOverview;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The text of {@code pool status}. */
final class PoolStatusText {
    private static final int MAX_LISTED_PROCESS_COUNT = 6;

    private record Placement(String process, JobLoad load) {}

    private PoolStatusText() {}

    static String formatPools(List<PoolOverview> pools) {
        return pools.isEmpty()
                ? "No job and no process names a pool."
                : pools.stream().map(PoolStatusText::formatPool).collect(Collectors.joining("\n\n"));
    }

    private static String formatPool(PoolOverview pool) {
        String summary = "Pool %s uses %s of %s cores, and has %s spare. Writers without a process: %d."
                .formatted(
                        pool.getName(),
                        formatCores(pool.getLoadCores()),
                        formatCores(pool.getCapacityCores()),
                        formatCores(pool.getSpareCores()),
                        pool.getMissingWriterCount());
        return pool.getProcessesCount() == 0
                ? summary
                : String.join("\n\n", summary, formatProcesses(pool), formatJobs(pool));
    }

    private static String formatProcesses(PoolOverview pool) {
        TextTable table = new TextTable();
        table.addRow("PROCESS", "ZONE", "RELEASE", "CAPACITY", "CORES", "JOBS", "WRITERS", "RECORDS/S", "ERROR");
        for (PoolProcessOverview process : pool.getProcessesList()) {
            JobLoad total = sumLoads(process.getJobsList());
            table.addRow(
                    process.getName(),
                    process.getZone().isEmpty() ? "-" : process.getZone(),
                    process.getRelease(),
                    formatCores(process.getCapacityCores()),
                    formatCores(total.getLoadCores()),
                    process.getJobsCount(),
                    total.getWriterCount(),
                    Formats.formatCount(Math.round(total.getRecordsPerSecond())),
                    total.getError());
        }
        return table.toString();
    }

    private static String formatJobs(PoolOverview pool) {
        Map<String, List<Placement>> placementsByJob = new TreeMap<>();
        for (PoolProcessOverview process : pool.getProcessesList()) {
            process.getJobsList()
                    .forEach(load -> placementsByJob
                            .computeIfAbsent(load.getJob(), job -> new ArrayList<>())
                            .add(new Placement(process.getName(), load)));
        }
        TextTable table = new TextTable();
        table.addRow("JOB", "CORES", "WRITERS", "RECORDS/S", "PROCESSES");
        placementsByJob.forEach((job, placements) -> {
            JobLoad total = sumLoads(placements.stream().map(Placement::load).toList());
            table.addRow(
                    job,
                    formatCores(total.getLoadCores()),
                    total.getWriterCount(),
                    Formats.formatCount(Math.round(total.getRecordsPerSecond())),
                    formatPlacements(placements));
        });
        return table.toString();
    }

    private static String formatPlacements(List<Placement> placements) {
        int omittedCount = placements.size() - MAX_LISTED_PROCESS_COUNT;
        return placements.stream()
                .limit(MAX_LISTED_PROCESS_COUNT)
                .map(placement -> placement.process() + "=" + placement.load().getWriterCount())
                .collect(Collectors.joining(" ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
    }

    /** The result has the first error, with the name of its job. */
    private static JobLoad sumLoads(List<JobLoad> loads) {
        return JobLoad.newBuilder()
                .setWriterCount(loads.stream().mapToInt(JobLoad::getWriterCount).sum())
                .setLoadCores(loads.stream().mapToDouble(JobLoad::getLoadCores).sum())
                .setRecordsPerSecond(
                        loads.stream().mapToDouble(JobLoad::getRecordsPerSecond).sum())
                .setError(loads.stream()
                        .filter(load -> !load.getError().isEmpty())
                        .map(load -> load.getJob() + ": " + load.getError())
                        .findFirst()
                        .orElse(""))
                .build();
    }

    private static String formatCores(double cores) {
        return String.format(Locale.ROOT, "%.2f", cores);
    }
}
