package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import java.util.List;
import java.util.Map;

/** A {@link StagedEpoch} before upload. Its files have partitions, but no names. */
record EncodedEpoch(
        List<EncodedFile> files,
        List<EncodedFile> deadLetterFiles,
        Map<Integer, Long> maxEventTimeMicros,
        Map<Integer, Long> recordCounts,
        Map<Integer, Long> deadLetterCounts) {
    long getSizeBytes() {
        return sumSizes(files) + sumSizes(deadLetterFiles);
    }

    private static long sumSizes(List<EncodedFile> files) {
        long sizeBytes = 0;
        for (EncodedFile file : files) {
            sizeBytes += file.content().length;
        }
        return sizeBytes;
    }
}
