package io.epochsink.table.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.runtime.Secrets;
import io.epochsink.storage.StateLocation;
import io.epochsink.table.api.UnreadableMetadataException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An Iceberg catalog, configured by its standard properties. It connects at the first call. Methods are thread-safe,
 * block, and throw {@link CatalogException}.
 */
public final class CatalogClient implements AutoCloseable {
    /** The catalog property that replaces the result of {@link #getId}, for a catalog that has moved or has several addresses. */
    private static final String ID_PROPERTY = "epochsink.catalog-id";

    private static final Logger LOG = LoggerFactory.getLogger(CatalogClient.class);
    private static final Duration CONNECT_LOCK_TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_CAUSE_LENGTH = 1_000;

    private static final Set<Integer> EXPIRED_TOKEN_STATUSES = Set.of(401, 403, 419);
    private static final int FORBIDDEN = 403;
    private static final int MAX_VERIFYING_LOAD_COUNT = 3;
    private static final Duration MIN_RECONNECT_INTERVAL = Duration.ofSeconds(2);

    /** For status 403 to a call that never succeeded with the token, which more likely lacks a permission. */
    private static final Duration FORBIDDEN_RECONNECT_INTERVAL = Duration.ofSeconds(10);

    /** Longer than the timeout of any call that is in flight on a replaced connection. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(90);

    private final Supplier<String> id = Suppliers.memoize(this::computeId)::get;

    private final Map<String, String> properties;
    private final Optional<StateLocation> stateLocation;
    private final ReentrantLock connectLock = new ReentrantLock();
    private final AtomicReference<@Nullable CatalogConnection> connection = new AtomicReference<>();
    private final Set<String> authorizedActions = ConcurrentHashMap.newKeySet();
    private final Map<TableIdentifier, StorageConfig> storageConfigs = new ConcurrentHashMap<>();
    private volatile long connectedNanos;
    private volatile boolean closed;

    /**
     * Performs no I/O.
     *
     * @throws IllegalArgumentException if {@code catalogProperties} names no catalog
     */
    public CatalogClient(Map<String, String> catalogProperties) {
        properties = new HashMap<>(catalogProperties);
        Secrets.registerProperties(properties);
        stateLocation = StateLocation.parseProperties(properties);
        checkArgument(
                !properties.containsKey(ID_PROPERTY)
                        || Limits.NAME.matcher(properties.get(ID_PROPERTY)).matches(),
                "The catalog property %s must match %s",
                ID_PROPERTY,
                Limits.NAME);
        String uri = properties.getOrDefault(CatalogProperties.URI, "");
        if (!properties.containsKey(CatalogProperties.CATALOG_IMPL)) {
            properties.putIfAbsent(
                    CatalogUtil.ICEBERG_CATALOG_TYPE,
                    uri.startsWith("jdbc:")
                            ? CatalogUtil.ICEBERG_CATALOG_TYPE_JDBC
                            : CatalogUtil.ICEBERG_CATALOG_TYPE_REST);
        }
        checkArgument(
                !isRestCatalog() || uri.matches("(?i)(https?://|env:).+"),
                "The catalog property uri must be an http://, https:// or jdbc: address, but is '%s'",
                Secrets.redactText(uri));
    }

    /** Returns the parent directory for the ledgers of new tables, if the properties name a state location. */
    public Optional<String> findLedgerRoot() {
        return stateLocation.map(StateLocation::getLedgerRoot);
    }

    /** Returns {@link #ID_PROPERTY}, by default a hash of the catalog's address and warehouse. That omits the parameters of the address, which can hold credentials. */
    public String getId() {
        return id.get();
    }

    private String computeId() {
        String explicitId = properties.get(ID_PROPERTY);
        if (explicitId != null) {
            return explicitId;
        }
        String address = properties.getOrDefault(CatalogProperties.URI, "").replaceFirst("/*([?;].*)?$", "");
        return Hashing.crc32c()
                .hashString(
                        address + " " + properties.getOrDefault(CatalogProperties.WAREHOUSE_LOCATION, ""),
                        StandardCharsets.UTF_8)
                .toString();
    }

    /** Connects now instead of at the first call. */
    public void connect() {
        var unused = getConnection();
    }

