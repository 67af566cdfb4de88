package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.function.ToIntFunction;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fast path against small HTTP servers that record what they receive. */
class DirectRequestsTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<Headers> requests = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void sendsTheChecksumAndTheEncryptionHeaders() throws IOException {
        String endpoint = startServer(HttpServer.create(ANY_PORT, 0), headers -> 200);
        try (ObjectStorage storage = createStorage(endpoint, Map.of("s3.sse.type", "kms", "s3.sse.key", "key-id"))) {
            storage.putObject("s3://bucket/key", new byte[] {'a', 'b', 'c'});
        }
        assertThat(requests).singleElement().satisfies(headers -> {
            assertThat(headers.getFirst("x-amz-checksum-crc32")).isEqualTo("NSRBwg==");
            assertThat(headers.getFirst("x-amz-server-side-encryption")).isEqualTo("aws:kms");
            assertThat(headers.getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
                    .isEqualTo("key-id");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchesToTheSdkForAStoreThatRefusesDirectRequests(boolean isAsynchronous) throws IOException {
        String endpoint = startServer(HttpServer.create(ANY_PORT, 0), headers -> isDirect(headers) ? 501 : 200);
        try (ObjectStorage storage = createStorage(endpoint, Map.of())) {
            for (int index = 0; index < 10; index++) {
                if (isAsynchronous) {
                    storage.putObjectAsync("s3://bucket/key", new byte[1], ForkJoinPool.commonPool())
                            .join();
                } else {
                    storage.putObject("s3://bucket/key", new byte[1]);
                }
            }
        }
        assertThat(requests).filteredOn(DirectRequestsTest::isDirect).hasSize(3);
        assertThat(requests).hasSize(13);
    }

    @Test
    void spreadsKeysOverEndpointsAndSkipsOneThatFails() throws IOException {
        String healthy = startServer(HttpServer.create(ANY_PORT, 0), headers -> 200);
        String failing = startServer(HttpServer.create(ANY_PORT, 0), headers -> 503);
        try (ObjectStorage storage = createStorage(healthy, Map.of("s3.endpoints", healthy + ", " + failing))) {
            // CRC-32 is even for "d" and odd for "a".
            storage.putObject("s3://bucket/d", new byte[1]);
            storage.putObject("s3://bucket/a", new byte[1]);
        }
        assertThat(requests)
                .extracting(headers -> "http://" + headers.getFirst("host"))
                .containsExactly(healthy, failing, healthy);
    }

    @Test
    void verifiesTheCertificateAndTheHostName(@TempDir Path directory) throws Exception {
        Path keyStoreFile = directory.resolve("keys.p12");
        SSLContext context = createContextForLocalhost(keyStoreFile);
        HttpsServer server = HttpsServer.create(ANY_PORT, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        startServer(server, headers -> 200);
        int port = server.getAddress().getPort();

        assertThatThrownBy(() -> sendRequest("https://localhost:" + port)).isInstanceOf(SSLHandshakeException.class);
        System.setProperty("javax.net.ssl.trustStore", keyStoreFile.toString());
        System.setProperty("javax.net.ssl.trustStorePassword", "password");
        try {
            assertThat(sendRequest("https://localhost:" + port)).isEqualTo(200);
            assertThatThrownBy(() -> sendRequest("https://127.0.0.1:" + port))
                    .isInstanceOf(SSLHandshakeException.class);
        } finally {
            System.clearProperty("javax.net.ssl.trustStore");
            System.clearProperty("javax.net.ssl.trustStorePassword");
        }
    }

    private static int sendRequest(String uri) throws IOException {
        try (HttpConnector connector = new HttpConnector(Duration.ofMinutes(1))) {
            HttpEndpoint endpoint = new HttpEndpoint(URI.create(uri), connector, Runnable::run);
            Map<String, String> headers = Map.of("host", endpoint.getHostHeader());
            return IoFutures.awaitResult(
                            endpoint.sendRequest(new HttpEndpoint.Request("PUT", "/key", headers, new byte[1 << 20])))
                    .status();
        }
    }

    private static SSLContext createContextForLocalhost(Path keyStoreFile) throws Exception {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        command.addAll(List.of("-genkeypair -keyalg EC -dname CN=test -ext san=dns:localhost".split(" ")));
        command.addAll(List.of("-storepass", "password", "-keystore", keyStoreFile.toString()));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), "password".toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(keyStore, "password".toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }

    private static boolean isDirect(Headers headers) {
        return !headers.containsKey("user-agent");
    }

    private String startServer(HttpServer server, ToIntFunction<Headers> statusFunction) {
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestHeaders());
            exchange.sendResponseHeaders(statusFunction.applyAsInt(exchange.getRequestHeaders()), -1);
            exchange.close();
        });
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static ObjectStorage createStorage(String endpoint, Map<String, String> extraProperties) {
        Map<String, String> properties = new HashMap<>(Map.of(
                "s3.endpoint", endpoint,
                "s3.region", "us-east-1",
                "s3.access-key-id", "id",
                "s3.secret-access-key", "secret"));
        properties.putAll(extraProperties);
        return ObjectStorage.create(properties);
    }
}
