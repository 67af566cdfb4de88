package io.epochsink.sources.format;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import io.epochsink.sources.format.JobBindings.WriterSchema;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.sources.schema.RegisteredSchema;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SchemaId;
import io.epochsink.sources.schema.SchemaRegistry;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.InvalidValueException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the schema of each key or value of one topic, and keeps the reader of type {@code T} that was compiled for it. */
final class ReaderSelector<T> {
    /** The source has fetched each schema before it logged a record, so only a replay after a restart waits. */
    private static final Duration REGISTRY_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_READER_COUNT = 100;

    interface ReaderCompiler<T> {
        /** {@code schema} is null for bytes without one. */
        T compileReader(@Nullable WriterSchema schema);
    }

    private final JobFormat format;
    private final String topic;
    private final RecordPart part;
    private final ReaderCompiler<T> compiler;
    /** By the bytes before the content: the registry's header, and what selects a Protobuf message. */
    private final Map<ByteString, T> readersByPrefix = new HashMap<>();

    private byte[] lastPrefix = {};
    private @Nullable T lastReader;

    ReaderSelector(JobFormat format, String topic, RecordPart part, ReaderCompiler<T> compiler) {
        this.format = format;
        this.topic = topic;
        this.part = part;
        this.compiler = compiler;
    }

    /** Moves {@code input} to the content, and returns its reader. */
    T selectReader(ByteReader input) throws InvalidValueException {
        int prefixEnd = input.position + lastPrefix.length;
        if (lastReader != null
                && prefixEnd <= input.end
                && Arrays.equals(input.bytes, input.position, prefixEnd, lastPrefix, 0, lastPrefix.length)) {
            input.position = prefixEnd;
            return lastReader;
        }
        return lookUpReader(input);
    }

    private T lookUpReader(ByteReader input) throws InvalidValueException {
        int start = input.position;
        WriterSchema schema = readSchema(input);
        ByteString prefix = ByteString.copyFrom(input.bytes, start, input.position - start);
        T reader = readersByPrefix.get(prefix);
        if (reader == null) {
            reader = compiler.compileReader(schema);
            if (readersByPrefix.size() == MAX_READER_COUNT) {
                readersByPrefix.clear();
            }
            readersByPrefix.put(prefix, reader);
        }
        // An empty prefix would also match bytes with a header.
        if (format.registry() == null || schema != null) {
            lastPrefix = prefix.toByteArray();
            lastReader = reader;
        }
        return reader;
    }

    private @Nullable WriterSchema readSchema(ByteReader input) throws InvalidValueException {
        SchemaRegistry registry = format.registry();
        RegisteredSchema registered = registry != null
                ? readRegisteredSchema(input, registry)
                : part == RecordPart.VALUE ? format.fileSchema() : null;
        if (registered == null) {
            return null;
        }
        Descriptor message = null;
        if (registered.schema() instanceof ProtobufSchema protobuf) {
            message = registry == null
                    ? protobuf.getMessage(format.options().messageName())
                    : MessageSelector.readMessageType(input, protobuf);
        }
        return new WriterSchema(topic, registered, message);
    }

    private @Nullable RegisteredSchema readRegisteredSchema(ByteReader input, SchemaRegistry registry)
            throws InvalidValueException {
        int headerBytes = part.measureHeader(input.bytes, input.position, input.end - input.position);
        if (headerBytes == 0) {
            if (part == RecordPart.KEY || format.isJson()) {
                return null;
            }
            throw InvalidValueException.ofMalformedRecord(
                    "the record does not start with a zero byte and a schema id; for such records, set source.schema_file"
                            + " instead of source.schema_registry_url");
        }
        SchemaId id = SchemaId.readId(input.bytes, input.skipBytes(headerBytes), headerBytes);
        SchemaRegistry.Request request =
                registry.requestSchema(format.createRegistryKey(id, topic, part), format.creationTimeNanos());
        RegisteredSchema registered;
        try {
            registered = request.schema()
                    .copy()
                    .orTimeout(REGISTRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            if (part == RecordPart.VALUE
                    && format.isJson()
                    && request.findFailure()
                            .filter(SchemaException::permitsPlainJson)
                            .isPresent()) {
                return null;
            }
            // It is unchecked, so it makes no bad record: the writer reads its source again, which waits for the
            // registry.
            throw e;
        }
        if (part == RecordPart.VALUE
                && registered.schema().getFormat() != format.options().format()) {
            throw new InvalidValueException(
                    DeadLetterReason.UNUSABLE_SCHEMA,
                    "schema " + id.text() + " is " + registered.schema().getFormat() + ", but source.format is "
                            + format.options().format());
        }
        checkMappings(registered);
        return registered;
    }

    /** The log can hold records from before an update of the mappings. The writer reads them again, and its source stops the job. */
    private void checkMappings(RegisteredSchema schema) {
        Optional<String> error = format.mappingCheck()
                .requestCheck(topic, part, schema)
                .copy()
                .orTimeout(REGISTRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        checkState(error.isEmpty(), "%s", error.orElse(""));
    }
}
