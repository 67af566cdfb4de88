package io.epochsink.sources.options;

/** The validated options of a job's source. */
public sealed interface SourceOptions permits ApplicationOptions, GeneratorOptions, JsonlOptions, KafkaOptions {
    /** Returns the value of {@code JobSpec.fixed_slice_count}: 0 if the source discovers its slices. */
    default int getFixedSliceCount() {
        return 0;
    }
}
