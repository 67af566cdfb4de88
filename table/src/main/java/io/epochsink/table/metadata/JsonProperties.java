package io.epochsink.table.metadata;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.table.api.InvalidJobException;

/** Converts records to and from versioned JSON values of table properties. */
public final class JsonProperties {
    private static final String VERSION_FIELD = "version";
    private static final int VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            // Only record components, in their declared order: equal values must have equal JSON in every JVM.
            .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .setVisibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);

    private JsonProperties() {}

    public static String formatValue(Record value) {
        ObjectNode fields = MAPPER.valueToTree(value);
        return MAPPER.createObjectNode()
                .put(VERSION_FIELD, VERSION)
                .setAll(fields)
                .toString();
    }

    /** Throws {@link InvalidJobException} if {@code json} is malformed or has an unknown version. */
    public static <T> T parseValue(String property, String json, Class<T> type) {
        try {
            JsonNode node = MAPPER.readTree(json);
            if (node.path(VERSION_FIELD).asInt() != VERSION) {
                throw new InvalidJobException("Cannot read table property %s: its version is '%s', expected %d"
                        .formatted(property, node.path(VERSION_FIELD), VERSION));
            }
            return MAPPER.treeToValue(node, type);
        } catch (JsonProcessingException e) {
            throw new InvalidJobException("Cannot read table property " + property + ": " + e.getOriginalMessage());
        }
    }
}
