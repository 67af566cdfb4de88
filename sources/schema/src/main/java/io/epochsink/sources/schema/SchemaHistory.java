package io.epochsink.sources.schema;

import java.util.List;

/**
 * The versions of a subject.
 *
 * @param subject empty if the registry shows none
 * @param versions the record types of each version, from the oldest
 */
public record SchemaHistory(String subject, List<List<SourceType>> versions) {
    public static final SchemaHistory UNKNOWN = new SchemaHistory("", List.of());

    public boolean isKnown() {
        return !versions.isEmpty();
    }
}
