package io.epochsink.monitoring;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.epochsink.protocol.security.Addresses;
import io.epochsink.protocol.security.Peer;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.security.TlsCredentials;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.runtime.DaemonThreads;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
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
    /** Each connection can have a thread, so that no request is dropped and slow requests do not delay a probe. */
    private static final int MAX_CONNECTION_COUNT = 256;
    /** The JDK's server has no other way to keep slow clients from holding its threads. The times are in seconds. */
    private static final Map<String, String> SERVER_PROPERTIES = Map.of(
            "sun.net.httpserver.maxReqTime", "10",
            "sun.net.httpserver.maxRspTime", "30",
            "sun.net.httpserver.nodelay", "true",
            "jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTION_COUNT));

    private final HttpServer server;
    private final Monitored monitored;
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            MAX_CONNECTION_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            DaemonThreads.createFactory("http"));

    private MonitoringServer(HttpServer server, Monitored monitored) {
        this.server = server;
        this.monitored = monitored;
    }

    /** Starts a server on {@code listenAddress}, which is a {@code HOST:PORT}. */
    public static MonitoringServer start(String listenAddress, TransportSecurity security, Monitored monitored)
            throws IOException {
        InetSocketAddress address = Addresses.resolve(security.checkAddress(listenAddress));
        SERVER_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
        Optional<TlsCredentials> credentials = security.getCredentials();
        HttpServer server = credentials.isPresent() ? createHttpsServer(credentials.get()) : HttpServer.create();
        try {
            server.bind(address, 0);
        } catch (IOException error) {
            server.stop(0);
            throw new IOException("cannot listen on " + listenAddress + ": " + error.getMessage(), error);
        }
        MonitoringServer monitoring = new MonitoringServer(server, monitored);
        monitoring.registerMetrics(credentials);
        server.setExecutor(monitoring.executor);
        server.createContext("/", monitoring::handleExchange);
        server.start();
        return monitoring;
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private static HttpsServer createHttpsServer(TlsCredentials credentials) throws IOException {
        SSLContext context;
        try {
            context = SSLContext.getInstance("TLS");
            context.init(
                    new KeyManager[] {credentials.getKeyManager()},
                    new TrustManager[] {credentials.createTrustManager(EnumSet.allOf(Role.class))},
                    null);
        } catch (GeneralSecurityException error) {
            throw new IOException("cannot initialize TLS", error);
        }
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(context) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = context.getDefaultSSLParameters();
                parameters.setWantClientAuth(true);
                connection.setSSLParameters(parameters);
            }
        });
        return server;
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
        monitored.registerMetrics(registry);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            HttpResponse response;
            try {
                response = buildResponse(exchange);
            } catch (RuntimeException error) {
                LOG.warn("Cannot answer an HTTP request for {}: {}", exchange.getRequestURI(), error.toString());
                response = HttpResponse.ofText(HTTP_UNAVAILABLE, "the request failed; see the process's log");
            }
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(response.statusCode(), -1);
                return;
            }
            byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(response.statusCode(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private HttpResponse buildResponse(HttpExchange exchange) throws IOException {
        if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
            exchange.getResponseHeaders().set("Allow", "GET, HEAD");
            return HttpResponse.ofText(HTTP_BAD_METHOD, "this port is read-only");
        }
        String path = exchange.getRequestURI().getPath();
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
        Peer peer = exchange instanceof HttpsExchange tls ? Peer.fromSession(tls.getSSLSession()) : Peer.PLAINTEXT;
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
