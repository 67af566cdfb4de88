package io.epochsink.sources.schema;

import static io.epochsink.sources.schema.RegistryConnection.encodeName;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.FormatOptions.Format;
import io.epochsink.sources.schema.RegistryConnection.Response;
import io.epochsink.writer.record.RegistryHeader;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Blocking requests to the REST API of Confluent's schema registry. Each method throws {@link SchemaException}. */
public final class RegistryClient {
    private static final int MAX_HISTORY_LENGTH = 100;
    private static final int MAX_CACHED_VERSION_COUNT = 1_000;
    /** A subject that was deleted permanently uses its version numbers again. */
    private static final Duration VERSION_LIFETIME = Duration.ofMinutes(1);

    private final RegistryConnection connection;
    private final boolean hasGlobalIds;
    private final Cache<String, List<SourceType>> recordTypesByVersion = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_VERSION_COUNT)
            .expireAfterWrite(VERSION_LIFETIME)
            .build();

    public RegistryClient(URI url, Map<String, String> clientProperties) {
        connection = new RegistryConnection(url, clientProperties);
        hasGlobalIds = ApicurioApi.hasGlobalIds(url, clientProperties);
    }

    public RegisteredSchema fetchLatestSchema(String subject) {
        return new RegisteredSchema(
                parseResponse(fetchJson(getVersionsPath(subject) + "/latest"), subject), fetchHistory(subject));
    }

    /** {@code defaultFormat} applies where the registry does not name the schema's. */
    RegisteredSchema fetchSchema(SchemaId id, String subject, Format defaultFormat) {
        if (id.headerBytes() == RegistryHeader.LONG_ID_BYTES && hasGlobalIds) {
            SchemaDocument document = new ApicurioApi(connection).fetchByGlobalId(id.text());
            return new RegisteredSchema(
                    RecordSchema.parseSchema(defaultFormat, document.fetchTexts()), fetchHistory(subject));
        }
        boolean isGuid = id.headerBytes() == RegistryHeader.GUID_BYTES;
        JsonNode response = isGuid ? fetchJson("schemas/guids/" + id.text()) : fetchById(id, subject);
        SchemaHistory history = fetchHistory(subject);
        if (!history.isKnown() && !isGuid) {
            history = findOtherSubject(id, subject).map(this::fetchHistory).orElse(history);
        }
        return new RegisteredSchema(parseResponse(response, history.isKnown() ? history.subject() : subject), history);
    }

    /** Each context has its own ids, and the subject selects the context. Other naming strategies use other subjects. */
    private JsonNode fetchById(SchemaId id, String subject) {
        String path = "schemas/ids/" + id.text();
        Response response = connection.sendRequest(path + formatSubjectQuery(subject));
        return response.status() == 404 || response.status() == 403
                ? fetchJson(path + formatSubjectQuery(FormatOptions.getContext(subject)))
                : readSchemaResponse(response);
    }

    /** Returns the schema's subject in another context, or the one that is named after its record. */
    private Optional<String> findOtherSubject(SchemaId id, String subject) {
        return fetchArray("schemas/ids/" + id.text() + "/versions" + formatSubjectQuery(subject))
                .map(version -> version.path("subject").asText())
                .filter(other -> other.endsWith(":" + subject) || !other.matches(".*-(key|value)"))
                .findFirst();
    }

    private SchemaHistory fetchHistory(String subject) {
        List<Integer> versions = fetchArray(getVersionsPath(subject) + "?deleted=true")
                .map(JsonNode::asInt)
                .sorted()
                .toList();
        List<List<SourceType>> recordTypes = new ArrayList<>();
        for (int version : versions.subList(Math.max(0, versions.size() - MAX_HISTORY_LENGTH), versions.size())) {
            String path = getVersionPath(subject, version);
            List<SourceType> types = recordTypesByVersion.getIfPresent(path);
            if (types == null) {
                types = fetchRecordTypes(path, subject);
                recordTypesByVersion.put(path, types);
            }
            if (!types.isEmpty()) {
                recordTypes.add(types);
            }
        }
        return recordTypes.isEmpty() ? SchemaHistory.UNKNOWN : new SchemaHistory(subject, recordTypes);
    }

    /** A version that cannot be used gave no row, so the history does not need it. */
    private List<SourceType> fetchRecordTypes(String path, String subject) {
        try {
            return parseResponse(fetchJson(path), subject).listRecordTypes();
        } catch (SchemaException e) {
            if (e.getReason() == SchemaException.Reason.UNAVAILABLE) {
                throw e;
            }
            return List.of();
        }
    }

    private RecordSchema parseResponse(JsonNode response, String subject) {
        String type = response.path("schemaType").asText("AVRO");
        return RecordSchema.parseSchema(
                Stream.of(Format.values())
                        .filter(format -> format.name().equals(type))
                        .findAny()
                        .orElseThrow(() ->
                                new SchemaException(SchemaException.Reason.INVALID, "unknown schemaType " + type)),
                createDocument(response, subject).fetchTexts());
    }

    /** A reference without a context is in that of the schema that has it. */
    private SchemaDocument createDocument(JsonNode response, String subject) {
        Map<String, Supplier<SchemaDocument>> references = new LinkedHashMap<>();
        for (JsonNode reference : response.path("references")) {
            String name = reference.path("subject").asText();
            String qualified =
                    FormatOptions.getContext(name).isEmpty() ? FormatOptions.getContext(subject) + name : name;
            String path = getVersionPath(qualified, reference.path("version").asInt());
            references.put(reference.path("name").asText(), () -> createDocument(fetchJson(path), qualified));
        }
        return new SchemaDocument(response.get("schema").asText(), references);
    }

    private static String formatSubjectQuery(String subject) {
        return subject.isEmpty() ? "" : "?subject=" + encodeName(subject);
    }

    private static String getVersionsPath(String subject) {
        return "subjects/" + encodeName(subject) + "/versions";
    }

    private static String getVersionPath(String subject, int version) {
        return getVersionsPath(subject) + "/" + version + "?deleted=true";
    }

    private Stream<JsonNode> fetchArray(String path) {
        Response response = connection.sendRequest(path);
        if (response.isAbsent()) {
            return Stream.empty();
        }
        JsonNode body = response.parseJson();
        response.checkSuccess(body.isContainerNode());
        return body.isArray() ? body.valueStream() : Stream.empty();
    }

    private JsonNode fetchJson(String path) {
        return readSchemaResponse(connection.sendRequest(path));
    }

    private static JsonNode readSchemaResponse(Response response) {
        JsonNode body = response.parseJson();
        response.checkSuccess(body.path("schema").isTextual());
        return body;
    }
}
