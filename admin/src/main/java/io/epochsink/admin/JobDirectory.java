package io.epochsink.admin;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads the job files below a directory. */
final class JobDirectory {
    private static final Pattern FILE_NAME = Pattern.compile("(?is)[^.].*\\.ya?ml");

    private JobDirectory() {}

    /**
     * Returns the valid jobs by name. Hidden files and directories are skipped, as are the files that others use as defaults.
     *
     * @throws InvalidJobFileException if a file is invalid, two files name one job, or there is no job
     */
    static SortedMap<String, JobFile> readJobs(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new InvalidJobFileException(directory + ": no such directory");
        }
        SortedMap<Path, JobFile> files = readFiles(directory);
        Set<Path> defaultsFiles = new HashSet<>();
        files.values().forEach(file -> defaultsFiles.addAll(file.listDefaultsFiles()));
        SortedMap<String, JobFile> jobs = new TreeMap<>();
        Map<String, Path> pathsByJob = new HashMap<>();
        for (Map.Entry<Path, JobFile> file : files.entrySet()) {
            if (defaultsFiles.contains(file.getKey().toRealPath())) {
                continue;
            }
            String name = file.getValue().buildSpec(Instant.now()).getName();
            Path otherPath = pathsByJob.put(name, file.getKey());
            if (otherPath != null) {
                throw new InvalidJobFileException(
                        "%s: %s also defines job %s".formatted(file.getKey(), otherPath, name));
            }
            jobs.put(name, file.getValue());
        }
        if (jobs.isEmpty()) {
            throw new InvalidJobFileException(directory + ": the directory has no job file (*.yaml or *.yml)");
        }
        return jobs;
    }

    private static SortedMap<Path, JobFile> readFiles(Path root) throws IOException {
        SortedMap<Path, JobFile> files = new TreeMap<>();
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return !directory.equals(root)
                                && directory.getFileName().toString().startsWith(".")
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (FILE_NAME.matcher(file.getFileName().toString()).matches()) {
                    files.put(file, JobFile.read(file));
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return files;
    }
}
