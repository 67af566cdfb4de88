package io.epochsink.admin;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.binding.BindingReport;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.ColumnMapping.Origin;
import io.epochsink.sources.options.DeclaredMapping;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.schema.JsonTypes;
import io.grpc.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Refuses a new mapping that would leave its column null: an expression, or a JSON path that no sampled record has. */
final class NewMappingCheck {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();
    private static final int MAX_LISTED_KEY_COUNT = 30;

    private final List<ColumnMapping> unmatched;
    private final SetMultimap<Origin, String> sampledNames = TreeMultimap.create();
    /** The records that can show a path: all for a header, and otherwise those whose key or value is a JSON object without a schema. */
    private final Multiset<Origin> recordCounts = EnumMultiset.create(Origin.class);

    private final boolean hasRegistry;

    private NewMappingCheck(List<ColumnMapping> mappings, boolean hasRegistry) {
        unmatched = mappings;
        this.hasRegistry = hasRegistry;
    }

    /**
     * Checks the mappings of {@code file} that its job in the cluster, {@code existingJob}, lacks. It blocks, and throws {@link
     * AdminException}.
     *
     * @param hasWatermark whether the table has the job's watermark. If the cluster has lost that job, its mappings are unknown, and a
     *     failed check is only printed.
     * @return the columns of the new mappings that neither a schema nor the sample confirms, and that are not optional
     */
    @CanIgnoreReturnValue
    static List<String> checkMappings(
            JobFile file,
            Supplier<Optional<JobSpec>> existingJob,
            BooleanSupplier hasWatermark,
            Map<String, String> kafkaProperties,
            PrintWriter out) {
        JobSpec newSpec = file.buildSpec(Instant.EPOCH);
        SourceOptions source = SourceSpecs.parseOptions(newSpec.getSource());
        List<ColumnMapping> mappings = new ArrayList<>(source.format().mappings());
        mappings.removeIf(mapping -> mapping.path().isEmpty());
        if (mappings.isEmpty()) {
            return List.of();
        }
        Optional<JobSpec> existing = existingJob.get();
        existing.ifPresent(spec -> mappings.removeAll(
                SourceSpecs.parseOptions(spec.getSource()).format().mappings()));
        List<String> newColumns = mappings.stream().map(ColumnMapping::column).toList();
        mappings.removeIf(mapping -> newSpec.getOptionalMappingsList().contains(mapping.column()));
        if (!mappings.stream().allMatch(source.format()::lacksSchema)) {
            // BindingCheck refuses a path that the schemas exclude.
            mappings.removeIf(BindingReport.readSchemas(newSpec, kafkaProperties)::declaresField);
        }
        try {
            file.listMappings().stream()
                    .filter(declared -> newColumns.contains(declared.column()))
                    .forEach(NewMappingCheck::checkSyntax);
            if (mappings.stream()
                    .anyMatch(mapping -> mapping.origin() != Origin.VALUE
                            || source.format().format() == FormatOptions.Format.JSON)) {
                new NewMappingCheck(mappings, source.format().registryUrl().isPresent())
                        .checkSample(source, kafkaProperties, out);
            }
        } catch (AdminException refusal) {
            if (existing.isPresent() || !hasWatermark.getAsBoolean()) {
                throw refusal;
            }
            out.println("Warning: " + refusal.getMessage());
        }
        return mappings.stream().map(ColumnMapping::column).toList();
    }

    /** Returns the columns of the unconfirmed mappings of {@code current} that {@code updated} still requires. */
    static List<String> listRemainingColumns(JobSpec current, JobSpec updated) {
        List<ColumnMapping> kept = new ArrayList<>(
                SourceSpecs.parseOptions(current.getSource()).format().mappings());
        kept.retainAll(SourceSpecs.parseOptions(updated.getSource()).format().mappings());
        return current.getUnconfirmedMappingsList().stream()
                .filter(column ->
                        kept.stream().anyMatch(mapping -> mapping.column().equals(column)))
                .filter(column -> !updated.getOptionalMappingsList().contains(column))
                .toList();
    }

