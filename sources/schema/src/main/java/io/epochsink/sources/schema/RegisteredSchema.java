package io.epochsink.sources.schema;

import org.jspecify.annotations.Nullable;

/** A schema, and the history of its subject at the time when it was fetched. */
public record RegisteredSchema(RecordSchema schema, SchemaHistory history) {
    /** Compares identity, because Avro's own equality ignores aliases. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }
}