    /** Returns the table, which is {@code previous} if the catalog says that it has not changed. */
    public Optional<CatalogTable> loadTable(TableIdentifier table, @Nullable CatalogTable previous) {
        CatalogConnection catalog = getConnection();
        String action = "load table " + table + " from";
        try {
            CatalogTable loaded = catalog.loadTable(table, previous);
            authorizedActions.add(action);
            storageConfigs.put(table, loaded.storageConfig());
            return Optional.of(loaded);
        } catch (RuntimeException e) {
            if (getHttpStatus(e) == CatalogConnection.NOT_FOUND) {
                return Optional.empty();
            }
            throw handleFailure(catalog, action, e);
        }
    }

    /**
     * Returns the storage settings of the table's latest load, and loads it if there was none.
     *
     * @throws io.epochsink.table.api.InvalidJobException if they cannot be obeyed
     */
    public List<StorageProperty> getStorageProperties(TableIdentifier table) {
        if (!storageConfigs.containsKey(table)) {
            loadTable(table, null);
        }
        return storageConfigs.getOrDefault(table, StorageConfig.EMPTY).getValidProperties(table.toString());
    }

    /** Creates a table and its namespace. It is not an error if either exists. */
    public void createTable(Namespace namespace, CreateTableRequest request) {
        CatalogConnection catalog = getConnection();
        try {
            TableIdentifier table = TableIdentifier.of(namespace, request.name());
            try {
                runTableCreation(catalog, table, request);
            } catch (CatalogException e) {
                // Nessie answers a missing namespace of several levels with a conflict.
                if (e.getHttpStatus() != CatalogConnection.NOT_FOUND
                        && e.getHttpStatus() != CatalogConnection.CONFLICT) {
                    throw e;
                }
                for (int length = 1; length <= namespace.length(); length++) {
                    Namespace prefix = Namespace.of(Arrays.copyOf(namespace.levels(), length));
                    runCreation(() -> catalog.createNamespace(prefix));
                }
                runTableCreation(catalog, table, request);
            }
        } catch (RuntimeException e) {
            throw handleFailure(catalog, "create table " + namespace + "." + request.name() + " in", e);
        }
    }

    /** Sends a request that was built on {@code base}. Neither a return nor an exception proves whether it was applied. */
    public void updateTable(TableIdentifier table, UpdateTableRequest request, TableMetadata base) {
        CatalogConnection catalog = getConnection();
        String action = "commit to table " + table + " in";
        try {
            catalog.updateTable(table, request, base);
            authorizedActions.add(action);
        } catch (RuntimeException e) {
            throw handleFailure(catalog, action, e);
        }
    }

    /** Returns whether object storage is known to delay the calls for {@code table}. It does not block. */
    public boolean isDelayedByStorage(TableIdentifier table) {
        CatalogConnection catalog = connection.get();
        return catalog != null && catalog.isDelayedByStorage(table);
    }

    /** Returns the time on the catalog's clock, against which it validates snapshot timestamps. */
    public long getCurrentTimeMillis() {
        CatalogConnection catalog = connection.get();
        return System.currentTimeMillis() + (catalog == null ? 0 : catalog.getClockOffsetMillis());
    }

    @Override
    public void close() {
        closed = true;
        CatalogConnection catalog = connection.get();
        if (catalog != null) {
            closeConnection(catalog);
        }
    }

    /** Iceberg's client stops refreshing its token permanently after one failed refresh, so only a new one recovers. */
    private CatalogException handleFailure(CatalogConnection catalog, String action, RuntimeException failure) {
        int status = getHttpStatus(failure);
        Duration minInterval = status == FORBIDDEN && !authorizedActions.contains(action)
                ? FORBIDDEN_RECONNECT_INTERVAL
                : MIN_RECONNECT_INTERVAL;
        if (EXPIRED_TOKEN_STATUSES.contains(status) && System.nanoTime() - connectedNanos >= minInterval.toNanos()) {
            if (isRestCatalog() && properties.containsKey("token") && !properties.containsKey("credential")) {
                replaceConnectionIfAuthorized(catalog);
            } else if (connection.compareAndSet(catalog, null)) {
                retireConnection(catalog);
            }
        }
        return describeFailure(action, failure);
    }

