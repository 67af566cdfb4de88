package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.sources.binding.Binding;
import io.epochsink.sources.schema.AvroSchema;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.TimeCount;
import io.epochsink.writer.record.ValueConverter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Compiles an Avro schema and its binding into a tree of readers that write straight to the columns. */
final class AvroCompiler {
    private static final Schema MAP_KEY = Schema.create(Schema.Type.STRING);

    private final ByteReader input;
    private final AvroInput avro;
    private final RowBuilder row;
    private final ValueConverter converter;

    AvroCompiler(ByteReader input, RowBuilder row, ValueConverter converter) {
        this.input = input;
        this.avro = new AvroInput(input);
        this.row = row;
        this.converter = converter;
    }

    ValueReader compileRoot(Schema type, Binding binding) {
        ValueReader reader = compileValue(type, binding);
        return () -> {
            avro.startRecord();
            reader.readValue();
            if (input.position < input.end) {
                throw InvalidValueException.ofMalformedRecord("the record does not match its schema: "
                        + (input.end - input.position) + " bytes remain after its last field");
            }
        };
    }

    private ValueReader compileValue(Schema type, Binding binding) {
        if (binding instanceof Binding.Column whole) {
            return compileWholeValue(type, whole.type().timeCount(), whole.column());
        }
        if (binding instanceof Binding.Branches branches) {
            return compileUnion(type, branches);
        }
        if (binding instanceof Binding.Fields fields) {
            List<Schema> types = type.getType() == Schema.Type.MAP
                    ? List.of(MAP_KEY, type.getValueType())
                    : type.getFields().stream().map(Schema.Field::schema).toList();
            ValueReader[] readers = new ValueReader[types.size()];
            Arrays.setAll(
                    readers,
                    index -> compileValue(types.get(index), fields.fields().get(index)));
            return ValueReader.ofSequence(readers);
        }
        if (binding instanceof Binding.InStruct nested) {
            return ValueReader.ofStruct(row, nested.struct(), compileValue(type, nested.content()));
        }
        if (binding instanceof Binding.Items items) {
            Schema itemType = type.getType() == Schema.Type.ARRAY ? type.getElementType() : type;
            return compileItems(items.column(), compileValue(itemType, items.item()));
        }
        if (binding instanceof Binding.Copies copies) {
            return copies.bindings().stream()
                    .map(copy -> compileValue(type, copy))
                    .reduce(this::combineReaders)
                    .orElseThrow();
        }
        if (binding instanceof Binding.NotNull required) {
            return compileNotNull(type, required);
        }
        InvalidValueException failure = ((Binding.NoColumn) binding).failure();
        return failure == null ? () -> avro.skipValue(type, 0) : ValueReader.ofFailure(failure);
    }

    /** Returns a reader that gives one value to both readers. */
    private ValueReader combineReaders(ValueReader first, ValueReader second) {
        return () -> {
            int start = input.position;
            first.readValue();
            input.position = start;
            second.readValue();
        };
    }

    private ValueReader compileNotNull(Schema type, Binding.NotNull required) {
        List<Schema> branches = AvroSchema.listBranches(type);
        return combineReaders(
                () -> {
                    if (branches.get(type.isUnion() ? avro.readIndex(branches.size()) : 0)
                            .isNullable()) {
                        throw required.failure();
                    }
                },
                compileValue(type, required.value()));
    }

    private ValueReader compileUnion(Schema type, Binding.Branches union) {
        Field nullColumn = union.nullColumn();
        ValueReader nullReader = nullColumn == null ? () -> {} : () -> row.writeNull(nullColumn);
        Iterator<Binding> members = union.members().iterator();
        ValueReader[] branches = AvroSchema.listBranches(type).stream()
                .map(branch -> branch.isNullable() ? nullReader : compileValue(branch, members.next()))
                .toArray(ValueReader[]::new);
        return type.isUnion() ? () -> branches[avro.readIndex(branches.length)].readValue() : branches[0];
    }

    private ValueReader compileItems(Field list, ValueReader element) {
        ValueReader item = () -> {
            row.startElement(list);
            element.readValue();
        };
        return () -> {
            row.startList(list);
            avro.readItems(item);
            row.endList(list);
        };
    }

    private ValueReader compileWholeValue(Schema type, @Nullable TimeCount timeCount, Field column) {
        return switch (type.getType()) {
            case BOOLEAN -> () -> converter.writeBoolean(column, input.bytes[input.skipBytes(1)] == 1);
            case INT, LONG ->
                timeCount == null
                        ? () -> converter.writeInteger(column, input.readSignedVarint())
                        : () -> converter.writeTimeCount(column, input.readSignedVarint(), timeCount);
            case FLOAT -> () -> converter.writeFloatingPoint(column, Float.intBitsToFloat(input.readFixed32()));
            case DOUBLE -> () -> converter.writeFloatingPoint(column, Double.longBitsToDouble(input.readFixed64()));
            case STRING ->
                () -> {
                    int start = input.skipBytes(input.readSignedVarint());
                    converter.writeText(column, input.bytes, start, input.position - start);
                };
            case BYTES, FIXED -> compileBytes(type, column);
            case ENUM -> {
                byte[][] symbols = type.getEnumSymbols().stream()
                        .map(symbol -> symbol.getBytes(UTF_8))
                        .toArray(byte[][]::new);
                yield () -> {
                    byte[] symbol = symbols[avro.readIndex(symbols.length)];
                    converter.writeText(column, symbol, 0, symbol.length);
                };
            }
            case RECORD -> compileOpaqueRecord(type, column);
            default -> compileMismatch(type, column);
        };
    }

    private ValueReader compileBytes(Schema type, Field column) {
        if (type.getLogicalType() instanceof LogicalTypes.BigDecimal && column.kind != FieldKind.BINARY) {
            return () -> readBigDecimal(column);
        }
        return () -> {
            int start = avro.skipContent(type);
            if (type.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
                converter.writeUnscaled(column, input.bytes, start, input.position - start, decimal.getScale());
            } else {
                converter.writeBinary(column, input.bytes, start, input.position - start);
            }
        };
    }

    /** Its bytes hold the unscaled value as bytes, and then the scale. */
    private void readBigDecimal(Field column) throws InvalidValueException {
        long length = input.readSignedVarint();
        long end = input.position + length;
        int start = input.skipBytes(input.readSignedVarint());
        converter.writeUnscaled(column, input.bytes, start, input.position - start, input.readSignedVarint());
        if (input.position != end) {
            throw InvalidValueException.ofMalformedRecord(
                    "the record does not match its schema: a big-decimal has a wrong length");
        }
    }

    /** A boolean column shows that the record is present, and a binary one takes its encoding. */
    private ValueReader compileOpaqueRecord(Schema record, Field column) {
        return column.kind != FieldKind.BINARY && column.kind != FieldKind.BOOLEAN
                ? compileMismatch(record, column)
                : () -> {
                    int start = input.position;
                    avro.skipValue(record, 0);
                    if (column.kind == FieldKind.BOOLEAN) {
                        row.writeBoolean(column, true);
                    } else {
                        row.writeBytes(column, input.bytes, start, input.position - start);
                    }
                };
    }

    private static ValueReader compileMismatch(Schema type, Field column) {
        return ValueReader.ofFailure(ValueConverter.createMismatch(
                column, "an Avro " + type.getType().getName()));
    }
}
