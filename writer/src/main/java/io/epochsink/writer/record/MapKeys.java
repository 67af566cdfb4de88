package io.epochsink.writer.record;

import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.ColumnBuffer;
import io.epochsink.storage.ByteSink;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Detects a duplicate key in the open value of one map field. Sorting needs less memory than a hash set. */
final class MapKeys {
    private static final int MAX_RETAINED_BYTES = 1 << 10;
    private static final int ENTRY_BYTES = 2 * Integer.BYTES;

    private final Field map;
    private final Field key;
    private final ColumnBatch batch;
    // By column of the key, where the open entry starts.
    private final int[] firstEntries;
    private final int[] firstBytes;
    private ByteSink keys = new ByteSink(0);
    /** For each entry, where its key ends in {@link #keys}, and where it starts in its first column. */
    private ByteSink entries = new ByteSink(0);

    MapKeys(Field map, ColumnBatch batch) {
        this.map = map;
        this.batch = batch;
        key = map.children[0].children[0];
        firstEntries = new int[key.endColumn - key.firstColumn];
        firstBytes = new int[firstEntries.length];
    }

    void startMap() {
        if (keys.getSize() > MAX_RETAINED_BYTES) {
            keys = new ByteSink(MAX_RETAINED_BYTES);
            entries = new ByteSink(MAX_RETAINED_BYTES);
        }
        keys.truncate(0);
        entries.truncate(0);
        markEntryStart();
    }

    void addLastKey() {
        for (int index = 0; index < firstEntries.length; index++) {
            batch.getColumn(key.firstColumn + index).copyEntries(firstEntries[index], firstBytes[index], keys);
        }
        entries.writeInt(keys.getSize());
        entries.writeInt(firstBytes[0]);
        markEntryStart();
    }

    void checkUniqueKeys() throws InvalidValueException {
        Integer[] order = new Integer[entries.getSize() / ENTRY_BYTES];
        Arrays.setAll(order, index -> index);
        Arrays.sort(order, this::compareKeys);
        for (int index = 1; index < order.length; index++) {
            if (compareKeys(order[index - 1], order[index]) == 0) {
                throw new InvalidValueException(map, "duplicate key " + describeKey(order[index]));
            }
        }
    }

    private void markEntryStart() {
        for (int index = 0; index < firstEntries.length; index++) {
            ColumnBuffer column = batch.getColumn(key.firstColumn + index);
            firstEntries[index] = column.getEntryCount();
            firstBytes[index] = column.getValueBytes();
        }
    }

    private int compareKeys(int left, int right) {
        byte[] bytes = keys.getArray();
        return Arrays.compare(
                bytes, getKeyEnd(left - 1), getKeyEnd(left), bytes, getKeyEnd(right - 1), getKeyEnd(right));
    }

    private int getKeyEnd(int entry) {
        return entry < 0 ? 0 : entries.getInt(entry * ENTRY_BYTES);
    }

    private String describeKey(int entry) {
        if (key.kind != FieldKind.STRING) {
            return "of entry " + entry;
        }
        Object text = batch.getColumn(key.firstColumn).getValueAt(entries.getInt(entry * ENTRY_BYTES + Integer.BYTES));
        return InvalidValueException.quoteText(new String((byte[]) text, StandardCharsets.UTF_8));
    }
}
