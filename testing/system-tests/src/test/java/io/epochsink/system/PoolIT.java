package io.epochsink.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Jobs on a pool of real processes. */
class PoolIT {
    @Test
    void lastProcessTakesOverEveryJob(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        List<String> jobs = List.of("parcels", "vehicles");
        try (TestCluster cluster = new TestCluster(directory)) {
            jobs.forEach(job -> cluster.addJobSetting(job, "pool: main"));
            cluster.startJobs(2, jobs.toArray(String[]::new));
            assertThat(cluster.fetchPage("/metrics").body()).contains("epochsink_pool_spare_cores{pool=\"main\"}");

            String writerId =
                    cluster.getJobStatus("parcels").at("/writers/0/writer_id").asText();
            cluster.killProcess(writerId.substring(0, writerId.indexOf('-')));

            for (String job : jobs) {
                cluster.appendRows(job, 0, "later", 50);
                cluster.waitForExactRows(job);
            }
            assertThat(cluster.fetchPage("/metrics").body())
                    .contains(
                            "epochsink_pool_processes{pool=\"main\"} 1.0",
                            "epochsink_pool_missing_writers{pool=\"main\"} 0.0");
        }
    }
}
