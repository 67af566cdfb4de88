package io.epochsink.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/**
 * A YAML 1.2 node that knows where it came from, so that every error can name the file, line and key.
 *
 * @param keyPath the keys from the root, joined by dots; empty for the root
 */
record YamlValue(String fileName, int line, String keyPath, Node node) {
    private static final int MAX_CODE_POINTS = 1 << 20;
    private static final int MAX_ALIASES = 8;

    static YamlValue read(String fileName, InputStream input) {
        LoadSettings settings = LoadSettings.builder()
                .setSchema(new CoreSchema())
                .setCodePointLimit(MAX_CODE_POINTS)
                .setMaxAliasesForCollections(MAX_ALIASES)
                .build();
        try {
            Node root = new Compose(settings)
                    .composeInputStream(input)
                    .orElseThrow(() -> new InvalidJobFileException(fileName + ": the file is empty"));
            return new YamlValue(fileName, getLine(root.getStartMark()), "", root);
        } catch (MarkedYamlEngineException error) {
            String hint = error.getProblem().startsWith("mapping values are not allowed")
                    ? " (check the indentation, that an ordinary space follows each key's colon, and that a value"
                            + " with ': ' is quoted)"
                    : "";
            throw new InvalidJobFileException("%s:%d: invalid YAML: %s%s"
                    .formatted(fileName, getLine(error.getProblemMark()), error.getProblem(), hint));
        } catch (YamlEngineException error) {
            Throwable cause = error.getCause();
            throw new InvalidJobFileException(fileName + ": "
                    + (cause instanceof CharacterCodingException
                            ? "the file is not valid UTF-8"
                            : (cause instanceof IOException ? cause : error).getMessage()));
        } catch (StackOverflowError error) {
            throw new InvalidJobFileException(fileName + ": the YAML is nested too deeply");
        }
    }

    InvalidJobFileException createError(String cause) {
        return new InvalidJobFileException(
                "%s:%d: %s%s".formatted(fileName, line, keyPath.isEmpty() ? "" : keyPath + ": ", cause));
    }

    /** Adds the location to a message that starts with the path of this value or of one below it. */
    InvalidJobFileException locateError(String message) {
        if (node instanceof MappingNode) {
            for (YamlValue child : asMapping().values()) {
                if (message.matches("(?s)" + Pattern.quote(child.keyPath) + "[:.\\[].*")) {
                    return child.locateError(message);
                }
            }
        }
        return new InvalidJobFileException("%s:%d: %s".formatted(fileName, line, message));
    }

    /** Returns the entries in file order. */
    Map<String, YamlValue> asMapping() {
        if (!(node instanceof MappingNode mapping) || node.isRecursive()) {
            throw createError("expected a mapping of keys to values");
        }
        Map<String, YamlValue> entries = new LinkedHashMap<>();
        for (NodeTuple tuple : mapping.getValue()) {
            int keyLine = getLine(tuple.getKeyNode().getStartMark());
            String key = new YamlValue(fileName, keyLine, keyPath, tuple.getKeyNode()).asText();
            YamlValue value = new YamlValue(
                    fileName, keyLine, keyPath.isEmpty() ? key : keyPath + "." + key, tuple.getValueNode());
            YamlValue earlier = entries.put(key, value);
            if (earlier != null) {
                throw value.createError("duplicate key, first given on line " + earlier.line);
            }
        }
        return entries;
    }

    /** Returns the elements of a sequence; any other value stands for a sequence of one. */
    List<YamlValue> asList() {
        if (!(node instanceof SequenceNode sequence)) {
            return List.of(this);
        }
        if (node.isRecursive()) {
            throw createError("a list cannot contain itself");
        }
        List<YamlValue> elements = new ArrayList<>();
        for (Node element : sequence.getValue()) {
            elements.add(new YamlValue(fileName, getLine(element.getStartMark()), keyPath, element));
        }
        return elements;
    }

    String asText() {
        if (!(node instanceof ScalarNode scalar)) {
            throw createError("expected a single value, not a list or a mapping (quote text that contains ': ')");
        }
        if (scalar.getValue().isBlank()) {
            throw createError("the value is missing");
        }
        return scalar.getValue();
    }

    int asInt(int minimum, int maximum) {
        String text = asText();
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < minimum || Integer.parseInt(text) > maximum) {
            throw createError("expected an integer from %d to %d, but found '%s'".formatted(minimum, maximum, text));
        }
        return Integer.parseInt(text);
    }

    /** Applies {@code parser} to the text, and adds this value's location to its IllegalArgumentException. */
    <T> T parseText(Function<String, T> parser) {
        String text = asText();
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException error) {
            throw createError(String.valueOf(error.getMessage()));
        }
    }

    JsonNode toJson() {
        JsonNodeFactory json = JsonNodeFactory.instance;
        if (node instanceof ScalarNode scalar) {
            String text = scalar.getValue();
            if (scalar.getTag().equals(Tag.BOOL)) {
                return json.booleanNode(Boolean.parseBoolean(text));
            }
            if (scalar.getTag().equals(Tag.INT) || scalar.getTag().equals(Tag.FLOAT)) {
                return toJsonNumber(text);
            }
            return scalar.getTag().equals(Tag.NULL) ? json.nullNode() : json.textNode(text);
        }
        if (node instanceof SequenceNode) {
            ArrayNode array = json.arrayNode();
            asList().forEach(element -> array.add(element.toJson()));
            return array;
        }
        ObjectNode object = json.objectNode();
        // Sorted, so that reordering the keys does not change the job's definition.
        new TreeMap<>(asMapping()).forEach((key, value) -> object.set(key, value.toJson()));
        return object;
    }

    /** A number that is not valid in JSON, such as 007 or 0x1F, stays text instead of changing its meaning. */
    private static JsonNode toJsonNumber(String text) {
        if (text.matches("0|-?[1-9][0-9]{0,17}")) {
            return JsonNodeFactory.instance.numberNode(Long.parseLong(text));
        }
        return text.matches("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]{1,3})?")
                ? JsonNodeFactory.instance.numberNode(new BigDecimal(text))
                : JsonNodeFactory.instance.textNode(text);
    }

    private static int getLine(Optional<Mark> mark) {
        return mark.map(position -> position.getLine() + 1).orElse(1);
    }
}
