package io.epochsink.harness.util;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** JSON with snake-case keys, lower-case enums and durations such as "300ms". */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .configure(EnumFeature.WRITE_ENUMS_TO_LOWERCASE, true)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .addModule(DurationFormat.createJacksonModule())
            .build();

    private Json() {}

    public static <T> T readFile(Path file, Class<T> type) {
        try {
            return MAPPER.readValue(file.toFile(), type);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    /** Replaces {@code file} atomically, so that a concurrent reader sees complete JSON. */
    public static void writeFile(Path file, Object value) {
        Path temporaryFile = file.toAbsolutePath().resolveSibling(file.getFileName() + ".tmp");
        try {
            Files.createDirectories(temporaryFile.getParent());
            Files.writeString(
                    temporaryFile, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file + ": " + e, e);
        }
    }

    /** Reads a JSON Lines file, gzipped if its name ends in ".gz". Skips the torn lines of a killed process. */
    public static <T> void readLines(Path file, Class<T> type, Consumer<T> consumer) {
        var lineReader = MAPPER.readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        try (InputStream bytes = Files.newInputStream(file);
                var reader = new BufferedReader(new InputStreamReader(
                        isGzipped(file) ? new GZIPInputStream(bytes) : bytes, StandardCharsets.UTF_8))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (line.endsWith("}")) {
                    consumer.accept(lineReader.readValue(line));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + file + ": " + e, e);
        }
    }

    /** Writes a JSON Lines file, gzipped if its name ends in ".gz". */
    public static void writeLines(Path file, List<?> values) {
        try (OutputStream bytes = Files.newOutputStream(file);
                var writer = new OutputStreamWriter(
                        isGzipped(file) ? new GZIPOutputStream(bytes) : bytes, StandardCharsets.UTF_8)) {
            for (Object value : values) {
                writer.write(MAPPER.writeValueAsString(value) + "\n");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file + ": " + e, e);
        }
    }

    private static boolean isGzipped(Path file) {
        return file.toString().endsWith(".gz");
    }
}
