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
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    private final Set<String> reportedNames = new HashSet<>();
    private final Path directory;
    private final GracePeriod unreadablePeriod;

    DirectoryScanner(Path directory, Duration gracePeriod) {
        this.directory = directory;
        this.unreadablePeriod = new GracePeriod(gracePeriod);
    }

    List<Slice> findNewSlices(List<Slice> jobSlices) {
        try {
            List<Slice> newSlices = scanDirectory(jobSlices);
            unreadablePeriod.reset();
            return newSlices;
        } catch (IOException | DirectoryIteratorException e) {
            if (!unreadablePeriod.recordFault()) {
                return List.of();
            }
            throw new SourceException(
                    e instanceof NoSuchFileException
                            ? "The source path " + e.getMessage() + " does not exist"
                            : "Cannot read the source directory " + directory + ": " + e);
        }
    }

    private List<Slice> scanDirectory(List<Slice> jobSlices) throws IOException {
        Map<String, Path> pathsByName = listFiles();
        Set<String> knownNames = jobSlices.stream().map(Slice::getName).collect(Collectors.toSet());
        if (!pathsByName.keySet().containsAll(knownNames)) {
            // A renamed file would be read twice. The follower of the missing file stops the job.
            return List.of();
        }
        List<Slice> newSlices = new ArrayList<>();
        for (Map.Entry<String, Path> entry : pathsByName.entrySet()) {
            if (!knownNames.contains(entry.getKey())
                    && Files.isRegularFile(entry.getValue())
                    && !isAlias(entry.getValue(), pathsByName)) {
                try (FileChannel file = FileChannel.open(entry.getValue())) {
                    FileIdentity.computeIdentity(file)
                            .ifPresent(identity -> newSlices.add(Slice.newBuilder()
                                    .setName(entry.getKey())
                                    .setIdentity(identity)
                                    .build()));
                }
            }
        }
        return newSlices.isEmpty() || haveTheirIdentities(jobSlices, pathsByName) ? newSlices : List.of();
    }

    /** A link such as {@code latest.jsonl} to another file of the directory would have that file read twice. */
    private boolean isAlias(Path path, Map<String, Path> pathsByName) throws IOException {
        if (!Files.isSymbolicLink(path)) {
            return false;
        }
        Path target = path.toRealPath();
        return directory.toRealPath().equals(target.getParent())
                && pathsByName.containsKey(String.valueOf(target.getFileName()));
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
