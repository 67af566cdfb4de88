package io.epochsink.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogTable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** A REST catalog that accepts only the latest OAuth token, and commits only with the token of the table. */
class RestAuthenticationTest {
    private static final TableIdentifier TABLE = TableIdentifier.of("analytics", "events");
    private static final TableMetadata BASE = TableMetadata.newTableMetadata(
            new Schema(), PartitionSpec.unpartitioned(), "s3://warehouse/events", Map.of());
    private static final UpdateTableRequest UPDATE = new UpdateTableRequest(List.of(), List.of());
    private static final String METADATA = TableMetadataParser.toJson(TableMetadata.newTableMetadata(
            new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
            PartitionSpec.unpartitioned(),
            "s3://warehouse/events",
            Map.of()));

    private final AtomicInteger tokenVersion = new AtomicInteger();
    private final AtomicInteger commitCount = new AtomicInteger();
    private volatile int refusalStatus = 401;
    private HttpServer server;
    private CatalogClient client;

    @BeforeEach
    void startCatalog() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext(
                "/tokens",
                exchange -> sendJson(
                        exchange,
                        200,
                        "{\"token_type\": \"bearer\", \"access_token\": \"catalog-%d\"}"
                                .formatted(tokenVersion.get())));
        server.createContext("/v1/config", exchange -> sendJson(exchange, 200, "{\"defaults\":{},\"overrides\":{}}"));
        server.createContext("/v1/namespaces", this::handleTableRequest);
        server.start();
        String uri = "http://localhost:" + server.getAddress().getPort();
        client = new CatalogClient(Map.of("uri", uri, "oauth2-server-uri", uri + "/tokens", "credential", "id:secret"));
    }

    @AfterEach
    void stopCatalog() {
        client.close();
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void forbiddenTableDoesNotDiscardTheOnlyValidToken(boolean isConfigPublic) {
        tokenVersion.set(1);
        AtomicInteger connectionCount = new AtomicInteger();
        server.removeContext("/v1/config");
        // Only the first connection obtains a valid token, as if the configured one had expired since.
        server.createContext("/v1/config", exchange -> {
            boolean isFirst = connectionCount.incrementAndGet() == 1;
            sendJson(
                    exchange,
                    isFirst || isConfigPublic ? 200 : 401,
                    "{\"defaults\":{},\"overrides\":{%s}}".formatted(isFirst ? "\"token\": \"catalog-1\"" : ""));
        });
        server.createContext("/v1/namespaces/finance", exchange -> sendJson(exchange, 403, "{}"));
        String uri = "http://localhost:" + server.getAddress().getPort();
        try (CatalogClient bearer =
                new CatalogClient(Map.of("uri", uri, "oauth2-server-uri", uri + "/tokens", "token", "catalog-0"))) {
            assertThat(bearer.loadTable(TABLE, null)).isPresent();

            TableFixture.repeatUntil("the client connects again", () -> {}, () -> {
                assertThatThrownBy(() -> bearer.loadTable(TableIdentifier.of("finance", "invoices"), null))
                        .hasMessageContaining("HTTP 40");
                return connectionCount.get() > 1;
            });

            assertThat(bearer.loadTable(TABLE, null)).isPresent();
        }
    }

    @Test
    void commitUsesTheTokenThatTheLoadReturned() {
        client.loadTable(TABLE, null);

        client.updateTable(TABLE, UPDATE, BASE);

        assertThat(commitCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 403, 419})
    void expiredTokenIsReplaced(int status) {
        refusalStatus = status;
        CatalogTable previous = client.loadTable(TABLE, null).orElseThrow();
        tokenVersion.incrementAndGet();
        assertThatThrownBy(() -> client.loadTable(TABLE, previous)).hasMessageContaining("HTTP " + status);

        TableFixture.repeatUntil(
                "a load succeeds", () -> {}, () -> catchThrowable(() -> client.loadTable(TABLE, previous)) == null);

        client.updateTable(TABLE, UPDATE, BASE);
        assertThat(commitCount).hasValue(1);
    }

    @Test
    void tokenIsRenewedWithTheClientCredentialsAndNotByExchange() {
        List<String> forms = new CopyOnWriteArrayList<>();
        server.removeContext("/tokens");
        server.createContext("/tokens", exchange -> {
            forms.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            sendJson(exchange, 200, "{\"token_type\": \"bearer\", \"access_token\": \"catalog-0\", \"expires_in\": 1}");
        });
        client.connect();

        TableFixture.repeatUntil("the token is renewed twice", () -> {}, () -> forms.size() >= 3);

        assertThat(forms).allMatch(form -> form.contains("grant_type=client_credentials"));
    }

    @Test
    void allSigV4RequestsShareOneCredentialProvider() {
        List<String> authorizations = new CopyOnWriteArrayList<>();
        server.removeContext("/v1/namespaces");
        server.createContext("/v1/namespaces", exchange -> {
            authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
            sendJson(
                    exchange,
                    200,
                    "{\"metadata\": %s, \"config\": {\"s3.session-token\": \"%d\"}}"
                            .formatted(METADATA, authorizations.size()));
        });
        try (CatalogClient signing = new CatalogClient(Map.of(
                "uri", "http://localhost:" + server.getAddress().getPort(),
                "rest.auth.type", "sigv4",
                "rest.signing-name", "glue",
                "rest.signing-region", "eu-west-1",
                "client.credentials-provider", NumberedCredentials.class.getName()))) {
            for (int index = 0; index < 3; index++) {
                signing.loadTable(TABLE, null);
                signing.updateTable(TABLE, UPDATE, BASE);
            }
        }

        String firstKey =
                authorizations.get(0).substring(0, authorizations.get(0).indexOf('/') + 1);
        assertThat(authorizations)
                .hasSize(6)
                .allSatisfy(header -> assertThat(header).startsWith(firstKey).contains("/eu-west-1/glue/aws4_request"));
    }

    /** Each instance has another access key. Iceberg calls {@link #create} by reflection. */
    public record NumberedCredentials(int number) implements AwsCredentialsProvider {
        private static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();

        public static NumberedCredentials create() {
            return new NumberedCredentials(INSTANCE_COUNT.incrementAndGet());
        }

        @Override
        public AwsCredentials resolveCredentials() {
            return AwsBasicCredentials.create("key-" + number, "secret");
        }
    }

    private void handleTableRequest(HttpExchange exchange) throws IOException {
        boolean isCommit = exchange.getRequestMethod().equals("POST");
        String expected = (isCommit ? "Bearer table-" : "Bearer catalog-") + tokenVersion.get();
        if (!expected.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            sendJson(exchange, refusalStatus, "{}");
        } else if (isCommit) {
            commitCount.incrementAndGet();
            sendJson(exchange, 200, "{}");
        } else if (exchange.getRequestHeaders().containsKey("If-None-Match")) {
            exchange.sendResponseHeaders(304, -1);
            exchange.close();
        } else {
            exchange.getResponseHeaders().set("ETag", "\"1\"");
            sendJson(
                    exchange,
                    200,
                    "{\"metadata\": %s, \"config\": {\"token\": \"table-%d\"}}"
                            .formatted(METADATA, tokenVersion.get()));
        }
    }

    private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
        byte[] body = json.getBytes(UTF_8);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
