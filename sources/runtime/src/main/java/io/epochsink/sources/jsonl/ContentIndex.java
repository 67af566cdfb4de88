package io.epochsink.sources.jsonl;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Orders files by their content, to find copies. Two files are copies of each other while one is a prefix of the other:
 * a copy may be incomplete, and the original may have grown since. Appends do not change the order of other files.
 */
final class ContentIndex {
    private static final int HEAD_BYTES = 256;
    private static final int CHUNK_BYTES = 64 << 10;

    private static final class Entry {
        final Path path;
        /** Decides most comparisons without a read. */
        final byte[] head;

        Entry(Path path) throws IOException {
            this.path = path;
            try (FileChannel file = FileChannel.open(path)) {
                head = FileBytes.readRange(file, 0, HEAD_BYTES);
            }
        }
    }

    private final NavigableMap<Entry, Path> pathsByContent = new TreeMap<>(this::compareEntries);
    private final Set<Path> indexedPaths = new HashSet<>();
    /** How many bytes of a pair of copies were equal, so that each scan does not read them again. */
    private final Map<List<Path>, Long> equalLengths = new HashMap<>();

    /** Adds {@code path}, unless it is a copy of an indexed file, which is then returned. */
    Optional<Path> addIfDistinct(Path path) throws IOException {
        if (indexedPaths.contains(path)) {
            return Optional.empty();
        }
        try {
            Path original = pathsByContent.putIfAbsent(new Entry(path), path);
            if (original == null) {
                indexedPaths.add(path);
            }
            return Optional.ofNullable(original);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private int compareEntries(Entry left, Entry right) {
        int order = compareCommonBytes(left.head, right.head);
        if (order != 0 || left.path.equals(right.path)) {
            return order;
        }
        try {
            long position = Math.max(0, equalLengths.getOrDefault(List.of(left.path, right.path), 0L) - CHUNK_BYTES);
            order = compareFiles(left.path, right.path, position);
            // A rewritten file can also differ before the position.
            return order == 0 || position == 0 ? order : compareFiles(left.path, right.path, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int compareFiles(Path leftPath, Path rightPath, long startPosition) throws IOException {
        try (FileChannel left = FileChannel.open(leftPath);
                FileChannel right = FileChannel.open(rightPath)) {
            for (long position = startPosition; ; position += CHUNK_BYTES) {
                byte[] leftBytes = FileBytes.readRange(left, position, CHUNK_BYTES);
                byte[] rightBytes = FileBytes.readRange(right, position, CHUNK_BYTES);
                int order = compareCommonBytes(leftBytes, rightBytes);
                int commonLength = Math.min(leftBytes.length, rightBytes.length);
                if (order != 0) {
                    return order;
                }
                if (commonLength < CHUNK_BYTES) {
                    boolean hasShrunk = position == startPosition && commonLength == 0;
                    equalLengths.put(List.of(leftPath, rightPath), hasShrunk ? 0 : position + commonLength);
                    return 0;
                }
            }
        }
    }

    private static int compareCommonBytes(byte[] left, byte[] right) {
        int length = Math.min(left.length, right.length);
        return Arrays.compare(left, 0, length, right, 0, length);
    }
}
