package io.epochsink.harness.scenario;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import io.epochsink.harness.util.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads a scenario by its name or path, and applies the scenario that it extends, the defaults and overrides. */
public final class ScenarioLoader {
    private static final String DEFAULTS = "defaults";
    private static final int MAX_EXTENSION_DEPTH = 8;
    private static final ObjectMapper YAML = YAMLMapper.builder()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .build();

    private ScenarioLoader() {}

    /**
     * Loads a scenario.
     *
     * @param overrides YAML values by dotted key, such as "cluster.writer_processes"; a key that only one section has
     *     needs no prefix
     */
    public static Scenario loadScenario(String nameOrPath, Map<String, String> overrides) {
        try {
            ObjectNode tree = readTree(nameOrPath, Path.of(""), 0);
            tree.put("name", MoreFiles.getNameWithoutExtension(Path.of(nameOrPath)));
            for (Map.Entry<String, String> override : overrides.entrySet()) {
                applyOverride(tree, override.getKey(), YAML.readTree(override.getValue()));
            }
            return Json.MAPPER
                    .readerFor(Scenario.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                    .readValue(tree);
        } catch (IOException e) {
            throw new IllegalArgumentException("Invalid scenario " + nameOrPath + ": " + describeError(e), e);
        }
    }

    private static ObjectNode readTree(String nameOrPath, Path directory, int depth) throws IOException {
        Preconditions.checkArgument(depth < MAX_EXTENSION_DEPTH, "Scenario %s extends itself", nameOrPath);
        Path file = directory.resolve(nameOrPath);
        try (InputStream input = Files.isRegularFile(file)
                ? Files.newInputStream(file)
                : ScenarioLoader.class.getResourceAsStream("/scenarios/" + nameOrPath + ".yaml")) {
            Preconditions.checkArgument(
                    input != null, "Scenario %s is neither a file nor a name from scenarios/", nameOrPath);
            if (!(YAML.readTree(input) instanceof ObjectNode tree)) {
                throw new IOException(nameOrPath + " is not a YAML mapping");
            }
            JsonNode parent = tree.remove("extends");
            if (nameOrPath.equals(DEFAULTS)) {
                return tree;
            }
            return mergeTrees(
                    readTree(parent == null ? DEFAULTS : parent.asText(), file.resolveSibling(""), depth + 1), tree);
        }
    }

    /** Merges mappings key by key. Any other value, a list too, replaces that of {@code base}. */
    private static ObjectNode mergeTrees(ObjectNode base, ObjectNode changes) throws IOException {
        for (Map.Entry<String, JsonNode> change : changes.properties()) {
            JsonNode value = change.getValue();
            if (value.isNull()) {
                throw new IOException(change.getKey() + " has no value");
            }
            base.set(
                    change.getKey(),
                    base.get(change.getKey()) instanceof ObjectNode section && value instanceof ObjectNode changed
                            ? mergeTrees(section, changed)
                            : value);
        }
        return base;
    }

    private static void applyOverride(ObjectNode tree, String key, JsonNode value) throws IOException {
        List<String> parts = Splitter.on('.').splitToList(key);
        JsonNode change = value.isMissingNode() ? YAML.nullNode() : value;
        for (int index = parts.size() - 1; index > 0; index--) {
            change = YAML.createObjectNode().set(parts.get(index), change);
        }
        String firstPart = parts.get(0);
        List<JsonNode> sections = tree.has(firstPart)
                ? List.of(tree)
                : tree.valueStream().filter(section -> section.has(firstPart)).toList();
        if (sections.size() != 1) {
            throw new IOException("cannot set " + key + ": " + sections.size() + " sections have this key");
        }
        mergeTrees((ObjectNode) sections.get(0), YAML.createObjectNode().set(firstPart, change));
    }

    private static String describeError(IOException error) {
        if (!(error instanceof JsonMappingException mappingError)) {
            return String.valueOf(error.getMessage());
        }
        String key = mappingError.getPath().stream()
                .map(part -> part.getFieldName() == null ? Integer.toString(part.getIndex()) : part.getFieldName())
                .collect(Collectors.joining("."));
        if (error instanceof UnrecognizedPropertyException unknown) {
            return key + ": unknown key; the keys are " + unknown.getKnownPropertyIds();
        }
        Throwable cause = Throwables.getRootCause(error);
        return key + ": "
                + (cause instanceof JsonProcessingException jsonError
                        ? jsonError.getOriginalMessage()
                        : cause.getMessage());
    }
}
