package io.epochsink.monitoring;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.epochsink.protocol.security.Addresses;
import io.epochsink.protocol.security.Peer;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.security.TlsCredentials;
import io.epochsink.protocol.security.TransportSecurity;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A read-only HTTP server for {@code /metrics}, {@code /healthz}, {@code /readyz} and the paths of a {@link Monitored}.
 *
 * <p>With TLS, every path but the two probes needs a certificate with the role monitor or admin. The probes are exempt
 * because Kubernetes cannot present a certificate.
 */
public final class MonitoringServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MonitoringServer.class);
    private static final Set<Role> READER_ROLES = EnumSet.of(Role.ADMIN, Role.MONITOR);

    private final HttpPort port;
    private final Monitored monitored;
    private final PrometheusRegistry registry = new PrometheusRegistry();

    private MonitoringServer(Optional<SSLContext> tlsContext, Monitored monitored) {
        this.monitored = monitored;
        port = new HttpPort(tlsContext, this::handleRequest);
    }

    /** Starts a server on {@code listenAddress}, which is a {@code HOST:PORT}. */
    public static MonitoringServer start(String listenAddress, TransportSecurity security, Monitored monitored)
            throws IOException {
        InetSocketAddress address = Addresses.resolve(security.checkAddress(listenAddress));
        Optional<TlsCredentials> credentials = security.getCredentials();
        MonitoringServer monitoring = new MonitoringServer(
                credentials.isPresent() ? Optional.of(createTlsContext(credentials.get())) : Optional.empty(),
                monitored);
        monitoring.registerMetrics(credentials);
        try {
            monitoring.port.bind(address);
        } catch (IOException error) {
            monitoring.close();
            throw new IOException("cannot listen on " + listenAddress + ": " + error.getMessage(), error);
        }
        return monitoring;
    }

    public int getPort() {
        return port.getPort();
    }

    @Override
    public void close() {
        port.close();
    }

    private static SSLContext createTlsContext(TlsCredentials credentials) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    new KeyManager[] {credentials.getKeyManager()},
                    new TrustManager[] {credentials.createTrustManager(EnumSet.allOf(Role.class))},
                    null);
            return context;
        } catch (GeneralSecurityException error) {
            throw new IOException("cannot initialize TLS", error);
        }
    }

    private void registerMetrics(Optional<TlsCredentials> credentials) {
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        credentials.ifPresent(loaded -> Gauge.builder()
                .name("epochsink_certificate_expiry_timestamp_seconds")
                .help("When this process's TLS certificate expires.")
                .register(registry)
                .set((double) loaded.getExpiry().getEpochSecond()));
        CounterWithCallback.builder()
                .name("epochsink_http_evicted_connections_total")
                .help("Connections to the HTTP port that were closed to make room for others.")
                .callback(callback -> callback.call((double) port.getEvictionCount()))
                .register(registry);
        monitored.registerMetrics(registry);
    }

    private HttpResponse handleRequest(String method, String uri, Peer peer) {
        if (!Set.of("GET", "HEAD").contains(method)) {
            return HttpResponse.ofText(HTTP_BAD_METHOD, "this port is read-only");
        }
        try {
            return buildResponse(Objects.requireNonNullElse(new URI(uri).getPath(), ""), peer);
        } catch (URISyntaxException error) {
            return HttpResponse.ofText(HTTP_BAD_REQUEST, "the request's URI is malformed");
        } catch (IOException | RuntimeException error) {
            LOG.warn("Cannot answer an HTTP request for {}: {}", uri, error.toString());
            return HttpResponse.ofText(HTTP_UNAVAILABLE, "the request failed; see the process's log");
        }
    }

    private HttpResponse buildResponse(String path, Peer peer) throws IOException {
        if (path.equals("/healthz")) {
            return monitored.isHealthy()
                    ? HttpResponse.ofText(HTTP_OK, "healthy")
                    : HttpResponse.ofText(HTTP_UNAVAILABLE, "unhealthy");
        }
        if (path.equals("/readyz")) {
            return monitored
                    .findUnreadyReason()
                    .map(reason -> HttpResponse.ofText(HTTP_UNAVAILABLE, "not ready: " + reason))
                    .orElseGet(() -> HttpResponse.ofText(HTTP_OK, "ready"));
        }
        if (peer.isExpired(Instant.now()) || !peer.permissions().hasAnyRole(READER_ROLES)) {
            return HttpResponse.ofText(
                    HTTP_FORBIDDEN,
                    "a valid client certificate with one of the roles " + READER_ROLES + " is required");
        }
        return path.equals("/metrics") ? scrapeMetrics() : monitored.handleRequest(path);
    }

    private HttpResponse scrapeMetrics() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, registry.scrape());
        return new HttpResponse(
                HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, output.toString(StandardCharsets.UTF_8));
    }
}
