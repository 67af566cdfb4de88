package io.epochsink.sources.jsonl;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.FileIdentities;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.ZipException;

/**
 * Orders files by their decompressed content, to find copies. Two files are copies of each other while one is a prefix of the other:
 * a copy may be incomplete, and the original may have grown since. Appends do not change the order of other files.
 */
final class ContentIndex {
    private static final int HEAD_BYTES = 256;
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_FIRST_LINES_BYTES = 1 << 20;
    private static final Pattern BLANK_CONTENT = Pattern.compile("\\x{FEFF}?[ \\t\\r\\n]*");
    /** What file managers and operators add to the name of a copy. */
    private static final Pattern BACKUP_MARK = Pattern.compile("(?i)^(copy of |(copy|bak|backup|old|orig)[._-])"
            + "|[ ._-]+(copy|bak|backup|old|orig|original)([ ._-]*[0-9][0-9_-]*| \\([0-9]+\\))?(?=\\.|$)"
            + "| ?\\((copy|[0-9]+)\\)|~$");

    private static final class Entry {
        final Path path;
        final FileVersion version;
        /** Decides most comparisons without a read. */
        final byte[] head;

        Entry(Path path) throws IOException {
            this.path = path;
            version = FileVersion.readVersion(path);
            try (InputStream content = FileBytes.openContent(path)) {
                head = readChunk(content, 0, HEAD_BYTES);
            }
        }
    }

    /** A comparison that found {@code equalLength} common bytes, and then the end of a file. */
    private record Match(long equalLength, boolean isLeftLonger, FileVersion left, FileVersion right) {}

    private final NavigableMap<Entry, Path> pathsByContent = new TreeMap<>(this::compareEntries);
    private final Multimap<HashCode, Path> pathsByFirstLines = LinkedHashMultimap.create();
    private final Map<Path, HashCode> firstLinesByPath = new HashMap<>();
    private final Set<Path> indexedPaths = new HashSet<>();
    /** By pair of copies, so that each scan does not read them again. */
    private final Map<List<Path>, Match> matches = new HashMap<>();

    /** Returns false for a file that is valid so far but has only blank content, since it may become a copy. */
    static boolean isComparable(Path path) throws IOException {
        try (InputStream content = FileBytes.openContent(path)) {
            int firstByte = content.read();
            return firstByte >= 0
                    && !isBlankContent(
                            Bytes.concat(new byte[] {(byte) firstByte}, readChunk(content, 0, HEAD_BYTES - 1)));
        } catch (EOFException | ZipException e) {
            return e instanceof ZipException;
        }
    }

    /** Removes the files that are not among {@code paths}, or have changed, since a rewrite can change their order. */
    void retainUnchanged(Set<Path> paths) throws IOException {
        // An iterator removes an entry without comparing it.
        for (Iterator<Entry> entries = pathsByContent.keySet().iterator(); entries.hasNext(); ) {
            Entry entry = entries.next();
            if (!paths.contains(entry.path) || !entry.version.equals(FileVersion.readVersion(entry.path))) {
                entries.remove();
                indexedPaths.remove(entry.path);
                HashCode firstLines = firstLinesByPath.remove(entry.path);
                if (firstLines != null) {
                    pathsByFirstLines.remove(firstLines, entry.path);
                }
            }
        }
    }

