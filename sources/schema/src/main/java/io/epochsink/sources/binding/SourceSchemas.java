package io.epochsink.sources.binding;

import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.schema.RecordSchema;
import io.epochsink.sources.schema.RegisteredSchema;
import io.epochsink.sources.schema.RegistryClient;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SchemaHistory;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.writer.record.Target;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the current schemas of a job's source for a command. Each method blocks, and throws {@link SchemaException}. */
final class SourceSchemas {
    private final KafkaOptions source;
    private final Optional<RegistryClient> registry;

    SourceSchemas(KafkaOptions source, Map<String, String> clientProperties) {
        this.source = source;
        registry = source.format().registryUrl().map(url -> new RegistryClient(url, clientProperties));
    }

    /** Returns the problem if {@code mapping} reads a field of {@code origin} that none of {@code recordTypes} has. */
    static Optional<String> findMissingField(
            ColumnMapping mapping, ColumnMapping.Origin origin, List<SourceType> recordTypes) {
        // The path of a nested column can lead through a list or a map.
        boolean entersItems = mapping.column().contains(".");
        boolean isMissing = mapping.origin() == origin
                && !mapping.path().isEmpty()
                && recordTypes.stream().noneMatch(type -> mayHaveField(type, mapping.path(), entersItems));
        return isMissing ? Optional.of(describeMissingField(mapping)) : Optional.empty();
    }

    /** A JSON value for which the schema declares no properties can have any. */
    private static boolean mayHaveField(SourceType type, List<String> path, boolean entersItems) {
        if (path.isEmpty()) {
            return true;
        }
        if (type instanceof SourceType.Struct object && object.getName().isEmpty()) {
            if (object.getFields().isEmpty()) {
                return true;
            }
            SourceType member = object.findMember(path.get(0));
            return (member != null && mayHaveField(member, path.subList(1, path.size()), entersItems))
                    || object.getFields().stream().anyMatch(field -> {
                        int count = countExactNames(path, field.name());
                        return count > 0 && mayHaveField(field.type(), path.subList(count, path.size()), entersItems);
                    });
        }
        if (type instanceof SourceType.ListOf list) {
            return entersItems && mayHaveField(list.element(), path, true);
        }
        return !(type instanceof SourceType.Struct || type instanceof SourceType.Union)
                || RouteMatcher.findField(type, path, entersItems).isPresent();
    }

    /** Returns whether {@code type} or one of its alternatives declares {@code path}. A JSON key can spell several names. */
    static boolean declaresField(SourceType type, List<String> path, boolean entersItems) {
        if (path.isEmpty()) {
            return true;
        }
        if (type instanceof SourceType.Combination combination) {
            return combination.parts().stream().anyMatch(part -> declaresField(part, path, entersItems));
        }
        if (type instanceof SourceType.Recursion recursion) {
            // The items of a recursive list consume no name of the path, so entering them would not end.
            return declaresField(recursion.getTarget(), path, /* entersItems= */ false);
        }
        if (type instanceof SourceType.Struct object && object.getName().isEmpty()) {
            return object.getFields().stream().anyMatch(field -> {
                int count = countExactNames(path, field.name());
                return count > 0 && declaresField(field.type(), path.subList(count, path.size()), entersItems);
            });
        }
        return (entersItems && type.findItemType().isPresent())
                ? declaresField(type.findItemType().get(), path, true)
                : RouteMatcher.findField(type, path, entersItems).isPresent();
    }

    /** Returns how many leading names of {@code path} the property {@code key} spells in their letter case, or 0. */
    private static int countExactNames(List<String> path, String key) {
        int count = Target.countNamesOfKey(path, key);
        return String.join(".", path.subList(0, count)).equals(key) ? count : 0;
    }

    static String describeMissingField(ColumnMapping mapping) {
        return "the schema has no field " + String.join(".", mapping.path()) + " for source.mapping."
                + mapping.column();
    }

    Optional<RegisteredSchema> parseSchemaFile() {
        FormatOptions format = source.format();
        return format.schemaTexts().isEmpty()
                ? Optional.empty()
                : Optional.of(new RegisteredSchema(
                        RecordSchema.parseSchema(format.format(), format.schemaTexts()), SchemaHistory.UNKNOWN));
    }

    /** Returns the latest version of {@code subject}; nothing if the job has no registry. */
    Optional<RegisteredSchema> fetchValueSchema(String subject) {
        Optional<RegisteredSchema> latest = registry.map(client -> client.fetchLatestSchema(subject));
        FormatOptions.Format expected = source.format().format();
        if (latest.isPresent() && latest.get().schema().getFormat() != expected) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID,
                    "the subject's schema is " + latest.get().schema().getFormat() + ", but source.format is "
                            + expected);
        }
        return latest;
    }

    /** Returns nothing if the client cannot read the subject of the keys of {@code topic}. The writers then check the mappings. */
    Optional<RegisteredSchema> tryFetchKeySchema(String topic) {
        try {
            return registry.map(client -> client.fetchLatestSchema(source.getKeySubject(topic)));
        } catch (SchemaException unreadable) {
            return Optional.empty();
        }
    }

    /** Returns nothing if a schema file defines the table, or the keys of {@code topic} have no subject that the client may read. */
    Optional<SourceType> fetchKeyType(String topic) {
        try {
            return registry.filter(client -> source.format().schemaTexts().isEmpty())
                    .map(client -> client.fetchLatestSchema(source.getKeySubject(topic))
                            .schema()
                            .deriveRecordType(Optional.empty()));
        } catch (SchemaException e) {
            if (e.getReason() == SchemaException.Reason.NOT_FOUND
                    || e.getReason() == SchemaException.Reason.UNAUTHORIZED) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
