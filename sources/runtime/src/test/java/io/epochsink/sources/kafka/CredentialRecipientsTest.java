package io.epochsink.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.sources.schema.RegistryClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job file cannot direct the credentials of a process to an address that the process does not know. */
class CredentialRecipientsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SASL_SSL  | bootstrap.servers           | a:1, b:2       | B:2              | true
            SASL_SSL  | bootstrap.servers           | SASL_SSL://a:1 | a:1              | true
            SASL_SSL  | epochsink.allowed.addresses | a, b:2         | a:7,b:2          | true
            PLAINTEXT | bootstrap.servers           | a:1            | c:1              | true
            SASL_SSL  | bootstrap.servers           | a:1            | a:1,c:1          | false
            sasl_ssl  | bootstrap.servers           | a:1            | a:2              | false
            SASL_SSL  | client.id                   | a:1            | a:1              | false
            """)
    void jobMayNameOnlyConfiguredBrokersIfTheProcessLogsIn(
            String protocol, String key, String value, String jobServers, boolean isAllowed) {
        ClientProperties properties = new ClientProperties(Map.of("security.protocol", protocol, key, value));

        Throwable refusal = catchThrowable(() -> properties.resolveBootstrapServers(Optional.of(jobServers)));

        assertThat(refusal == null).isEqualTo(isAllowed);
    }

    @Test
    void jobMayNameOnlyConfiguredBrokersIfTheProcessHasNoCredentials() {
        ClientProperties properties = new ClientProperties(Map.of("bootstrap.servers", "a:1"));

        Throwable refusal = catchThrowable(() -> properties.resolveBootstrapServers(Optional.of("c:1")));

        KnownIssue.expectFailure(
                "A job names a broker or registry", () -> assertThat(refusal).isNotNull());
    }

    @ParameterizedTest
    @CsvSource({
        "schema.registry.url, HTTP://127.0.0.1:PORT, true",
        "epochsink.allowed.addresses, 127.0.0.1, true",
        "schema.registry.url, https://127.0.0.1:PORT, false",
        "schema.registry.url, http://127.0.0.1:PORT/tenant, false",
        "client.id, a, false"
    })
    void onlyAConfiguredRegistryReceivesThePassword(String key, String value, boolean isAllowed) throws IOException {
        AtomicBoolean hasPassword = new AtomicBoolean();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            hasPassword.set(exchange.getRequestHeaders().containsKey("Authorization"));
            exchange.sendResponseHeaders(500, -1);
            exchange.close();
        });
        server.start();
        try {
            String port = Integer.toString(server.getAddress().getPort());
            RegistryClient client = new RegistryClient(
                    URI.create("http://127.0.0.1:" + port + "/"),
                    Map.of("basic.auth.user.info", "sink:registry-password", key, value.replace("PORT", port)));

            assertThat(catchThrowable(() -> client.fetchLatestSchema("scans")))
                    .hasMessageContaining(isAllowed ? "status 500" : "add it to schema.registry.url");
            assertThat(hasPassword.get()).isEqualTo(isAllowed);
        } finally {
            server.stop(0);
        }
    }
}
