package io.epochsink.sources.jsonl;

import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.spi.GracePeriod;
import io.epochsink.sources.spi.SourceException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the {@code *.jsonl} and {@code *.ndjson} files of a directory that are not slices yet. */
final class DirectoryScanner {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryScanner.class);
    private static final Pattern FILE_NAME = Pattern.compile("(?is).*\\.(jsonl|ndjson)");
    private static final int MAX_WARNING_COUNT = 100;

    private record ListedFile(Path path, Object key, long size, boolean isNew, boolean isSymbolicLink) {}

    private final Set<String> reportedNames = new HashSet<>();
    private final Path directory;
    private final GracePeriod unreadablePeriod;
    private ContentIndex contentIndex = new ContentIndex();
    private volatile Optional<String> lastError = Optional.empty();

    DirectoryScanner(Path directory, Duration gracePeriod) {
        this.directory = directory;
        this.unreadablePeriod = new GracePeriod(gracePeriod);
    }

    /** Returns why the latest scan left out a file, or failed. */
    Optional<String> findError() {
        return lastError;
    }

    List<Slice> findNewSlices(List<Slice> jobSlices) {
        try {
            List<Slice> newSlices = scanDirectory(jobSlices);
            unreadablePeriod.reset();
            return newSlices;
        } catch (IOException | DirectoryIteratorException e) {
            contentIndex = new ContentIndex();
            String message = e instanceof NoSuchFileException
                    ? "The source path " + e.getMessage() + " does not exist"
                    : "Cannot read the source directory " + directory + ": " + e;
            // Only a job that has never read a file stops, because its path is probably wrong.
            if (jobSlices.isEmpty() && unreadablePeriod.recordFault()) {
                throw new SourceException(message);
            }
            lastError = Optional.of(message);
            return List.of();
        }
    }

    private List<Slice> scanDirectory(List<Slice> jobSlices) throws IOException {
        Map<String, Path> pathsByName = listFiles();
        Set<String> knownNames = jobSlices.stream().map(Slice::getName).collect(Collectors.toSet());
        if (!pathsByName.keySet().containsAll(knownNames)) {
            // A renamed file would be read twice. The follower of the missing file stops the job.
            return List.of();
        }
        List<Path> newPaths = listNewFiles(pathsByName, knownNames);
        List<Slice> newSlices = new ArrayList<>();
        Optional<String> error = Optional.empty();
        if (!newPaths.isEmpty()) {
            for (String name : knownNames) {
                contentIndex.addIfDistinct(Objects.requireNonNull(pathsByName.get(name)));
            }
        }
        for (Path path : newPaths) {
            Optional<String> identity;
            try (FileChannel file = FileChannel.open(path)) {
                identity = FileIdentity.computeIdentity(file);
            }
            if (identity.isEmpty()) {
                continue;
            }
            Optional<Path> original = contentIndex.addIfDistinct(path);
            if (original.isPresent()) {
                error = Optional.of("File " + path + " is not read while it is a copy of "
                        + original.get().getFileName()
                        + ". Remove it, or insert a blank line at its start to have it read");
            } else {
                newSlices.add(Slice.newBuilder()
                        .setName(String.valueOf(path.getFileName()))
                        .setIdentity(identity.get())
                        .build());
            }
        }
        lastError = error;
        if (!newSlices.isEmpty() && !haveTheirIdentities(jobSlices, pathsByName)) {
            contentIndex = new ContentIndex();
            return List.of();
        }
        return newSlices;
    }

    /**
     * Returns one name of each file that is no slice under any name, so that a hard or symbolic link is ignored. Larger files
     * come first, so that of two copies the complete one is read.
     */
    private static List<Path> listNewFiles(Map<String, Path> pathsByName, Set<String> knownNames) throws IOException {
        if (knownNames.containsAll(pathsByName.keySet())) {
            return List.of();
        }
        List<ListedFile> files = new ArrayList<>();
        for (Map.Entry<String, Path> entry : pathsByName.entrySet()) {
            Path path = entry.getValue();
            if (Files.isRegularFile(path)) {
                BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                files.add(new ListedFile(
                        path,
                        attributes.fileKey() == null ? path.toRealPath() : attributes.fileKey(),
                        attributes.size(),
                        !knownNames.contains(entry.getKey()),
                        Files.isSymbolicLink(path)));
            }
        }
        files.sort(Comparator.comparing(ListedFile::isNew)
                .thenComparing(ListedFile::isSymbolicLink)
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
    private static boolean haveTheirIdentities(List<Slice> jobSlices, Map<String, Path> pathsByName)
            throws IOException {
        for (Slice slice : jobSlices) {
            try (FileChannel file = FileChannel.open(Objects.requireNonNull(pathsByName.get(slice.getName())))) {
                if (!FileIdentity.hasIdentity(file, slice.getIdentity())) {
                    return false;
                }
            }
        }
        return true;
    }

    private Map<String, Path> listFiles() throws IOException {
        Map<String, Path> pathsByName = new TreeMap<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = String.valueOf(path.getFileName());
                if (name.startsWith(".")) {
                    continue;
                }
                if (FILE_NAME.matcher(name).matches()) {
                    pathsByName.put(name, path);
                } else if (reportedNames.size() < MAX_WARNING_COUNT && reportedNames.add(name)) {
                    LOG.warn("Ignoring {}: the source reads only files named *.jsonl or *.ndjson", path);
                }
            }
        }
        return pathsByName;
    }
}
