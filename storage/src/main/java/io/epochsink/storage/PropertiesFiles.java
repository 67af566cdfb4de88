package io.epochsink.storage;

import io.epochsink.runtime.Secrets;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads the Java properties files that command-line options name. */
public final class PropertiesFiles {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private PropertiesFiles() {}

    /**
     * Reads UTF-8, and strips white space around values.
     *
     * @throws IllegalArgumentException if the file cannot be read; the message names {@code optionName}
     */
    public static Map<String, String> readProperties(String optionName, Path file) {
        String action = "Cannot read " + optionName + " " + file + ": ";
        Properties parsed = new Properties();
        try {
            String text = Files.readString(file);
            parsed.load(new StringReader(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(action + "no such file", e);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(action + "the file is not valid UTF-8", e);
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(action + e.getMessage(), e);
        }
        Map<String, String> properties = new TreeMap<>();
        parsed.forEach(
                (key, value) -> properties.put(key.toString(), value.toString().strip()));
        Secrets.registerProperties(properties);
        return properties;
    }
}
