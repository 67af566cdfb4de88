package io.epochsink.monitoring;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin of a command that can run a {@link MonitoringServer}. */
public final class MonitoringOptions {
    @Option(
            names = "--http-listen",
            paramLabel = "HOST:PORT",
            description = "Serve /metrics, /healthz and /readyz here, and on a coordinator the status page."
                    + " It is HTTPS if --tls-directory is set.")
    private @Nullable String listenAddress;

    public Optional<String> getListenAddress() {
        return Optional.ofNullable(listenAddress);
    }
}
