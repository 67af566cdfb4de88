package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.SchemaResolver.Outcome;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.Payload;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Turns the Kafka records of one partition into payloads.
 *
 * <p>A payload has an item for each of the job's metadata mappings, and then the record's value. An item is its length
 * (4 bytes, little-endian; -1 for null) and its bytes, which for a number are 8, little-endian. The item of a whole key
 * whose schema id is in a header starts with that id, and follows {@link #SCHEMA_ID_MARKER} and the id's length. Writer logs store
 * payloads, so they depend on no column, and a change of an item's meaning must also change {@code SourceSpec.payload_digest}.
 */
public final class PayloadEncoder {
    static final int NULL_LENGTH = -1;

    /** Release 0.5.0 fails on this length with an unchecked exception, and so reads its source again. */
    static final int SCHEMA_ID_MARKER = Integer.MAX_VALUE;

    private final Function<TableLayout, JobFormat> formatsByLayout;
    private final JobFormat format;
    private final boolean isPlainJson;
    private final List<ColumnMapping> metadata;
    private final SchemaResolver keySchemas;
    private final SchemaResolver valueSchemas;

    private volatile boolean resolvesKeySchemas;

    PayloadEncoder(Function<TableLayout, JobFormat> formatsByLayout, TableLayout layout, Duration maxRegistryLag) {
        this.formatsByLayout = formatsByLayout;
        format = formatsByLayout.apply(layout);
        isPlainJson = format.options().isPlainJson() && format.registry() == null && format.fileSchema() == null;
        metadata = format.options().listMetadataMappings();
        keySchemas = new SchemaResolver(format, RecordPart.KEY, maxRegistryLag);
        valueSchemas = new SchemaResolver(format, RecordPart.VALUE, maxRegistryLag);
        setLayout(layout);
    }

    /** The columns of {@code layout} decide whether a record waits for the schema of its key, or for a subject. Any thread may call it. */
    public void setLayout(TableLayout layout) {
        HistoryWaits historyWaits = formatsByLayout.apply(layout).historyWaits();
        keySchemas.setHistoryWaits(historyWaits);
        valueSchemas.setHistoryWaits(historyWaits);
        resolvesKeySchemas = format.registry() != null
                && metadata.stream()
                        .filter(mapping -> mapping.origin() == ColumnMapping.Origin.KEY)
                        .anyMatch(mapping -> isDecodedKey(
                                mapping,
                                SchemaParser.fromJson(layout.getSchemaJson()).findType(mapping.column())));
    }

    /** A binary or fixed column takes a whole key as it is, whatever its first bytes are. */
    static boolean isDecodedKey(ColumnMapping mapping, @Nullable Type columnType) {
        return mapping.origin() == ColumnMapping.Origin.KEY
                && columnType != null
                && (!mapping.path().isEmpty()
                        || !Set.of(Type.TypeID.BINARY, Type.TypeID.FIXED).contains(columnType.typeId()));
    }

    /** Returns why the latest record waits for its schema. Any thread may call it. */
    public Optional<String> findError() {
        return valueSchemas.findError().or(keySchemas::findError);
    }

    /** Returns null if the record must be offered again later, because its schema is not known yet. */
    public @Nullable Payload tryEncodeRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        ByteBuffer value = getContent(record, RecordPart.VALUE);
        int start = value.arrayOffset() + value.position();
        byte[] bytes = value.array();
        int length = value.remaining();
        if (isPlainJson) {
            return Payload.ofJson(bytes, start, length);
        }
        if (length > Payload.MAX_BYTES) {
            // The result is an oversized record, whatever its schema is.
            return Payload.ofSourceDefined(bytes, start, length);
        }
        Outcome outcome = resolveSchemas(record, value, false);
        if (!outcome.isResolved()) {
            return outcome.rejection()
                    .map(reason -> Payload.ofRejected(DeadLetterReason.UNUSABLE_SCHEMA, reason, bytes, start, length))
                    .orElse(null);
        }
        if (metadata.isEmpty()) {
            return Payload.ofSourceDefined(bytes, start, length);
        }
        byte[] payload = prependMetadata(record, value);
        return payload.length > Payload.MAX_BYTES
                ? Payload.ofRejected(
                        DeadLetterReason.INVALID_VALUE,
                        "The value and its mapped key and headers have " + payload.length + " bytes; the limit is "
                                + Payload.MAX_BYTES,
                        bytes,
                        start,
                        length)
                : Payload.ofSourceDefined(payload, 0, payload.length);
    }

    /**
     * Blocks until the record's schema is known, and returns the bytes of its source-defined payload; nothing if the registry
     * lacks that schema. Throws if the registry is unavailable.
     */
    public Optional<byte[]> encodeRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        ByteBuffer value = getContent(record, RecordPart.VALUE);
        return resolveSchemas(record, value, true).isResolved()
                ? Optional.of(prependMetadata(record, value))
                : Optional.empty();
    }

    private Outcome resolveSchemas(ConsumerRecord<ByteBuffer, ByteBuffer> record, ByteBuffer value, boolean blocks) {
        Outcome outcome = valueSchemas.resolveSchema(value, record, blocks);
        return outcome.isResolved() && resolvesKeySchemas && record.key() != null
                ? keySchemas.resolveSchema(getContent(record, RecordPart.KEY), record, blocks)
                : outcome;
    }

    /** Returns the key or value in an array, starting with the id of its schema if it has one. */
    private ByteBuffer getContent(ConsumerRecord<ByteBuffer, ByteBuffer> record, RecordPart part) {
        ByteBuffer content = part == RecordPart.KEY ? record.key() : record.value();
        if (format.registry() != null) {
            content = part.inlineSchemaId(
                    content, record.headers(), format.options().format());
        }
        return content.hasArray() ? content : ByteBuffer.wrap(ByteBuffers.toByteArray(content));
    }

    private byte[] prependMetadata(ConsumerRecord<ByteBuffer, ByteBuffer> record, ByteBuffer value) {
        @Nullable ByteBuffer[] items = new ByteBuffer[metadata.size()];
        long sizeBytes = value.remaining();
        for (int index = 0; index < items.length; index++) {
            ByteBuffer item = getMetadata(metadata.get(index), record);
            items[index] = item;
            sizeBytes += Integer.BYTES + (item == null ? 0L : item.remaining());
            sizeBytes += measureSchemaId(metadata.get(index), item, record) > 0 ? 2 * Integer.BYTES : 0;
        }

        byte[] payload = new byte[(int) sizeBytes];
        ByteBuffer output = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < items.length; index++) {
            ByteBuffer item = items[index];
            int idLength = measureSchemaId(metadata.get(index), item, record);
            if (idLength > 0) {
                output.putInt(SCHEMA_ID_MARKER).putInt(idLength);
            }
            if (item == null) {
                output.putInt(NULL_LENGTH);
            } else {
                output.putInt(item.remaining()).put(item.duplicate());
            }
        }
        output.put(value.duplicate());
        return payload;
    }

    /** Returns how many bytes of a header precede the whole key in {@code item}; 0 for another item. */
    private static int measureSchemaId(
            ColumnMapping mapping, @Nullable ByteBuffer item, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return item != null
                        && mapping.origin() == ColumnMapping.Origin.KEY
                        && mapping.path().isEmpty()
                ? item.remaining() - record.key().remaining()
                : 0;
    }

    private @Nullable ByteBuffer getMetadata(ColumnMapping mapping, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return switch (mapping.origin()) {
            case KEY -> record.key() == null ? null : getContent(record, RecordPart.KEY);
            case TOPIC -> ByteBuffer.wrap(record.topic().getBytes(UTF_8));
            case PARTITION -> encodeNumber(record.partition());
            case OFFSET -> encodeNumber(record.offset());
            case TIMESTAMP ->
                record.timestamp() == ConsumerRecord.NO_TIMESTAMP ? null : encodeNumber(record.timestamp());
            case HEADER -> {
                Header header = record.headers().lastHeader(mapping.path().get(0));
                if (header != null && header.value() == null) {
                    format.mappingCheck().confirmHeader(mapping);
                }
                yield header == null || header.value() == null ? null : ByteBuffer.wrap(header.value());
            }
            case VALUE ->
                throw new IllegalArgumentException("Column " + mapping.column() + " is not mapped to metadata");
        };
    }

    private static ByteBuffer encodeNumber(long value) {
        return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(0, value);
    }
}
