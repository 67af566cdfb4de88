package io.epochsink.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads and writes little-endian integers at any offset of a byte array, each in one memory access. */
public final class LittleEndian {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    /** Returns the eight bytes from {@code start} in big-endian order, with zeros for those from {@code end}. */
    public static long getPaddedBigEndianLong(byte[] bytes, int start, int end) {
        int length = Math.min(end - start, Long.BYTES);
        if (length <= 0) {
            return 0;
        }
        long word = start <= bytes.length - Long.BYTES
                ? getLong(bytes, start)
                : getLong(Arrays.copyOfRange(bytes, start, start + Long.BYTES), 0);
        return Long.reverseBytes(word) & (-1L << (Long.SIZE - Byte.SIZE * length));
    }

    public static void setInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static void setLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }
}
