package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.storage.LittleEndian;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A stable sort of keys of which none is a prefix of another. It sorts by five bytes at a time, which it packs into a long
 * with the row's index, so that a comparison reads no key.
 */
final class KeySorter {
    private static final int INDEX_BITS = 24;
    private static final int DIGIT_BYTES = (Long.SIZE - INDEX_BITS) / Byte.SIZE;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

    private static final int MIN_RADIX_SORT_COUNT = 128;
    private static final int RADIX = 1 << Byte.SIZE;

    /** The keys from {@code start} up to {@code end} have the same first {@code prefixBytes} bytes. */
    private record Range(int start, int end, int prefixBytes) {}

    private KeySorter() {}

    /** Returns the row indexes in the unsigned lexicographic order of their keys. */
    static int[] sortRows(ColumnVector keys) {
        int rowCount = keys.getRowCount();
        checkArgument(rowCount <= INDEX_MASK, "Cannot sort %s rows at once", rowCount);
        long[] entries = LongStream.range(0, rowCount).toArray();
        Deque<Range> ranges = new ArrayDeque<>(List.of(new Range(0, rowCount, 0)));
        while (!ranges.isEmpty()) {
            sortRange(keys, entries, ranges.pop(), ranges);
        }
        return Arrays.stream(entries).mapToInt(KeySorter::getRow).toArray();
    }

    /** Sorts by the next digit, and adds the ranges that need a further one to {@code ties}. */
    private static void sortRange(ColumnVector keys, long[] entries, Range range, Deque<Range> ties) {
        for (int index = range.start(); index < range.end(); index++) {
            int row = getRow(entries[index]);
            entries[index] = (readDigit(keys, row, range.prefixBytes()) | row) ^ Long.MIN_VALUE;
        }
        if (range.end() - range.start() < MIN_RADIX_SORT_COUNT) {
            Arrays.sort(entries, range.start(), range.end());
        } else {
            sortByDigit(entries, range.start(), range.end());
        }
        int prefixBytes = range.prefixBytes() + DIGIT_BYTES;
        int start = range.start();
        for (int end = start + 1; end <= range.end(); end++) {
            if (end == range.end() || entries[end] >> INDEX_BITS != entries[start] >> INDEX_BITS) {
                if (end - start > 1 && keys.values.getInt(keys.getValueOffset(getRow(entries[start]))) > prefixBytes) {
                    ties.push(new Range(start, end, prefixBytes));
                }
                start = end;
            }
        }
    }

    /** A stable radix sort, which skips the bytes that all entries share. Entries with equal digits are already in the order of their rows. */
    private static void sortByDigit(long[] entries, int start, int end) {
        long differentBits = 0;
        for (int index = start; index < end; index++) {
            differentBits |= entries[index] ^ entries[start];
        }
        for (int shift = INDEX_BITS; shift < Long.SIZE; shift += Byte.SIZE) {
            if ((differentBits >>> shift & (RADIX - 1)) != 0) {
                sortByByte(entries, start, end, shift);
            }
        }
    }

    private static void sortByByte(long[] entries, int start, int end, int shift) {
        long[] source = Arrays.copyOfRange(entries, start, end);
        int[] nextIndexes = new int[RADIX + 1];
        nextIndexes[0] = start;
        for (long entry : source) {
            nextIndexes[getByte(entry, shift) + 1]++;
        }
        for (int value = 1; value < RADIX; value++) {
            nextIndexes[value] += nextIndexes[value - 1];
        }
        for (long entry : source) {
            entries[nextIndexes[getByte(entry, shift)]++] = entry;
        }
    }

    private static int getByte(long entry, int shift) {
        return (int) ((entry ^ Long.MIN_VALUE) >>> shift) & (RADIX - 1);
    }

    /** Returns the digit in the bits above those of a row index. */
    private static long readDigit(ColumnVector keys, int row, int prefixBytes) {
        int start = keys.getContentOffset(keys.getValueOffset(row)) + prefixBytes;
        return LittleEndian.getPaddedBigEndianLong(keys.values.getArray(), start, keys.getValueOffset(row + 1))
                & ~(long) INDEX_MASK;
    }

    private static int getRow(long entry) {
        return (int) entry & INDEX_MASK;
    }
}
