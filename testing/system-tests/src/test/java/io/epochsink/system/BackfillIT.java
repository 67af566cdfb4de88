package io.epochsink.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One event for each of 400 writers and each hour of 90 days, into hourly partitions, with the heaps of deploy/. */
class BackfillIT {
    private static final String JOB = "backfill";
    private static final int WRITER_COUNT = 400;
    private static final int HOUR_COUNT = 90 * 24;
    private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
    private static final List<String> WRITER_PROCESSES = List.of("w0", "w1");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void filesFollowPartitionsAndProcessesAndNoProcessDies() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startJobs(WRITER_COUNT, JOB);
            cluster.changeTable(
                    JOB,
                    table -> table.updateSchema()
                            .addColumn("time", Types.TimestampType.withZone())
                            .commit());
            cluster.changeTable(
                    JOB,
                    table -> table.updateSpec()
                            .addField(Expressions.hour("time"))
                            .commit());
            JsonNode before = cluster.getJobStatus(JOB);
            WRITER_PROCESSES.forEach(cluster::killProcess);
            appendBackfill(cluster);
            for (String process : WRITER_PROCESSES) {
                cluster.restartProcess(process, "-Xmx512m");
            }

            long expectedRowCount = before.get("saved_row_count").asLong() + WRITER_COUNT * HOUR_COUNT;
            JsonNode status = await().atMost(TestCluster.TIMEOUT)
                    .until(
                            () -> cluster.getJobStatus(JOB),
                            current -> current.get("saved_row_count").asLong() >= expectedRowCount);

            assertThat(status.get("saved_row_count").asLong()).isEqualTo(expectedRowCount);
            assertThat(status.get("term")).isEqualTo(before.get("term"));
            assertThat(WRITER_PROCESSES)
                    .allMatch(process -> cluster.getProcess(process).isAlive());
            long fileCount = status.get("recent_epochs")
                    .valueStream()
                    .mapToLong(epoch -> epoch.path("file_count").asLong())
                    .sum();
            // A file for each writer and hour would be 200 for each process and hour.
            assertThat(fileCount).isBetween((long) HOUR_COUNT, 10L * WRITER_PROCESSES.size() * HOUR_COUNT);
            for (int hour : List.of(0, HOUR_COUNT / 2, HOUR_COUNT - 1)) {
                assertHourHasEachSliceOnce(cluster, hour);
            }
        }
    }

    private static void appendBackfill(TestCluster cluster) throws IOException {
        String padding = " ".repeat(160);
        for (int slice = 0; slice < WRITER_COUNT; slice++) {
            StringBuilder lines = new StringBuilder();
            for (int hour = 0; hour < HOUR_COUNT; hour++) {
                lines.append("{\"value\": \"" + slice + padding + "\", \"time\": \"" + formatTime(hour) + "\"}\n");
            }
            Files.writeString(cluster.getSourceFile(JOB, slice), lines, StandardOpenOption.APPEND);
        }
    }

    private static void assertHourHasEachSliceOnce(TestCluster cluster, int hour) throws IOException {
        try (var rows = IcebergGenerics.read(cluster.getTables().loadTable("test." + JOB))
                .where(Expressions.equal("time", formatTime(hour)))
                .build()) {
            assertThat(Lists.newArrayList(rows))
                    .extracting(row -> row.getField("value"))
                    .hasSize(WRITER_COUNT)
                    .doesNotHaveDuplicates();
        }
    }

    private static String formatTime(int hour) {
        return START.plus(Duration.ofHours(hour)).toString();
    }
}
