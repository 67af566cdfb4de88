package io.epochsink.sources.format;

import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.schema.RecordSchema;
import io.epochsink.sources.schema.SchemaRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Where the schemas of a job's records come from. JSON needs none to be decoded.
 *
 * @param registry null unless each value names its schema
 * @param schema null unless all values have the job's schema file
 */
record JobFormat(
        FormatOptions options,
        @Nullable SchemaRegistry registry,
        @Nullable RecordSchema schema) {}
