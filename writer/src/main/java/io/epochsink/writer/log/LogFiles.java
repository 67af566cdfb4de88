package io.epochsink.writer.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes all changes to the files of one log. Its monitor orders them, and is taken before the log's lock, which is never
 * held during a change.
 */
final class LogFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);

    /** Bounds a copy under the log's lock, unless one frame is larger. */
    private static final int TARGET_WRITE_BYTES = 256 << 10;

    private final String writerName;
    private final WriterLog log;
    private final LogDisk disk;
    private final LogSpiller spiller;

    /** Guarded by the log's lock. */
    private final List<String> obsoleteNames = new ArrayList<>();

    private final AtomicBoolean isSpillQueued = new AtomicBoolean();
    private final AtomicBoolean isSyncQueued = new AtomicBoolean();
    private volatile boolean isDiskFailing;
    private volatile boolean isUsed;
    private boolean isWarningLogged;
    private boolean isClosed;

    LogFiles(String writerName, WriterLog log, LogDisk disk, LogSpiller spiller) {
        this.writerName = writerName;
        this.log = log;
        this.disk = disk;
        this.spiller = spiller;
    }

    boolean isDiskFailing() {
        return isDiskFailing;
    }

    /** Is called when the log has no old records, so that it does not need the disk. */
    void clearFailure() {
        isDiskFailing = false;
    }

    /** Returns whether the log has records that should be on the disk, and are not. */
    boolean isBehind() {
        return isDiskFailing || isSpillQueued.get();
    }

    /** Deletes a file in the background, before any later write. The caller holds the log's lock. */
    void deleteFile(String name) {
        isUsed = true;
        obsoleteNames.add(name);
        if (obsoleteNames.size() == 1) {
            spiller.writeExecutor.execute(() -> writeFrames(0));
        }
    }

    /** Writes and syncs, in the background, the frames that are in memory. */
    void startSpill() {
        if (isSpillQueued.getAndSet(true)) {
            return;
        }
        spiller.writeExecutor.execute(() -> {
            try {
                writeFrames(log.getMemoryBytes());
            } finally {
                isSpillQueued.set(false);
            }
            log.signalFreedMemory();
            if (!isSyncQueued.getAndSet(true)) {
                spiller.syncExecutor.execute(this::syncFiles);
            }
        });
    }

    void syncFiles() {
        isSyncQueued.set(false);
        try {
            disk.sync();
        } catch (IOException error) {
            LOG.warn("{} cannot sync its log: {}", writerName, error.toString());
        }
    }

    /**
     * Deletes the obsolete files, and moves at least {@code minBytes} of the oldest frames from memory to the disk, if
     * there are that many. Returns false if the disk has refused a write.
     */
    synchronized boolean writeFrames(long minBytes) {
        ByteBuffer buffer = ByteBuffer.allocate(0);
        long remainingBytes = minBytes;
        while (!isClosed && !spiller.isStopped()) {
            List<String> deletedNames;
            byte[] fieldNames = null;
            Segment segment;
            synchronized (log) {
                deletedNames = List.copyOf(obsoleteNames);
                obsoleteNames.clear();
                segment = remainingBytes > 0 ? log.store.findSegmentInMemory() : null;
                if (segment != null) {
                    isUsed = true;
                    fieldNames = log.fields.takeUnwrittenNames();
                    buffer = segment.copyUnwrittenFrames(buffer, (int) Math.min(remainingBytes, TARGET_WRITE_BYTES));
                    log.store.updateDiskUse();
                }
            }
            deletedNames.forEach(this::deleteOrWarn);
            if (segment == null) {
                break;
            }
            if (!tryWrite(segment, buffer, fieldNames)) {
                return false;
            }
            remainingBytes -= buffer.limit();
            spiller.signalFreedMemory();
        }
        return true;
    }

    /** Writes what is in memory, in the background, and then releases the memory and the files. */
    CompletableFuture<Void> close() {
        // A concurrent spill sets isUsed before it frees memory, so isUsed is read second.
        if (log.getMemoryBytes() == 0 && !isUsed) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(this::closeFiles, spiller.writeExecutor);
    }

    private synchronized void closeFiles() {
        writeFrames(Long.MAX_VALUE);
        isClosed = true;
        synchronized (log) {
            log.store.releaseMemory();
        }
        spiller.signalFreedMemory();
        disk.close();
    }

    private boolean tryWrite(Segment segment, ByteBuffer frames, byte @Nullable [] fieldNames) {
        try {
            // A typed row is never on the disk without the names of its fields.
            if (fieldNames != null) {
                writeFieldNames(fieldNames);
            }
            segment.writeFrames(disk, frames);
        } catch (IOException error) {
            if (!isWarningLogged) {
                LOG.warn("{} cannot write its log, and continues from memory: {}", writerName, error.toString());
            }
            isWarningLogged = true;
            isDiskFailing = true;
            return false;
        }
        isWarningLogged = false;
        isDiskFailing = false;
        synchronized (log) {
            segment.markWritten(frames.limit());
        }
        return true;
    }

    private void writeFieldNames(byte[] fieldNames) throws IOException {
        try {
            disk.append(LoggedFields.FILE_NAME, fieldNames, 0, fieldNames.length);
        } catch (IOException error) {
            synchronized (log) {
                log.fields.markUnwritten();
            }
            throw error;
        }
    }

    private void deleteOrWarn(String name) {
        try {
            disk.delete(name);
        } catch (IOException error) {
            if (!isWarningLogged) {
                LOG.warn("{} cannot delete {} of its log: {}", writerName, name, error.toString());
            }
        }
    }
}
