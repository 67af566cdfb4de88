package io.epochsink.sources.binding;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSetMultimap;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The field identities that a job has stored in its table, by topic and from the oldest. docs/table-format.md describes the
 * JSON.
 */
record StoredIdentities(ImmutableSetMultimap<String, FieldIdentity> identitiesByTopic) {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int COLUMN_INDEX = 2;
    private static final int MEANING_INDEX = 3;

    /** Throws {@link IllegalArgumentException} if {@code json} is neither empty nor valid. */
    static StoredIdentities parseJson(String json) {
        ImmutableSetMultimap.Builder<String, FieldIdentity> identities = ImmutableSetMultimap.builder();
        if (!json.isEmpty()) {
            readRoot(json)
                    .path("topics")
                    .forEachEntry((topic, structs) -> structs.forEachEntry((structName, fields) ->
                            fields.forEach(field -> identities.put(topic, parseField(structName, field)))));
        }
        return new StoredIdentities(identities.build());
    }

    /** Returns these identities, and those of {@code identities} that they do not imply. */
    StoredIdentities addIdentities(String topic, Collection<FieldIdentity> identities) {
        Set<FieldIdentity> implied = identitiesByTopic.get(topic).stream()
                .map(FieldIdentity::withoutColumn)
                .collect(Collectors.toSet());
        return new StoredIdentities(ImmutableSetMultimap.<String, FieldIdentity>builder()
                .putAll(identitiesByTopic)
                .putAll(
                        topic,
                        identities.stream()
                                .filter(identity -> !implied.contains(identity))
                                .toList())
                .build());
    }

    String encodeJson() {
        ObjectNode root = MAPPER.createObjectNode().put("format_version", FORMAT_VERSION);
        ObjectNode topics = root.putObject("topics");
        identitiesByTopic.entries().forEach(entry -> {
            FieldIdentity identity = entry.getValue();
            ArrayNode field = topics.withObjectProperty(entry.getKey())
                    .withArrayProperty(identity.structName())
                    .addArray();
            field.add(identity.number()).add(identity.name());
            if (!identity.name().equals(identity.column())
                    || !identity.aliases().isEmpty()
                    || !identity.meaning().isEmpty()) {
                field.add(identity.column()).add(identity.meaning());
                identity.aliases().stream().sorted().forEach(field::add);
            }
        });
        return root.toString();
    }

    private static JsonNode readRoot(String json) {
        try {
            JsonNode root = MAPPER.readTree(json);
            checkArgument(
                    root.path("format_version").asInt() == FORMAT_VERSION,
                    "the job's field identities have format_version %s, expected %s",
                    root.path("format_version"),
                    FORMAT_VERSION);
            return root;
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(
                    "the job's field identities are not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static FieldIdentity parseField(String structName, JsonNode field) {
        String name = field.path(1).asText();
        return new FieldIdentity(
                structName,
                field.path(0).asInt(),
                name,
                field.valueStream()
                        .skip(MEANING_INDEX + 1)
                        .map(JsonNode::asText)
                        .collect(Collectors.toSet()),
                field.has(COLUMN_INDEX) ? field.get(COLUMN_INDEX).textValue() : name,
                field.path(MEANING_INDEX).asText());
    }
}
