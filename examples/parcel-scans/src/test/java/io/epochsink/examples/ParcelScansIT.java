package io.epochsink.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochsink.admin.AdminClient;
import io.epochsink.harness.cluster.ClusterFile;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.writer.KeyPartitioner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParcelScansIT {
    private static final int SLICE_COUNT = 12;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    Path directory;

    private final List<Process> applications = new ArrayList<>();
    private final ScanFeed feed =
            new ScanFeed(Instant.ofEpochSecond(Instant.now().getEpochSecond()));
    private ClusterFile cluster;
    private AdminClient admin;

    @BeforeEach
    void startCluster() throws Exception {
        runLauncher("cluster", "up", "--dir", directory.toString(), "--job", "job.yaml");
        cluster = ClusterFile.readIfPresent(directory).orElseThrow();
        admin = new AdminClient(cluster.coordinators(), TransportSecurity.LOOPBACK_PLAINTEXT, TIMEOUT);
    }

    @AfterEach
    void stopProcesses() throws Exception {
        for (Process application : applications) {
            application.destroyForcibly().waitFor();
        }
        runLauncher("cluster", "down", "--dir", directory.toString());
    }

    @Test
    void everyScanIsInTheTableOnceAfterAKillARescaleAndACleanClose() throws Exception {
        Process killed = startApplication("a");
        Process closed = startApplication("b");
        waitForProgress(2);

        killed.destroyForcibly().waitFor();
        waitForProgress(1);

        startApplication("a");
        startApplication("c");
        admin.rescaleJob("scans", 3);
        waitForProgress(3);

        closed.destroy();
        assertThat(closed.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        long expectedCount = feed.getEndOffset();
        waitForProgress(2);
        admin.close();

        List<Long> numbers = await().atMost(TIMEOUT)
                .until(
                        this::readScanNumbers,
                        read -> read.stream()
                                        .filter(number -> number < expectedCount)
                                        .count()
                                >= expectedCount);
        Map<Integer, List<Long>> numbersBySlice =
                numbers.stream().sorted().collect(Collectors.groupingBy(this::getSlice));
        assertThat(numbersBySlice).hasSize(SLICE_COUNT);
        numbersBySlice.forEach((slice, actual) -> assertThat(actual)
                .isEqualTo(LongStream.rangeClosed(0, actual.get(actual.size() - 1))
                        .filter(number -> getSlice(number) == slice)
                        .boxed()
                        .toList()));
    }

    /** Waits until the job has {@code writerCount} writers, and has then saved a second of scans that are newer. */
    private void waitForProgress(int writerCount) {
        await().atMost(TIMEOUT)
                .until(
                        this::getStatus,
                        status -> status.getPhase().equals("running") && status.getWriterCount() == writerCount);
        long expectedCount = feed.getEndOffset() + 1_000;
        await().atMost(TIMEOUT).until(this::getStatus, status -> status.getSavedRowCount() >= expectedCount);
    }

    private JobStatus getStatus() {
        return admin.getJobStatus("scans");
    }

    private int getSlice(long scanNumber) {
        return KeyPartitioner.getSlice(feed.readScan(scanNumber).parcelId(), SLICE_COUNT);
    }

    private List<Long> readScanNumbers() throws IOException {
        List<Long> numbers = new ArrayList<>();
        try (TableAccess access = new TableAccess(cluster.catalog(), 1);
                CloseableIterable<Record> rows = IcebergGenerics.read(access.loadTable("analytics.scans"))
                        .build()) {
            for (Record row : rows) {
                long number = (Long) row.getField("scan_number");
                assertThat(row.getField("depot"))
                        .isEqualTo(feed.readScan(number).depot());
                numbers.add(number);
            }
        }
        return numbers;
    }

    private Process startApplication(String writerId) throws IOException {
        Process process = startProcess(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-cp",
                "target/classes:../../dist/target/epochsink/lib/*",
                ParcelScans.class.getName(),
                String.join(",", cluster.coordinators()),
                directory.resolve("catalog.properties").toString(),
                directory.resolve("application-" + writerId).toString(),
                writerId,
                feed.startTime().toString()));
        applications.add(process);
        return process;
    }

    private static void runLauncher(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add(0, "../../dist/target/epochsink/bin/epochsink");
        assertThat(startProcess(command).waitFor())
                .as("exit code of %s; see target/processes.log", command)
                .isZero();
    }

    private static Process startProcess(List<String> command) throws IOException {
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        Path.of("target", "processes.log").toFile()))
                .start();
    }
}
