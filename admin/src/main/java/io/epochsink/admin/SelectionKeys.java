package io.epochsink.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.Deduplication;
import io.epochsink.protocol.v1.Expression;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.RecordExpressions;
import io.epochsink.sources.options.Durations;
import io.epochsink.sources.options.SourceSpecs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Reads the keys of a job file that decide which records become rows, and its computed columns. */
final class SelectionKeys {
    private static final Pattern RECORD_COUNT = Pattern.compile("([1-9][0-9]{0,8}) records?");
    private static final Duration MAX_WINDOW = Duration.ofDays(1);
    private static final int MAX_KEY_COLUMN_COUNT = 16;

    private SelectionKeys() {}

    /** {@code spec} has its source. */
    static void readKeys(Map<String, YamlValue> entries, JobSpec.Builder spec) {
        boolean isKafka = spec.getSource().getType().equals("kafka");
        Set<String> inputs = new TreeSet<>();
        YamlValue deduplicate = entries.get("deduplicate");
        if (deduplicate != null) {
            spec.setDeduplication(readDeduplication(deduplicate, isKafka));
            // Also for a window in records, so that an update can change it to a duration.
            if (isKafka) {
                inputs.add("timestamp");
            }
        }
        RecordExpressions expressions = readExpressions(entries, isKafka);
        if (!expressions.equals(RecordExpressions.getDefaultInstance())) {
            spec.setExpressions(expressions);
            expressions.getInputsList().forEach(input -> inputs.add(input.getMetadata()));
            inputs.remove("");
        }
        spec.setSource(SourceSpecs.addInputs(spec.getSource(), inputs));
    }

    /** Returns the source section without the mappings that {@link #readKeys} reads. */
    static JsonNode removeComputedMappings(YamlValue source) {
        JsonNode section = source.toJson();
        Set<String> columns = listComputedMappings(source).keySet();
        if (!columns.isEmpty()
                && section.withObjectProperty("mapping").remove(columns).isEmpty()) {
            ((ObjectNode) section).remove("mapping");
        }
        return section;
    }

    /** The result is sorted, so that reordering the mappings does not change the job's definition. */
    private static Map<String, YamlValue> listComputedMappings(YamlValue source) {
        YamlValue mappings = source.isMapping() ? source.asMapping().get("mapping") : null;
        if (mappings == null || !mappings.isMapping()) {
            return Map.of();
        }
        return new TreeMap<>(Maps.filterValues(
                mappings.asMapping(),
                mapping -> mapping.isMapping()
                        && (mapping.asMapping().containsKey("constant")
                                || mapping.asMapping().containsKey("expression"))));
    }

    private static RecordExpressions readExpressions(Map<String, YamlValue> entries, boolean isKafka) {
        ExpressionParser parser = new ExpressionParser(isKafka);
        RecordExpressions.Builder expressions = RecordExpressions.newBuilder();
        YamlValue filter = entries.get("filter");
        if (filter != null) {
            expressions.setFilter(parseExpression(filter, parser::parseFilter)).setFilterText(filter.asText());
        }
        listComputedMappings(Objects.requireNonNull(entries.get("source"))).forEach((column, mapping) -> {
            if (mapping.asMapping().size() > 1) {
                throw mapping.createError("expected only one of the keys from, constant and expression");
            }
            YamlValue value = mapping.asMapping().values().iterator().next();
            expressions
                    .addColumnsBuilder()
                    .setColumn(column)
                    .setValue(
                            mapping.asMapping().containsKey("expression")
                                    ? parseExpression(value, parser::parseValue)
                                    : value.toJson().isNull()
                                            ? Expression.getDefaultInstance()
                                            : Expression.newBuilder()
                                                    .setText(value.asText())
                                                    .build());
        });
        return expressions.addAllInputs(parser.getInputs()).build();
    }

    /** Without quotes, YAML takes {@code !value.flag} as a tag, and drops it from the text. */
    private static Expression parseExpression(YamlValue value, Function<String, Expression> parser) {
        if (!value.node().getTag().getValue().startsWith(Tag.PREFIX)
                || value.node().getAnchor().isPresent()) {
            throw value.createError("put an expression that starts with ! or & in quotes");
        }
        return value.parseText(parser);
    }

    private static Deduplication readDeduplication(YamlValue section, boolean isKafka) {
        Map<String, YamlValue> entries = section.asMapping();
        YamlValue key = entries.get("key");
        YamlValue window = entries.get("window");
        if (key == null || window == null || entries.size() > 2) {
            throw section.createError("expected the keys key and window, as in {key: [event_id], window: 5m}");
        }
        List<String> columns = key.asList().stream().map(YamlValue::asText).toList();
        if (columns.isEmpty()
                || columns.size() > MAX_KEY_COLUMN_COUNT
                || Set.copyOf(columns).size() < columns.size()) {
            throw key.createError("expected from 1 to " + MAX_KEY_COLUMN_COUNT + " different columns");
        }
        Deduplication.Builder deduplication = Deduplication.newBuilder().addAllKeyColumns(columns);
        Matcher recordCount = RECORD_COUNT.matcher(window.asText());
        if (recordCount.matches()) {
            return deduplication
                    .setWindowRecordCount(Long.parseLong(recordCount.group(1)))
                    .build();
        }
        if (!isKafka) {
            throw window.createError("only Kafka records have timestamps; expected a count, such as '100000 records'");
        }
        Duration duration = window.parseText(Durations::parseDuration);
        if (duration.toMillis() < 1 || duration.compareTo(MAX_WINDOW) > 0) {
            throw window.createError("expected a duration from 1ms to 24h, or a count, such as '100000 records'");
        }
        return deduplication.setWindowMs(duration.toMillis()).build();
    }
}
