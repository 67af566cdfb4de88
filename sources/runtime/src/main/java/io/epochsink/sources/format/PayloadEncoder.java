package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.schema.SchemaRegistry;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.Payload;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Turns the Kafka records of one partition into payloads.
 *
 * <p>A payload has an item for each of the job's metadata mappings, and then the record's value. An item is its length
 * (4 bytes, little-endian; -1 for null) and its bytes, which for a number are 8, little-endian. Writer logs store
 * payloads, so a change of this format must also change {@code SourceSpec.payload_digest}.
 */
public final class PayloadEncoder {
    static final int NULL_LENGTH = -1;

    /** Spares the partition a pause and another fetch if the registry answers promptly. */
    private static final Duration INLINE_WAIT = Duration.ofMillis(20);

    private final JobFormat format;
    private final boolean isPlainJson;
    private final List<ColumnMapping> metadata;
    private long resolvedSchemaId = Long.MIN_VALUE;
    private boolean isWaiting;
    private volatile Optional<String> registryError = Optional.empty();

    PayloadEncoder(JobFormat format) {
        this.format = format;
        this.isPlainJson = format.options().isPlainJson();
        this.metadata = format.options().listMetadataMappings();
    }

    /** Returns why the latest record waits for its schema. Any thread may call it. */
    public Optional<String> findError() {
        return registryError;
    }

    /** Returns null if the record must be offered again later, because its schema is not known yet. */
    public @Nullable Payload tryEncodeRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        ByteBuffer value = record.value().hasArray()
                ? record.value()
                : ByteBuffer.allocate(record.value().remaining())
                        .put(record.value().duplicate())
                        .flip();
        int start = value.arrayOffset() + value.position();
        byte[] bytes = value.array();
        int length = value.remaining();
        if (isPlainJson) {
            return Payload.ofJson(bytes, start, length);
        }
        SchemaRegistry registry = format.registry();
        if (registry != null
                && RegistryHeader.isPresent(bytes, start, length)
                && RegistryHeader.readSchemaId(bytes, start) != resolvedSchemaId) {
            Optional<String> rejection = resolveSchema(
                    registry, RegistryHeader.readSchemaId(bytes, start), Instant.ofEpochMilli(record.timestamp()));
            if (rejection.isPresent() || isWaiting) {
                return rejection
                        .map(reason ->
                                Payload.ofRejected(DeadLetterReason.UNUSABLE_SCHEMA, reason, bytes, start, length))
                        .orElse(null);
            }
        }
        if (metadata.isEmpty() || length > Payload.MAX_BYTES) {
            return Payload.ofSourceDefined(bytes, start, length);
        }
        byte[] payload = prependMetadata(record, bytes, start, length);
        return payload.length > Payload.MAX_BYTES
                ? Payload.ofRejected(
                        DeadLetterReason.OVERSIZED_RECORD,
                        "The record has " + payload.length + " bytes; the limit is " + Payload.MAX_BYTES,
                        bytes,
                        start,
                        length)
                : Payload.ofSourceDefined(payload, 0, payload.length);
    }

    /** Returns why records of schema {@code id} are bad records, if they are. */
    private Optional<String> resolveSchema(SchemaRegistry registry, int id, Instant recordTime) {
        SchemaRegistry.Request request = registry.requestSchema(id);
        CompletableFuture<Boolean> outcome = request.schema().handle((schema, error) -> error == null);
        boolean isResolved = isWaiting
                ? outcome.getNow(false)
                : outcome.completeOnTimeout(false, INLINE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
        Optional<String> rejection =
                request.findPermanentFailure(recordTime).map(failure -> "schema " + id + ": " + failure.getMessage());
        isWaiting = !isResolved && rejection.isEmpty();
        if (isResolved) {
            resolvedSchemaId = id;
        }
        registryError = isWaiting
                ? request.findFailure()
                        .map(failure -> "Waiting for schema " + id + ": " + failure.getMessage())
                        .or(() -> registryError)
                : Optional.empty();
        return rejection;
    }

    /**
     * Blocks until the record's schema is known, and returns the bytes of its source-defined payload; nothing if the registry
     * lacks that schema. Throws if the registry is unavailable.
     */
    public Optional<byte[]> encodeRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        byte[] value = new byte[record.value().remaining()];
        record.value().duplicate().get(value);
        if (format.registry() != null && RegistryHeader.isPresent(value, 0, value.length)) {
            SchemaRegistry.Request request = format.registry().requestSchema(RegistryHeader.readSchemaId(value, 0));
            if (request.schema().handle((schema, error) -> error != null).join()) {
                if (request.findPermanentFailure(Instant.EPOCH).isPresent()) {
                    return Optional.empty();
                }
                throw request.findFailure().orElseThrow();
            }
        }
        return Optional.of(prependMetadata(record, value, 0, value.length));
    }

    private byte[] prependMetadata(ConsumerRecord<ByteBuffer, ByteBuffer> record, byte[] bytes, int start, int length) {
        @Nullable ByteBuffer[] items = new ByteBuffer[metadata.size()];
        long sizeBytes = length;
        for (int index = 0; index < items.length; index++) {
            ByteBuffer item = getMetadata(metadata.get(index), record);
            items[index] = item;
            sizeBytes += Integer.BYTES + (item == null ? 0L : item.remaining());
        }

        byte[] payload = new byte[(int) sizeBytes];
        ByteBuffer output = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
        for (ByteBuffer item : items) {
            if (item == null) {
                output.putInt(NULL_LENGTH);
            } else {
                output.putInt(item.remaining()).put(item.duplicate());
            }
        }
        output.put(bytes, start, length);
        return payload;
    }

    private static @Nullable ByteBuffer getMetadata(
            ColumnMapping mapping, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return switch (mapping.origin()) {
            case KEY -> record.key();
            case TOPIC -> ByteBuffer.wrap(record.topic().getBytes(UTF_8));
            case PARTITION -> encodeNumber(record.partition());
            case OFFSET -> encodeNumber(record.offset());
            case TIMESTAMP ->
                record.timestamp() == ConsumerRecord.NO_TIMESTAMP ? null : encodeNumber(record.timestamp());
            case HEADER -> {
                Header header = record.headers().lastHeader(mapping.path().get(0));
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
