package io.epochsink.table.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.epochsink.storage.HttpProxies;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.auth.AuthManager;
import org.apache.iceberg.rest.auth.AuthManagers;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.auth.OAuth2Properties;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.CreateNamespaceResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.ErrorResponseParser;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.EnvironmentUtil;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg REST catalog, on Iceberg's HTTP client and authentication. Unlike {@code RESTCatalog}, it sends a request
 * without first applying it to a local copy of the metadata, and does not parse the metadata in a commit's response.
 */
final class RestConnection implements CatalogConnection {
    private static final String SOCKET_TIMEOUT = "rest.client.socket-timeout-ms";
    private static final String PROXY_PREFIX = "rest.client.proxy.";
    /** Vended credentials differ in every response, and have no effect on catalog requests. */
    private static final Pattern STORAGE_PROPERTY = Pattern.compile("(s3|gcs|adls)\\..*|expiration-time");

    private static final String NESSIE_CATALOG_KEY = "nessie.is-nessie-catalog";
    private static final String NESSIE_COMMIT_PROPERTY = "nessie.commit.id";

    private static final int TOO_MANY_REQUESTS = 429;
    private static final int UNAUTHORIZED = 401;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(40);
    /** The Date header has a resolution of 1 s, and Iceberg tolerates a skew of 60 s. */
    private static final Duration IGNORED_CLOCK_OFFSET = Duration.ofSeconds(15);

    private static final Map<String, String> DEFAULTS = Map.of(
            "rest.client.connection-timeout-ms", "3000",
            // The minimum. The committer schedules all further attempts.
            "rest.client.max-retries", "1",
            "rest.client.max-connections", "1024",
            "rest.client.connections-per-route", "1024");

    /**
     * A missing table stops its jobs, so only the catalog's own answer counts. These types stand for a response without a body, and
     * for a metadata file that the catalog cannot read.
     */
    private static final Set<String> AMBIGUOUS_NOT_FOUND_TYPES = Set.of("RESTException", "NotFoundException");

    private static final ErrorHandler ERROR_HANDLER = new ErrorHandler() {
        @Override
        public ErrorResponse parseResponse(int status, String body) {
            ErrorResponse.Builder response = ErrorResponse.builder().responseCode(status);
            try {
                ErrorResponse error = ErrorResponseParser.fromJson(body);
                return response.withMessage(error.message())
                        .withType(error.type())
                        .build();
            } catch (RuntimeException e) {
                // A proxy's error page.
                return response.withMessage(body).build();
            }
        }

        @Override
        public void accept(ErrorResponse error) {
            throw new CatalogException("HTTP " + error.code() + ": " + error.message(), normalizeStatus(error));
        }
    };

    private final CloseableGroup resources;
    private final ConfigResponse catalogConfig;
    private final RESTClient readClient;
    private final RESTClient writeClient;
    private final ResourcePaths paths;
    private final AuthManager authManager;
    private final AuthSession catalogSession;
    /** The response to a load can hold a token for the table's commits. */
    private final Map<TableIdentifier, TableSession> tableSessions = new ConcurrentHashMap<>();

    private volatile long clockOffsetMillis;

    private record TableSession(Map<String, String> config, AuthSession session) {}

