package io.epochsink.storage;

import io.epochsink.runtime.Futures;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Non-blocking HTTP/1.1 exchanges with one server, over persistent connections. Callers bound the concurrency. */
final class HttpEndpoint {
    /**
     * A connection is replaced after one to two times this long, so that a busy client follows changes in DNS. The
     * lifetimes are random, because the connections of one epoch would otherwise all be replaced in one epoch.
     */
    private static final Duration MIN_CONNECTION_LIFETIME = Duration.ofMinutes(3);

    private final HttpConnector connector;
    private final Executor blockingExecutor;
    private final String host;
    private final int port;
    private final boolean usesTls;
    private final String hostHeader;
    private final Deque<PooledConnection> idleConnections = new ArrayDeque<>();
    private final AtomicInteger addressIndex = new AtomicInteger();

    @SuppressWarnings("ArrayRecordComponent") // The body is handed over without a copy.
    record Request(String method, String path, Map<String, String> headers, byte @Nullable [] body) {}

    @SuppressWarnings("ArrayRecordComponent") // The body is handed over without a copy.
    record Response(int status, byte[] body, OptionalLong contentLength) {}

    private record PooledConnection(HttpConnection http, long expiryNanos) {}

    /** {@code blockingExecutor} resolves the host name. */
    HttpEndpoint(URI uri, HttpConnector connector, Executor blockingExecutor) {
        this.connector = connector;
        this.blockingExecutor = blockingExecutor;
        host = uri.getHost();
        usesTls = "https".equals(uri.getScheme());
        int defaultPort = usesTls ? 443 : 80;
        port = uri.getPort() < 0 ? defaultPort : uri.getPort();
        hostHeader = port == defaultPort ? host : host + ":" + port;
    }

    String getHostHeader() {
        return hostHeader;
    }

    /** Opens a connection ahead of the first request. */
    CompletableFuture<Void> connectAhead() {
        PooledConnection idle = takeIdleConnection();
        return (idle != null ? CompletableFuture.completedFuture(idle) : openConnection())
                .thenAccept(this::releaseConnection);
    }

    /** The request must be idempotent: it is repeated once if the server had closed a reused connection. */
    CompletableFuture<Response> sendRequest(Request request) {
        PooledConnection reused = takeIdleConnection();
        if (reused == null) {
            return sendOnNewConnection(request);
        }
        return exchangeMessages(reused, request)
                .exceptionallyCompose(failure -> Futures.unwrapError(failure) instanceof SocketTimeoutException
                        ? CompletableFuture.failedFuture(failure)
                        : sendOnNewConnection(request));
    }

    private CompletableFuture<Response> sendOnNewConnection(Request request) {
        return openConnection().thenCompose(connection -> exchangeMessages(connection, request));
    }

    private CompletableFuture<Response> exchangeMessages(PooledConnection connection, Request request) {
        return connection.http().sendRequest(request).whenComplete((response, failure) -> {
            if (failure == null && connection.expiryNanos() - System.nanoTime() > 0) {
                releaseConnection(connection);
            } else {
                connection.http().close();
            }
        });
    }

    /** After a failure, later connections go to the host's next address. */
    private CompletableFuture<PooledConnection> openConnection() {
        int index = addressIndex.get();
        return IoFutures.callAsync(() -> InetAddress.getAllByName(host), blockingExecutor)
                .thenCompose(addresses -> connector.openConnection(
                        new InetSocketAddress(addresses[Math.floorMod(index, addresses.length)], port),
                        usesTls ? host : null))
                .whenComplete((http, failure) -> {
                    if (failure != null) {
                        addressIndex.compareAndSet(index, index + 1);
                    }
                })
                .thenApply(http -> {
                    long minNanos = MIN_CONNECTION_LIFETIME.toNanos();
                    return new PooledConnection(
                            http,
                            System.nanoTime() + ThreadLocalRandom.current().nextLong(minNanos, 2 * minNanos));
                });
    }

    /** Takes the most recently used connection, so that surplus ones reach their idle timeout. */
    private synchronized @Nullable PooledConnection takeIdleConnection() {
        // Connections time out from the start of the deque, and the server can close any of them.
        while (!idleConnections.isEmpty() && !idleConnections.getFirst().http().isOpen()) {
            idleConnections.removeFirst();
        }
        while (!idleConnections.isEmpty() && !idleConnections.getLast().http().isOpen()) {
            idleConnections.removeLast();
        }
        return idleConnections.pollLast();
    }

    private synchronized void releaseConnection(PooledConnection connection) {
        idleConnections.addLast(connection);
    }
}
