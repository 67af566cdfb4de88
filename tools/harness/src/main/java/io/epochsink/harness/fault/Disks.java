package io.epochsink.harness.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damage to the data directory of a process that is dead or paused. */
public final class Disks {
    private static final int MAX_TORN_BYTES = 16_384;

    private Disks() {}

    public static void deleteDirectory(Path directory) {
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot delete " + directory, e);
        }
    }

    static void saveCopy(Path directory) {
        try {
            Files.createDirectories(getCopyPath(directory));
            for (Path file : listFiles(directory)) {
                Path copy = getCopyPath(directory).resolve(directory.relativize(file));
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot copy " + directory, e);
        }
    }

    static void restoreCopy(Path directory) {
        deleteDirectory(directory);
        try {
            Files.move(getCopyPath(directory), directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot restore " + directory, e);
        }
    }

    /** Cuts off the end of a third of the files, and changes a byte near the end of another third. */
    static void tearFiles(Path directory, SplittableRandom random) {
        try {
            for (Path path : listFiles(directory)) {
                try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                    long position = Math.max(0, file.length() - 1 - random.nextInt(MAX_TORN_BYTES));
                    int damage = random.nextInt(3);
                    if (damage == 0) {
                        file.setLength(position);
                    } else if (damage == 1 && position < file.length()) {
                        file.seek(position);
                        file.write(random.nextInt());
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot damage the files in " + directory, e);
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        } catch (NoSuchFileException e) {
            // The process had not yet created its directory.
            return List.of();
        }
    }

    private static Path getCopyPath(Path directory) {
        return directory.resolveSibling(directory.getFileName() + ".old");
    }
}
