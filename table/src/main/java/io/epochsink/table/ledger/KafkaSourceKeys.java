package io.epochsink.table.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.protocol.v1.SourceSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;

/** Reads the keys of a validated source that a {@link JobRequirement} depends on. Other sources than Kafka have none of them. */
public final class KafkaSourceKeys {
    private static final String TRUNCATION_KEY = "accept_truncation";

    private KafkaSourceKeys() {}

    /** Returns the offsets of {@code accept_truncation} by slice name. */
    public static Map<String, Long> readAcceptedTruncations(SourceSpec source) {
        Map<String, Long> offsets = new HashMap<>();
        // This runs for each epoch.
        if (source.getOptionsJson().contains(TRUNCATION_KEY)) {
            parseOptions(source)
                    .path(TRUNCATION_KEY)
                    .properties()
                    .forEach(entry ->
                            offsets.put(entry.getKey(), entry.getValue().asLong()));
        }
        return offsets;
    }

    /** {@code sliceName} is {@code TOPIC-PARTITION}. */
    public static boolean hasTopicOf(SourceSpec source, String sliceName) {
        JsonNode options = parseOptions(source);
        String topic = sliceName.substring(0, Math.max(0, sliceName.lastIndexOf('-')));
        return Stream.of(options.path("topic"), options.path("topics"))
                .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
                .anyMatch(value -> value.asText().equals(topic));
    }

    static JsonNode parseOptions(SourceSpec source) {
        return JsonUtil.parse(source.getOptionsJson().isEmpty() ? "{}" : source.getOptionsJson(), node -> node);
    }
}
