package io.epochsink.writer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Maps keys to slices. The function is that of Iceberg's bucket transform, so it never changes and other languages have
 * it: 32-bit Murmur3 with seed 0, without its sign bit, modulo the slice count.
 */
public final class KeyPartitioner {
    private KeyPartitioner() {}

    /** Returns the slice of the UTF-8 bytes of {@code key}, from 0 to {@code sliceCount - 1}. */
    public static int getSlice(String key, int sliceCount) {
        return getSlice(key.getBytes(UTF_8), sliceCount);
    }

    /** Returns the slice of {@code key}, from 0 to {@code sliceCount - 1}. */
    public static int getSlice(byte[] key, int sliceCount) {
        if (sliceCount < 1) {
            throw new IllegalArgumentException("Cannot map a key to a slice: sliceCount is " + sliceCount);
        }
        return (Hashing.murmur3_32_fixed().hashBytes(key).asInt() & Integer.MAX_VALUE) % sliceCount;
    }
}
