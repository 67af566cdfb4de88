package io.epochsink.sources.format;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.binding.Binding;
import io.epochsink.sources.binding.JsonUnits;
import io.epochsink.sources.binding.RecordBinding;
import io.epochsink.sources.binding.TableBinder;
import io.epochsink.sources.format.JobBindings.WriterSchema;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.FormatOptions.Format;
import io.epochsink.sources.schema.AvroSchema;
import io.epochsink.sources.schema.JsonTypes;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.sources.schema.SchemaHistory;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JsonBinding;
import io.epochsink.writer.record.JsonDecoder;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.TimeCount;
import io.epochsink.writer.record.UnmatchedKeys;
import io.epochsink.writer.record.ValueConverter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the payloads of {@link PayloadEncoder} into the rows of one row builder, whose schema it never changes. */
final class PayloadReader {
    /**
     * The reader of the values with one schema.
     *
     * @param binding null for JSON, whose keys are resolved as they occur
     * @param jsonType null unless a JSON Schema declares it
     * @param nextLayout the next step to the layout that every row of the schema needs
     * @param schema null for JSON
     */
    private record CompiledValue(
            ValueReader reader,
            @Nullable RecordBinding binding,
            @Nullable SourceType jsonType,
            Optional<TableLayout> nextLayout,
            @Nullable WriterSchema schema) {}

    /** {@code metadata} has a reader for each item before the value. */
    private record TopicReaders(ReaderSelector<CompiledValue> values, List<ValueReader> metadata) {}

    private final JobBindings bindings;
    private final RowBuilder row;
    private final ValueConverter converter;
    private final ByteReader input = new ByteReader();

    /** For each item before the value, its column if it is a key that is decoded. */
    private final @Nullable Field[] decodedKeyColumns;

    private final List<ColumnMapping> metadataMappings;
    private final UnmatchedKeys unmatchedKeys = new UnmatchedKeys();
    private final Map<String, TopicReaders> readersByTopic = new HashMap<>();
    private String topic = "";
    private @Nullable TopicReaders readers;
    private @Nullable CompiledValue lastValue;
    private @Nullable WriterSchema lastKeySchema;
    private Optional<TableLayout> nextLayoutOfKey = Optional.empty();
    private int valueStart;
    private boolean removesRepeatedKeys;
    // See JsonDecoder.decodeDocument.
    private boolean hasReadInexactKey;
    private boolean comparesKeys;
    private @Nullable InvalidValueException untypedValueFailure;

    PayloadReader(JobBindings bindings, RowBuilder row) {
        this.bindings = bindings;
        this.row = row;
        converter = new ValueConverter(row, bindings.spec);
        List<ColumnMapping> metadata = bindings.format.options().listMetadataMappings();
        metadataMappings = metadata;
        decodedKeyColumns = new Field[metadata.size()];
        for (int index = 0; index < metadata.size(); index++) {
            Field column = bindings.binder.getColumn(metadata.get(index));
            decodedKeyColumns[index] = PayloadEncoder.isDecodedKey(metadata.get(index), column.type) ? column : null;
        }
    }

    void setTopic(String newTopic) {
        topic = newTopic;
        readers = null;
    }

    /** See {@link JsonDecoder#hasReadInexactKey}. */
    boolean hasReadInexactKey() {
        return hasReadInexactKey;
    }

    /** Throws the result of {@link JsonDecoder#findUntypedValueFailure} for the payload that was just read. */
    void checkNoUntypedValue() throws InvalidValueException {
        if (untypedValueFailure != null) {
            throw untypedValueFailure;
        }
    }

    UnmatchedKeys getUnmatchedKeys() {
        return unmatchedKeys;
    }

    /** Returns the next step to the layout that the record's schema needs, if the table lacks one. */
    Optional<TableLayout> readPayload(byte[] bytes, int offset, int length) throws InvalidValueException {
        hasReadInexactKey = false;
        comparesKeys = false;
        try {
            return readItems(bytes, offset, offset + length);
        } catch (InvalidValueException e) {
            if (hasReadInexactKey) {
                comparesKeys = true;
                row.restartRow();
                return readItems(bytes, offset, offset + length);
            }
            Field column = e.getField();
            if (removesRepeatedKeys
                    || column == null
                    || column.kind != FieldKind.MAP
                    || bindings.format.options().format() != Format.PROTOBUF) {
                throw e;
            }
            removesRepeatedKeys = true;
            readersByTopic.clear();
            readers = null;
            row.restartRow();
            return readItems(bytes, offset, offset + length);
        }
    }

