package io.epochsink.writer.log;

/** The records and payload bytes that an epoch takes of each slice, by the slice's index. */
final class SliceTotals {
    private final long[] recordCounts;
    private final long[] payloadBytes;
    private long totalPayloadBytes;

    SliceTotals(int sliceCount) {
        recordCounts = new long[sliceCount];
        payloadBytes = new long[sliceCount];
    }

    /** Counts the current entry of {@code replay}, if the replay takes its record. */
    void addRecord(SliceReplay replay) {
        int index = replay.getRecordIndex();
        if (index >= 0) {
            recordCounts[index]++;
            payloadBytes[index] += replay.reader.getPayloadLength();
            totalPayloadBytes += replay.reader.getPayloadLength();
        }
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
