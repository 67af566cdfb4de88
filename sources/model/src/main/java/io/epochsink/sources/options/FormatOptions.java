package io.epochsink.sources.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * How a source's records become rows.
 *
 * @param registryUrl present if each value starts with the id of its schema in this registry
 * @param subject the registry subject from which a missing table is created; empty for {@code TOPIC-value}
 * @param schemaTexts the job's schema file, after the files that it imports, by name; empty if it has none
 * @param messageName the Protobuf message of the schema file or subject; empty for its first
 */
public record FormatOptions(
        Format format,
        Optional<URI> registryUrl,
        Optional<String> subject,
        Map<String, String> schemaTexts,
        Optional<String> messageName,
        List<ColumnMapping> mappings) {
    public enum Format {
        JSON,
        AVRO,
        PROTOBUF
    }

    public static final FormatOptions PLAIN_JSON =
            new FormatOptions(Format.JSON, Optional.empty(), Optional.empty(), Map.of(), Optional.empty(), List.of());

    static final String SCHEMA_FILE = "schema_file";
    /** Replaces {@link #SCHEMA_FILE} at submission, so that writers need no file. */
    static final String SCHEMA_TEXTS = "schema_texts";

    static final List<String> KEYS =
            List.of("format", "schema_registry_url", "schema_subject", SCHEMA_FILE, SCHEMA_TEXTS, "message", "mapping");

    static FormatOptions parseOptions(OptionReader reader) {
        Format format = Format.valueOf(
                reader.readChoice("format", List.of("json", "avro", "protobuf")).toUpperCase(Locale.ROOT));
        Optional<URI> registryUrl = reader.readText("schema_registry_url").map(text -> parseUrl(reader, text));
        Map<String, String> schemaTexts = reader.readMap(SCHEMA_TEXTS, OptionReader::readText);
        if (format != Format.JSON && registryUrl.isEmpty() && schemaTexts.isEmpty()) {
            throw reader.createError("format", "this format needs source.schema_registry_url or source.schema_file");
        }
        Optional<String> messageName = reader.readText("message");
        if (messageName.isPresent() && format != Format.PROTOBUF) {
            throw reader.createError("message", "it applies only to source.format: protobuf");
        }
        List<ColumnMapping> mappings = new ArrayList<>();
        reader.readMap("mapping", OptionReader::readText)
                .forEach((column, text) -> mappings.add(ColumnMapping.parseMapping(column, text)
                        .orElseThrow(() -> reader.createError(
                                "mapping." + column,
                                "expected value.PATH, header.NAME, key, key.PATH, timestamp, topic, partition or offset, found \""
                                        + text + "\""))));
        return new FormatOptions(
                format,
                registryUrl,
                reader.readText("schema_subject"),
                schemaTexts,
                messageName,
                List.copyOf(mappings));
    }

    /** Returns the prefix {@code :.CONTEXT:} of a subject, or the empty string for one of the default context. */
    public static String getContext(String subject) {
        return subject.startsWith(":.") ? subject.substring(0, subject.indexOf(':', 1) + 1) : "";
    }

    /** Returns the keys of the mappings that release 0.2.0 refuses, or reads as plain field names. */
    List<String> listVersion3Options() {
        return mappings.stream()
                .filter(mapping -> mapping.origin() == ColumnMapping.Origin.KEY
                        ? !mapping.path().isEmpty()
                        : format != Format.JSON
                                && mapping.origin() == ColumnMapping.Origin.VALUE
                                && mapping.path().stream()
                                        .anyMatch(name -> name.startsWith("#") || name.startsWith("=")))
                .map(mapping -> "mapping." + mapping.column())
                .toList();
    }

    /** Returns whether a payload is a record's JSON text, whose keys are not mapped. */
    public boolean isPlainJson() {
        return format == Format.JSON && mappings.isEmpty();
    }

    /** Returns whether only records can show that the path of {@code mapping} exists. A schema file describes only values. */
    public boolean lacksSchema(ColumnMapping mapping) {
        return !mapping.path().isEmpty()
                && switch (mapping.origin()) {
                    case VALUE -> registryUrl.isEmpty() && schemaTexts.isEmpty();
                    case KEY -> registryUrl.isEmpty();
                    default -> true;
                };
    }

    /** Returns the mappings that do not read the record's value. */
    public List<ColumnMapping> listMetadataMappings() {
        return mappings.stream()
                .filter(mapping -> mapping.origin() != ColumnMapping.Origin.VALUE)
                .toList();
    }

    /** Returns the value of {@code SourceSpec.payload_digest}. */
    long computePayloadDigest() {
        if (isPlainJson() && registryUrl.isEmpty() && schemaTexts.isEmpty()) {
            return 0;
        }
        Hasher hasher = Hashing.murmur3_128()
                .newHasher()
                .putString(format + " " + registryUrl.map(URI::toString).orElse(""), UTF_8);
        schemaTexts.values().forEach(text -> hasher.putString(text, UTF_8));
        listMetadataMappings()
                .forEach(
                        mapping -> hasher.putString("\0" + mapping.origin() + String.join(".", mapping.path()), UTF_8));
        // The column of a whole key decides whether its payload includes the schema id of a header.
        mappings.stream()
                .filter(mapping -> registryUrl.isPresent()
                        && mapping.origin() == ColumnMapping.Origin.KEY
                        && mapping.path().isEmpty())
                .forEach(mapping -> hasher.putString("\0" + mapping.column(), UTF_8));
        return hasher.hash().asLong() | 1;
    }

    private static URI parseUrl(OptionReader reader, String text) {
        // The messages omit the value, because it may hold a password.
        if (text.contains("@")) {
            throw reader.createError(
                    "schema_registry_url",
                    "a job file must not hold credentials; set basic.auth.user.info in --kafka-properties");
        }
        if (!text.matches("(?i)https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:\\d{1,5})?(/[\\w./~-]*)?")) {
            throw reader.createError("schema_registry_url", "expected http[s]://HOST[:PORT][/PATH]");
        }
        return URI.create(text.endsWith("/") ? text : text + "/");
    }
}
