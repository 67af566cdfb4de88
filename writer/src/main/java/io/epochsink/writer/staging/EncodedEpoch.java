package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@link StagedEpoch} before upload. Its files have partitions, but no names.
 *
 * @param summary the counts and event times, without files
 */
record EncodedEpoch(List<EncodedFile> files, List<EncodedFile> deadLetterFiles, StagedEpoch summary) {
    long getSizeBytes() {
        return Stream.concat(files.stream(), deadLetterFiles.stream())
                .mapToLong(file -> file.content().length)
                .sum();
    }
}
