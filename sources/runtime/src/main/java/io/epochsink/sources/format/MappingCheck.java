package io.epochsink.sources.format;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import io.epochsink.runtime.Futures;
import io.epochsink.sources.binding.BindingReport;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.schema.RegisteredSchema;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SchemaRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a misspelled mapping, whose column would be null in every row. The submission misses it if its command cannot read the
 * registry, or the subject does not exist yet. It is thread-safe.
 */
final class MappingCheck {
    private static final CompletableFuture<Optional<String>> PASSED =
            CompletableFuture.completedFuture(Optional.empty());

    private final SourceOptions source;
    private final @Nullable SchemaRegistry registry;
    private final Table<String, RecordPart, CompletableFuture<Optional<String>>> checksByTopic =
            HashBasedTable.create();

    private final Set<ColumnMapping> confirmedMappings = ConcurrentHashMap.newKeySet();

    MappingCheck(SourceOptions source, @Nullable SchemaRegistry registry) {
        this.source = source;
        this.registry = registry;
    }

    /**
     * Returns a future of the error, for a record of {@code topic} with {@code schema}. It fails with a {@link SchemaException}
     * if the registry is unavailable. Only a check that has passed is not repeated.
     */
    synchronized CompletableFuture<Optional<String>> requestCheck(
            String topic, RecordPart part, RegisteredSchema schema) {
        CompletableFuture<Optional<String>> check = checksByTopic.get(topic, part);
        if (check == null
                || check.handle((error, failure) -> failure != null || error.isPresent())
                        .getNow(false)) {
            // The cached history of the schema can lack a version that was registered since.
            check = registry != null
                            && source instanceof KafkaOptions kafka
                            && !source.format().mappings().isEmpty()
                            && findError(part, List.of(schema)).isPresent()
                    ? checkLatestSchemas(kafka, registry, part, schema)
                    : PASSED;
            checksByTopic.put(topic, part, check);
        }
        return check;
    }

    /** Notes that a record has the header of {@code mapping} with a null value, which its payload does not show. */
    void confirmHeader(ColumnMapping mapping) {
        confirmedMappings.add(mapping);
    }

    /** Returns whether a schema of one of the checks so far, or a null header, has the field of {@code mapping}. */
    boolean isConfirmed(ColumnMapping mapping) {
        return confirmedMappings.contains(mapping);
    }

    private Optional<String> findError(RecordPart part, List<RegisteredSchema> schemas) {
        ColumnMapping.Origin origin = part == RecordPart.KEY ? ColumnMapping.Origin.KEY : ColumnMapping.Origin.VALUE;
        source.format().mappings().stream()
                .filter(mapping -> mapping.origin() == origin && BindingReport.declaresField(mapping, schemas))
                .forEach(confirmedMappings::add);
        return BindingReport.findMappingError(source.format(), origin, schemas);
    }

    /** A subject that is missing, or that this process may not read, can have any field. */
    private CompletableFuture<Optional<String>> checkLatestSchemas(
            KafkaOptions kafka, SchemaRegistry registry, RecordPart part, RegisteredSchema recordSchema) {
        List<CompletableFuture<RegisteredSchema>> schemas =
                new ArrayList<>(List.of(CompletableFuture.completedFuture(recordSchema)));
        kafka.topics().forEach(topic -> schemas.add(registry.requestLatestSchema(part.getSubject(kafka, topic))));
        return CompletableFuture.allOf(schemas.toArray(CompletableFuture<?>[]::new))
                .handle((unused, error) -> {
                    if (error == null) {
                        return findError(part, Lists.transform(schemas, CompletableFuture::join));
                    }
                    if (Futures.unwrapError(error) instanceof SchemaException failure
                            && failure.getReason() != SchemaException.Reason.UNAVAILABLE) {
                        return Optional.empty();
                    }
                    throw new CompletionException(Futures.unwrapError(error));
                });
    }
}
