package io.epochsink.sources.format;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.binding.RecordBinding;
import io.epochsink.sources.binding.TableBinder;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.SchemaChangeException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/**
 * Finds the change of the table that one decoder's records need. It decodes each record on the changed schema first, so a
 * record that would still be a bad record changes nothing.
 */
final class ChangePlanner {
    private static final int MAX_TRIAL_COUNT = 4;
    /** A trial keeps the buffers of its largest row. */
    private static final int MAX_RETAINED_ROW_BYTES = 64 << 10;
    /** The time to plan a record is proportional to the size of the schema. This allows about 150 records at 1,000 fields. */
    private static final long MAX_PLANNED_SCHEMA_BYTES = 8 << 20;

    private record Trial(PayloadReader reader, RowBuilder row, TableBinder binder) {}

    private final JobBindings current;
    private final RowBuilder row;
    private final Map<TableLayout, Trial> trialsByLayout = new HashMap<>();
    /** With the changes that the records so far need. */
    private TableLayout requestedLayout;
    /** A change that may have caused a refusal is requested alone. */
    private boolean isRequestComplete;
    /** The sum of the sizes of the schemas to which a failed record has been bound. */
    private long plannedSchemaBytes;

    /** Null unless the layout has a refusal. */
    private final @Nullable RefusedChanges refusedChanges;

    ChangePlanner(JobBindings current, RowBuilder row) {
        this.current = current;
        this.row = row;
        requestedLayout = current.layout;
        refusedChanges = current.layout.getSchemaRefusal().isEmpty() ? null : new RefusedChanges(current.layout);
    }

    boolean isBudgetExhausted() {
        return plannedSchemaBytes > MAX_PLANNED_SCHEMA_BYTES;
    }

    /** Returns whether an earlier record has requested a change. */
    boolean hasRequest() {
        return !requestedLayout.equals(current.layout);
    }

    /** Returns whether a change of the table's schema could remove {@code failure}. */
    boolean isRemediable(InvalidValueException failure) {
        return current.spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN
                && failure.getType() != DeadLetterReason.MALFORMED_RECORD;
    }

    /**
     * Returns the request for this record and all earlier ones; nothing if the table has refused what this record needs.
     *
     * @throws InvalidValueException if no change makes the record a row
     */
    Optional<SchemaChangeException> planChange(String topic, byte[] bytes, int offset, int length)
            throws InvalidValueException {
        RefusedChanges.Verdict verdict = refusedChanges == null
                ? RefusedChanges.Verdict.PERMITTED
                : refusedChanges.classifySchema(extendLayout(current.layout, topic, bytes, offset, length)
                        .getSchemaJson());
        if (verdict == RefusedChanges.Verdict.REFUSED) {
            return Optional.empty();
        }
        boolean isSuspected = verdict == RefusedChanges.Verdict.SUSPECTED;
        if (!isRequestComplete && (!isSuspected || !hasRequest())) {
            requestedLayout = extendLayout(requestedLayout, topic, bytes, offset, length);
            isRequestComplete = isSuspected;
        }
        return Optional.of(createRequest());
    }

    /** Returns the request for the aliases of a bad record's {@code schema}, and for all earlier records; nothing if the table has them. */
    Optional<SchemaChangeException> planAliases(JobBindings.WriterSchema schema) {
        SourceType type = schema.deriveType();
        if (refusedChanges != null
                || current.binder.findLayoutWithAliases(type, schema.topic()).isEmpty()) {
            return Optional.empty();
        }
        requestedLayout = TableBinder.createBinder(current.spec, current.format.source(), requestedLayout)
                .findLayoutWithAliases(type, schema.topic())
                .orElse(requestedLayout);
        return Optional.of(createRequest());
    }

    SchemaChangeException createRequest() {
        return new SchemaChangeException(
                getIfChanged(requestedLayout.getSchemaJson(), current.layout.getSchemaJson()),
                getIfChanged(requestedLayout.getFieldIdentities(), current.layout.getFieldIdentities()));
    }

    /** Returns {@code base}, with the changes that the record needs. */
    private TableLayout extendLayout(TableLayout base, String topic, byte[] bytes, int offset, int length)
            throws InvalidValueException {
        TableLayout layout = base;
        // Each step adds columns, widens one or stores identities, and none can be repeated.
        for (Optional<TableLayout> next = Optional.of(layout);
                next.isPresent();
                next = findNextLayout(layout, topic, bytes, offset, length)) {
            layout = next.get();
        }
        return layout;
    }

    /** Returns nothing if the record is a row in {@code layout}, and needs no more. */
    private Optional<TableLayout> findNextLayout(TableLayout layout, String topic, byte[] bytes, int offset, int length)
            throws InvalidValueException {
        if (trialsByLayout.size() > MAX_TRIAL_COUNT) {
            trialsByLayout.clear();
        }
        Trial trial = trialsByLayout.computeIfAbsent(layout, this::createTrial);
        try {
            trial.row.restartRow();
            trial.reader.setTopic(topic);
            Optional<TableLayout> nextLayout = trial.reader.readPayload(bytes, offset, length);
            trial.row.endRow();
            return nextLayout;
        } catch (InvalidValueException failure) {
            if (!isRemediable(failure)) {
                throw failure;
            }
            Optional<InvalidValueException> keyNameFailure = trial.binder.findKeyNameFailure(failure);
            if (keyNameFailure.isPresent()) {
                throw keyNameFailure.get();
            }
            plannedSchemaBytes += layout.getSchemaJson().length();
            RecordBinding binding =
                    trial.reader.findLastBinding(bytes, offset + length).orElseThrow(() -> failure);
            return Optional.of(binding.findRemedy(failure).orElseThrow(() -> binding.explainFailure(failure)));
        } finally {
            if (trial.row.getRowBytes() > MAX_RETAINED_ROW_BYTES) {
                trialsByLayout.remove(layout);
            }
        }
    }

    private Trial createTrial(TableLayout layout) {
        RowBuilder trialRow = row.createTrialBuilder(SchemaParser.fromJson(layout.getSchemaJson()));
        JobBindings bindings = new JobBindings(
                current.spec, current.format, layout, trialRow.getRoot(), current.binder.getLastFieldId());
        return new Trial(new PayloadReader(bindings, trialRow), trialRow, bindings.binder);
    }

    private static String getIfChanged(String requested, String existing) {
        return requested.equals(existing) ? "" : requested;
    }
}
