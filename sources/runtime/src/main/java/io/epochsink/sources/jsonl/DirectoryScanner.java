package io.epochsink.sources.jsonl;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.GracePeriod;
import io.epochsink.sources.spi.SliceDiscovery;
import io.epochsink.sources.spi.SliceDiscovery.Scan;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Writer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the selected files of a directory that are not slices yet. */
final class DirectoryScanner implements SliceDiscovery.Scanner {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryScanner.class);
    /** Status names such a file if the job's pattern does not select it. */
    private static final Pattern DATA_FILE_NAME = Pattern.compile("(?is).*\\.(json|jsonl|ndjson)(\\.gz)?");

    private static final int MAX_WARNING_COUNT = 100;
    private static final int MAX_NAMED_FILE_COUNT = 5;

    /** {@code backupRank} is the length of a name that marks a copy of another listed file, whose name is shorter; otherwise 0. */
    private record ListedFile(
            Path path, Object key, long size, boolean isNew, boolean isSymbolicLink, int backupRank) {}

    private final Set<String> reportedNames = new HashSet<>();
    private final Path directory;
    private final SourceFiles sourceFiles;
    private final String pattern;
    private final Predicate<String> isSelected;
    private volatile Optional<String> unselectedFiles = Optional.empty();
    private final GracePeriod unreadablePeriod;
    private final FirstLinesReporter firstLinesReporter;
    private List<Slice> previousSlices = List.of();
    private volatile Optional<String> lastError = Optional.empty();

    DirectoryScanner(JsonlOptions options, Duration gracePeriod) {
        this(options, gracePeriod, new SourceFiles(List.of(), /* isPoolProcess= */ false));
    }

    DirectoryScanner(JsonlOptions options, Duration gracePeriod, SourceFiles files) {
        this.sourceFiles = files;
        this.directory = options.directory();
        this.firstLinesReporter = new FirstLinesReporter(directory, files);
        this.pattern = options.pattern();
        this.isSelected = options.createSliceFilter();
        this.unreadablePeriod = new GracePeriod(gracePeriod);
    }

    /** Returns why the latest scan left out a file, or failed. */
    Optional<String> findError() {
        return lastError.or(() -> unselectedFiles);
    }

    @Override
    public void reportKnownSlices(Writer writer, Assignment assignment) {
        firstLinesReporter.reportHashes(writer, assignment);
    }

    @Override
    public Scan scanSlices(List<Slice> jobSlices) {
        if (Collections.indexOfSubList(jobSlices, previousSlices) != 0) {
            // A slice has a new identity, so its indexed content is obsolete.
            sourceFiles.indexCache.removeIndex(this);
        }
        previousSlices = jobSlices;
        try {
            Scan scan = scanDirectory(jobSlices);
            unreadablePeriod.reset();
            return scan;
        } catch (IOException | DirectoryIteratorException e) {
            sourceFiles.indexCache.removeIndex(this);
            String message = e instanceof NoSuchFileException
                    ? "The source path " + e.getMessage() + " does not exist"
                    : "Cannot read the source directory " + directory + ": " + e;
            // Only a job that has never read a file stops, because its path is probably wrong.
            // In a pool, another process may have the directory.
            if (jobSlices.isEmpty() && !sourceFiles.isPoolProcess() && unreadablePeriod.recordFault()) {
                throw new SourceException(message);
            }
            lastError = Optional.of(message);
            return Scan.FAILED;
        }
    }

    private Scan scanDirectory(List<Slice> jobSlices) throws IOException {
        sourceFiles.checkLocation(directory);
        Set<String> knownNames = jobSlices.stream().map(Slice::getName).collect(Collectors.toSet());
        Map<String, Path> pathsByName = listFiles(knownNames);
        if (!pathsByName.keySet().containsAll(knownNames)) {
            // A renamed file would be read twice. The follower of the missing file stops the job.
            return Scan.FAILED;
        }
        List<Path> skippedPaths = new ArrayList<>();
        List<Path> newPaths = listNewFiles(pathsByName, knownNames, skippedPaths);
        Optional<String> skipError = skippedPaths.stream()
                .flatMap(path -> describeSkippedPath(path).stream())
                .findFirst();
        if (newPaths.isEmpty()) {
            lastError = skipError;
            return new Scan(List.of(), Map.of(), skipError.isEmpty());
        }
        try (IndexCache.Lease lease = sourceFiles.indexCache.leaseIndex(this, pathsByName.size())) {
            Scan scan = compareNewFiles(newPaths, pathsByName, knownNames, skipError, lease.index);
            List<Slice> newSlices = scan.newSlices();
            if (!newSlices.isEmpty() && !haveTheirIdentities(jobSlices, pathsByName, newSlices)) {
                lastError = Optional.of("New files such as " + newSlices.get(0).getName()
                        + " are not read while a file of the job has lost its first bytes, as after a rotation");
                return Scan.FAILED;
            }
            lease.retainIndex();
            return scan;
        }
    }

    private Scan compareNewFiles(
            List<Path> newPaths,
            Map<String, Path> pathsByName,
            Set<String> knownNames,
            Optional<String> skipError,
            ContentIndex contentIndex)
            throws IOException {
        List<Slice> newSlices = new ArrayList<>();
        Map<String, ByteString> filePrefixes = new HashMap<>();
        Map<String, ByteString> decompressedPrefixes = new HashMap<>();
        Map<String, String> linkTargets = new HashMap<>();
        Map<String, Long> firstLinesHashes = new HashMap<>();
        Set<String> emptyNames = new HashSet<>();
        Optional<String> error = skipError;
        boolean hasOmittedLines = error.isPresent();
        long prefixBytes = 0;
        Set<Path> knownPaths = knownNames.stream()
                .map(name -> Objects.requireNonNull(pathsByName.get(name)))
                .collect(Collectors.toSet());
        contentIndex.retainUnchanged(knownPaths);
        for (Path path : knownPaths) {
            contentIndex.addIfDistinct(path);
        }
        for (Path path : newPaths) {
            sourceFiles.checkFile(path);
            ByteString prefix;
            try (FileChannel file = FileChannel.open(path)) {
                prefix = FileIdentity.readPrefix(file);
            }
            Optional<String> identity = FileIdentity.computeIdentity(prefix);
            String name = String.valueOf(path.getFileName());
            if (identity.isEmpty() || !ContentIndex.isComparable(path)) {
                emptyNames.add(name);
                continue;
            }
            Optional<Path> counterpart = findGzipCounterpart(name, pathsByName, knownNames);
            Optional<Path> original = counterpart.isPresent()
                    ? counterpart
                    : contentIndex.addIfDistinct(path).or(() -> contentIndex.findSameStart(path));
            if (original.isEmpty()) {
                original = contentIndex.findBackupOriginal(path);
            }
            if (original.isPresent()) {
                if (!contentIndex.isPrefixOf(path, original.get())) {
                    hasOmittedLines = true;
                } else if (counterpart.isEmpty()) {
                    // It can be a header that both files share. A gzip counterpart never becomes a slice.
                    emptyNames.add(name);
                }
                error = Optional.of("File " + path + " is not read while it is a copy of "
                        + original.get().getFileName()
                        + ". Remove it, or "
                        + (counterpart.isPresent() || GzipReader.isCompressed(name)
                                ? "save its new lines under another name"
                                : "insert a blank line at its start to have it read"));
            } else {
                newSlices.add(Slice.newBuilder()
                        .setName(name)
                        .setIdentity(identity.get())
                        .build());
                if (prefixBytes > SliceDiscovery.MAX_FILE_DATA_BYTES) {
                    continue;
                }
                filePrefixes.put(name, prefix);
                prefixBytes += prefix.size();
                if (GzipReader.isCompressed(name)) {
                    ByteString decompressed = ContentIndex.readContentPrefix(path);
                    decompressedPrefixes.put(name, decompressed);
                    prefixBytes += decompressed.size();
                }
                contentIndex.findFirstLinesHash(path).ifPresent(hash -> firstLinesHashes.put(name, hash.asLong()));
                Path realPath = path.toRealPath();
                if (!realPath.equals(path)) {
                    linkTargets.put(name, realPath.toString());
                }
            }
        }
        lastError = error;
        return new Scan(
                newSlices,
                filePrefixes,
                decompressedPrefixes,
                linkTargets,
                firstLinesHashes,
                emptyNames,
                !hasOmittedLines);
    }

    /** Returns why {@code path} is not read, unless it cannot stand for records: it is deleted, or an ordinary subdirectory. */
    private static Optional<String> describeSkippedPath(Path path) {
        if (!hasDecodableName(path)) {
            return Optional.of(path + " is not read, because its name is not UTF-8. Rename it");
        }
        if (Files.isDirectory(path)) {
            return DATA_FILE_NAME.matcher(String.valueOf(path.getFileName())).matches()
                    ? Optional.of(
                            path + " is not read, because it is a directory. Move its files to its parent, under names"
                                    + " that source.pattern selects, and remove it")
                    : Optional.empty();
        }
        return Files.notExists(path, LinkOption.NOFOLLOW_LINKS)
                ? Optional.empty()
                : Optional.of(path + " is not read, because it is not a regular file, or is a link whose target is"
                        + " unavailable. Make it readable, or remove it");
    }

    /** A slice's file is opened by its name as a string. */
    private static boolean hasDecodableName(Path path) {
        try {
            return path.resolveSibling(String.valueOf(path.getFileName())).equals(path);
        } catch (InvalidPathException e) {
            return false;
        }
    }

    /** Of the files NAME and NAME.gz only one is read: the one that is a slice, or else NAME. Returns it for the other. */
    private static Optional<Path> findGzipCounterpart(
            String name, Map<String, Path> pathsByName, Set<String> knownNames) {
        return GzipReader.isCompressed(name)
                ? Optional.ofNullable(pathsByName.get(name.substring(0, name.lastIndexOf('.'))))
                : Stream.of(name + ".gz", name + ".GZ")
                        .filter(knownNames::contains)
                        .findFirst()
                        .map(pathsByName::get);
    }

    /**
     * Returns one name of each file that is no slice under any name, so that a hard or symbolic link is ignored. Larger files
     * come first, so that of two copies the complete one is read, but a name with the mark of a copy follows its
     * original. Adds each new name that is no regular file to {@code
     * skippedPaths}.
     */
    private static List<Path> listNewFiles(
            Map<String, Path> pathsByName, Set<String> knownNames, List<Path> skippedPaths) throws IOException {
        if (knownNames.containsAll(pathsByName.keySet())) {
            return List.of();
        }
        List<ListedFile> files = new ArrayList<>();
        for (Map.Entry<String, Path> entry : pathsByName.entrySet()) {
            Path path = entry.getValue();
            if (Files.isRegularFile(path) && hasDecodableName(path)) {
                BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                boolean isBackup = ContentIndex.listNamedOriginals(path).stream()
                        .anyMatch(original -> pathsByName.containsKey(String.valueOf(original.getFileName())));
                files.add(new ListedFile(
                        path,
                        attributes.fileKey() == null ? path.toRealPath() : attributes.fileKey(),
                        attributes.size(),
                        !knownNames.contains(entry.getKey()),
                        Files.isSymbolicLink(path),
                        isBackup ? entry.getKey().length() : 0));
            } else if (!knownNames.contains(entry.getKey())) {
                skippedPaths.add(path);
            }
        }
        files.sort(Comparator.comparing(ListedFile::isNew)
                .thenComparing(ListedFile::isSymbolicLink)
                .thenComparingInt(ListedFile::backupRank)
                .thenComparing(ListedFile::size, Comparator.reverseOrder()));
        Set<Object> fileKeys = new HashSet<>();
        List<Path> newPaths = new ArrayList<>();
        for (ListedFile file : files) {
            if (fileKeys.add(file.key) && file.isNew) {
                newPaths.add(file.path);
            }
        }
        return newPaths;
    }

    /** After a log rotation, a new name holds the lines of a slice, whose own name holds a new file. */
    private static boolean haveTheirIdentities(
            List<Slice> jobSlices, Map<String, Path> pathsByName, List<Slice> newSlices) throws IOException {
        for (Slice slice : jobSlices) {
            try (FileChannel file = FileChannel.open(Objects.requireNonNull(pathsByName.get(slice.getName())))) {
                if (file.size() == 0
                        ? mayIncludeContent(newSlices, pathsByName, slice.getIdentity())
                        : !FileIdentity.hasIdentity(file, slice.getIdentity())) {
                    return false;
                }
            }
        }
        return true;
    }

    /** An emptied file may have been repaired or rotated. Returns whether a new file starts as it did. */
    private static boolean mayIncludeContent(List<Slice> newSlices, Map<String, Path> pathsByName, String identity)
            throws IOException {
        for (Slice slice : newSlices) {
            try (FileChannel file = FileChannel.open(Objects.requireNonNull(pathsByName.get(slice.getName())))) {
                if (FileIdentity.hasIdentity(file, identity)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A job cannot lose a slice, so {@code knownNames} stay selected after a resubmission with a narrower pattern. */
    private Map<String, Path> listFiles(Set<String> knownNames) throws IOException {
        Map<String, Path> pathsByName = new TreeMap<>();
        List<String> unselectedNames = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = String.valueOf(path.getFileName());
                if (name.startsWith(".")) {
                    continue;
                }
                if (knownNames.contains(name) || isSelected.test(name)) {
                    pathsByName.put(name, path);
                } else if (DATA_FILE_NAME.matcher(name).matches()) {
                    unselectedNames.add(name);
                } else if (reportedNames.size() < MAX_WARNING_COUNT && reportedNames.add(name)) {
                    LOG.warn("Ignoring {}: source.pattern is {}", path, pattern);
                }
            }
        }
        unselectedFiles = unselectedNames.isEmpty()
                ? Optional.empty()
                : Optional.of("source.pattern is %s, which leaves out %d of the files in %s: %s"
                        .formatted(
                                pattern,
                                unselectedNames.size(),
                                directory,
                                unselectedNames.stream()
                                        .sorted()
                                        .limit(MAX_NAMED_FILE_COUNT)
                                        .collect(Collectors.joining(", "))));
        return pathsByName;
    }
}
