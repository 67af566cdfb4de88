package io.epochsink.sources.format;

import com.google.common.primitives.Ints;

/** The schema registry's wire format starts each value with a zero byte and the big-endian id of its schema. */
final class RegistryHeader {
    static final int BYTES = 5;

    private RegistryHeader() {}

    static boolean isPresent(byte[] bytes, int start, int length) {
        return length >= BYTES && bytes[start] == 0;
    }

    static int readSchemaId(byte[] bytes, int start) {
        return Ints.fromBytes(bytes[start + 1], bytes[start + 2], bytes[start + 3], bytes[start + 4]);
    }
}