    /** Returns the schema of the value that was just read, if only the stored identities can preserve its aliases. */
    Optional<WriterSchema> findLastSchemaWithoutHistory() {
        return findLastSchema()
                .filter(schema -> schema.message() == null
                        && !schema.registered().history().isKnown());
    }

    /** Returns the Avro or Protobuf schema of the value that was just read. */
    Optional<WriterSchema> findLastSchema() {
        return Optional.ofNullable(lastValue).map(CompiledValue::schema);
    }

    /** Returns the Avro or Protobuf schema of the key that was just read. */
    Optional<WriterSchema> findLastKeySchema() {
        return Optional.ofNullable(lastKeySchema);
    }

    /** Returns the Avro or Protobuf schema of the part at which reading ended: the value, or a key that has failed. */
    Optional<WriterSchema> findLastPartSchema() {
        return lastValue == null ? findLastKeySchema() : findLastSchema();
    }

    /** Returns the binding of the payload that was just read, in {@code bytes} up to {@code end}, if its type is known. */
    Optional<RecordBinding> findLastBinding(byte[] bytes, int end) {
        CompiledValue value = lastValue;
        if (value == null || value.binding != null) {
            return Optional.ofNullable(value).map(CompiledValue::binding);
        }
        int start = valueStart + JsonDecoder.measurePrefix(bytes, valueStart, end - valueStart);
        SourceType declared = value.jsonType;
        Optional<SourceType> inferred = JsonTypes.inferType(bytes, start, end - start);
        return (declared == null ? inferred : Optional.of(JsonTypes.extendType(declared, inferred.orElse(declared))))
                .map(type -> bindings.binder.bindRecord(type, topic, SchemaHistory.UNKNOWN));
    }

    private Optional<TableLayout> readItems(byte[] bytes, int start, int end) throws InvalidValueException {
        if (readers == null) {
            readers = readersByTopic.computeIfAbsent(topic, this::createReaders);
        }
        TopicReaders current = readers;
        lastValue = null;
        lastKeySchema = null;
        untypedValueFailure = null;
        nextLayoutOfKey = Optional.empty();
        input.startRecord(bytes, start, end - start);
        for (int index = 0; index < current.metadata.size(); index++) {
            int length = input.readFixed32();
            if (length == PayloadEncoder.SCHEMA_ID_MARKER) {
                int idLength = input.readFixed32();
                length = input.readFixed32();
                if (decodedKeyColumns[index] == null) {
                    input.skipBytes(idLength);
                    length -= idLength;
                }
            }
            if (length != PayloadEncoder.NULL_LENGTH) {
                int itemStart = input.skipBytes(length);
                input.startRecord(bytes, itemStart, length);
                current.metadata.get(index).readValue();
                input.startRecord(bytes, itemStart + length, end - itemStart - length);
            } else if (decodedKeyColumns[index] != null) {
                row.getPathProgress()
                        .addNull(
                                decodedKeyColumns[index],
                                metadataMappings.get(index).path().size());
            }
        }
        valueStart = input.position;
        input.startRecord(bytes, valueStart, end - valueStart);
        CompiledValue value = current.values.selectReader(input);
        lastValue = value;
        value.reader.readValue();
        return value.nextLayout.isPresent() ? value.nextLayout : nextLayoutOfKey;
    }

    private TopicReaders createReaders(String topicName) {
        return new TopicReaders(
                new ReaderSelector<>(bindings.format, topicName, RecordPart.VALUE, this::compileValue),
                bindings.format.options().listMetadataMappings().stream()
                        .map(this::compileMetadata)
                        .toList());
    }

    private CompiledValue compileValue(@Nullable WriterSchema schema) {
        if (schema == null || bindings.format.isJson()) {
            // A schema that declares no properties leaves every key to inference.
            SourceType declared = schema == null ? null : schema.deriveType();
            if (declared instanceof SourceType.Combination) {
                return new CompiledValue(
                        compileJson(bindings.binder.bindJsonValue(declared)), null, null, Optional.empty(), null);
            }
            return schema != null && declared instanceof SourceType.Struct
                    ? compileDeclaredJson(
                            bindings.binder.bindJsonValue(declared),
                            declared,
                            schema.topic(),
                            schema.registered().history())
                    : new CompiledValue(
                            compileJson(bindings.binder.bindJsonValue(null)), null, null, Optional.empty(), null);
        }
        RecordBinding binding = bindings.getBinding(schema);
        if (binding.hasInexactName()) {
            unmatchedKeys.markUnknown();
        }
        return new CompiledValue(
                compileBinary(schema, binding.getRoot()), binding, null, binding.findNextLayout(), schema);
    }