    /** Adds {@code path}, unless it is a copy of an indexed file, which is then returned. */
    Optional<Path> addIfDistinct(Path path) throws IOException {
        if (indexedPaths.contains(path)) {
            return Optional.empty();
        }
        try {
            Entry entry = new Entry(path);
            if (isBlankContent(entry.head)) {
                return Optional.empty();
            }
            Path original = pathsByContent.putIfAbsent(entry, path);
            if (original == null) {
                indexedPaths.add(path);
                hashFirstLines(path).ifPresent(hash -> {
                    firstLinesByPath.put(path, hash);
                    pathsByFirstLines.put(hash, path);
                });
            }
            return Optional.ofNullable(original);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    Optional<HashCode> findFirstLinesHash(Path indexedPath) {
        return Optional.ofNullable(firstLinesByPath.get(indexedPath));
    }

    /** Returns an earlier indexed file with the first lines of the indexed {@code path}, which differs from it later. */
    Optional<Path> findSameStart(Path path) {
        return Optional.ofNullable(firstLinesByPath.get(path))
                .map(hash -> pathsByFirstLines.get(hash).iterator().next())
                .filter(first -> !first.equals(path));
    }

    /** Returns the file of which {@code path} has the first record, and the name with a mark such as {@code - Copy}. */
    Optional<Path> findBackupOriginal(Path path) throws IOException {
        for (Path original : listNamedOriginals(path)) {
            if (indexedPaths.contains(original)) {
                Optional<HashCode> firstLine = hashFirstLines(path, 1);
                if (firstLine.isPresent() && firstLine.equals(hashFirstLines(original, 1))) {
                    return Optional.of(original);
                }
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code original} starts with all the content of {@code path}. */
    boolean isPrefixOf(Path path, Path original) throws IOException {
        try {
            return compareEntries(new Entry(path), new Entry(original)) == 0
                    && !Objects.requireNonNull(matches.get(List.of(path, original))).isLeftLonger;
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
            Match match = matches.get(List.of(left.path, right.path));
            if (match != null
                    && match.left.equals(FileVersion.readVersion(left.path))
                    && (!match.isLeftLonger || match.right.equals(FileVersion.readVersion(right.path)))) {
                return 0;
            }
            long position = match == null ? 0 : Math.max(0, match.equalLength - CHUNK_BYTES);
            order = compareFiles(left.path, right.path, position);
            // A rewritten file can also differ before the position.
            return order == 0 || position == 0 ? order : compareFiles(left.path, right.path, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int compareFiles(Path leftPath, Path rightPath, long startPosition) throws IOException {
        FileVersion leftVersion = FileVersion.readVersion(leftPath);
        FileVersion rightVersion = FileVersion.readVersion(rightPath);
        try (InputStream left = FileBytes.openContent(leftPath);
                InputStream right = FileBytes.openContent(rightPath)) {
            for (long position = startPosition; ; position += CHUNK_BYTES) {
                long skippedBytes = position == startPosition ? startPosition : 0;
                byte[] leftBytes = readChunk(left, skippedBytes, CHUNK_BYTES);
                byte[] rightBytes = readChunk(right, skippedBytes, CHUNK_BYTES);
                int order = compareCommonBytes(leftBytes, rightBytes);
                int commonLength = Math.min(leftBytes.length, rightBytes.length);
                if (order != 0) {
                    return order;
                }
                if (commonLength == 0 && skippedBytes > 0) {
                    // A file has shrunk since the previous comparison.
                    return compareFiles(leftPath, rightPath, 0);
                }
                if (commonLength < CHUNK_BYTES) {
                    matches.put(
                            List.of(leftPath, rightPath),
                            new Match(
                                    position + commonLength,
                                    leftBytes.length > commonLength,
                                    leftVersion,
                                    rightVersion));
                    return 0;
                }
            }
        }
    }

    /** Returns nothing while the file has no more lines than a header may have. */
    static Optional<HashCode> hashFirstLines(Path path) throws IOException {
        return hashFirstLines(path, FileIdentities.DISTINCTIVE_LINE_COUNT);
    }

    /** Returns the first bytes of the file's content after decompression, as many as an identity covers. */
    static ByteString readContentPrefix(Path path) throws IOException {
        try (InputStream content = FileBytes.openContent(path)) {
            return ByteString.copyFrom(readChunk(content, 0, FileIdentities.MAX_PREFIX_BYTES));
        }
    }

    private static boolean isBlankContent(byte[] head) {
        return head.length < HEAD_BYTES
                && BLANK_CONTENT.matcher(new String(head, UTF_8)).matches();
    }

    static List<Path> listNamedOriginals(Path path) {
        String name = String.valueOf(path.getFileName());
        return BACKUP_MARK
                .matcher(name)
                .results()
                .map(mark -> path.resolveSibling(name.substring(0, mark.start()) + name.substring(mark.end())))
                .toList();
    }

    private static Optional<HashCode> hashFirstLines(Path path, int lineCount) throws IOException {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        var counter = new FileIdentities.LineCounter(lineCount);
        try (InputStream content = FileBytes.openContent(path)) {
            for (int length = 0; length < MAX_FIRST_LINES_BYTES; length += FileIdentities.MAX_PREFIX_BYTES) {
                byte[] bytes = readChunk(content, 0, FileIdentities.MAX_PREFIX_BYTES);
                for (byte value : bytes) {
                    hasher.putByte(value);
                    if (counter.addByte(value)) {
                        return Optional.of(hasher.hash());
                    }
                }
                if (bytes.length < FileIdentities.MAX_PREFIX_BYTES) {
                    break;
                }
            }
        }
        return Optional.empty();
    }

    /** The content ends where a gzip file is incomplete or invalid. Its follower reports that. */
    private static byte[] readChunk(InputStream content, long skippedBytes, int maxLength) throws IOException {
        byte[] bytes = new byte[maxLength];
        int length = 0;
        try {
            content.skipNBytes(skippedBytes);
            int count;
            while (length < maxLength && (count = content.read(bytes, length, maxLength - length)) >= 0) {
                length += count;
            }
            return Arrays.copyOf(bytes, length);
        } catch (EOFException | ZipException e) {
            return Arrays.copyOf(bytes, length);
        }
    }

    private static int compareCommonBytes(byte[] left, byte[] right) {
        int length = Math.min(left.length, right.length);
        return Arrays.compare(left, 0, length, right, 0, length);
    }
}
