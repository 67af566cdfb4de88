package io.epochsink.writer.record;

import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** An Iceberg type without its parameters. */
public enum FieldKind {
    BOOLEAN(1),
    INT(2),
    LONG(3),
    FLOAT(4),
    DOUBLE(5),
    DECIMAL(6),
    DATE(7),
    TIME(8),
    TIMESTAMP(9),
    TIMESTAMPTZ(10),
    STRING(11),
    UUID(12),
    FIXED(13),
    BINARY(14),
    STRUCT(15),
    LIST(16),
    MAP(17);

    /** Precedes a value of this kind in a typed row. Logs store it, so it never changes. */
    final int tag;

    FieldKind(int tag) {
        this.tag = tag;
    }

    static FieldKind classifyType(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN -> BOOLEAN;
            case INTEGER -> INT;
            case LONG -> LONG;
            case FLOAT -> FLOAT;
            case DOUBLE -> DOUBLE;
            case DECIMAL -> DECIMAL;
            case DATE -> DATE;
            case TIME -> TIME;
            case TIMESTAMP -> ((Types.TimestampType) type).shouldAdjustToUTC() ? TIMESTAMPTZ : TIMESTAMP;
            case STRING -> STRING;
            case UUID -> UUID;
            case FIXED -> FIXED;
            case BINARY -> BINARY;
            case STRUCT -> STRUCT;
            case LIST -> LIST;
            case MAP -> MAP;
            default ->
                throw new IllegalArgumentException(
                        "Cannot write type " + type + ": only the types of Iceberg format version 2 are supported");
        };
    }
}
