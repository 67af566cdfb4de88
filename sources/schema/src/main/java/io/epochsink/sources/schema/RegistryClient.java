package io.epochsink.sources.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsink.runtime.Secrets;
import io.epochsink.sources.options.FormatOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Blocking requests to the REST API of Confluent's schema registry. Each method throws {@link SchemaException}. */
final class RegistryClient {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int TIMEOUT_MS = 5_000;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int MAX_REFERENCE_COUNT = 200;
    /** For a subject, a version and a schema. Any other 404 comes from a wrong URL or a proxy. */
    private static final Set<Integer> NOT_FOUND_ERROR_CODES = Set.of(40401, 40402, 40403);

    private final URI url;
    private final RegistryCredentials credentials;

    RegistryClient(URI url, Map<String, String> clientProperties) {
        this.url = url;
        this.credentials = new RegistryCredentials(clientProperties);
    }

    RecordSchema fetchSchema(int id) {
        return parseResponse(fetchJson("schemas/ids/" + id));
    }

    RecordSchema fetchLatestSchema(String subject) {
        return parseResponse(fetchVersion(subject, "latest"));
    }

    private RecordSchema parseResponse(JsonNode response) {
        Map<String, String> texts = new LinkedHashMap<>();
        addTexts("schema", response, texts, new HashSet<>());
        String type = response.path("schemaType").asText("AVRO");
        return RecordSchema.parseSchema(
                Stream.of(FormatOptions.Format.values())
                        .filter(format -> format.name().equals(type))
                        .findAny()
                        .orElseThrow(() ->
                                new SchemaException(SchemaException.Reason.INVALID, "unknown schemaType " + type)),
                texts);
    }

    private void addTexts(String name, JsonNode response, Map<String, String> texts, Set<String> visitedNames) {
        for (JsonNode reference : response.path("references")) {
            if (visitedNames.size() >= MAX_REFERENCE_COUNT) {
                throw new SchemaException(
                        SchemaException.Reason.INVALID, "it has more than " + MAX_REFERENCE_COUNT + " references");
            }
            String referenceName = reference.path("name").asText();
            if (visitedNames.add(referenceName)) {
                JsonNode referenced = fetchVersion(
                        reference.path("subject").asText(),
                        Integer.toString(reference.path("version").asInt()));
                addTexts(referenceName, referenced, texts, visitedNames);
            }
        }
        texts.put(name, response.get("schema").asText());
    }

    private JsonNode fetchVersion(String subject, String version) {
        return fetchJson("subjects/" + URLEncoder.encode(subject, UTF_8).replace("+", "%20") + "/versions/" + version);
    }

    private JsonNode fetchJson(String path) {
        URI location = url.resolve(path);
        try {
            HttpURLConnection connection = openConnection(location);
            int status = connection.getResponseCode();
            JsonNode body = readBody(status < 400 ? connection.getInputStream() : connection.getErrorStream());
            if (status == 200 && body.path("schema").isTextual()) {
                return body;
            }
            if (status == 404
                    && NOT_FOUND_ERROR_CODES.contains(body.path("error_code").asInt())) {
                throw new SchemaException(SchemaException.Reason.NOT_FOUND, "the schema registry has no " + location);
            }
            throw new IOException(
                    "status " + status + " " + body.path("message").asText("without a schema"));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new SchemaException(
                    SchemaException.Reason.UNAVAILABLE,
                    Secrets.redactText("cannot read " + location + " from the schema registry: " + e));
        }
    }

    private HttpURLConnection openConnection(URI location) throws IOException, GeneralSecurityException {
        HttpURLConnection connection = (HttpURLConnection) location.toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MS);
        connection.setReadTimeout(TIMEOUT_MS);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty("Accept", "application/vnd.schemaregistry.v1+json, application/json");
        credentials.findAuthorization().ifPresent(value -> connection.setRequestProperty("Authorization", value));
        if (connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(credentials.createSslContext().getSocketFactory());
        }
        return connection;
    }

    private static JsonNode readBody(@Nullable InputStream stream) throws IOException {
        try (stream) {
            return stream == null ? MAPPER.missingNode() : MAPPER.readTree(stream.readNBytes(MAX_RESPONSE_BYTES));
        } catch (JsonProcessingException notJson) {
            return MAPPER.missingNode();
        }
    }
}
