package io.epochsink.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.storage.HttpEndpoint.Request;
import io.epochsink.storage.HttpEndpoint.Response;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test thread is the server, so it decides each byte of a response and when a connection ends. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpEndpointTest {
    private static final String OK_RESPONSE = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok";

    private ServerSocket server;
    private HttpConnector connector;
    private HttpEndpoint endpoint;

    @BeforeEach
    void startServer() throws IOException {
        server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        createEndpoint(Duration.ofMinutes(5));
    }

    @AfterEach
    void stopServer() throws IOException {
        connector.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                OK_RESPONSE,
                "HTTP/1.1 100 Continue\r\n\r\n" + OK_RESPONSE,
                "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n"
            })
    void reusesTheConnection(String response) throws Exception {
        CompletableFuture<Response> first = sendRequest("GET", null);
        try (Socket socket = server.accept()) {
            answerRequest(socket, response);
            assertThat(first.get().body()).asString(US_ASCII).isEqualTo("ok");
            CompletableFuture<Response> second = sendRequest("GET", null);
            answerRequest(socket, response);
            assertThat(second.get().body()).asString(US_ASCII).isEqualTo("ok");
        }
    }

    @Test
    void expectsNoBodyAfterHead() throws Exception {
        CompletableFuture<Response> result = sendRequest("HEAD", null);
        try (Socket socket = server.accept()) {
            answerRequest(socket, "HTTP/1.1 200 OK\r\ncontent-length: 5000000000\r\n\r\n");
            assertThat(result.get().contentLength()).hasValue(5_000_000_000L);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "not HTTP\r\n\r\n",
                "HTTP/1.1 200 OK\r\ncontent-len",
                "HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\nok",
                "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nok\r\n"
            })
    void failsOnAnIncompleteResponse(String response) throws Exception {
        CompletableFuture<Response> result = sendRequest("GET", null);
        try (Socket socket = server.accept()) {
            answerRequest(socket, response);
        }
        assertThatThrownBy(result::get).cause().isInstanceOf(IOException.class);
    }

    @Test
    void repeatsARequestIfTheServerClosesAReusedConnection() throws Exception {
        var connected = endpoint.connectAhead();
        CompletableFuture<Response> result;
        try (Socket socket = server.accept()) {
            connected.get();
            result = sendRequest("GET", null);
            answerRequest(socket, "");
        }
        try (Socket socket = server.accept()) {
            answerRequest(socket, OK_RESPONSE);
            assertThat(result.get().status()).isEqualTo(200);
        }
    }

    @Test
    void closesAConnectionWhoseRequestWasRefusedBeforeItsBody() throws Exception {
        int bodyBytes = 64 << 20;
        CompletableFuture<Response> result = sendRequest("PUT", new byte[bodyBytes]);
        try (Socket socket = server.accept()) {
            answerRequest(socket, "HTTP/1.1 403 Forbidden\r\ncontent-length: 0\r\n\r\n");
            assertThat(result.get().status()).isEqualTo(403);
            assertThat(socket.getInputStream().readAllBytes().length).isLessThan(bodyBytes);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64 << 20})
    void timesOutIfTheServerNeitherReadsNorAnswers(int bodyBytes) {
        connector.close();
        createEndpoint(Duration.ofSeconds(1));
        assertThatThrownBy(sendRequest("PUT", new byte[bodyBytes])::get)
                .cause()
                .isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void failsOpenAndLaterRequestsWhenItIsClosed() throws Exception {
        CompletableFuture<Response> open = sendRequest("GET", null);
        try (Socket socket = server.accept()) {
            answerRequest(socket, "");
            connector.close();
            assertThatThrownBy(open::get).cause().isInstanceOf(IOException.class);
            assertThatThrownBy(sendRequest("GET", null)::get).cause().hasMessageContaining("closed");
        }
    }

    private void createEndpoint(Duration idleTimeout) {
        connector = new HttpConnector(idleTimeout);
        endpoint = new HttpEndpoint(URI.create("http://127.0.0.1:" + server.getLocalPort()), connector, Runnable::run);
    }

    private CompletableFuture<Response> sendRequest(String method, byte @Nullable [] body) {
        return endpoint.sendRequest(new Request(method, "/key", Map.of("host", endpoint.getHostHeader()), body));
    }

    /** Reads the headers of a request, but not its body. */
    private static void answerRequest(Socket socket, String response) throws IOException {
        InputStream input = socket.getInputStream();
        StringBuilder headers = new StringBuilder();
        while (headers.indexOf("\r\n\r\n") < 0) {
            int next = input.read();
            assertThat(next).as("the next byte of the request").isNotNegative();
            headers.append((char) next);
        }
        socket.getOutputStream().write(response.getBytes(US_ASCII));
    }
}
