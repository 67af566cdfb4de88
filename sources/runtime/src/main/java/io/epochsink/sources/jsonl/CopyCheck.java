package io.epochsink.sources.jsonl;

import io.epochsink.writer.SliceWriter;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides, in each round, whether a slice without a saved line must stay unread because its file is a copy. */
final class CopyCheck {
    private final Path path;
    private final SliceWriter slice;
    private final CopiedSlices copies;
    private long checkedGeneration;
    private @Nullable FileVersion checkedVersion;
    private Optional<CopiedSlices.Copy> copy = Optional.empty();

    CopyCheck(Path path, SliceWriter slice, CopiedSlices copies) {
        this.path = path;
        this.slice = slice;
        this.copies = copies;
    }

    /**
     * A change of the original does not release a copy before the next round, in which the original's owner verifies it
     * first. That change may be another rotation.
     */
    Optional<CopiedSlices.Copy> findCopy(FileVersion version) throws IOException {
        if (slice.getSavedOffset() > 0) {
            return Optional.empty();
        }
        long generation = copies.getGeneration();
        boolean isChanged = copy.isPresent() && !version.equals(checkedVersion);
        if (isChanged || generation != checkedGeneration) {
            try {
                copy = copies.findCopy(path, isChanged);
            } catch (NoSuchFileException e) {
                throw new IOException("it cannot be compared with " + e.getFile(), e);
            }
            checkedGeneration = generation;
            checkedVersion = version;
        }
        return copy;
    }
}