    static void checkSyntax(DeclaredMapping mapping) {
        if (mapping.isExpression()) {
            throw new AdminException(
                    Status.Code.FAILED_PRECONDITION,
                    "source.mapping.%s is %s, but a mapping is a path and not an expression; to name a key with such characters, put it in double quotes, as in value.\"unit price\""
                            .formatted(mapping.column(), mapping.text()));
        }
    }

    private void checkSample(SourceOptions source, Map<String, String> kafkaProperties, PrintWriter out) {
        try {
            SourceSampler.readSample(source, kafkaProperties, this::matchRecord);
        } catch (IOException e) {
            out.printf("The mappings were not compared with the source's records: %s%n", e.getMessage());
            return;
        }
        for (ColumnMapping mapping : unmatched) {
            if (recordCounts.contains(mapping.origin())) {
                throw new AdminException(
                        Status.Code.FAILED_PRECONDITION,
                        "source.mapping.%s: none of %d sampled records has %s in this letter case; they have %s. Correct the path, or write %1$s: {from: PATH, optional: true}"
                                .formatted(
                                        mapping.column(),
                                        recordCounts.count(mapping.origin()),
                                        String.join(".", mapping.path()),
                                        sampledNames.get(mapping.origin())));
            }
        }
    }

    private void countRecord(Origin origin, Iterator<String> names) {
        recordCounts.add(origin);
        Set<String> listed = sampledNames.get(origin);
        while (names.hasNext() && listed.size() < MAX_LISTED_KEY_COUNT) {
            listed.add(new TextNode(names.next()).toString());
        }
    }

    /** Returns whether a mapping is still unmatched. */
    private boolean matchRecord(SourceSampler.SampledRecord record) {
        JsonNode key = parseJson(record.key());
        JsonNode value = parseJson(record.value());
        countRecord(Origin.HEADER, record.headerNames().iterator());
        if (key.isObject() && !namesSchema(record, "key", record.key())) {
            countRecord(Origin.KEY, key.fieldNames());
        }
        if (value.isObject() && !namesSchema(record, "value", record.value())) {
            countRecord(Origin.VALUE, value.fieldNames());
        }
        unmatched.removeIf(mapping -> switch (mapping.origin()) {
            case HEADER -> record.headerNames().contains(mapping.path().get(0));
            case KEY -> hasPath(key, mapping.path(), false);
            default -> hasPath(value, mapping.path(), mapping.column().contains("."));
        });
        return !unmatched.isEmpty();
    }

    /** Its schema can declare a field that the record omits. {@code part} is {@code key} or {@code value}. */
    private boolean namesSchema(SourceSampler.SampledRecord record, String part, ByteString content) {
        return hasRegistry
                && (JsonTypes.measurePrefix(content.toByteArray()) > 0
                        || record.headerNames().stream()
                                .anyMatch(name -> name.equals("__" + part + "_schema_id")
                                        || name.startsWith("apicurio." + part + ".")));
    }

    /** A key can spell several names. The path of a nested column {@code entersItems} of lists and maps. */
    private static boolean hasPath(JsonNode value, List<String> path, boolean entersItems) {
        return path.isEmpty()
                || IntStream.rangeClosed(1, path.size()).anyMatch(count -> {
                    JsonNode child = value.get(String.join(".", path.subList(0, count)));
                    return child != null && hasPath(child, path.subList(count, path.size()), entersItems);
                })
                || (entersItems && value.valueStream().anyMatch(item -> hasPath(item, path, true)));
    }

    private static JsonNode parseJson(ByteString content) {
        try {
            return MAPPER.readTree(content.substring(JsonTypes.measurePrefix(content.toByteArray()))
                    .newInput());
        } catch (IOException malformed) {
            return MAPPER.missingNode();
        }
    }
}
