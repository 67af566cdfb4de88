package io.epochsink.harness.part;

import io.epochsink.admin.AdminClient;
import io.epochsink.protocol.security.SecurityOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A picocli mixin that connects to the coordinators. */
final class AdminOptions {
    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Any nodes.")
    private List<String> addresses = new ArrayList<>();

    @Mixin
    private final SecurityOptions security = new SecurityOptions();

    AdminClient openClient(Duration timeout) {
        return new AdminClient(addresses, security.load(), timeout);
    }
}
