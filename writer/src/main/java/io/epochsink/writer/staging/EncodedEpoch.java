package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.writer.deduplication.EpochKeys;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One batch of the files of a {@link StagedEpoch} before upload. Its files have partitions, but no names.
 *
 * @param summary the counts and event times, without files
 * @param keys present only in the last batch
 */
record EncodedEpoch(
        List<EncodedFile> files,
        List<EncodedFile> deadLetterFiles,
        StagedEpoch summary,
        boolean isLastBatch,
        Optional<EpochKeys.EncodedKeys> keys) {
    long getSizeBytes() {
        return Stream.concat(files.stream(), deadLetterFiles.stream())
                        .mapToLong(file -> file.content().length)
                        .sum()
                + keys.map(file -> file.content().length).orElse(0);
    }
}
