package io.epochsink.monitoring;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Optional;

/** What a process shows on its HTTP port. The methods run on the server's threads, and may block briefly. */
public interface Monitored {
    /** Adds the process's own metrics. The server adds those of the JVM and of the certificate. */
    void registerMetrics(PrometheusRegistry registry);

    /** Returns false if only a restart can help. A dependency that is down does not make a process unhealthy. */
    boolean isHealthy();

    /** Returns why the process cannot do its work now, or nothing if it can. The text is shown without authentication. */
    Optional<String> findUnreadyReason();

    /** Answers an authorized request for any other path. */
    default HttpResponse handleRequest(String path) {
        return HttpResponse.createNotFound();
    }
}
