package io.epochsink.storage;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.io.Closer;
import org.jspecify.annotations.Nullable;

/** Blocking HTTP/1.1 exchanges with one server, over persistent connections. Callers bound the concurrency. */
final class HttpEndpoint implements AutoCloseable {
    /** Amazon S3 closes a connection that has been idle for about 20 seconds. */
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

    private static final int BUFFER_BYTES = 16 << 10;
    /** A body that fits the socket's send buffer cannot block a write. */
    private static final int MAX_NON_BLOCKING_BODY_BYTES = 32 << 10;

    private static final Http1Config CONFIG = Http1Config.custom()
            .setBufferSize(BUFFER_BYTES)
            .setChunkSizeHint(BUFFER_BYTES)
            .build();

    private final String host;
    private final int port;
    private final boolean usesTls;
    private final String hostHeader;
    private final Deque<Connection> idleConnections = new ArrayDeque<>();
    private boolean isClosed;

    @SuppressWarnings("ArrayRecordComponent") // The body is handed over without a copy.
    record Response(int status, byte[] body, OptionalLong contentLength) {}

    private record Connection(Socket rawSocket, DefaultBHttpClientConnection http, long lastUseNanos) {
        void closeConnection() {
            Closer.closeQuietly(rawSocket);
            http.close(CloseMode.IMMEDIATE);
        }
    }

    HttpEndpoint(URI uri) {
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
    void connectAhead() throws IOException {
        Connection idle = takeIdleConnection();
        releaseConnection(idle != null ? idle : openConnection());
    }

    /** The request must be idempotent: it is repeated once if the server had closed a reused connection. */
    Response sendRequest(String method, String path, Map<String, String> headers, byte @Nullable [] body)
            throws IOException {
        ClassicHttpRequest request = new BasicClassicHttpRequest(method, null, null, path);
        headers.forEach(request::addHeader);
        if (body != null) {
            request.addHeader("content-length", Integer.toString(body.length));
            request.setEntity(new ByteArrayEntity(body, null));
        }
        int bodyBytes = body == null ? 0 : body.length;
        Connection reused = takeIdleConnection();
        if (reused != null) {
            try {
                return exchangeMessages(reused, request, bodyBytes);
            } catch (IOException e) {
                if (e instanceof SocketTimeoutException) {
                    throw e;
                }
            }
        }
        return exchangeMessages(openConnection(), request, bodyBytes);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        idleConnections.forEach(Connection::closeConnection);
        idleConnections.clear();
    }

    private Response exchangeMessages(Connection connection, ClassicHttpRequest request, int bodyBytes)
            throws IOException {
        boolean isReusable = false;
        CompletableFuture<Void> watchdog = bodyBytes > MAX_NON_BLOCKING_BODY_BYTES
                ? closeAfterTimeout(connection.rawSocket(), S3Timeouts.getUploadTimeout(bodyBytes))
                : null;
        try {
            DefaultBHttpClientConnection http = connection.http();
            http.sendRequestHeader(request);
            http.sendRequestEntity(request);
            http.flush();
            ClassicHttpResponse response = http.receiveResponseHeader();
            while (response != null && response.getCode() < HttpStatus.SC_SUCCESS) {
                response = http.receiveResponseHeader();
            }
            if (response == null) {
                throw new IOException(hostHeader + " closed the connection without a response");
            }
            byte[] body = {};
            // The response to HEAD announces a length, but has no body.
            if (!request.getMethod().equals("HEAD")) {
                http.receiveResponseEntity(response);
                body = readBody(response.getEntity());
            }
            isReusable = DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, response, null);
            return new Response(response.getCode(), body, parseContentLength(response));
        } catch (HttpException e) {
            throw new IOException(hostHeader + " sent an invalid HTTP response", e);
        } finally {
            if (watchdog != null) {
                watchdog.complete(null);
            }
            if (isReusable) {
                releaseConnection(connection);
            } else {
                connection.closeConnection();
            }
        }
    }

    private static OptionalLong parseContentLength(ClassicHttpResponse response) {
        Header header = response.getFirstHeader("content-length");
        Long length = header == null ? null : Longs.tryParse(header.getValue());
        return length == null ? OptionalLong.empty() : OptionalLong.of(length);
    }

    /** The stream fails if the connection ends before the announced length. */
    private static byte[] readBody(HttpEntity entity) throws IOException {
        try (InputStream stream = entity.getContent()) {
            if (entity.getContentLength() < 0) {
                return stream.readAllBytes();
            }
            byte[] body = new byte[Math.toIntExact(entity.getContentLength())];
            stream.readNBytes(body, 0, body.length);
            return body;
        }
    }

    private static CompletableFuture<Void> closeAfterTimeout(Socket socket, Duration timeout) {
        CompletableFuture<Void> watchdog = new CompletableFuture<>();
        var unused = watchdog.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).exceptionally(failure -> {
            Closer.closeQuietly(socket);
            return null;
        });
        return watchdog;
    }

    private Connection openConnection() throws IOException {
        Socket socket = new Socket();
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout((int) S3Timeouts.READ_TIMEOUT.toMillis());
            socket.connect(new InetSocketAddress(host, port), (int) S3Timeouts.CONNECT_TIMEOUT.toMillis());
            DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(CONFIG);
            http.bind(usesTls ? startTls(socket) : socket);
            return new Connection(socket, http, System.nanoTime());
        } catch (IOException | RuntimeException e) {
            Closer.closeQuietly(socket);
            throw e;
        }
    }

    private Socket startTls(Socket socket) throws IOException {
        SSLSocketFactory factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
        SSLSocket tlsSocket = (SSLSocket) factory.createSocket(socket, host, port, true);
        SSLParameters parameters = tlsSocket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tlsSocket.setSSLParameters(parameters);
        tlsSocket.startHandshake();
        return tlsSocket;
    }

    /** Takes the most recently used connection, so that surplus ones expire. */
    private synchronized @Nullable Connection takeIdleConnection() {
        long expiryNanos = System.nanoTime() - MAX_IDLE_TIME.toNanos();
        while (!idleConnections.isEmpty() && idleConnections.getFirst().lastUseNanos() - expiryNanos < 0) {
            idleConnections.removeFirst().closeConnection();
        }
        return idleConnections.pollLast();
    }

    private synchronized void releaseConnection(Connection connection) {
        if (isClosed) {
            connection.closeConnection();
        } else {
            idleConnections.addLast(new Connection(connection.rawSocket(), connection.http(), System.nanoTime()));
        }
    }
}
