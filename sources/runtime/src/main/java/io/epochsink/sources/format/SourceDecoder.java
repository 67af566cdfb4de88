package io.epochsink.sources.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.schema.AvroSchema;
import io.epochsink.sources.schema.JsonTypes;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.sources.schema.RecordSchema;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SchemaRegistry;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JsonDecoder;
import io.epochsink.writer.record.RecordDecoder;
import io.epochsink.writer.record.RowBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** Decodes the payloads of {@link PayloadEncoder}. Every call must pass the same row builder. */
final class SourceDecoder implements RecordDecoder {
    /** The source has fetched each schema before it logged a record, so only a replay after a restart waits. */
    private static final Duration REGISTRY_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_READER_COUNT = 100;

    private final JobSpec spec;
    private final TableLayout layout;
    private final JobFormat format;
    private final List<ColumnMapping> metadata;
    private final ByteReader input = new ByteReader();
    /** By the bytes before a value's content: its registry header and Protobuf message indexes. */
    private final Map<ByteString, ValueReader> readersByPrefix = new HashMap<>();

    private byte[] lastPrefix = {};
    private @Nullable ValueReader lastReader;

    SourceDecoder(JobSpec spec, TableLayout layout, JobFormat format) {
        this.layout = layout;
        this.spec = spec;
        this.format = format;
        this.metadata = format.options().listMetadataMappings();
    }

    @Override
    public void decodeRecord(byte[] bytes, int offset, int length, RowBuilder row) throws InvalidValueException {
        input.startRecord(bytes, offset, length);
        for (int index = 0; index < metadata.size(); index++) {
            writeMetadata(metadata.get(index), row);
        }
        int prefixEnd = input.position + lastPrefix.length;
        if (lastReader != null
                && prefixEnd <= input.end
                && Arrays.equals(bytes, input.position, prefixEnd, lastPrefix, 0, lastPrefix.length)) {
            input.position = prefixEnd;
            lastReader.readValue();
        } else {
            selectReader(row).readValue();
        }
    }

