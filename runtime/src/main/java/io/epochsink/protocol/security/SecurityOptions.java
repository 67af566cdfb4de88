package io.epochsink.protocol.security;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin of every command that listens or connects to a coordinator. */
public final class SecurityOptions {
    @Option(
            names = "--tls-directory",
            paramLabel = "DIRECTORY",
            defaultValue = "${env:EPOCHSINK_TLS_DIRECTORY}",
            description = "Use mutual TLS with tls.crt, tls.key and ca.crt from this directory"
                    + " (environment: EPOCHSINK_TLS_DIRECTORY).")
    private @Nullable Path tlsDirectory;

    @Option(
            names = "--allow-plaintext",
            defaultValue = "${env:EPOCHSINK_ALLOW_PLAINTEXT:-false}",
            fallbackValue = "true",
            description = "Without --tls-directory, allow addresses other than loopback. Anyone who reaches them can"
                    + " write to the tables (environment: EPOCHSINK_ALLOW_PLAINTEXT=true).")
    private boolean allowPlaintext;

    /** Loads the credentials, if any are configured. */
    public TransportSecurity load() {
        if (tlsDirectory != null) {
            return TransportSecurity.loadMutualTls(tlsDirectory);
        }
        return allowPlaintext ? TransportSecurity.UNRESTRICTED_PLAINTEXT : TransportSecurity.LOOPBACK_PLAINTEXT;
    }
}
