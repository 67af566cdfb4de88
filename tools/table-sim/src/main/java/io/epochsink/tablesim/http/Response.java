package io.epochsink.tablesim.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * An HTTP response. Its body is never consumed, so one instance can be sent many times.
 *
 * @param keyCount the keys that the request listed or deleted, which add to its latency
 */
public record Response(int status, Map<String, String> headers, ByteBuffer body, int keyCount) {
    private static final ByteBuffer EMPTY_BODY = ByteBuffer.allocate(0);

    /** Makes the server reset the connection instead of responding. */
    public static final Response RESET = ofStatus(0);

    public Response(int status, Map<String, String> headers, ByteBuffer body) {
        this(status, headers, body, 0);
    }

    public static Response ofStatus(int status) {
        return new Response(status, Map.of(), EMPTY_BODY);
    }

    public static Response of(int status, String contentType, byte[] body) {
        return new Response(status, Map.of("content-type", contentType), ByteBuffer.wrap(body));
    }

    public static Response ofJson(Object value) {
        return of(200, "application/json", Json.serialize(value));
    }

    public static Response ofText(int status, String message) {
        return of(status, "text/plain; charset=utf-8", message.getBytes(UTF_8));
    }

    public Response withHeader(String name, String value) {
        Map<String, String> extended = new HashMap<>(headers);
        extended.put(name, value);
        return new Response(status, extended, body, keyCount);
    }

    public Response withKeyCount(int value) {
        return new Response(status, headers, body, value);
    }

    public boolean isSuccess() {
        return status >= 200 && status < 300;
    }

    public byte[] copyBody() {
        byte[] bytes = new byte[body.remaining()];
        body.duplicate().get(bytes);
        return bytes;
    }
}
