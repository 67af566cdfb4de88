package io.epochsink.sources.format;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RecordDecoder;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.SchemaChangeException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Decodes the payloads of {@link PayloadEncoder}, and requests the changes of the table that they need. */
final class SourceDecoder implements RecordDecoder {
    private final JobFormat format;
    private final Optional<SchemaFileTag> schemaFileTag;
    private final String schemaRefusal;
    private final int metadataCount;
    private final RowBuilder row;
    private final List<Field> mappedColumns;
    private final PayloadReader reader;
    private final ChangePlanner planner;
    /** The records of their schemas are rows without them, and need not be planned again. */
    private final Set<TableLayout> refusedLayouts = new HashSet<>();

    private final Set<JobBindings.WriterSchema> schemasWithStoredAliases = new HashSet<>();

    private String topic = "";

    /** Every call of {@link #decodeRecord} must pass {@code row}. */
    SourceDecoder(JobBindings bindings, RowBuilder row) {
        format = bindings.format;
        schemaFileTag = bindings.schemaFileTag;
        schemaRefusal = bindings.layout.getSchemaRefusal();
        metadataCount = format.options().listMetadataMappings().size();
        this.row = row;
        mappedColumns = format.options().mappings().stream()
                .map(bindings.binder::getColumn)
                .toList();
        reader = new PayloadReader(bindings, row);
        planner = new ChangePlanner(bindings, row);
    }

    @Override
    public void startSlice(String sliceName) {
        topic = format.getTopic(sliceName);
        reader.setTopic(topic);
    }

    @Override
    public void decodeRecord(byte[] bytes, int offset, int length, RowBuilder row) throws InvalidValueException {
        try {
            decodeOrRequestChange(bytes, offset, length);
        } catch (InvalidValueException failure) {
            Predicate<JobBindings.WriterSchema> needsPermission =
                    schema -> format.historyWaits().needsPermission(schema, failure);
            Optional<JobBindings.WriterSchema> denied =
                    reader.findLastPartSchema().filter(needsPermission);
            if (planner.hasRequest()
                    && (denied.isPresent()
                            || reader.findLastKeySchema()
                                    .filter(needsPermission)
                                    .isPresent())) {
                // A requested layout can be the cause of this failure, so the record is decoded again once that is
                // stored. The request may have been deferred, and then has truncated only its own slice.
                throw planner.createRequest();
            }
            if (denied.isPresent()) {
                throw format.historyWaits().startWait(denied.get(), failure);
            }
            // A later version can drop an alias, and this can be the only record that has it.
            Optional<JobBindings.WriterSchema> unchecked =
                    reader.findLastSchemaWithoutHistory().filter(schema -> !schemasWithStoredAliases.contains(schema));
            if (unchecked.isPresent()) {
                Optional<SchemaChangeException> request = planner.planAliases(unchecked.get());
                if (request.isPresent()) {
                    throw request.get();
                }
                schemasWithStoredAliases.add(unchecked.get());
            }
            throw schemaFileTag
                    .map(tag -> tag.tagFailure(failure, getRawBytes(ByteBuffer.wrap(bytes, offset, length))))
                    .orElse(failure);
        }
    }

    private void decodeOrRequestChange(byte[] bytes, int offset, int length) throws InvalidValueException {
        Optional<TableLayout> nextLayout;
        try {
            nextLayout = reader.readPayload(bytes, offset, length);
        } catch (InvalidValueException failure) {
            if (!planner.isRemediable(failure) || isWrongValue(failure)) {
                throw failure;
            }
            throw planner.planChange(topic, bytes, offset, length)
                    .orElseThrow(() -> new InvalidValueException(
                            DeadLetterReason.SCHEMA_CHANGE_REFUSED,
                            failure.getMessage() + "; the table refuses the change: " + schemaRefusal));
        }
        if (nextLayout.isPresent() && !refusedLayouts.contains(nextLayout.get())) {
            Optional<SchemaChangeException> request = planner.planChange(topic, bytes, offset, length);
            if (request.isPresent()) {
                throw request.get();
            }
            refusedLayouts.add(nextLayout.get());
        }
        reader.checkNoUntypedValue();
    }

    /** Spares most bad records the planner. Items of a list or map can have a key in two letter cases, of which one may still get a column of its own. */
    private boolean isWrongValue(InvalidValueException failure) {
        Field column = failure.getField();
        return failure.getType() == DeadLetterReason.INVALID_VALUE
                && column != null
                && !failure.mayFitWiderType()
                && !(reader.hasReadInexactKey() && column.isInListOrMap());
    }

    @Override
    public boolean isPlanningBudgetExhausted() {
        return planner.isBudgetExhausted();
    }

    @Override
    public Optional<Set<String>> getUnmatchedKeys() {
        return reader.getUnmatchedKeys().getKeys();
    }

    @Override
    public ByteBuffer getRawBytes(ByteBuffer payload) {
        ByteBuffer value = payload.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < metadataCount; index++) {
            int length = value.getInt();
            if (length == PayloadEncoder.SCHEMA_ID_MARKER) {
                length = value.position(value.position() + Integer.BYTES).getInt();
            }
            value.position(value.position() + Math.max(0, length));
        }
        return value;
    }

    @Override
    public BitSet getMatchedMappings() {
        BitSet matched = new BitSet();
        for (int index = 0; index < mappedColumns.size(); index++) {
            matched.set(index, row.hasHadValue(mappedColumns.get(index)));
        }
        return matched;
    }

    @Override
    public BitSet getFoundMappings() {
        List<ColumnMapping> mappings = format.options().mappings();
        BitSet found = new BitSet();
        for (int index = 0; index < mappings.size(); index++) {
            Field column = mappedColumns.get(index);
            boolean isFound = row.hasHadValue(column) || format.mappingCheck().isConfirmed(mappings.get(index));
            row.getPathProgress().addEvidence(found, index, column, isFound);
        }
        return found;
    }
}
