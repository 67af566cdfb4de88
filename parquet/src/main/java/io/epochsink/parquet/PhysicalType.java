package io.epochsink.parquet;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Type;

/** A Parquet physical type together with its sort order. */
public enum PhysicalType {
    BOOLEAN(Type.BOOLEAN),
    INT32(Type.INT32),
    INT64(Type.INT64),
    FLOAT(Type.FLOAT),
    DOUBLE(Type.DOUBLE),
    BYTE_ARRAY(Type.BYTE_ARRAY),
    FIXED(Type.FIXED_LEN_BYTE_ARRAY),
    /** A big-endian two's complement integer. */
    SIGNED_FIXED(Type.FIXED_LEN_BYTE_ARRAY);

    private final Type thriftType;

    PhysicalType(Type thriftType) {
        this.thriftType = thriftType;
    }

    Type getThriftType() {
        return thriftType;
    }

    /** Compares two plain-encoded values without length prefixes. */
    int compareValues(byte[] left, byte[] right) {
        return switch (this) {
            case INT32 ->
                Integer.compare(wrapBytes(left).getInt(), wrapBytes(right).getInt());
            case INT64 ->
                Long.compare(wrapBytes(left).getLong(), wrapBytes(right).getLong());
            case FLOAT ->
                Float.compare(wrapBytes(left).getFloat(), wrapBytes(right).getFloat());
            case DOUBLE ->
                Double.compare(wrapBytes(left).getDouble(), wrapBytes(right).getDouble());
            case BOOLEAN, BYTE_ARRAY, FIXED -> Arrays.compareUnsigned(left, right);
            case SIGNED_FIXED -> new BigInteger(left).compareTo(new BigInteger(right));
        };
    }

    static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
