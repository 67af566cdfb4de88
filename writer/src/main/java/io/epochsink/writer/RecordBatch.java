package io.epochsink.writer;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;

/**
 * Records of one slice, for {@link SliceWriter#tryAppend(RecordBatch)}. It is reusable, and not thread-safe.
 *
 * <p>A batch copies no bytes. Payloads can be ranges of one array, which must not change until they are appended.
 */
public final class RecordBatch {
    private static final int INITIAL_CAPACITY = 16;

    long[] offsets = new long[INITIAL_CAPACITY];
    long[] nextOffsets = new long[INITIAL_CAPACITY];
    long[] fingerprints = new long[INITIAL_CAPACITY];
    Payload[] payloads = new Payload[INITIAL_CAPACITY];
    int appendedCount;

    private int recordCount;

    /** Adds a record, with the arguments of {@link SliceWriter#tryAppend(long, long, long, Payload)}. The append checks them. */
    public void addRecord(long offset, long nextOffset, long fingerprint, Payload payload) {
        if (recordCount == payloads.length) {
            int capacity = 2 * recordCount;
            offsets = Arrays.copyOf(offsets, capacity);
            nextOffsets = Arrays.copyOf(nextOffsets, capacity);
            fingerprints = Arrays.copyOf(fingerprints, capacity);
            payloads = Arrays.copyOf(payloads, capacity);
        }
        offsets[recordCount] = offset;
        nextOffsets[recordCount] = nextOffset;
        fingerprints[recordCount] = fingerprint;
        payloads[recordCount++] = payload;
    }

    /** Returns the number of records that were added since {@link #clear}. */
    public int getRecordCount() {
        return recordCount;
    }

    /** Returns how many of the first records are appended. The next append continues after them. */
    public int getAppendedCount() {
        return appendedCount;
    }

    /** Returns whether any record is not appended yet. */
    public boolean hasRemaining() {
        return appendedCount < recordCount;
    }

    /** Returns the offset of the first record that is not appended. */
    public long getFirstRemainingOffset() {
        checkState(hasRemaining(), "All %s records of the batch are appended", recordCount);
        return offsets[appendedCount];
    }

    /** Removes all records. */
    public void clear() {
        Arrays.fill(payloads, 0, recordCount, null);
        recordCount = 0;
        appendedCount = 0;
    }
}
