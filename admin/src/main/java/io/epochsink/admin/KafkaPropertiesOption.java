package io.epochsink.admin;

import io.epochsink.storage.PropertiesFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --kafka-properties} of the job commands. */
final class KafkaPropertiesOption {
    @Option(
            names = "--kafka-properties",
            paramLabel = "FILE",
            description = "Holds the credentials of the schema registry and the brokers.")
    private @Nullable Path file;

    Map<String, String> loadProperties() throws IOException {
        return file == null ? Map.of() : PropertiesFiles.readProperties("--kafka-properties", file);
    }
}