    /** The configured token may have expired, and {@code current} then holds the only one that can be exchanged. */
    private void replaceConnectionIfAuthorized(CatalogConnection current) {
        if (!connectLock.tryLock()) {
            return;
        }
        try {
            if (closed || !current.equals(connection.get())) {
                return;
            }
            connectedNanos = System.nanoTime();
            CatalogConnection candidate = RestConnection.connect(properties);
            // A catalog may serve its configuration without authentication.
            if (!closed
                    && storageConfigs.keySet().stream()
                            .limit(MAX_VERIFYING_LOAD_COUNT)
                            .anyMatch(table -> canLoadTable(candidate, table))) {
                connection.set(candidate);
                retireConnection(current);
            } else {
                closeConnection(candidate);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("{}", describeFailure("connect again to", e).getMessage());
        } finally {
            connectLock.unlock();
        }
    }

    private static boolean canLoadTable(CatalogConnection catalog, TableIdentifier table) {
        try {
            var unused = catalog.loadTable(table, null);
            return true;
        } catch (RuntimeException e) {
            return getHttpStatus(e) == CatalogConnection.NOT_FOUND;
        }
    }

    private void retireConnection(CatalogConnection catalog) {
        authorizedActions.clear();
        // Calls for other tables may be in flight, with a token that is valid for them.
        CompletableFuture.delayedExecutor(CLOSE_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> closeConnection(catalog));
    }

    private void closeConnection(CatalogConnection catalog) {
        try {
            catalog.close();
        } catch (IOException e) {
            LOG.warn("{}", describeFailure("close", e).getMessage());
        }
    }

    private CatalogConnection getConnection() {
        CatalogConnection catalog = connection.get();
        if (catalog != null) {
            return catalog;
        }
        try {
            if (!connectLock.tryLock(CONNECT_LOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException("no connection within " + CONNECT_LOCK_TIMEOUT.toSeconds() + " s");
            }
            try {
                return connectOnce();
            } finally {
                connectLock.unlock();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw describeFailure("connect to", e);
        } catch (IOException | RuntimeException | NoClassDefFoundError e) {
            throw describeFailure("connect to", e);
        }
    }

    private CatalogConnection connectOnce() throws IOException {
        CatalogConnection catalog = connection.get();
        if (catalog == null) {
            checkState(!closed, "the client is closed");
            catalog = isRestCatalog() ? RestConnection.connect(properties) : new EmbeddedConnection(properties);
            connectedNanos = System.nanoTime();
            connection.set(catalog);
            if (closed) {
                catalog.close();
            }
        }
        return catalog;
    }

    /** Any other catalog runs in this process. */
    public boolean isRestCatalog() {
        return CatalogUtil.ICEBERG_CATALOG_TYPE_REST.equalsIgnoreCase(properties.get(CatalogUtil.ICEBERG_CATALOG_TYPE))
                || CatalogUtil.ICEBERG_CATALOG_REST.equals(properties.get(CatalogProperties.CATALOG_IMPL));
    }

    /** The result has no cause, because a cause's message can hold a credential. */
    private CatalogException describeFailure(String action, Throwable failure) {
        String causes = Secrets.redactText(Throwables.getCausalChain(failure).stream()
                .map(cause -> Objects.requireNonNullElse(
                        cause.getMessage(), cause.getClass().getSimpleName()))
                .distinct()
                .collect(Collectors.joining(": ")));
        CatalogException converted = new CatalogException(
                "Cannot %s catalog %s: %s"
                        .formatted(
                                action,
                                Secrets.redactText(properties.getOrDefault(CatalogProperties.URI, "")),
                                Ascii.truncate(causes, MAX_CAUSE_LENGTH, "...")),
                getHttpStatus(failure));
        if (failure instanceof UnreadableMetadataException) {
            // The original causes are not redacted.
            converted.initCause(new UnreadableMetadataException(causes));
        }
        return converted;
    }

    private static int getHttpStatus(Throwable failure) {
        return failure instanceof CatalogException exception ? exception.getHttpStatus() : 0;
    }

    private void runTableCreation(CatalogConnection catalog, TableIdentifier table, CreateTableRequest request) {
        try {
            catalog.createTable(table.namespace(), request);
        } catch (CatalogException e) {
            if (e.getHttpStatus() != CatalogConnection.CONFLICT
                    || loadTable(table, null).isEmpty()) {
                throw e;
            }
        }
    }

    private static void runCreation(Runnable creation) {
        try {
            creation.run();
        } catch (CatalogException e) {
            if (e.getHttpStatus() != CatalogConnection.CONFLICT) {
                throw e;
            }
        }
    }
}
