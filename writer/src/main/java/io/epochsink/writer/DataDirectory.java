package io.epochsink.writer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A client's data directory, locked against other clients until it is closed or the process ends. */
final class DataDirectory implements AutoCloseable {
    // Closing any channel of a file releases the process's lock on it, so a second client must not even open it.
    private static final Set<Path> LOCKED_BY_THIS_PROCESS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lockFile;

    private DataDirectory(Path path, FileChannel lockFile) {
        this.path = path;
        this.lockFile = lockFile;
    }

    static DataDirectory lock(Path directory) throws IOException {
        Path path;
        try {
            path = (Files.isDirectory(directory) ? directory : Files.createDirectories(directory)).toRealPath();
        } catch (IOException error) {
            throw new IOException("Cannot create data directory " + directory + ": " + error, error);
        }
        if (!LOCKED_BY_THIS_PROCESS.add(path)) {
            throw new IOException("Data directory " + directory + " is in use by another client of this process");
        }
        try {
            FileChannel lockFile =
                    FileChannel.open(path.resolve("writer.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lockFile.tryLock() == null) {
                lockFile.close();
                throw new IOException("Data directory " + directory + " is in use by another process");
            }
            return new DataDirectory(path, lockFile);
        } catch (IOException error) {
            LOCKED_BY_THIS_PROCESS.remove(path);
            throw error;
        }
    }

    /** Returns a writer's log directory. Both names match {@code Limits.NAME}, so it lies within this directory. */
    Path getLogDirectory(String jobName, String writerId) {
        return path.resolve("logs").resolve(jobName).resolve(writerId);
    }

    @Override
    public void close() {
        try {
            lockFile.close();
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot unlock data directory " + path, error);
        } finally {
            LOCKED_BY_THIS_PROCESS.remove(path);
        }
    }
}
