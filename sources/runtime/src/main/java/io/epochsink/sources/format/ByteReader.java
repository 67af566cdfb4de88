package io.epochsink.sources.format;

import com.google.protobuf.CodedInputStream;
import io.epochsink.writer.record.InvalidValueException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The primitives that Avro and Protobuf share, over one record. Unlike their readers, it can seek and allocates nothing. */
final class ByteReader {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    byte[] bytes = {};
    int start;
    int position;
    int end;

    void startRecord(byte[] recordBytes, int offset, int length) {
        bytes = recordBytes;
        start = offset;
        position = offset;
        end = offset + length;
    }

    long readVarint() throws InvalidValueException {
        long value = 0;
        int index = position;
        for (int shift = 0; shift < Long.SIZE && index < end; shift += 7) {
            byte part = bytes[index++];
            value |= (long) (part & 0x7F) << shift;
            if (part >= 0) {
                position = index;
                return value;
            }
        }
        throw InvalidValueException.ofMalformedRecord(
                "the record does not match its schema: an integer is truncated or too long");
    }

    long readSignedVarint() throws InvalidValueException {
        return CodedInputStream.decodeZigZag64(readVarint());
    }

    int readFixed32() throws InvalidValueException {
        return (int) INTS.get(bytes, skipBytes(Integer.BYTES));
    }

    long readFixed64() throws InvalidValueException {
        return (long) LONGS.get(bytes, skipBytes(Long.BYTES));
    }

    /** Returns the index of the first skipped byte. */
    int skipBytes(long length) throws InvalidValueException {
        int first = position;
        if (length < 0 || length > end - first) {
            throw InvalidValueException.ofMalformedRecord("the record does not match its schema: a value has " + length
                    + " bytes, but " + (end - first) + " remain");
        }
        position += (int) length;
        return first;
    }
}
