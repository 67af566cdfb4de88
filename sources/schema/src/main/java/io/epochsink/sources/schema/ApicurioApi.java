package io.epochsink.sources.schema;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.sources.schema.RegistryConnection.Response;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Reads a schema by Apicurio's global id, which its serializers write in 8 bytes. Its Confluent API takes the content id
 * instead, and would return an unrelated schema.
 */
record ApicurioApi(RegistryConnection connection) {
    private static final String ROOT_PATH = "../../registry/v2/";

    static boolean hasGlobalIds(URI url, Map<String, String> clientProperties) {
        return url.toString().matches(".*/apis/ccompat/v\\d+/")
                && !clientProperties
                        .getOrDefault("apicurio.registry.use-id", "")
                        .strip()
                        .equalsIgnoreCase("contentId");
    }

    SchemaDocument fetchByGlobalId(String id) {
        return fetchDocument(ROOT_PATH + "ids/globalIds/" + id);
    }

    private SchemaDocument fetchDocument(String path) {
        Response content = connection.sendRequest(path);
        content.checkSuccess(!content.body().isEmpty());
        Response listing = connection.sendRequest(path + "/references");
        listing.checkSuccess(listing.parseJson().isArray());
        Map<String, Supplier<SchemaDocument>> references = new LinkedHashMap<>();
        for (JsonNode reference : listing.parseJson()) {
            references.put(
                    reference.path("name").asText(),
                    () -> fetchDocument("%sgroups/%s/artifacts/%s/versions/%s"
                            .formatted(
                                    ROOT_PATH,
                                    RegistryConnection.encodeName(
                                            reference.path("groupId").asText("default")),
                                    RegistryConnection.encodeName(
                                            reference.path("artifactId").asText()),
                                    RegistryConnection.encodeName(
                                            reference.path("version").asText()))));
        }
        return new SchemaDocument(content.body(), references);
    }
}
