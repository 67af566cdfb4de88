package io.epochsink.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A file size limit of zero fails every write of a process, as a full disk does, and needs no privileges. */
@EnabledOnOs(OS.LINUX)
class FullDiskIT {
    private static final String JOB = "events";

    @Test
    void coordinatorAndWriterRecoverWithoutARestart(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startJobs(1, JOB);

            setFileSizeLimit(cluster.getProcess("c0"), "0");
            cluster.appendRows(JOB, 0, "coordinator-full", 50);
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(cluster.fetchPage("/api/cluster").body()).contains("is full or not writable"));
            assertThat(cluster.fetchPage("/readyz").statusCode()).isEqualTo(503);
            assertThat(cluster.fetchPage("/api/jobs/" + JOB).body()).contains("is full or not writable");
            setFileSizeLimit(cluster.getProcess("c0"), "unlimited");
            cluster.waitForExactRows(JOB);

            setFileSizeLimit(cluster.getProcess("w0"), "0");
            cluster.appendRows(JOB, 0, "writer-full", 5_000);
            cluster.waitForExactRows(JOB);
            setFileSizeLimit(cluster.getProcess("w0"), "unlimited");
            cluster.appendRows(JOB, 0, "later", 50);
            cluster.waitForExactRows(JOB);
        }
    }

    private static void setFileSizeLimit(ProcessHandle process, String limit) throws Exception {
        Process prlimit = new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=" + limit + ":").start();
        assertThat(prlimit.waitFor()).isZero();
    }
}
