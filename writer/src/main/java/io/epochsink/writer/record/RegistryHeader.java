package io.epochsink.writer.record;

import io.epochsink.storage.LittleEndian;

/** The bytes with which a schema registry's serializer starts a key or value: a version byte, and a big-endian id. */
public final class RegistryHeader {
    /** Version 0, and Confluent's id. */
    public static final int ID_BYTES = 1 + Integer.BYTES;
    /** Version 0, and Apicurio's id. */
    public static final int LONG_ID_BYTES = 1 + Long.BYTES;
    /** Version 1, and Confluent's GUID. */
    public static final int GUID_BYTES = 1 + 2 * Long.BYTES;

    private RegistryHeader() {}

    /** Returns the length of the header at {@code start}, or 0 if there is none. */
    public static int measureHeader(byte[] bytes, int start, int length) {
        if (length < ID_BYTES || bytes[start] != 0) {
            return length >= GUID_BYTES && bytes[start] == 1 ? GUID_BYTES : 0;
        }
        // No registry assigns the id 0, so five zero bytes start an 8-byte id.
        boolean isLong = length >= LONG_ID_BYTES && (LittleEndian.getLong(bytes, start + 1) & 0xFF_FFFF_FFFFL) == 0;
        return isLong ? LONG_ID_BYTES : ID_BYTES;
    }
}
