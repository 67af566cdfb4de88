package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.ExpressionInput;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.format.JobBindings.WriterSchema;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.schema.AvroSchema;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.writer.record.InputPath;
import io.epochsink.writer.record.InputValues;
import io.epochsink.writer.record.InputValues.Marker;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JsonInputReader;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.ValueConverter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the inputs of a job's expressions from the payloads of {@link PayloadEncoder}, whatever the table's columns are. */
final class PayloadInputReader {
    private final JobFormat format;
    private final JobSpec spec;
    private final RowBuilder tableRow;
    private final InputValues values;
    private final InputPath root;
    private final List<ColumnMapping> metadata;

    /** For each of {@link #metadata}, the index of its input, or -1. */
    private final int[] inputIndexes;

    private final ByteReader input = new ByteReader();
    private final Map<String, ReaderSelector<ValueReader>> selectorsByTopic = new HashMap<>();

    /** The results are written to {@code values}. */
    PayloadInputReader(JobBindings bindings, RowBuilder tableRow, InputValues values) {
        this.tableRow = tableRow;
        this.values = values;
        format = bindings.format;
        // Expressions have no times, so their digits do not matter.
        spec = bindings.spec.toBuilder().setTruncateTimestamps(true).build();
        root = InputPath.createRoot(spec.getExpressions());
        metadata = format.options().listMetadataMappings();
        List<String> names = Lists.transform(spec.getExpressions().getInputsList(), ExpressionInput::getMetadata);
        inputIndexes = metadata.stream()
                .mapToInt(item -> format.options().inputs().contains(item) ? names.indexOf(item.formatSource()) : -1)
                .toArray();
    }

    void readInputs(String topic, byte[] bytes, int offset, int length) throws InvalidValueException {
        input.startRecord(bytes, offset, length);
        for (int item = 0; item < inputIndexes.length; item++) {
            int itemBytes = input.readFixed32();
            int start = itemBytes == PayloadEncoder.NULL_LENGTH ? input.position : input.skipBytes(itemBytes);
            if (inputIndexes[item] >= 0) {
                values.setValue(
                        inputIndexes[item], convertItem(metadata.get(item).origin(), bytes, start, itemBytes));
            }
        }
        if (!root.children.isEmpty()) {
            input.startRecord(bytes, input.position, input.end - input.position);
            selectorsByTopic
                    .computeIfAbsent(topic, this::createSelector)
                    .selectReader(input)
                    .readValue();
        }
    }

    /** A key that starts with a zero byte has a schema, or is a binary number. */
    private static Object convertItem(ColumnMapping.Origin origin, byte[] bytes, int start, int length) {
        if (length == PayloadEncoder.NULL_LENGTH) {
            return origin == ColumnMapping.Origin.HEADER ? Marker.MISSING : Marker.NULL;
        }
        return switch (origin) {
            case TIMESTAMP, PARTITION, OFFSET ->
                BigDecimal.valueOf(
                        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(start));
            default ->
                (length == 0 || bytes[start] != 0) && Utf8.isWellFormed(bytes, start, length)
                        ? new String(bytes, start, length, UTF_8)
                        : Marker.OPAQUE;
        };
    }

    private ReaderSelector<ValueReader> createSelector(String topic) {
        return new ReaderSelector<>(format, topic, RecordPart.VALUE, this::compileReader);
    }

    private ValueReader compileReader(@Nullable WriterSchema schema) {
        if (schema == null || format.isJson()) {
            JsonInputReader json = new JsonInputReader(root);
            return () -> json.readInputs(input.bytes, input.start, input.end - input.start, values);
        }
        InputBinder binder = new InputBinder(schema.deriveType(), root, tableRow);
        RowBuilder row = binder.getRow();
        ValueConverter converter = new ValueConverter(row, spec);
        ValueReader reader = schema.registered().schema() instanceof ProtobufSchema protobuf
                ? new ProtobufCompiler(
                                new ProtobufScalars(input, converter),
                                row,
                                protobuf,
                                /* ignoresUnknown= */ true,
                                /* removesRepeatedKeys= */ false)
                        .compileRoot(Objects.requireNonNull(schema.message()), binder.getBinding())
                : new AvroCompiler(input, row, converter)
                        .compileRoot(((AvroSchema) schema.registered().schema()).schema(), binder.getBinding());
        return () -> {
            row.restartRow();
            reader.readValue();
            binder.copyValues(values);
        };
    }
}