    private RestConnection(Map<String, String> localProperties, CloseableGroup resources) throws IOException {
        this.resources = resources;
        authManager = AuthManagers.loadAuthManager("epochsink", localProperties);
        resources.addCloseable(authManager);
        catalogConfig = fetchConfig(authManager, localProperties);
        Map<String, String> properties = new HashMap<>(catalogConfig.merge(localProperties));
        if (properties.containsKey(OAuth2Properties.CREDENTIAL) && !properties.containsKey(OAuth2Properties.TOKEN)) {
            // Keycloak and Entra ID refuse Iceberg's token exchange. The grant that issued the first token also renews
            // it.
            properties.putIfAbsent(OAuth2Properties.TOKEN_EXCHANGE_ENABLED, "false");
        }
        paths = ResourcePaths.forCatalogProperties(properties);
        RESTClient reads = createClient(properties, READ_TIMEOUT);
        resources.addCloseable(reads);
        RESTClient writes = createClient(properties, WRITE_TIMEOUT);
        resources.addCloseable(writes);
        RESTClient tokens = createTokenClient(properties);
        resources.addCloseable(tokens);
        catalogSession = authManager.catalogSession(tokens, properties);
        resources.addCloseable(catalogSession);
        readClient = reads.withAuthSession(catalogSession);
        writeClient = writes.withAuthSession(catalogSession);
    }

