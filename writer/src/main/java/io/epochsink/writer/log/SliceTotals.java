package io.epochsink.writer.log;

/** The records and payload bytes that an epoch takes of each slice, by the slice's index. */
final class SliceTotals {
    private final long[] recordCounts;
    private final long[] payloadBytes;
    private long totalRecordCount;
    private long totalPayloadBytes;

    SliceTotals(int sliceCount) {
        recordCounts = new long[sliceCount];
        payloadBytes = new long[sliceCount];
    }

    /** Counts the current entry of {@code replay}, if the replay takes its record. */
    void addRecord(SliceReplay replay) {
        int index = replay.getRecordIndex();
        if (index >= 0) {
            addRecords(index, 1, replay.reader.getPayloadLength());
        }
    }

    void addRecords(int index, long recordCount, long byteCount) {
        recordCounts[index] += recordCount;
        payloadBytes[index] += byteCount;
        totalRecordCount += recordCount;
        totalPayloadBytes += byteCount;
    }

    /** Returns the difference, and modifies neither operand. */
    SliceTotals subtractTotals(SliceTotals earlier) {
        SliceTotals difference = new SliceTotals(recordCounts.length);
        for (int index = 0; index < recordCounts.length; index++) {
            difference.addRecords(
                    index,
                    recordCounts[index] - earlier.recordCounts[index],
                    payloadBytes[index] - earlier.payloadBytes[index]);
        }
        return difference;
    }

    long getRecordCount() {
        return totalRecordCount;
    }

    long getRecordCount(int index) {
        return recordCounts[index];
    }

    long getPayloadBytes(int index) {
        return payloadBytes[index];
    }

    long getPayloadBytes() {
        return totalPayloadBytes;
    }
}
