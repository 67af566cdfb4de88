package io.epochsink.sources.options;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;

/**
 * The options of the {@code jsonl} source.
 *
 * @param directory absolute in a submitted job
 */
public record JsonlOptions(Path directory) implements SourceOptions {
    static JsonlOptions parseOptions(JsonNode options) {
        OptionReader reader = new OptionReader("source", options, List.of("path"));
        try {
            return new JsonlOptions(Path.of(reader.requireValue("path", reader.readText("path"))));
        } catch (InvalidPathException e) {
            throw reader.createError("path", "invalid path: " + e.getReason());
        }
    }
}
