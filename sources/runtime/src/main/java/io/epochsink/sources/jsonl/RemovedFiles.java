package io.epochsink.sources.jsonl;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.v1.FileRemoval;
import io.epochsink.protocol.v1.Slice;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Recognizes copies of files that have left the directory, by the {@linkplain FileRemoval hashes of their first lines}. */
final class RemovedFiles {
    private RemovedFiles() {}

    static boolean isRemoved(Slice slice) {
        return slice.getRemoval().getLineHashesCount() > 0;
    }

    /** Returns the removed file among {@code slices} of which {@code path} is a copy, by the rules of {@link ContentIndex}. */
    static Optional<CopiedSlices.Copy> findOriginal(Path path, List<Slice> slices) throws IOException {
        String name = String.valueOf(path.getFileName());
        List<Slice> removedSlices = slices.stream()
                .filter(slice -> isRemoved(slice) && !slice.getName().equals(name))
                .toList();
        ImmutableLongArray hashes = removedSlices.isEmpty() ? ImmutableLongArray.of() : hashLines(path);
        if (hashes.isEmpty()) {
            return Optional.empty();
        }
        Set<String> namedOriginals = ContentIndex.listNamedOriginals(path).stream()
                .map(original -> String.valueOf(original.getFileName()))
                .collect(Collectors.toSet());
        for (Slice slice : removedSlices) {
            FileRemoval removal = slice.getRemoval();
            int lastIndex = Math.min(hashes.length(), removal.getLineHashesCount()) - 1;
            boolean hasSameLines = hashes.get(lastIndex) == removal.getLineHashes(lastIndex);
            if (hasSameLines
                    || (hashes.get(0) == removal.getLineHashes(0) && namedOriginals.contains(slice.getName()))) {
                // Nothing is known of the lines after the hashed ones.
                boolean isPrefix = hasSameLines
                        && lastIndex == hashes.length() - 1
                        && hashes.length() < FileIdentities.DISTINCTIVE_LINE_COUNT
                        && !ContentIndex.exceedsFirstLinesLimit(path);
                return Optional.of(new CopiedSlices.Copy(path.resolveSibling(slice.getName()), isPrefix));
            }
        }
        return Optional.empty();
    }

    static ImmutableLongArray hashLines(Path path) throws IOException {
        try (InputStream content = FileBytes.openContent(path)) {
            return hashLines(content);
        }
    }

    /**
     * The hashes are a stored format. Each covers the previous hash and the bytes up to the next line's terminator, which a
     * last line that ends with a brace can lack. The line at {@link ContentIndex#MAX_FIRST_LINES_BYTES} ends there.
     */
    static ImmutableLongArray hashLines(InputStream content) throws IOException {
        ImmutableLongArray.Builder hashes = ImmutableLongArray.builder(FileIdentities.DISTINCTIVE_LINE_COUNT);
        int lineCount = 0;
        Hasher hasher = Hashing.murmur3_128().newHasher();
        var counter = new FileIdentities.LineCounter(1);
        byte lastByte = 0;
        for (int length = 0; length < ContentIndex.MAX_FIRST_LINES_BYTES; length += FileIdentities.MAX_PREFIX_BYTES) {
            byte[] bytes = ContentIndex.readChunk(content, 0, FileIdentities.MAX_PREFIX_BYTES);
            for (byte value : bytes) {
                if (counter.addByte(value)) {
                    long hash = hasher.hash().asLong();
                    hashes.add(hash);
                    if (++lineCount == FileIdentities.DISTINCTIVE_LINE_COUNT) {
                        return hashes.build();
                    }
                    hasher = Hashing.murmur3_128().newHasher().putLong(hash);
                    counter = new FileIdentities.LineCounter(1);
                }
                hasher.putByte(value);
                lastByte = value;
            }
            if (bytes.length < FileIdentities.MAX_PREFIX_BYTES) {
                return lastByte == '}' ? hashes.add(hasher.hash().asLong()).build() : hashes.build();
            }
        }
        return hashes.add(hasher.hash().asLong()).build();
    }
}
