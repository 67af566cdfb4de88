package io.epochsink.sources.binding;

import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.schema.SchemaHistory;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JsonBinding;
import io.epochsink.writer.record.Target;
import io.epochsink.writer.record.Target.Route;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/** Binds the schemas of one job's source to one layout of its table. It is thread-safe. */
public final class TableBinder {
    /** The last eighth of the limit is reserved for the essential identities. */
    static final int MAX_OPTIONAL_IDENTITY_BYTES = Limits.MAX_SCHEMA_BYTES / 8 * 7;

    private final SourceOptions source;
    private final TableColumns table;
    private final StoredIdentities storedIdentities;
    private final Map<ColumnMapping, Route> routesByMapping = new LinkedHashMap<>();
    private final Set<Field> mappedColumns;
    private final Target valueTarget;
    private final boolean addsColumns;
    private final int lastCommittedFieldId;

    /**
     * Creates a binder for the fields under {@code root}, which has the schema of {@code layout}.
     *
     * @param lastCommittedFieldId the columns with higher ids are only planned
     * @throws IllegalArgumentException if the table lacks a mapped column, or the stored identities are invalid
     */
    public TableBinder(JobSpec spec, SourceOptions source, TableLayout layout, Field root, int lastCommittedFieldId) {
        this.lastCommittedFieldId = lastCommittedFieldId;
        this.source = source;
        table = new TableColumns(root, layout);
        storedIdentities = StoredIdentities.parseJson(layout.getFieldIdentities());
        source.format()
                .mappings()
                .forEach(mapping -> routesByMapping.put(mapping, table.createRoute(mapping, spec.getTable())));
        mappedColumns = routesByMapping.values().stream().map(Route::column).collect(Collectors.toSet());
        valueTarget = Target.createRoot(
                root,
                routesByMapping.entrySet().stream()
                        .filter(route -> route.getKey().origin() == ColumnMapping.Origin.VALUE)
                        .map(Map.Entry::getValue)
                        .toList(),
                spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        addsColumns = spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN;
    }

    /** Returns why no record of the job can be bound to {@code layout}. */
    public static Optional<String> findLayoutError(JobSpec spec, SourceOptions source, TableLayout layout) {
        try {
            createBinder(spec, source, layout);
            return Optional.empty();
        } catch (IllegalArgumentException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    @CanIgnoreReturnValue
    public static TableBinder createBinder(JobSpec spec, SourceOptions source, TableLayout layout) {
        return new TableBinder(
                spec,
                source,
                layout,
                Field.createRoot(SchemaParser.fromJson(layout.getSchemaJson())),
                Integer.MAX_VALUE);
    }

    public Field getColumn(ColumnMapping mapping) {
        return getRoute(mapping).column();
    }

    /** Returns the highest id of a current or former field of the table. */
    public int getLastFieldId() {
        return table.lastFieldId;
    }

    /** Returns {@code failure} with its explanation, if its JSON key has a name that no new column can have. It binds nothing. */
    public Optional<InvalidValueException> findKeyNameFailure(InvalidValueException failure) {
        Target key = failure.getUnknownKey();
        if (key == null || key.parent() == null) {
            return Optional.empty();
        }
        return SchemaEdit.findNameObstacle(table, key.parent(), key.name())
                .map(obstacle -> key.createUnknownFieldFailure(Optional.of(SchemaEdit.describeRemedy(obstacle))));
    }

    /** Binds the values of {@code topic} that have {@code type}. */
    public RecordBinding bindRecord(SourceType type, String topic, SchemaHistory history) {
        return bindType(type, topic, history, valueTarget, addsColumns);
    }

    private RecordBinding bindType(
            SourceType type, String topic, SchemaHistory history, Target target, boolean mayAddColumns) {
        TopicFields fields = new TopicFields(
                topic,
                type,
                storedIdentities.identitiesByTopic().get(topic),
                createColumnFacts(topic),
                history,
                source.format().registryUrl().isEmpty());
        TypeBinder binder = new TypeBinder(table, fields, mappedColumns, mayAddColumns);
        Binding root = binder.bindValue(type, target);
        Optional<TableLayout> nextLayout = findLayoutWithIdentities(topic, binder.identities);
        if (nextLayout.isEmpty() && lacksIdentities(topic, listEssential(binder.identities))) {
            root = new Binding.NoColumn(
                    "",
                    new InvalidValueException(
                            DeadLetterReason.SCHEMA_CHANGE_REFUSED,
                            "the job's field identities would exceed " + Limits.MAX_SCHEMA_BYTES + " bytes; move topic "
                                    + topic + " to another job"));
        }
        return new RecordBinding(root, table.layout, binder, nextLayout);
    }

    /** Returns the layout that also stores the aliases in {@code type}; nothing if the table has them, or cannot store them. */
    public Optional<TableLayout> findLayoutWithAliases(SourceType type, String topic) {
        return findLayoutWithIdentities(topic, TopicFields.listAliases(type));
    }

    /** Returns the units of the counts of time that a JSON Schema of {@code topic} declares. */
    public JsonUnits bindJsonUnits(JsonBinding binding, SourceType declaredType, String topic, SchemaHistory history) {
        return new JsonUnits(
                binding,
                declaredType,
                storedIdentities.identitiesByTopic().get(topic),
                createColumnFacts(topic),
                history);
    }

    /** Returns the name under which the identities of the keys of {@code topic} are stored. */
    public static String getKeyTopic(String topic) {
        return topic + "#key";
    }

    /** Returns the layout that also stores {@code units}; nothing if the table has them, or cannot store them. */
    public Optional<TableLayout> findLayoutWithUnits(String topic, JsonUnits units) {
        return findLayoutWithIdentities(topic, units.getIdentities());
    }

    /** Binds the keys of {@code type}. A primitive column takes the only field of a record, as Debezium writes keys. */
    public RecordBinding bindKey(ColumnMapping mapping, SourceType type, String topic, SchemaHistory history) {
        Route route = getRoute(mapping);
        List<String> names =
                route.names().isEmpty() && route.column().type.isPrimitiveType() ? findOnlyField(type) : route.names();
        return bindType(
                type,
                getKeyTopic(topic),
                history,
                createKeyTarget(new Route(names, route.parent(), route.column())),
                false);
    }

    /** Returns the binding of JSON values, whose keys a decoder resolves as they occur. */
    public JsonBinding bindJsonValue(@Nullable SourceType declaredType) {
        return new JsonBinding(valueTarget, table.names, mappedColumns, declaredType);
    }

    public JsonBinding bindJsonKey(ColumnMapping mapping, @Nullable SourceType declaredType) {
        return new JsonBinding(createKeyTarget(getRoute(mapping)), table.names, mappedColumns, declaredType);
    }

    /** Returns the path of the only field of {@code type}, or the empty path. */
    static List<String> findOnlyField(SourceType type) {
        if (type instanceof SourceType.Union union
                && union.members().getFields().size() == 1) {
            return findOnlyField(union.members().getFields().get(0).type());
        }
        return type instanceof Struct struct
                        && struct.getFields().size() == 1
                        && !struct.getName().isEmpty()
                ? List.of(struct.getFields().get(0).name())
                : List.of();
    }

    private ColumnFacts createColumnFacts(String topic) {
        return new ColumnFacts(storedIdentities, topic, lastCommittedFieldId);
    }

    private Optional<TableLayout> findLayoutWithIdentities(String topic, Collection<FieldIdentity> identities) {
        return findLayoutWithIdentities(topic, identities, MAX_OPTIONAL_IDENTITY_BYTES)
                .or(() -> findLayoutWithIdentities(topic, listEssential(identities), Limits.MAX_SCHEMA_BYTES));
    }

    private Optional<TableLayout> findLayoutWithIdentities(
            String topic, Collection<FieldIdentity> identities, int maxBytes) {
        if (!lacksIdentities(topic, identities)) {
            return Optional.empty();
        }
        return Optional.of(storedIdentities.addIdentities(topic, identities).encodeJson())
                .filter(json -> Utf8.encodedLength(json) <= maxBytes)
                .map(json -> table.layout.toBuilder().setFieldIdentities(json).build());
    }

    private boolean lacksIdentities(String topic, Collection<FieldIdentity> identities) {
        StoredIdentities all = storedIdentities.addIdentities(topic, identities);
        return table.layout.getStoresFieldIdentities()
                && !all.equals(storedIdentities)
                && !all.encodeJson().equals(table.layout.getFieldIdentities());
    }

    private static List<FieldIdentity> listEssential(Collection<FieldIdentity> identities) {
        return identities.stream().filter(FieldIdentity::isEssential).toList();
    }

    private static Target createKeyTarget(Route route) {
        return route.names().isEmpty()
                ? Target.createRoot(route.column(), List.of(), false)
                : Target.createRoot(null, List.of(route), true);
    }

    private Route getRoute(ColumnMapping mapping) {
        return Objects.requireNonNull(routesByMapping.get(mapping));
    }
}
