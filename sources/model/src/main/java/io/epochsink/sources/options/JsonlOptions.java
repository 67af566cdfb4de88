package io.epochsink.sources.options;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;

/**
 * The options of the {@code jsonl} source.
 *
 * @param directory absolute in a submitted job
 * @param pattern a glob that selects file names, in any letter case
 */
public record JsonlOptions(Path directory, String pattern, FormatOptions format) implements SourceOptions {
    public static final String DEFAULT_PATTERN = "*.{jsonl,ndjson}";

    public JsonlOptions(Path directory) {
        this(directory, DEFAULT_PATTERN, FormatOptions.PLAIN_JSON);
    }

    /** Returns a predicate of the file names that {@link #pattern} selects. */
    @Override
    public Predicate<String> createSliceFilter() {
        PathMatcher matcher = directory.getFileSystem().getPathMatcher("glob:" + pattern.toLowerCase(Locale.ROOT));
        return name -> matcher.matches(Path.of(name.toLowerCase(Locale.ROOT)));
    }

    static JsonlOptions parseOptions(JsonNode options) {
        OptionReader reader = new OptionReader("source", options, List.of("path", "pattern", "format", "mapping"));
        reader.readChoice("format", List.of("json"));
        FormatOptions format = FormatOptions.parseOptions(reader);
        if (!format.listMetadataMappings().isEmpty()) {
            throw reader.createError("mapping", "the columns of a jsonl source can only come from value.PATH");
        }
        String pattern = reader.readText("pattern").orElse(DEFAULT_PATTERN);
        if (pattern.contains("/")) {
            throw reader.createError("pattern", "it selects names directly in source.path, so it cannot contain /");
        }
        try {
            JsonlOptions parsed =
                    new JsonlOptions(Path.of(reader.requireValue("path", reader.readText("path"))), pattern, format);
            var unused = parsed.createSliceFilter();
            return parsed;
        } catch (PatternSyntaxException e) {
            throw reader.createError("pattern", "invalid glob: " + e.getDescription());
        } catch (InvalidPathException e) {
            throw reader.createError("path", "invalid path: " + e.getReason());
        }
    }
}