    private CompiledValue compileDeclaredJson(
            JsonBinding binding, SourceType declared, String topicName, SchemaHistory history) {
        JsonUnits units = bindings.binder.bindJsonUnits(binding, declared, topicName, history);
        ValueReader json = compileJson(units.createBinding());
        ValueReader reader = () -> {
            json.readValue();
            units.checkRecord(input.bytes, input.start, input.end - input.start);
        };
        return new CompiledValue(reader, null, declared, bindings.binder.findLayoutWithUnits(topicName, units), null);
    }

    private ValueReader compileMetadata(ColumnMapping mapping) {
        Field column = bindings.binder.getColumn(mapping);
        ValueReader text = () -> converter.writeText(column, input.bytes, input.position, input.end - input.position);
        if (PayloadEncoder.isDecodedKey(mapping, column.type)) {
            ReaderSelector<ValueReader> keys = new ReaderSelector<>(
                    bindings.format,
                    topic,
                    RecordPart.KEY,
                    schema -> schema == null && mapping.path().isEmpty() && column.type.isPrimitiveType()
                            ? text
                            : compileKey(mapping, schema));
            return () -> keys.selectReader(input).readValue();
        }
        return switch (mapping.origin()) {
            case TIMESTAMP -> () -> converter.writeTimeCount(column, input.readFixed64(), TimeCount.INSTANT_MILLIS);
            case PARTITION, OFFSET -> () -> converter.writeInteger(column, input.readFixed64());
            default -> text;
        };
    }

    private ValueReader compileKey(ColumnMapping mapping, @Nullable WriterSchema schema) {
        if (schema == null) {
            return compileJson(bindings.binder.bindJsonKey(mapping, null));
        }
        SourceType type = schema.deriveType();
        if (schema.registered().schema().getFormat() == Format.JSON) {
            CompiledValue key = compileDeclaredJson(
                    bindings.binder.bindJsonKey(mapping, type),
                    type,
                    TableBinder.getKeyTopic(schema.topic()),
                    schema.registered().history());
            return reportNextLayout(key.reader, key.nextLayout);
        }
        RecordBinding binding = bindings.binder.bindKey(
                mapping, type, schema.topic(), schema.registered().history());
        ValueReader keyReader = reportNextLayout(compileBinary(schema, binding.getRoot()), binding.findNextLayout());
        return () -> {
            lastKeySchema = schema;
            keyReader.readValue();
        };
    }

    private ValueReader reportNextLayout(ValueReader keyReader, Optional<TableLayout> nextLayout) {
        return nextLayout.isEmpty()
                ? keyReader
                : () -> {
                    keyReader.readValue();
                    nextLayoutOfKey = nextLayout;
                };
    }

    private ValueReader compileJson(JsonBinding binding) {
        JsonDecoder decoder = new JsonDecoder(bindings.spec, binding, row, unmatchedKeys);
        return () -> {
            try {
                decoder.decodeDocument(input.bytes, input.start, input.end - input.start, row, comparesKeys);
                if (untypedValueFailure == null) {
                    untypedValueFailure = decoder.findUntypedValueFailure();
                }
            } finally {
                hasReadInexactKey |= decoder.hasReadInexactKey();
            }
        };
    }

    private ValueReader compileBinary(WriterSchema schema, Binding binding) {
        if (schema.registered().schema() instanceof ProtobufSchema protobuf) {
            boolean ignoresUnknown =
                    bindings.spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE;
            return new ProtobufCompiler(
                            new ProtobufScalars(input, converter), row, protobuf, ignoresUnknown, removesRepeatedKeys)
                    .compileRoot(Objects.requireNonNull(schema.message()), binding);
        }
        return new AvroCompiler(input, row, converter)
                .compileRoot(((AvroSchema) schema.registered().schema()).schema(), binding);
    }
}
