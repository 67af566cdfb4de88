package io.epochsink.tablesim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsink.tablesim.api.TableSimClient;
import io.epochsink.tablesim.catalog.CatalogHandler;
import io.epochsink.tablesim.catalog.ExternalStore;
import io.epochsink.tablesim.control.ControlHandler;
import io.epochsink.tablesim.control.Simulation;
import io.epochsink.tablesim.http.Handler;
import io.epochsink.tablesim.http.HttpServer;
import io.epochsink.tablesim.http.Response;
import io.epochsink.tablesim.http.Shards;
import io.epochsink.tablesim.http.Threads;
import io.epochsink.tablesim.s3.S3Handler;
import io.epochsink.tablesim.store.ObjectStore;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running simulator process: the catalog, the S3 API and the control API on one port. */
public final class TableSim implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TableSim.class);
    private static final Duration RECLAIM_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_IO_THREADS = 4;
    /** More than the large uploads that are hashed or written at once, so that no small request queues behind them. */
    private static final int WORKER_THREADS = 64;
    /** With fsync each upload blocks a worker, and the worker count bounds the size of a group commit. */
    private static final int FSYNC_WORKER_THREADS = 256;

    private final TableSimConfig config;
    private final ObjectStore store;
    private final @Nullable ExternalStore externalStore;
    private final Threads threads;
    private final ScheduledExecutorService reclaimer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("table-sim-reclaim", true));
    private volatile int port;

    private TableSim(TableSimConfig config) throws IOException {
        this.config = config;
        this.externalStore = config.externalStore().isEmpty() ? null : new ExternalStore(config.externalStore());
        String layout = "shard %d of %d"
                .formatted(
                        config.shardIndex(), Math.max(1, config.shardEndpoints().size()));
        this.store = new ObjectStore(config.dataDirectory(), layout, ObjectStore.DEFAULT_SEGMENT_BYTES, config.fsync());
        this.threads = new Threads(
                Math.min(MAX_IO_THREADS, Runtime.getRuntime().availableProcessors()),
                config.fsync() ? FSYNC_WORKER_THREADS : WORKER_THREADS);
    }

    /** Starts a simulator with no latency on a free loopback port. */
    public static TableSim start(Path dataDirectory) throws IOException {
        return start(TableSimConfig.of(dataDirectory));
    }

    public static TableSim start(TableSimConfig config) throws IOException {
        TableSim simulator = new TableSim(config);
        try {
            simulator.startServing();
        } catch (IOException | RuntimeException e) {
            simulator.close();
            throw e;
        }
        return simulator;
    }

    /** Returns the endpoint of this process. */
    public URI getUri() {
        return config.shardEndpoints().isEmpty()
                ? URI.create("http://" + config.host() + ":" + port)
                : config.shardEndpoints().get(config.shardIndex());
    }

    /** Returns the properties of a client, valid for Iceberg's Java library and for PyIceberg. */
    public Map<String, String> getCatalogProperties() {
        Map<String, String> properties = new TreeMap<>(Map.of(
                "type", "rest",
                "uri", getCatalogUri().toString(),
                "io-impl", "org.apache.iceberg.aws.s3.S3FileIO",
                "s3.endpoint", getUri().toString(),
                "s3.path-style-access", "true",
                "s3.access-key-id", "table-sim",
                "s3.secret-access-key", "table-sim",
                "s3.region", "us-east-1",
                "client.region", "us-east-1"));
        if (config.shardEndpoints().size() > 1) {
            properties.put(
                    "s3.endpoints",
                    config.shardEndpoints().stream().map(URI::toString).collect(Collectors.joining(",")));
        }
        return properties;
    }

    public TableSimClient createClient() {
        return new TableSimClient(getCatalogUri());
    }

    /** Stops at once. Calls in flight are abandoned, as in a crash. */
    @Override
    public void close() {
        threads.close();
        if (externalStore != null) {
            externalStore.close();
        }
        reclaimer.shutdown();
        try {
            reclaimer.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        try {
            store.close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close data directory " + config.dataDirectory(), e);
        }
    }

    private URI getCatalogUri() {
        return config.shardEndpoints().isEmpty()
                ? getUri()
                : config.shardEndpoints().get(0);
    }

    private void startServing() throws IOException {
        port = HttpServer.start(new InetSocketAddress(config.host(), config.port()), threads, createRouter());
        var unused = reclaimer.scheduleWithFixedDelay(
                this::reclaimSpace, RECLAIM_INTERVAL.toMillis(), RECLAIM_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** No bucket can be named {@code v1} or {@code _control}, so the three APIs can share a port. */
    private Handler createRouter() {
        Simulation simulation = new Simulation(config.settings(), threads);
        Shards shards = new Shards(config.shardEndpoints(), config.shardIndex(), threads);
        Handler storage = new S3Handler(store, shards, simulation);
        Handler control = new ControlHandler(simulation, shards, store);
        CatalogHandler catalog =
                config.shardIndex() == 0 ? new CatalogHandler(store, externalStore, shards, simulation) : null;
        Supplier<CatalogHandler> requiredCatalog = () -> {
            if (catalog == null) {
                throw new IllegalArgumentException(
                        "Shard " + config.shardIndex() + " has no catalog; use " + getCatalogUri());
            }
            return catalog;
        };
        return request -> {
            String path = request.getRawPath();
            if (!path.startsWith("/_control/")) {
                return (path.startsWith("/v1/") ? requiredCatalog.get() : storage).handle(request);
            }
            return switch (path) {
                case "/_control/properties" -> completedFuture(Response.ofJson(getCatalogProperties()));
                case "/_control/history" -> requiredCatalog.get().getHistory(request);
                case "/_control/wait" -> requiredCatalog.get().waitForCommit(request);
                default -> control.handle(request);
            };
        };
    }

    private void reclaimSpace() {
        try {
            store.reclaimSpace();
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot reclaim space in {}", config.dataDirectory(), e);
        }
    }
}
