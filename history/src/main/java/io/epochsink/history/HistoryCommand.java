package io.epochsink.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.monitoring.HttpPort;
import io.epochsink.protocol.security.Addresses;
import io.epochsink.protocol.security.SecurityOptions;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.runtime.Secrets;
import io.epochsink.storage.CatalogOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code history} command. */
@Command(
        name = "history",
        sortOptions = false,
        description = "Serve the commit logs of the catalog's tables as a read-only Iceberg REST catalog, for streams"
                + " and time travel. It has no state, and needs no coordinator.")
public final class HistoryCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCommand.class);
    private static final int MIN_TOKEN_LENGTH = 16;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description =
                    "It is HTTPS if --tls-directory is set; clients need no certificate (default: ${DEFAULT-VALUE}).")
    private String listenAddress = "127.0.0.1:7404";

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description =
                    "Has the value that clients must set as their catalog property token. Required beyond loopback.")
    private @Nullable Path tokenFile;

    @Mixin
    private CatalogOptions catalog = new CatalogOptions();

    @Mixin
    private SecurityOptions security = new SecurityOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        TransportSecurity transport = security.load();
        InetSocketAddress address = Addresses.resolve(transport.checkAddress(listenAddress));
        checkArgument(
                tokenFile != null || address.getAddress().isLoopbackAddress(),
                "--token-file is required, because %s is not a loopback address",
                listenAddress);
        Optional<String> token = tokenFile == null ? Optional.empty() : Optional.of(readToken(tokenFile));
        try (LogReader reader = new LogReader(catalog.loadProperties(), InstantSource.system());
                HttpPort port = new HttpPort(transport, new RestHandler(reader, token))) {
            port.bind(listenAddress);
            LOG.info("Serving commit logs on {}", Addresses.format(address.getHostString(), port.getPort()));
            Thread.currentThread().join();
        }
        return ExitCode.OK;
    }

    private static String readToken(Path file) {
        String token;
        try {
            token = Files.readString(file).strip();
        } catch (IOException e) {
            throw new IllegalArgumentException("Cannot read --token-file " + file, e);
        }
        checkArgument(
                token.length() >= MIN_TOKEN_LENGTH && token.matches("\\p{Graph}+"),
                "--token-file %s must have one token of at least %s printable ASCII characters",
                file,
                MIN_TOKEN_LENGTH);
        Secrets.registerSecret(token);
        return token;
    }
}
