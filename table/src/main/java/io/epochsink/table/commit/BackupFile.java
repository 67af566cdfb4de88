package io.epochsink.table.commit;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectUpload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Copies of objects in one unlinked temporary file, which no crash can leave behind. Methods are thread-safe and block. */
final class BackupFile implements AutoCloseable {
    private static final int READ_BYTES = 1 << 20;

    private record Extent(long offset, int length) {}

    private final ObjectStorage storage;
    private final Semaphore freeBytes;
    private final Map<String, Extent> extentsByLocation = new ConcurrentHashMap<>();
    private final Map<String, Extent> completeExtentsByLocation = new ConcurrentHashMap<>();

    /** Unlike a channel, it is not closed by an interrupt. Null before the first copy. */
    private @Nullable RandomAccessFile file;

    private int reservedBytes;
    private volatile boolean isClosed;

    BackupFile(ObjectStorage storage, Semaphore freeBytes) {
        this.storage = storage;
        this.freeBytes = freeBytes;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Has no effect if the object has a copy, or {@code freeBytes} is too low. */
    void copyObject(String location, long sizeBytes) {
        Extent extent = reserveExtent(location, sizeBytes);
        if (extent == null || isClosed || hasCopy(location)) {
            return;
        }
        for (int offset = 0; offset < extent.length(); offset += READ_BYTES) {
            writeBytes(
                    extent.offset() + offset,
                    storage.getRange(location, offset, Math.min(READ_BYTES, extent.length() - offset)));
        }
        completeExtentsByLocation.put(location, extent);
    }

    boolean hasCopy(String location) {
        return completeExtentsByLocation.containsKey(location);
    }

    /** Stores each copy whose object is missing, or has another size. */
    void restoreObjects() {
        completeExtentsByLocation.forEach((location, extent) -> {
            if (storage.getObjectSize(location).orElse(-1) != extent.length()) {
                restoreObject(location, extent);
            }
        });
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        freeBytes.release(reservedBytes);
        reservedBytes = 0;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException unneededContent) {
            // The file has no name, so its content is discarded in any case.
        }
    }

    private void restoreObject(String location, Extent extent) {
        if (extent.length() <= ObjectUpload.MIN_PART_BYTES) {
            storage.putObject(location, readBytes(extent.offset(), extent.length()));
            return;
        }
        try (ObjectUpload upload = storage.startUpload(location)) {
            for (int offset = 0; offset < extent.length(); offset += ObjectUpload.MIN_PART_BYTES) {
                upload.writePart(readBytes(
                        extent.offset() + offset, Math.min(ObjectUpload.MIN_PART_BYTES, extent.length() - offset)));
            }
            upload.completeUpload();
        }
    }

    private synchronized @Nullable Extent reserveExtent(String location, long sizeBytes) {
        if (!isClosed
                && !extentsByLocation.containsKey(location)
                && sizeBytes <= Integer.MAX_VALUE
                && freeBytes.tryAcquire((int) sizeBytes)) {
            extentsByLocation.put(location, new Extent(reservedBytes, (int) sizeBytes));
            reservedBytes += (int) sizeBytes;
        }
        return extentsByLocation.get(location);
    }

    private synchronized void writeBytes(long offset, byte[] content) {
        try {
            seekFile(offset).write(content);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a backup file in java.io.tmpdir", e);
        }
    }

    private synchronized byte[] readBytes(long offset, int length) {
        byte[] content = new byte[length];
        try {
            seekFile(offset).readFully(content);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read a backup file in java.io.tmpdir", e);
        }
        return content;
    }

    private RandomAccessFile seekFile(long offset) throws IOException {
        if (isClosed) {
            throw new IOException("The backup file is closed");
        }
        if (file == null) {
            Path path = Files.createTempFile("epochsink-backup-", null);
            try {
                file = new RandomAccessFile(path.toFile(), "rw");
            } finally {
                Files.delete(path);
            }
        }
        file.seek(offset);
        return file;
    }
}
