package io.epochsink.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.storage.ByteSink;
import io.epochsink.storage.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Parquet's hybrid of run-length encoding and bit packing, for values that are buffered as one byte each. */
public final class LevelCodec {
    private static final int GROUP_SIZE = 8;

    private static final long LOW_BITS = 0x0101010101010101L;
    /** A product with it has the lowest bit of each byte of the other factor in its highest byte. */
    private static final long BIT_GATHERING_FACTOR = 0x0102040810204080L;
    /** Byte {@code n} has bit {@code n}. */
    private static final long DIAGONAL_BITS = 0x8040201008040201L;

    private LevelCodec() {}

    /** Writes the levels with the length prefix of a version 1 data page. */
    public static void encodeLevels(byte[] levels, int count, int maxLevel, ByteSink target) {
        int prefixOffset = target.allocate(Integer.BYTES);
        int index = 0;
        while (index < count) {
            int runLength = countRun(levels, index, count);
            if (runLength >= GROUP_SIZE || index + runLength == count) {
                target.writeVarint((long) runLength << 1);
                target.write(levels[index]);
                index += runLength;
            } else {
                int start = index;
                do {
                    index += GROUP_SIZE;
                } while (index < count && !startsRun(levels, index, count));
                target.writeVarint((long) ((index - start) / GROUP_SIZE) << 1 | 1);
                packBits(levels, start, Math.min(index, count), getBitWidth(maxLevel), target);
            }
        }
        target.setInt(prefixOffset, target.getSize() - prefixOffset - Integer.BYTES);
    }

    /** Appends {@code count} levels to {@code target}, and moves the little-endian {@code source} past them. */
    public static void decodeLevels(ByteBuffer source, int count, int maxLevel, ByteSink target) {
        int byteCount = source.getInt();
        int end = source.position() + byteCount;
        int remaining = count;
        while (remaining > 0) {
            int header = readVarint(source);
            boolean isPacked = (header & 1) != 0;
            int runLength = Math.min(remaining, (header >>> 1) * (isPacked ? GROUP_SIZE : 1));
            if (isPacked) {
                int start = target.getSize();
                unpackBits(source, runLength, getBitWidth(maxLevel), target);
                // No packed value exceeds a maximum whose bits are all set.
                for (int index = start; (maxLevel & (maxLevel + 1)) != 0 && index < start + runLength; index++) {
                    checkLevel(target.getArray()[index], maxLevel);
                }
            } else {
                byte level = source.get();
                checkLevel(level, maxLevel);
                target.writeRepeated(level, runLength);
            }
            remaining -= runLength;
        }
        source.position(end);
    }

    private static void checkLevel(byte level, int maxLevel) {
        checkArgument(
                (level & 0xFF) <= maxLevel, "a page has the level %s, expected at most %s", level & 0xFF, maxLevel);
    }

    /** Packs from the least significant bit, and pads the last group of eight values with zeros. */
    public static void packBits(byte[] values, int start, int end, int bitWidth, ByteSink target) {
        int groupStart = start;
        for (; bitWidth == 1 && groupStart <= end - GROUP_SIZE; groupStart += GROUP_SIZE) {
            target.write((int)
                    ((LittleEndian.getLong(values, groupStart) * BIT_GATHERING_FACTOR) >>> (Long.SIZE - Byte.SIZE)));
        }
        for (; groupStart < end; groupStart += GROUP_SIZE) {
            long group = 0;
            for (int index = Math.min(end, groupStart + GROUP_SIZE) - 1; index >= groupStart; index--) {
                group = group << bitWidth | (values[index] & 0xFF);
            }
            for (int byteIndex = 0; byteIndex < bitWidth; byteIndex++) {
                target.write((int) (group >>> (Byte.SIZE * byteIndex)));
            }
        }
    }

    public static void unpackBits(ByteBuffer source, int count, int bitWidth, ByteSink target) {
        int remaining = count;
        for (; bitWidth == 1 && remaining >= GROUP_SIZE; remaining -= GROUP_SIZE) {
            long spreadBits = ((source.get() & 0xFFL) * LOW_BITS) & DIAGONAL_BITS;
            // Adding 127 sets the high bit of each byte that is not zero.
            target.writeLong(((spreadBits + Byte.MAX_VALUE * LOW_BITS) >>> (Byte.SIZE - 1)) & LOW_BITS);
        }
        for (; remaining > 0; remaining -= GROUP_SIZE) {
            long group = 0;
            for (int byteIndex = 0; byteIndex < bitWidth; byteIndex++) {
                group |= (source.get() & 0xFFL) << (Byte.SIZE * byteIndex);
            }
            for (int index = 0; index < Math.min(remaining, GROUP_SIZE); index++) {
                target.write((int) (group >>> (bitWidth * index)) & ((1 << bitWidth) - 1));
            }
        }
    }

    private static int countRun(byte[] levels, int start, int end) {
        int mismatchIndex = Arrays.mismatch(levels, start, end - 1, levels, start + 1, end);
        return mismatchIndex < 0 ? end - start : mismatchIndex + 1;
    }

    private static boolean startsRun(byte[] levels, int start, int end) {
        return start <= end - GROUP_SIZE && LittleEndian.getLong(levels, start) == (levels[start] & 0xFFL) * LOW_BITS;
    }

    private static int getBitWidth(int maxLevel) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
    }

    public static int readVarint(ByteBuffer source) {
        int value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = source.get();
            value |= (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
