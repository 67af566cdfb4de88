package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.sources.schema.AvroSchema;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowBuilder;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Compiles an Avro schema and a table's columns into a tree of readers. The recursion follows columns and mappings, so
 * it ends for a recursive schema too. A type that does not fit its column refuses only the records that have a value of it.
 */
final class AvroCompiler {
    private final ByteReader input;
    private final AvroInput avro;
    private final RowBuilder row;
    private final ScalarWriter scalars;

    AvroCompiler(ByteReader input, RowBuilder row, ScalarWriter scalars) {
        this.input = input;
        this.avro = new AvroInput(input);
        this.row = row;
        this.scalars = scalars;
    }

    ValueReader compileRoot(Schema type, Target root) throws InvalidValueException {
        ValueReader reader = compileType(type, root);
        return () -> {
            avro.startRecord();
            reader.readValue();
            if (input.position < input.end) {
                throw InvalidValueException.ofMalformedRecord("the record does not match its schema: "
                        + (input.end - input.position) + " bytes remain after its last field");
            }
        };
    }

    private ValueReader compileType(Schema type, Target target) throws InvalidValueException {
        Field column = target.column();
        if (type.getType() == Schema.Type.UNION) {
            return compileUnion(type, target);
        }
        if (type.getType() == Schema.Type.NULL && !target.path().isEmpty()) {
            return column == null ? () -> {} : () -> row.writeNull(column);
        }
        if (type.getType() == Schema.Type.RECORD
                && (target.hasKind(FieldKind.STRUCT) || !target.routes().isEmpty())) {
            return compileRecord(type, target);
        }
        if (column == null) {
            return () -> {
                target.checkDroppable();
                avro.skipValue(type, 0);
            };
        }
        return switch (type.getType()) {
            case RECORD -> compileOpaqueRecord(type, column);
            case ARRAY -> compileArray(type, target, column);
            case MAP -> compileMap(type, target, column);
            default -> compileScalar(type, column);
        };
    }

    private ValueReader compileRecord(Schema record, Target target) throws InvalidValueException {
        ValueReader[] fields = new ValueReader[record.getFields().size()];
        for (Schema.Field field : record.getFields()) {
            fields[field.pos()] = compileField(field.schema(), target.resolveField(field.name(), field.aliases()));
        }
        return wrapInStruct(target.getEnclosingStruct(), () -> {
            for (ValueReader field : fields) {
                field.readValue();
            }
        });
    }

    private ValueReader compileField(Schema type, List<Target> targets) throws InvalidValueException {
        ValueReader reader = compileType(type, targets.get(0));
        return targets.size() == 1
                ? reader
                : combineReaders(reader, compileField(type, targets.subList(1, targets.size())));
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

    private ValueReader wrapInStruct(@Nullable Field struct, ValueReader content) {
        return struct == null
                ? content
                : () -> {
                    row.startStruct(struct);
                    content.readValue();
                    row.endStruct(struct);
                };
    }

    private ValueReader compileOpaqueRecord(Schema record, Field column) {
        if (record.getFields().isEmpty()) {
            return () -> scalars.writeBoolean(column, true);
        }
        return column.kind != FieldKind.BINARY
                ? compileMismatch(record, column)
                : () -> {
                    int start = input.position;
                    avro.skipValue(record, 0);
                    row.writeBytes(column, input.bytes, start, input.position - start);
                };
    }

    private ValueReader compileUnion(Schema union, Target target) throws InvalidValueException {
        Field column = target.column();
        boolean hasMembers = false;
        List<Schema> members = AvroSchema.listNonNullBranches(union);
        for (Schema member : members) {
            hasMembers |=
                    column != null && column.findChildIgnoringCase(AvroSchema.getMemberName(member, members)) != null;
        }
        ValueReader[] branches = new ValueReader[union.getTypes().size()];
        for (int index = 0; index < branches.length; index++) {
            Schema branch = union.getTypes().get(index);
            if (hasMembers && branch.getType() != Schema.Type.NULL) {

                branches[index] = wrapInStruct(
                        target.getEnclosingStruct(),
                        compileField(
                                branch, target.resolveField(AvroSchema.getMemberName(branch, members), List.of())));
            } else {
                branches[index] = compileType(branch, target);
            }
        }
        return () -> branches[avro.readIndex(branches.length)].readValue();
    }

    /** A map column takes an array of records with the fields key and value, as Kafka Connect writes non-string keys. */
    private ValueReader compileArray(Schema array, Target target, Field column) throws InvalidValueException {
        return column.kind == FieldKind.LIST || column.kind == FieldKind.MAP
                ? compileItems(column, compileType(array.getElementType(), target.withColumn(column.children[0])))
                : compileMismatch(array, column);
    }

    private ValueReader compileMap(Schema map, Target target, Field column) throws InvalidValueException {
        if (column.kind != FieldKind.MAP) {
            return compileMismatch(map, column);
        }
        Field entry = column.children[0];
        ValueReader key = compileScalar(Schema.create(Schema.Type.STRING), entry.children[0]);
        ValueReader value = compileType(map.getValueType(), target.withColumn(entry.children[1]));
        return compileItems(column, wrapInStruct(entry, () -> {
            key.readValue();
            value.readValue();
        }));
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

    private ValueReader compileScalar(Schema type, Field column) {
        return switch (type.getType()) {
            case BOOLEAN -> () -> scalars.writeBoolean(column, input.bytes[input.skipBytes(1)] == 1);
            case INT, LONG -> compileInteger(AvroSchema.getLogicalTypeName(type), column);
            case FLOAT -> () -> scalars.writeFloatingPoint(column, Float.intBitsToFloat(input.readFixed32()));
            case DOUBLE -> () -> scalars.writeFloatingPoint(column, Double.longBitsToDouble(input.readFixed64()));
            case STRING ->
                () -> {
                    int start = input.skipBytes(input.readSignedVarint());
                    scalars.writeText(column, input.bytes, start, input.position - start);
                };
            case BYTES, FIXED ->
                () -> {
                    int start = avro.skipContent(type);
                    if (type.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
                        scalars.writeUnscaled(column, input.bytes, start, input.position - start, decimal.getScale());
                    } else {
                        scalars.writeBinary(column, input.bytes, start, input.position - start);
                    }
                };
            case ENUM -> {
                byte[][] symbols = type.getEnumSymbols().stream()
                        .map(symbol -> symbol.getBytes(UTF_8))
                        .toArray(byte[][]::new);
                yield () -> {
                    byte[] symbol = symbols[avro.readIndex(symbols.length)];
                    scalars.writeText(column, symbol, 0, symbol.length);
                };
            }
            default -> compileMismatch(type, column);
        };
    }

    private ValueReader compileInteger(String logicalType, Field column) {
        int unitsPerSecond =
                logicalType.endsWith("millis") ? 1_000 : logicalType.endsWith("micros") ? 1_000_000 : 1_000_000_000;
        if (logicalType.contains("timestamp-")) {
            boolean hasZone = !logicalType.startsWith("local-");
            return () -> scalars.writeEpochCount(column, input.readSignedVarint(), unitsPerSecond, hasZone);
        }
        if (logicalType.startsWith("time-")) {
            return () -> scalars.writeTime(column, input.readSignedVarint(), unitsPerSecond);
        }
        return logicalType.equals("date")
                ? () -> scalars.writeDate(column, input.readSignedVarint())
                : () -> scalars.writeInteger(column, input.readSignedVarint());
    }

    private static ValueReader compileMismatch(Schema type, Field column) {
        return () -> {
            throw ScalarWriter.createMismatch(
                    column, "an Avro " + type.getType().getName());
        };
    }
}