    static RestConnection connect(Map<String, String> properties) throws IOException {
        CloseableGroup resources = new CloseableGroup();
        try {
            return new RestConnection(EnvironmentUtil.resolveAll(properties), resources);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    @Override
    public CatalogTable loadTable(TableIdentifier table, @Nullable CatalogTable previous) {
        Map<String, String> requestHeaders =
                previous == null || previous.entityTag() == null || !tableSessions.containsKey(table)
                        ? Map.of()
                        : Map.of("If-None-Match", previous.entityTag());
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        LoadTableResponse response = readClient.get(
                paths.table(table), Map.of(), LoadTableResponse.class, requestHeaders, ERROR_HANDLER, headers::putAll);
        updateClockOffset(headers.get("Date"));
        if (response == null) {
            return requireNonNull(previous, "The catalog returned no table metadata");
        }
        updateTableSession(table, response.config());
        return new CatalogTable(
                response.tableMetadata(),
                headers.get("ETag"),
                StorageConfig.parseResponses(catalogConfig, response.config()));
    }

    @Override
    public void createNamespace(Namespace namespace) {
        CreateNamespaceRequest request =
                CreateNamespaceRequest.builder().withNamespace(namespace).build();
        writeClient.post(paths.namespaces(), request, CreateNamespaceResponse.class, Map.of(), ERROR_HANDLER);
    }

    @Override
    public void createTable(Namespace namespace, CreateTableRequest request) {
        writeClient.post(paths.tables(namespace), request, null, Map.of(), ERROR_HANDLER);
    }

    @Override
    public void updateTable(TableIdentifier table, UpdateTableRequest request, TableMetadata base) {
        TableSession tableSession = tableSessions.get(table);
        writeClient
                .withAuthSession(tableSession == null ? catalogSession : tableSession.session())
                .post(paths.table(createCommitTarget(table, base)), request, null, Map.of(), ERROR_HANDLER);
    }

    @Override
    public long getClockOffsetMillis() {
        return clockOffsetMillis;
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    /**
     * Nessie before 0.101.1 does not check the requirement that {@code main} is absent. It does refuse a commit to
     * {@code TABLE#COMMIT_ID} if the table has changed since that commit.
     */
    private TableIdentifier createCommitTarget(TableIdentifier table, TableMetadata base) {
        if (base.currentSnapshot() != null
                || !Boolean.parseBoolean(catalogConfig.overrides().get(NESSIE_CATALOG_KEY))) {
            return table;
        }
        String commitId = requireNonNull(
                base.properties().get(NESSIE_COMMIT_PROPERTY),
                "Nessie returned a table without the property " + NESSIE_COMMIT_PROPERTY);
        return TableIdentifier.of(table.namespace(), table.name() + "#" + commitId);
    }

    /**
     * A new SigV4 session resolves its credentials again, so one is created only if the table's own settings change. The
     * session of a token is requested at each load, because Iceberg caches it and stops renewing it once it is unused.
     */
    private void updateTableSession(TableIdentifier table, Map<String, String> tableConfig) {
        Map<String, String> config = Map.copyOf(Maps.filterKeys(
                tableConfig, name -> !STORAGE_PROPERTY.matcher(name).matches()));
        tableSessions.compute(
                table,
                (unused, previous) -> previous != null
                                && previous.config().equals(config)
                                && !config.containsKey(OAuth2Properties.TOKEN)
                        ? previous
                        : new TableSession(
                                config,
                                config.isEmpty()
                                        ? catalogSession
                                        : authManager.tableSession(table, config, catalogSession)));
    }

    private void updateClockOffset(@Nullable String date) {
        if (date == null) {
            return;
        }
        try {
            Duration offset =
                    Duration.between(Instant.now(), ZonedDateTime.parse(date, DateTimeFormatter.RFC_1123_DATE_TIME));
            clockOffsetMillis = offset.abs().compareTo(IGNORED_CLOCK_OFFSET) < 0 ? 0 : offset.toMillis();
        } catch (DateTimeParseException e) {
            clockOffsetMillis = 0;
        }
    }

    /** AWS services report throttling and expired tokens with status 400, which otherwise means a permanent refusal. */
    private static int normalizeStatus(ErrorResponse error) {
        String type = Strings.nullToEmpty(error.type());
        if (type.startsWith("Throttling")) {
            return TOO_MANY_REQUESTS;
        }
        if (type.startsWith("ExpiredToken")) {
            return UNAUTHORIZED;
        }
        boolean isAmbiguous = error.code() == NOT_FOUND && (type.isEmpty() || AMBIGUOUS_NOT_FOUND_TYPES.contains(type));
        return isAmbiguous ? 0 : error.code();
    }

    private static ConfigResponse fetchConfig(AuthManager authManager, Map<String, String> properties)
            throws IOException {
        String warehouse = properties.get(CatalogProperties.WAREHOUSE_LOCATION);
        Map<String, String> query =
                warehouse == null ? Map.of() : Map.of(CatalogProperties.WAREHOUSE_LOCATION, warehouse);
        try (RESTClient client = createClient(properties, READ_TIMEOUT);
                RESTClient tokens = createTokenClient(properties);
                AuthSession session = authManager.initSession(tokens, properties)) {
            return client.withAuthSession(session)
                    .get(ResourcePaths.config(), query, ConfigResponse.class, Map.of(), ERROR_HANDLER);
        }
    }

    /** Iceberg's client has one proxy for all requests, and the token server can be on another host than the catalog. */
    private static RESTClient createTokenClient(Map<String, String> properties) {
        URI target = getCatalogUri(properties).resolve(properties.getOrDefault(OAuth2Properties.OAUTH2_SERVER_URI, ""));
        return createClient(properties, READ_TIMEOUT, target);
    }

    private static URI getCatalogUri(Map<String, String> properties) {
        return URI.create(properties.getOrDefault(CatalogProperties.URI, ""));
    }

    private static RESTClient createClient(Map<String, String> properties, Duration socketTimeout) {
        return createClient(properties, socketTimeout, getCatalogUri(properties));
    }

    private static RESTClient createClient(Map<String, String> properties, Duration socketTimeout, URI target) {
        Map<String, String> settings = new HashMap<>(DEFAULTS);
        settings.put(SOCKET_TIMEOUT, Long.toString(socketTimeout.toMillis()));
        settings.putAll(properties);
        if (!settings.containsKey(PROXY_PREFIX + "hostname")) {
            HttpProxies.readEnvironment().findProxy(target).ifPresent(proxy -> {
                settings.put(PROXY_PREFIX + "hostname", proxy.host());
                settings.put(PROXY_PREFIX + "port", Integer.toString(proxy.port()));
                settings.put(PROXY_PREFIX + "username", proxy.username());
                settings.put(PROXY_PREFIX + "password", proxy.password());
            });
        }
        return HTTPClient.builder(settings)
                .uri(settings.get(CatalogProperties.URI))
                .withHeaders(RESTUtil.configHeaders(settings))
                .build();
    }
}
