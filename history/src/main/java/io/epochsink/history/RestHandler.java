package io.epochsink.history;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.epochsink.monitoring.ErrorMessages;
import io.epochsink.monitoring.HttpPort;
import io.epochsink.monitoring.HttpResponse;
import io.epochsink.runtime.Secrets;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.history.ConsumerRecords;
import io.epochsink.table.v1.LogConsumer;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of Iceberg's REST protocol that a reader needs. It lists nothing, and takes every namespace for existing.
 *
 * @param token the bearer token that every request but {@code /healthz} needs, if any
 */
record RestHandler(LogReader reader, Optional<String> token) implements HttpPort.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(RestHandler.class);
    private static final String JSON = "application/json";
    private static final Pattern NAMESPACE_PATH = Pattern.compile("/v1/namespaces/([^/]+)(?:/tables/([^/]+))?");
    private static final char NAMESPACE_SEPARATOR = '\u001f';

    /** Clients send no request that is not listed, such as a report of metrics. */
    private static final String CONFIG = """
            {"defaults": {}, "overrides": {}, "endpoints": [
              "GET /v1/{prefix}/namespaces",
              "GET /v1/{prefix}/namespaces/{namespace}",
              "HEAD /v1/{prefix}/namespaces/{namespace}",
              "GET /v1/{prefix}/namespaces/{namespace}/tables",
              "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
              "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}"]}
            """;

    @Override
    public HttpResponse handleRequest(HttpPort.Request request) {
        String path = Splitter.on('?').splitToList(request.uri()).get(0);
        if (path.equals("/healthz")) {
            return HttpResponse.ofText(HTTP_OK, "healthy");
        }
        if (!isAuthorized(request)) {
            return createError(
                    HTTP_UNAUTHORIZED, "NotAuthorizedException", "The catalog property token is missing or wrong");
        }
        if (!Set.of("GET", "HEAD").contains(request.method())) {
            return createError(HTTP_BAD_METHOD, "UnsupportedOperationException", "This catalog is read-only");
        }
        try {
            HttpResponse response = buildResponse(path);
            return request.method().equals("HEAD") && response.statusCode() == HTTP_OK
                    ? new HttpResponse(HTTP_NO_CONTENT, JSON, "")
                    : response;
        } catch (InvalidJobException | IllegalArgumentException e) {
            return createError(HTTP_BAD_REQUEST, "BadRequestException", String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            LOG.warn("Cannot answer the request for {}: {}", path, e.toString());
            return createError(HTTP_UNAVAILABLE, "ServiceUnavailableException", ErrorMessages.describeError(e));
        }
    }

    private boolean isAuthorized(HttpPort.Request request) {
        return token.map(expected -> MessageDigest.isEqual(
                        request.authorization().getBytes(StandardCharsets.UTF_8),
                        ("Bearer " + expected).getBytes(StandardCharsets.UTF_8)))
                .orElse(true);
    }

    private HttpResponse buildResponse(String path) {
        if (path.equals("/v1/config")) {
            return new HttpResponse(HTTP_OK, JSON, CONFIG);
        }
        if (path.equals("/v1/namespaces")) {
            return new HttpResponse(HTTP_OK, JSON, "{\"namespaces\": []}");
        }
        if (path.matches("/v1/namespaces/[^/]+/(tables|views)")) {
            return new HttpResponse(HTTP_OK, JSON, "{\"identifiers\": []}");
        }
        Matcher parts = NAMESPACE_PATH.matcher(path);
        if (!parts.matches()) {
            return createError(HTTP_NOT_FOUND, "NotFoundException", "This catalog has no path " + path);
        }
        List<String> levels = Splitter.on(NAMESPACE_SEPARATOR).splitToList(decodeName(parts.group(1)));
        if (parts.group(2) == null) {
            ObjectNode namespace = JsonUtil.mapper().createObjectNode();
            levels.forEach(namespace.putArray("namespace")::add);
            namespace.putObject("properties");
            return HttpResponse.ofJson(namespace);
        }
        TableIdentifier identifier =
                TableIdentifier.of(Namespace.of(levels.toArray(String[]::new)), decodeName(parts.group(2)));
        return reader.findTable(identifier)
                .map(reader::readLog)
                .map(RestHandler::encodeTable)
                .or(() -> encodeConsumer(identifier))
                .map(body -> new HttpResponse(HTTP_OK, JSON, body))
                .orElseGet(() -> createError(
                        HTTP_NOT_FOUND, "NoSuchTableException", "No table or consumer has the name " + identifier));
    }

    private static String encodeTable(TableLog log) {
        if (!log.hasStartingState()) {
            throw new InvalidJobException(
                    "The commit log of table %s has no snapshot yet. It gets one within %d ms while the table has a job"
                            .formatted(log.name(), log.interval().toMillis()));
        }
        return MetadataEncoder.encodeLoadResponse(
                log.table(), ServedChain.create(log, LogConsumer.getDefaultInstance()));
    }

    private Optional<String> encodeConsumer(TableIdentifier identifier) {
        int separatorIndex = identifier.name().lastIndexOf(TableLog.CONSUMER_SEPARATOR);
        if (separatorIndex <= 0) {
            return Optional.empty();
        }
        String name = identifier.name().substring(separatorIndex + TableLog.CONSUMER_SEPARATOR.length());
        TableIdentifier table =
                TableIdentifier.of(identifier.namespace(), identifier.name().substring(0, separatorIndex));
        return Optional.of(table)
                .filter(unused -> ConsumerRecords.isValidName(name))
                .flatMap(reader::findTable)
                .flatMap(stored ->
                        stored.getConsumers().findConsumer(name).map(consumer -> encodeConsumer(stored, consumer)));
    }

    private String encodeConsumer(StoredTable table, LogConsumer consumer) {
        return consumer.getRetainedUntilUnixMs() > 0
                ? MetadataEncoder.encodeRetainedState(table.metadata(), consumer.getFirstSnapshot())
                : MetadataEncoder.encodeLoadResponse(
                        table.metadata(), ServedChain.create(reader.readLog(table), consumer));
    }

    private static String decodeName(String pathSegment) {
        return URLDecoder.decode(pathSegment, StandardCharsets.UTF_8);
    }

    private static HttpResponse createError(int statusCode, String type, String message) {
        ObjectNode body = JsonUtil.mapper().createObjectNode();
        body.putObject("error")
                .put("message", Secrets.redactText(message))
                .put("type", type)
                .put("code", statusCode);
        return new HttpResponse(statusCode, JSON, body.toString());
    }
}
