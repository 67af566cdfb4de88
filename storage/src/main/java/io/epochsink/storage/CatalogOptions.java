package io.epochsink.storage;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin that collects Iceberg's catalog and storage properties. */
public final class CatalogOptions {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    @Option(
            names = "--catalog-properties",
            paramLabel = "FILE",
            description = "A Java properties file, in UTF-8, of Iceberg's catalog and s3.* properties.")
    private @Nullable Path propertiesFile;

    @Option(names = "--catalog", paramLabel = "KEY=VALUE", description = "Adds or overrides one catalog property.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    /**
     * Returns the file's properties with the overrides applied.
     *
     * @throws IllegalArgumentException if the file cannot be read
     */
    public Map<String, String> loadProperties() {
        Map<String, String> properties = new TreeMap<>();
        if (propertiesFile != null) {
            Properties parsed = readFile(propertiesFile);
            parsed.stringPropertyNames()
                    .forEach(key -> properties.put(key, parsed.getProperty(key).strip()));
        }
        properties.putAll(overrides);
        return Collections.unmodifiableMap(properties);
    }

    private static Properties readFile(Path file) {
        String action = "Cannot read --catalog-properties " + file + ": ";
        try {
            String text = Files.readString(file);
            Properties properties = new Properties();
            properties.load(new StringReader(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
            return properties;
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(action + "no such file", e);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(action + "the file is not valid UTF-8", e);
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(action + e.getMessage(), e);
        }
    }
}
