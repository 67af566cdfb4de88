package io.epochsink.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.check.ReadingCheck.HealthyStatus;
import org.junit.jupiter.api.Test;

class MetricsSamplerTest {
    @Test
    void onlyARunningJobWithoutABlockerIsHealthy() {
        String metrics = """
                epochsink_job_blocked{cause="catalog",job_name="job1"} 1.0
                epochsink_job_phase{job_name="job",phase="running"} 1.0
                epochsink_job_phase{job_name="job1",phase="running"} 1.0
                epochsink_job_phase{job_name="job2",phase="paused"} 1.0
                epochsink_job_phase{job_name="job2",phase="running"} 0.0
                epochsink_job_saved_epoch{job_name="job"} 7.0
                epochsink_job_saved_epoch{job_name="job1"} 8.0
                epochsink_job_saved_epoch{job_name="job2"} 9.0
                """;
        assertThat(MetricsSampler.parseHealthyJobs(metrics, 5)).containsExactly(new HealthyStatus("job", 7, 5));
    }
}
