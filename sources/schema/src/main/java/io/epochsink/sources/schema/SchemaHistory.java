package io.epochsink.sources.schema;

import java.util.List;

/**
 * The versions of a subject.
 *
 * @param subject empty if the registry shows none
 * @param recordTypes those of every version, from the oldest
 */
public record SchemaHistory(String subject, List<SourceType> recordTypes) {
    public static final SchemaHistory UNKNOWN = new SchemaHistory("", List.of());

    public boolean isKnown() {
        return !recordTypes.isEmpty();
    }
}
