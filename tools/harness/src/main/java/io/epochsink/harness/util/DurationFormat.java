package io.epochsink.harness.util;

import static io.epochsink.sources.options.Durations.parseDuration;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.time.Duration;

/** Reads and writes durations as scenario files write them: "300ms", "1.5s", "10m" or "1h". */
public final class DurationFormat {
    private DurationFormat() {}

    public static String formatDuration(Duration duration) {
        return duration.toMillis() % 1_000 == 0 ? duration.toSeconds() + "s" : duration.toMillis() + "ms";
    }

    static SimpleModule createJacksonModule() {
        return new SimpleModule()
                .addSerializer(Duration.class, new JsonSerializer<>() {
                    @Override
                    public void serialize(Duration value, JsonGenerator generator, SerializerProvider provider)
                            throws IOException {
                        generator.writeString(formatDuration(value));
                    }
                })
                .addDeserializer(Duration.class, new JsonDeserializer<>() {
                    @Override
                    public Duration deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                        return parseDuration(parser.getText());
                    }
                });
    }
}
