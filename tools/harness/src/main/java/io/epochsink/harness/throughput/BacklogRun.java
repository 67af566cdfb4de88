package io.epochsink.harness.throughput;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.admin.AdminClient;
import io.epochsink.admin.JobFile;
import io.epochsink.harness.cluster.ClusterOptions;
import io.epochsink.harness.cluster.ClusterStartup;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.cluster.Role;
import io.epochsink.harness.util.WallClock;
import io.epochsink.ports.PortAllocator;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.sources.events.EventModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Saves one backlog through one fresh writer process. */
final class BacklogRun {
    /** Both times run from the job's submission until its last event is saved, so they include JIT compilation. */
    record Result(Duration writerCpuTime, Duration elapsedTime) {}

    private static final int WRITER_COUNT = 4;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private BacklogRun() {}

    static Result saveBacklog(
            Path directory,
            ObjectNode sourceSection,
            ExtraColumns extraColumns,
            long eventCount,
            List<String> writerArguments)
            throws IOException {
        var options = new ClusterOptions(
                directory,
                /* coordinatorCount= */ 1,
                /* writerProcessCount= */ 1,
                Map.of(Backlog.JOB_NAME, WRITER_COUNT),
                ClusterOptions.Placement.SPREAD,
                Map.of(),
                Map.of(Role.WRITER, writerArguments),
                /* recordsHistory= */ false,
                /* proxied= */ false,
                /* servesStatusPage= */ false);
        LocalCluster cluster = LocalCluster.createCluster(options, new PortAllocator(directory));
        try (var admin = new AdminClient(
                cluster.getFile().coordinators(), TransportSecurity.LOOPBACK_PLAINTEXT, Duration.ofSeconds(30))) {
            var startup = new ClusterStartup(cluster, admin, TIMEOUT);
            startup.startProcesses();
            admin.listJobs();
            ProcessHandle writer =
                    cluster.getProcesses(Role.WRITER).get(0).findHandle().orElseThrow();
            Duration startCpuTime = readCpuTime(writer);
            long startNanos = System.nanoTime();
            startup.submitJobs(List.of(createJob(directory, sourceSection, extraColumns)));
            if (!WallClock.waitUntil(TIMEOUT, Duration.ofMillis(100), () -> isSaved(admin, eventCount))) {
                throw new IllegalStateException(
                        "The backlog of " + eventCount + " events is not saved after " + TIMEOUT);
            }
            return new Result(
                    readCpuTime(writer).minus(startCpuTime), Duration.ofNanos(System.nanoTime() - startNanos));
        } finally {
            cluster.stopProcesses();
        }
    }

    private static boolean isSaved(AdminClient admin, long eventCount) {
        JobDetails job = admin.getJob(Backlog.JOB_NAME);
        long rowCount = job.getStatus().getSavedRowCount();
        if (!job.getFailure().isEmpty() || rowCount > eventCount) {
            throw new IllegalStateException(
                    "The job has saved " + rowCount + " of " + eventCount + " events. " + job.getFailure());
        }
        return rowCount == eventCount;
    }

    private static JobFile createJob(Path directory, ObjectNode sourceSection, ExtraColumns extraColumns) {
        ObjectNode job = sourceSection
                .objectNode()
                .put("name", Backlog.JOB_NAME)
                .put("table", "analytics.events")
                .put("writers", WRITER_COUNT)
                .put("on_bad_record", "fail");
        job.set("source", sourceSection);
        ObjectNode columns = job.putObject("columns");
        EventModel.COLUMNS.forEach(column -> columns.put(column.getName(), column.getType()));
        extraColumns.addColumns(columns);
        return JobFile.parse(job.toString(), directory);
    }

    private static Duration readCpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow();
    }
}
