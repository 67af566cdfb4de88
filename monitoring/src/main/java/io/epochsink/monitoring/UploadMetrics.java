package io.epochsink.monitoring;

import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.function.BiConsumer;

/** The upload metric that writers and coordinators share. */
public final class UploadMetrics {
    private UploadMetrics() {}

    /** Returns what records the endpoint and the latency of one request. */
    public static BiConsumer<String, Duration> registerHistogram(PrometheusRegistry registry) {
        Histogram histogram = Histogram.builder()
                .name("epochsink_upload_seconds")
                .help("The latency of PUT requests to object storage.")
                .labelNames("endpoint")
                .classicOnly()
                .classicUpperBounds(0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
                .register(registry);
        return (endpoint, latency) -> histogram.labelValues(endpoint).observe(latency.toNanos() / 1e9);
    }
}
