package io.epochsink.table.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.v1.JobSpec;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The keys of a job's definition that decide which values its records have. The object is immutable, and is stored before the
 * first round with these keys.
 *
 * @param sequence orders the objects of one job name
 * @param specTerm the {@code JobState.spec_term} with which the object was stored; null counts as 0
 * @param recordCount the rows and dead letters that the job had saved before
 * @param changedKeys those whose values differ from the previous object of {@code jobUuid}; empty for the first
 */
public record JobDecoding(
        String jobUuid,
        String table,
        String catalogId,
        long sequence,
        Long specTerm,
        long recordCount,
        SortedMap<String, String> keys,
        List<String> changedKeys) {
    public JobDecoding {
        requireNonNull(jobUuid, "job_uuid is missing");
        requireNonNull(keys, "keys is missing");
        specTerm = requireNonNullElse(specTerm, 0L);
        changedKeys = List.copyOf(changedKeys);
    }

    /** The result is stored and compared, so it must never change for a spec. A schema file has the hash of its content. */
    public static SortedMap<String, String> listKeys(JobSpec spec) {
        SortedMap<String, String> keys = new TreeMap<>();
        keys.put("timestamp_unit", spec.getTimestampUnit().name());
        spec.getColumnTimestampUnitsList()
                .forEach(unit -> keys.put(
                        "column_timestamp_units." + unit.getColumn(),
                        unit.getUnit().name()));
        JsonNode options = KafkaSourceKeys.parseOptions(spec.getSource());
        keys.put("source.format", options.path("format").asText("json"));
        options.path("mapping")
                .properties()
                .forEach(mapping -> keys.put(
                        "source.mapping." + mapping.getKey(), mapping.getValue().asText()));
        // Beside a registry, the file only defines a new table.
        if (options.has("schema_texts") && !options.has("schema_registry_url")) {
            List<String> texts = options.path("schema_texts")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();
            keys.put(
                    "source.schema_file",
                    Hashing.sha256().hashString(String.join("\0", texts), UTF_8).toString());
            keys.put("source.message", options.path("message").asText());
        }
        return keys;
    }
}
