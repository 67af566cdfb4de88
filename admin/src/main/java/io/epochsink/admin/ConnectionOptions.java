package io.epochsink.admin;

import io.epochsink.protocol.security.SecurityOptions;
import io.epochsink.sources.options.DurationConverter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The picocli mixin of every administration command. */
final class ConnectionOptions {
    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:EPOCHSINK_COORDINATORS}",
            description = "One or more coordinator nodes (environment: EPOCHSINK_COORDINATORS).")
    private List<String> addresses = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long to retry (default: 30s for a change, 5s for a query).")
    private @Nullable Duration timeout;

    @Mixin
    private SecurityOptions security = new SecurityOptions();

    AdminClient openForChange() {
        return openClient(Duration.ofSeconds(30));
    }

    /** An operator who asks for the status of a cluster that is down should learn that quickly. */
    AdminClient openForQuery() {
        return openClient(Duration.ofSeconds(5));
    }

    private AdminClient openClient(Duration defaultTimeout) {
        return new AdminClient(addresses, security.load(), timeout == null ? defaultTimeout : timeout);
    }
}
