package io.epochsink.sources.jsonl;

import io.epochsink.protocol.v1.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the slices of a job whose file is a copy of an earlier slice's. A rotated copy becomes a slice if it is listed
 * before the original's owner has stopped the job, and is a copy again once the original is restored. It is thread-safe.
 */
final class CopiedSlices {
    /** {@code isPrefix} is false if the copy has lines that {@code original} lacks. */
    record Copy(Path original, boolean isPrefix) {}

    private final Path directory;
    private final IndexCache indexCache;
    private final Map<Path, Path> originalsByCopy = new HashMap<>();
    private final AtomicLong generations = new AtomicLong(1);
    private volatile Listing listing = new Listing(1, List.of());
    private long comparedGeneration;

    /** The slices of one assignment. Each has a new, positive {@code generation}, so that files are compared again after each round. */
    private record Listing(long generation, List<Slice> slices) {}

    CopiedSlices(Path directory, IndexCache indexCache) {
        this.indexCache = indexCache;
        this.directory = directory;
    }

    void setSlices(List<Slice> slices) {
        listing = new Listing(generations.incrementAndGet(), slices);
    }

    long getGeneration() {
        return listing.generation;
    }

    /** The first call after {@link #setSlices} reads the files that have changed, as does one with {@code isChanged}. */
    synchronized Optional<Copy> findCopy(Path path, boolean isChanged) throws IOException {
        Listing current = listing;
        boolean isOutdated = isChanged || current.generation != comparedGeneration;
        if (!isOutdated && !originalsByCopy.containsKey(path)) {
            return Optional.empty();
        }
        try (IndexCache.Lease lease = indexCache.leaseIndex(this, current.slices.size())) {
            lease.retainIndex();
            if (isOutdated) {
                comparedGeneration = 0;
                compareFiles(current.slices, lease.index);
                comparedGeneration = current.generation;
            }
            Path original = originalsByCopy.get(path);
            return original == null
                    ? Optional.empty()
                    : Optional.of(new Copy(original, lease.index.isPrefixOf(path, original)));
        }
    }

    private void compareFiles(List<Slice> slices, ContentIndex index) throws IOException {
        // The follower of a missing file, or of one outside the directory, stops the job.
        List<Path> paths = slices.stream()
                .map(slice -> directory.resolve(slice.getName()).normalize())
                .filter(path -> directory.equals(path.getParent()) && Files.isRegularFile(path))
                .toList();
        Map<Path, Integer> indexesByPath = new HashMap<>();
        paths.forEach(path -> indexesByPath.put(path, indexesByPath.size()));
        index.retainUnchanged(indexesByPath.keySet());
        originalsByCopy.clear();
        for (Path path : paths) {
            index.addIfDistinct(path).ifPresent(other -> {
                if (indexesByPath.getOrDefault(other, 0) < indexesByPath.getOrDefault(path, 0)) {
                    originalsByCopy.put(path, other);
                } else {
                    originalsByCopy.put(other, path);
                }
            });
        }
    }
}
