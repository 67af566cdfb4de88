package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import java.util.List;
import java.util.stream.Stream;

/**
 * One batch of the files of a {@link StagedEpoch} before upload. Its files have partitions, but no names.
 *
 * @param summary the counts and event times, without files
 */
record EncodedEpoch(
        List<EncodedFile> files, List<EncodedFile> deadLetterFiles, StagedEpoch summary, boolean isLastBatch) {
    long getSizeBytes() {
        return Stream.concat(files.stream(), deadLetterFiles.stream())
                .mapToLong(file -> file.content().length)
                .sum();
    }
}
