package io.epochsink.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** Writes a temporary file beside the target, and renames it once it is durable. */
final class LocalUpload implements ObjectUpload {
    static final String TEMPORARY_SUFFIX = ".epochsink-tmp";

    private final Path target;
    private final Path directory;
    private final Path temporary;
    private final FileChannel channel;

    LocalUpload(Path target) {
        this.target = target;
        directory = Objects.requireNonNull(target.getParent());
        temporary =
                directory.resolve(Long.toHexString(ThreadLocalRandom.current().nextLong()) + TEMPORARY_SUFFIX);
        try {
            createDirectories(directory);
            channel = FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw convertFailure(target, e);
        }
    }

    @Override
    public void writePart(byte[] content) {
        try {
            ByteBuffer buffer = ByteBuffer.wrap(content);
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
        } catch (IOException e) {
            throw convertFailure(target, e);
        }
    }

    @Override
    public void completeUpload() {
        try {
            channel.force(true);
            Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(directory);
        } catch (IOException e) {
            throw convertFailure(target, e);
        }
    }

    @Override
    public void close() {
        try (channel) {
            Files.deleteIfExists(temporary);
        } catch (IOException e) {
            throw convertFailure(target, e);
        }
    }

    private static UncheckedIOException convertFailure(Path target, IOException failure) {
        return new UncheckedIOException("Cannot write " + target + ": " + failure, failure);
    }

    /** A new directory survives a power loss only once its parent has been synced. */
    private static void createDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel directoryChannel = FileChannel.open(directory, StandardOpenOption.READ)) {
            directoryChannel.force(true);
        }
    }
}
