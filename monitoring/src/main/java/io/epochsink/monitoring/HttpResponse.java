package io.epochsink.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.HttpURLConnection;

/** A complete response, whose body is sent as UTF-8. */
public record HttpResponse(int statusCode, String contentType, String body) {
    public static HttpResponse ofText(int statusCode, String line) {
        return new HttpResponse(statusCode, "text/plain; charset=utf-8", line + "\n");
    }

    public static HttpResponse ofJson(JsonNode json) {
        return new HttpResponse(HttpURLConnection.HTTP_OK, "application/json", json.toString());
    }

    public static HttpResponse createNotFound() {
        return ofText(HttpURLConnection.HTTP_NOT_FOUND, "no such path");
    }
}
