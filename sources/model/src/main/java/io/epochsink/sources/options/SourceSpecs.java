package io.epochsink.sources.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.SourceSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Converts a job file's source section to a {@link SourceSpec}, and that to typed options. Invalid input causes an
 * {@link IllegalArgumentException} whose message starts with the path of the key.
 */
public final class SourceSpecs {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private SourceSpecs() {}

    /**
     * Validates a source section, and resolves the values that depend on where and when it is submitted.
     *
     * @param baseDirectory the job file's directory, against which a relative path is resolved
     * @param defaultStartTime the generator's start time if the section has none
     */
    public static SourceSpec resolveSpec(JsonNode section, Path baseDirectory, Instant defaultStartTime) {
        if (!(section.deepCopy() instanceof ObjectNode options)) {
            throw new IllegalArgumentException("source: expected a mapping with the key type");
        }
        String type = options.path("type").asText("").toLowerCase(Locale.ROOT);
        options.remove("type");
        if (type.equals("generator") && !options.hasNonNull(GeneratorOptions.START_TIME)) {
            Instant startTime = defaultStartTime.truncatedTo(ChronoUnit.MILLIS);
            options.put(GeneratorOptions.START_TIME, startTime.toString());
        }
        if (type.equals("kafka")) {
            inlineSchemaFile(options, baseDirectory);
        }
        DeclaredMapping.parseMappings(options)
                .forEach(
                        mapping -> options.withObjectProperty("mapping").put(mapping.column(), mapping.removeQuotes()));
        SourceOptions parsed = parseOptions(type, options);
        if (parsed instanceof KafkaOptions kafka && kafka.startPosition() instanceof StartPosition.AtTimestamp start) {
            normalizeTime(options.withObjectProperty("start_from"), "timestamp", start.time());
        }
        if (parsed instanceof GeneratorOptions generator) {
            normalizeTime(options, GeneratorOptions.START_TIME, generator.startTime());
        }
        if (parsed instanceof JsonlOptions jsonl) {
            options.put("path", resolveDirectory(baseDirectory, jsonl.directory()));
        }
        return SourceSpec.newBuilder()
                .setType(type)
                .setPayloadDigest(parsed.computePayloadDigest())
                .addAllVersion3Options(parsed.listVersion3Options())
                .addAllVersion4Options(parsed.listVersion4Options())
                .setOptionsJson(options.toString())
                .build();
    }

    /**
     * Returns the {@code payload_digest} for an update of {@code current}, which can have the digest of an earlier release. The result
     * differs from that digest exactly if the options change the payloads, because writers then discard their logs.
     */
    public static long computeUpdatedPayloadDigest(SourceSpec current, SourceSpec updated) {
        // The mask is constant across a job's updates, so that also holds for any two of its specs.
        long mask = current.getPayloadDigest() ^ parseOptions(current).computePayloadDigest();
        return updated.getPayloadDigest() ^ mask;
    }

    /** Parses a spec that {@link #resolveSpec} returned. */
    public static SourceOptions parseOptions(SourceSpec spec) {
        return parseOptions(spec.getType(), parseJson(spec));
    }

    /**
     * Returns the directory of a {@code jsonl} source. The replicated state depends on it, so the result for a spec must
     * never change.
     */
    public static Optional<String> findDirectory(SourceSpec spec) {
        return spec.getType().equals("jsonl")
                ? Optional.ofNullable(parseJson(spec).path("path").textValue())
                : Optional.empty();
    }

    /**
     * Returns a digest of the options that select a job's input and its event times. It is stored with each epoch, so the result for a
     * spec must never change.
     */
    public static long computeInputDigest(JobSpec job) {
        SourceSpec spec = job.getSource();
        JsonNode options = parseJson(spec);
        List<String> selection = switch (spec.getType()) {
            case "kafka" -> {
                JsonNode topics = options.path(options.has("topics") ? "topics" : "topic");
                yield (topics.isArray() ? topics.valueStream() : Stream.of(topics))
                        .map(JsonNode::asText)
                        .distinct()
                        .sorted()
                        .toList();
            }
            case "jsonl" ->
                List.of(
                        options.path("path").asText(),
                        options.path("pattern")
                                .asText(JsonlOptions.DEFAULT_PATTERN)
                                .toLowerCase(Locale.ROOT));
            default -> List.of();
        };
        return Hashing.murmur3_128()
                .hashString(
                        String.join("\0", selection)
                                + (job.getEventTimeColumn().isEmpty() ? "" : "\n" + job.getEventTimeColumn()),
                        UTF_8)
                .asLong();
    }

    private static JsonNode parseJson(SourceSpec spec) {
        try {
            String json = spec.getOptionsJson();
            return MAPPER.readTree(json.isEmpty() ? "{}" : json);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("source: options_json is not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static SourceOptions parseOptions(String type, JsonNode options) {
        return switch (type) {
            case "application" -> ApplicationOptions.parseOptions(options);
            case "generator" -> GeneratorOptions.parseOptions(options);
            case "jsonl" -> JsonlOptions.parseOptions(options);
            case "kafka" -> KafkaOptions.parseOptions(options);
            default ->
                throw new IllegalArgumentException(
                        "source.type: expected kafka, jsonl, generator or application, found \"" + type + "\"");
        };
    }

    /** Replaces a spelling that a process of release 0.2.0 cannot parse. Others stay, so that a stored spec equals its file. */
    private static void normalizeTime(ObjectNode section, String key, Instant time) {
        try {
            var unused = OffsetDateTime.parse(section.path(key).asText());
        } catch (DateTimeParseException e) {
            section.put(key, time.toString());
        }
    }

    private static void inlineSchemaFile(ObjectNode options, Path baseDirectory) {
        JsonNode file = options.remove(FormatOptions.SCHEMA_FILE);
        if (file != null) {
            if (!options.has("format") && file.asText().matches("(?i).*\\.(avsc|proto)")) {
                throw new IllegalArgumentException("source.schema_file: set source.format to avro or protobuf");
            }
            SchemaFiles.readTexts(baseDirectory.resolve(file.asText()))
                    .forEach(options.putObject(FormatOptions.SCHEMA_TEXTS)::put);
        }
    }

    /** A missing directory is accepted, because it may exist only on the writers' machines. */
    private static String resolveDirectory(Path baseDirectory, Path path) {
        Path directory = baseDirectory.resolve(path).toAbsolutePath().normalize();
        if (Files.isRegularFile(directory)) {
            throw new IllegalArgumentException(
                    "source.path: expected a directory of *.jsonl files, but " + directory + " is a file");
        }
        return directory.toString();
    }
}
