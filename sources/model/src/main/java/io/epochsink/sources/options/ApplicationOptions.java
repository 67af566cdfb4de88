package io.epochsink.sources.options;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.protocol.Limits;
import java.util.List;

/**
 * The options of a job whose records come from a program that embeds the writer library.
 *
 * @param sliceCount 0 if the program adds named slices
 */
public record ApplicationOptions(int sliceCount) implements SourceOptions {
    static ApplicationOptions parseOptions(JsonNode options) {
        OptionReader reader = new OptionReader("source", options, List.of("slices"));
        return new ApplicationOptions(
                reader.readInt("slices", 1, Limits.MAX_SLICES_PER_JOB).orElse(0));
    }

    @Override
    public int getFixedSliceCount() {
        return sliceCount;
    }
}
