package io.epochsink.harness.bench;

import io.epochsink.harness.check.ReadingCheck.HealthyStatus;
import io.epochsink.harness.util.WallClock;
import java.io.IOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Scrapes the coordinators for the check of P10: a running job without a series of {@code job_blocked} is healthy. */
final class MetricsSampler {
    private static final int TIMEOUT_MILLIS = 1_000;
    private static final Pattern SAVED_EPOCH = Pattern.compile("epochsink_job_saved_epoch\\{([^}]*\"(.+)\")} (\\S+)");

    private MetricsSampler() {}

    /** Scrapes each of the HTTP {@code addresses} until {@code endMicros}. */
    static Set<HealthyStatus> sampleHealthyJobs(List<String> addresses, Duration interval, long endMicros) {
        Set<HealthyStatus> statuses = new HashSet<>();
        while (!addresses.isEmpty() && WallClock.getMicros() < endMicros) {
            for (String address : addresses) {
                long requestMicros = WallClock.getMicros();
                try {
                    statuses.addAll(parseHealthyJobs(readMetrics(address), requestMicros));
                } catch (IOException e) {
                    // A node that does not answer reports no job as healthy.
                }
            }
            WallClock.sleepFor(interval);
        }
        return statuses;
    }

    static List<HealthyStatus> parseHealthyJobs(String metrics, long timeMicros) {
        List<String> blockers = metrics.lines()
                .filter(line -> line.startsWith("epochsink_job_blocked{"))
                .toList();
        return SAVED_EPOCH
                .matcher(metrics)
                .results()
                .filter(job -> metrics.contains("epochsink_job_phase{" + job.group(1) + ",phase=\"running\"} 1"))
                .filter(job -> blockers.stream().noneMatch(line -> line.contains(job.group(1))))
                .map(job -> new HealthyStatus(job.group(2), (long) Double.parseDouble(job.group(3)), timeMicros))
                .toList();
    }

    private static String readMetrics(String address) throws IOException {
        URLConnection connection =
                URI.create("http://" + address + "/metrics").toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        try (var stream = connection.getInputStream()) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