    @Override
    public ByteBuffer getRawBytes(ByteBuffer payload) {
        ByteBuffer value = payload.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < metadata.size(); index++) {
            int length = Math.max(0, value.getInt());
            value.position(value.position() + length);
        }
        return value;
    }

    private void writeMetadata(ColumnMapping mapping, RowBuilder row) throws InvalidValueException {
        int length = input.readFixed32();
        if (length == PayloadEncoder.NULL_LENGTH) {
            return;
        }
        Field column = row.getRoot().getChild(mapping.column());
        ScalarWriter scalars = new ScalarWriter(row, spec);
        switch (mapping.origin()) {
            case TIMESTAMP -> scalars.writeEpochCount(column, input.readFixed64(), 1_000, true);
            case PARTITION, OFFSET -> scalars.writeInteger(column, input.readFixed64());
            default -> scalars.writeText(column, input.bytes, input.skipBytes(length), length);
        }
    }

    private ValueReader selectReader(RowBuilder row) throws InvalidValueException {
        int start = input.position;
        RecordSchema schema = format.registry() == null ? format.schema() : readSchema(format.registry());
        Descriptor message = schema instanceof ProtobufSchema protobuf ? readMessageType(protobuf) : null;
        ByteString prefix = ByteString.copyFrom(input.bytes, start, input.position - start);
        ValueReader reader = readersByPrefix.get(prefix);
        if (reader == null) {
            reader = compileReader(schema, message, row);
            if (readersByPrefix.size() == MAX_READER_COUNT) {
                readersByPrefix.clear();
            }
            readersByPrefix.put(prefix, reader);
        }
        lastPrefix = prefix.toByteArray();
        lastReader = reader;
        return reader;
    }

    private ValueReader compileReader(@Nullable RecordSchema schema, @Nullable Descriptor message, RowBuilder row)
            throws InvalidValueException {
        Target root = Target.createRoot(
                row.getRoot(),
                format.options().mappings(),
                layout,
                spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        if (schema != null && addsColumns()) {
            try {
                SchemaRequest.requestMissingColumns(
                        schema.deriveRowType(Optional.ofNullable(message).map(Descriptor::getFullName)), root);
            } catch (SchemaException e) {
                return () -> {
                    throw new InvalidValueException(
                            DeadLetterReason.UNUSABLE_SCHEMA, "the record's schema has no table: " + e.getMessage());
                };
            }
        }
        ScalarWriter scalars = new ScalarWriter(row, spec);
        if (schema instanceof AvroSchema avro) {
            return new AvroCompiler(input, row, scalars).compileRoot(avro.schema(), root);
        }
        return message != null
                ? new ProtobufCompiler(input, row, scalars).compileRoot(message, root)
                : compileJsonReader(row, root);
    }

    /** Only a record that does not fit is read again, for its type. */
    private ValueReader compileJsonReader(RowBuilder row, Target root) {
        JsonMapper mapper = new JsonMapper(input, row, spec, root);
        JsonDecoder decoder = new JsonDecoder(spec);
        Set<Integer> fieldIds =
                TypeUtil.indexById(row.getRoot().type.asStructType()).keySet();
        boolean hasRenamedColumn =
                layout.getFormerFieldsList().stream().anyMatch(field -> fieldIds.contains(field.getFieldId()));
        ValueReader reader = format.options().mappings().isEmpty() && !hasRenamedColumn
                ? () -> decoder.decodeRecord(input.bytes, input.position, input.end - input.position, row)
                : mapper::readRecord;
        return !addsColumns()
                ? reader
                : () -> {
                    try {
                        reader.readValue();
                    } catch (InvalidValueException mismatch) {
                        try (JsonParser parser = mapper.createParser()) {
                            if (parser.nextToken() == JsonToken.START_OBJECT) {
                                SchemaRequest.requestMissingColumns(
                                        Objects.requireNonNull(JsonTypes.inferType(parser)), root);
                            }
                        } catch (IOException | SchemaException hasNoType) {
                            throw mismatch;
                        }
                        throw mismatch;
                    }
                };
    }

    private boolean addsColumns() {
        return spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN;
    }

    private RecordSchema readSchema(SchemaRegistry registry) throws InvalidValueException {
        if (!RegistryHeader.isPresent(input.bytes, input.position, input.end - input.position)) {
            throw InvalidValueException.ofMalformedRecord(
                    "the record does not start with a zero byte and a schema id; for such records, set source.schema_file"
                            + " instead of source.schema_registry_url");
        }
        int id = RegistryHeader.readSchemaId(input.bytes, input.skipBytes(RegistryHeader.BYTES));
        // A failure is unchecked, so it makes no bad record: the writer reads its source again, which waits for the
        // registry.
        RecordSchema schema = registry.requestSchema(id)
                .schema()
                .copy()
                .orTimeout(REGISTRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (schema.getFormat() != format.options().format()) {
            throw new InvalidValueException(
                    DeadLetterReason.UNUSABLE_SCHEMA,
                    "schema " + id + " is " + schema.getFormat() + ", but source.format is "
                            + format.options().format());
        }
        return schema;
    }

    /** The registry's header is followed by the path of the message in its file. An empty path means the first. */
    private Descriptor readMessageType(ProtobufSchema schema) throws InvalidValueException {
        if (format.registry() == null) {
            return schema.getMessage(format.options().messageName());
        }
        long remainingCount = input.readSignedVarint();
        List<Descriptor> candidates = schema.file().getMessageTypes();
        while (true) {
            long index = remainingCount == 0 ? 0 : input.readSignedVarint();
            if (remainingCount < 0 || index < 0 || index >= candidates.size()) {
                throw InvalidValueException.ofMalformedRecord(
                        "the record's message indexes name no message of its schema");
            }
            if (--remainingCount <= 0) {
                return candidates.get((int) index);
            }
            candidates = candidates.get((int) index).getNestedTypes();
        }
    }
}
