package io.epochsink.tablesim.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A fully received HTTP request. It does not depend on its connection, so it outlives the caller. */
public final class Request {
    /** Marks a request that another shard has already counted, delayed and checked against the faults. */
    static final String FORWARDED_HEADER = "x-table-sim-forwarded";

    private final String method;
    private final QueryStringDecoder uri;
    private final HttpHeaders headers;
    private final byte[] body;

    Request(String method, String uri, HttpHeaders headers, byte[] body) {
        this.method = method;
        this.uri = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
        this.headers = headers;
        this.body = body;
    }

    public String getMethod() {
        return method;
    }

    public String getPath() {
        return uri.path();
    }

    public String getRawPath() {
        return uri.rawPath();
    }

    /** Returns the decoded segments of the path; an encoded slash stays within its segment. */
    public List<String> getPathSegments() {
        return Arrays.stream(uri.rawPath().split("/"))
                .skip(1)
                .map(segment -> new QueryStringDecoder(segment).path())
                .toList();
    }

    public Optional<String> getParameter(String name) {
        List<String> values = uri.parameters().get(name);
        return values == null ? Optional.empty() : Optional.of(values.get(0));
    }

    public @Nullable String getHeader(String name) {
        return headers.get(name);
    }

    public byte[] getBody() {
        return body;
    }

    public boolean isForwarded() {
        return headers.contains(FORWARDED_HEADER);
    }

    String getUri() {
        return uri.uri();
    }

    HttpHeaders getHeaders() {
        return headers;
    }
}
