package io.epochsink.kafkabroker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The read requests of Confluent's schema registry API on loopback, with basic authentication. */
public final class FakeRegistry implements AutoCloseable {
    private static final String USER_INFO = "sink:registry-password";
    public static final Map<String, String> CLIENT_PROPERTIES = Map.of("basic.auth.user.info", USER_INFO);

    private final HttpServer server;
    private final Map<String, Map<String, Object>> responsesByPath = new ConcurrentHashMap<>();
    private final boolean requiresAuthentication;
    private volatile boolean isAvailable = true;
    private int lastSchemaId;

    public FakeRegistry(boolean requiresAuthentication) throws IOException {
        this.requiresAuthentication = requiresAuthentication;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answerRequest);
        server.start();
    }

    /** Returns {@code content} after the wire format's header. */
    public static byte[] prependHeader(int schemaId, byte[] content) {
        byte[] value = new byte[5 + content.length];
        ByteBuffer.wrap(value).put((byte) 0).putInt(schemaId).put(content);
        return value;
    }

    public String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** While it is unavailable, it answers as a proxy without a backend does: 404 without an error code. */
    public void setAvailable(boolean available) {
        isAvailable = available;
    }

    /** Replaces the subject's only version, and returns its id. Each reference is named like its subject. */
    public int registerSchema(String subject, String type, String text, String... referencedSubjects) {
        Map<String, Object> response = new HashMap<>(Map.of("schema", text));
        response.put(
                "references",
                Stream.of(referencedSubjects)
                        .map(name -> Map.of("name", name, "subject", name, "version", 1))
                        .toList());
        if (!type.equals("AVRO")) {
            response.put("schemaType", type);
        }
        responsesByPath.put("/subjects/" + subject + "/versions/1", response);
        responsesByPath.put("/subjects/" + subject + "/versions/latest", response);
        responsesByPath.put("/schemas/ids/" + ++lastSchemaId, response);
        return lastSchemaId;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        String expectedAuthorization = "Basic " + Base64.getEncoder().encodeToString(USER_INFO.getBytes(UTF_8));
        Map<String, Object> response =
                responsesByPath.get(exchange.getRequestURI().getPath());
        if (!isAvailable) {
            sendResponse(exchange, 404, Map.of("message", "no backend"));
        } else if (requiresAuthentication
                && !expectedAuthorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            sendResponse(exchange, 401, Map.of("error_code", 401, "message", "Unauthorized"));
        } else if (response == null) {
            sendResponse(exchange, 404, Map.of("error_code", 40403, "message", "Schema not found"));
        } else {
            sendResponse(exchange, 200, response);
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, Map<String, Object> body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            new ObjectMapper().writeValue(exchange.getResponseBody(), body);
        }
    }
}
