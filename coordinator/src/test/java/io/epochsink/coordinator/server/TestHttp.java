package io.epochsink.coordinator.server;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Requests to a node's HTTP port. */
final class TestHttp {
    private static final HttpClient PLAINTEXT_CLIENT = HttpClient.newHttpClient();

    private TestHttp() {}

    static HttpResponse<String> fetchPath(int port, String path) throws IOException, InterruptedException {
        return fetchUrl(PLAINTEXT_CLIENT, "http://127.0.0.1:" + port + path);
    }

    static HttpResponse<String> fetchUrl(HttpClient client, String url) throws IOException, InterruptedException {
        return client.send(
                HttpRequest.newBuilder(URI.create(url))
                        .timeout(TestServers.TIMEOUT)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
