package io.epochsink.compaction.rewrite.columns;

import io.epochsink.storage.ByteSink;
import io.epochsink.storage.LittleEndian;

/** Parquet's hybrid of run-length encoding and bit packing, for a page of dictionary ids. parquet-java's encoder takes one id at a time. */
final class IdEncoder {
    private static final int GROUP_SIZE = 8;

    private IdEncoder() {}

    /** Writes {@code bitWidth}, and then {@code ids}, each of which fits that. */
    static ByteSink encodeIds(int[] ids, int bitWidth) {
        ByteSink target = new ByteSink((int) ((long) ids.length * bitWidth / Byte.SIZE) + Long.SIZE);
        target.write(bitWidth);
        for (int start = 0, end = 0; start < ids.length; start = end) {
            if (startsRun(ids, start)) {
                while (end < ids.length && ids[end] == ids[start]) {
                    end++;
                }
                target.writeVarint((long) (end - start) << 1);
                for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
                    target.write(ids[start] >>> shift);
                }
            } else {
                do {
                    end += GROUP_SIZE;
                } while (end < ids.length && !startsRun(ids, end));
                packGroups(ids, start, (end - start) / GROUP_SIZE, bitWidth, target);
            }
        }
        return target;
    }

    private static boolean startsRun(int[] ids, int start) {
        if (start + GROUP_SIZE > ids.length) {
            return false;
        }
        int differentBits = 0;
        for (int index = 1; index < GROUP_SIZE; index++) {
            differentBits |= ids[start] ^ ids[start + index];
        }
        return differentBits == 0;
    }

    /** Packs from the least significant bit, and pads the last group with zeros. */
    private static void packGroups(int[] ids, int start, int groupCount, int bitWidth, ByteSink target) {
        target.writeVarint((long) groupCount << 1 | 1);
        int offset = target.getSize();
        int endOffset = offset + groupCount * bitWidth;
        target.writeRepeated(0, groupCount * bitWidth + Long.BYTES);
        byte[] bytes = target.getArray();
        long bits = 0;
        int bitCount = 0;
        for (int index = start, end = Math.min(ids.length, start + groupCount * GROUP_SIZE); index < end; index++) {
            bits |= (long) ids[index] << bitCount;
            bitCount += bitWidth;
            LittleEndian.setLong(bytes, offset, bits);
            offset += bitCount / Byte.SIZE;
            bits >>>= bitCount & -Byte.SIZE;
            bitCount &= Byte.SIZE - 1;
        }
        target.truncate(endOffset);
    }
}
