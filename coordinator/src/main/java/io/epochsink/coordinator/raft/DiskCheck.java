package io.epochsink.coordinator.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/** Tests whether the Raft directory accepts writes. */
final class DiskCheck {
    private static final String FILE_NAME = "disk-probe";

    /** A log segment and a snapshot, so that a server that is restarted does not fail again at once. */
    private static final int REQUIRED_BYTES = 8 << 20;

    private DiskCheck() {}

    /** Returns why {@code directory} is not writable, if it is not. It blocks. */
    static Optional<String> findWriteError(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        try {
            Files.write(file, new byte[4096], StandardOpenOption.CREATE, StandardOpenOption.DELETE_ON_CLOSE);
            long usableBytes = Files.getFileStore(directory).getUsableSpace();
            return usableBytes >= REQUIRED_BYTES
                    ? Optional.empty()
                    : Optional.of("%d bytes are free, and %d are required".formatted(usableBytes, REQUIRED_BYTES));
        } catch (IOException error) {
            return Optional.of(error.toString());
        }
    }
}
