package io.epochsink.compaction.rewrite.columns;

import io.epochsink.storage.ByteSink;
import io.epochsink.storage.LittleEndian;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;

/** The dictionary of one column chunk. It compares plain encodings, so it needs no object for a value and serves every type. */
final class ValueDictionary {
    private static final int INITIAL_SLOT_COUNT = 64;
    /** Up to this size, a loop over words is faster than the JDK's vectorized comparison. */
    private static final int MAX_SHORT_VALUE_BYTES = 32;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    /** No file depends on it. It keeps a set of values from colliding in every process. */
    private static final long HASH_SEED = ThreadLocalRandom.current().nextLong();

    private final ByteSink entries = new ByteSink(0);
    /** The offset at which each entry starts, and then the end of the last. */
    private int[] entryOffsets = new int[INITIAL_SLOT_COUNT / 2 + 1];
    /** An open-addressing table, at most half full, whose slots have a hash in the high half and an id plus 1 in the low. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private int entryCount;
    /** The entries that pages use. */
    private int usedEntryCount;

    /**
     * Returns the values of {@code page} as ids. Returns nothing if the dictionary would exceed {@code maxBytes}, or saves nothing on
     * its first page; it then takes no further page.
     */
    Optional<BytesInput> encodePage(ColumnVector page, int valueCount, int maxBytes) {
        int[] ids = new int[valueCount];
        int offset = 0;
        for (int index = 0; index < valueCount && entries.getSize() <= maxBytes; index++) {
            int end = page.getValueEnd(offset);
            ids[index] = findOrAddEntry(page.values.getArray(), offset, end);
            offset = end;
        }
        long maxIdBytes = usedEntryCount == 0 ? page.values.getSize() - entries.getSize() : Long.MAX_VALUE;
        BytesInput encoded = entries.getSize() <= maxBytes && maxIdBytes > 0 ? encodeIds(ids) : null;
        if (encoded == null || encoded.size() >= maxIdBytes) {
            return Optional.empty();
        }
        usedEntryCount = entryCount;
        return Optional.of(encoded);
    }

    /** Returns nothing if no page uses the dictionary. */
    Optional<DictionaryPage> createPage(Encoding encoding) {
        return usedEntryCount == 0
                ? Optional.empty()
                : Optional.of(new DictionaryPage(
                        BytesInput.from(entries.getArray(), 0, getPageBytes()), usedEntryCount, encoding));
    }

    int getPageBytes() {
        return entryOffsets[usedEntryCount];
    }

    long getMemoryBytes() {
        return entries.getArray().length
                + (long) Long.BYTES * slots.length
                + (long) Integer.BYTES * entryOffsets.length;
    }

    private BytesInput encodeIds(int[] ids) {
        ByteSink encoded = IdEncoder.encodeIds(ids, BytesUtils.getWidthFromMaxInt(entryCount - 1));
        return BytesInput.from(encoded.getArray(), 0, encoded.getSize());
    }

    private int findOrAddEntry(byte[] values, int start, int end) {
        int hash = hashValue(values, start, end);
        int mask = slots.length - 1;
        int index = hash & mask;
        for (; slots[index] != 0; index = (index + 1) & mask) {
            int id = (int) slots[index] - 1;
            if (getHash(slots[index]) == hash && hasValue(id, values, start, end)) {
                return id;
            }
        }
        entries.write(values, start, end - start);
        slots[index] = (long) hash << Integer.SIZE | ++entryCount;
        entryOffsets[entryCount] = entries.getSize();
        if (2 * entryCount == slots.length) {
            growTable();
        }
        return entryCount - 1;
    }

    private boolean hasValue(int id, byte[] values, int start, int end) {
        byte[] bytes = entries.getArray();
        int entryStart = entryOffsets[id];
        int length = end - start;
        if (length != entryOffsets[id + 1] - entryStart) {
            return false;
        }
        if (length == Integer.BYTES) {
            return LittleEndian.getInt(bytes, entryStart) == LittleEndian.getInt(values, start);
        }
        if (length < Long.BYTES || length > MAX_SHORT_VALUE_BYTES) {
            return Arrays.equals(bytes, entryStart, entryStart + length, values, start, end);
        }
        long differentBits = LittleEndian.getLong(bytes, entryStart + length - Long.BYTES)
                ^ LittleEndian.getLong(values, end - Long.BYTES);
        for (int offset = 0; offset < length - Long.BYTES; offset += Long.BYTES) {
            differentBits |=
                    LittleEndian.getLong(bytes, entryStart + offset) ^ LittleEndian.getLong(values, start + offset);
        }
        return differentBits == 0;
    }

    private void growTable() {
        long[] previous = slots;
        slots = new long[2 * previous.length];
        entryOffsets = Arrays.copyOf(entryOffsets, previous.length + 1);
        int mask = slots.length - 1;
        for (long slot : previous) {
            if (slot != 0) {
                int index = getHash(slot) & mask;
                while (slots[index] != 0) {
                    index = (index + 1) & mask;
                }
                slots[index] = slot;
            }
        }
    }

    private static int getHash(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    private static int hashValue(byte[] values, int start, int end) {
        long hash = HASH_SEED;
        if (end - start >= Long.BYTES) {
            for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
                hash = mixBits(hash ^ LittleEndian.getLong(values, offset));
            }
            hash ^= LittleEndian.getLong(values, end - Long.BYTES);
        } else if (end - start >= Integer.BYTES) {
            hash ^= (long) LittleEndian.getInt(values, start) << Integer.SIZE
                    | Integer.toUnsignedLong(LittleEndian.getInt(values, end - Integer.BYTES));
        } else {
            for (int offset = start; offset < end; offset++) {
                hash = Long.rotateLeft(hash, Byte.SIZE) ^ (values[offset] & 0xFF);
            }
        }
        return (int) mixBits(mixBits(hash));
    }

    private static long mixBits(long value) {
        long product = value * HASH_MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }
}
