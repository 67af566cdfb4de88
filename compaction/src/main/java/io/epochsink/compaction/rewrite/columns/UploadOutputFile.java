package io.epochsink.compaction.rewrite.columns;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectUpload;
import io.epochsink.storage.Prefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/** A new object that is uploaded in parts, several at a time, while the next is written. A small one takes a single PUT. */
final class UploadOutputFile implements OutputFile, AutoCloseable {
    static final int PART_BYTES = 8 << 20;

    private final ObjectStorage storage;
    private final String location;
    private final CompletionService<byte[]> completions;
    private final int maxPendingCount;
    private final List<Future<byte[]>> pendingParts = new ArrayList<>();
    /** Each part in flight holds the read lock, so that none is stored after the abort. */
    private final ReadWriteLock abortLock = new ReentrantReadWriteLock();

    private byte[] buffer = new byte[0];
    private int bufferedBytes;
    private long submittedBytes;
    private @Nullable ObjectUpload upload;

    UploadOutputFile(ObjectStorage storage, String location, ExecutorService threads, int maxPendingCount) {
        this.storage = storage;
        this.location = location;
        this.maxPendingCount = maxPendingCount;
        completions = new ExecutorCompletionService<>(threads);
    }

    /** Makes the object visible. Closing the stream does not, because a failed writer closes it too. */
    void completeUpload() {
        byte[] rest = Arrays.copyOf(buffer, bufferedBytes);
        if (upload == null) {
            storage.putObject(location, rest);
        } else {
            upload.writePart(rest);
            pendingParts.forEach(Prefetcher::awaitResult);
            upload.completeUpload();
        }
    }

    long getWrittenBytes() {
        return submittedBytes + bufferedBytes;
    }

    /** Discards the parts, unless the upload was completed. */
    @Override
    public void close() {
        pendingParts.forEach(part -> part.cancel(true));
        if (upload != null) {
            abortLock.writeLock().lock();
            try {
                upload.close();
            } finally {
                abortLock.writeLock().unlock();
            }
        }
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
        return new PositionOutputStream() {
            @Override
            public long getPos() {
                return getWrittenBytes();
            }

            @Override
            public void write(int value) {
                reserveBytes(1);
                buffer[bufferedBytes++] = (byte) value;
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                for (int writtenBytes = 0; writtenBytes < length; ) {
                    int count = reserveBytes(length - writtenBytes);
                    System.arraycopy(bytes, offset + writtenBytes, buffer, bufferedBytes, count);
                    bufferedBytes += count;
                    writtenBytes += count;
                }
            }
        };
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
        return create(blockSizeHint);
    }

    @Override
    public boolean supportsBlockSize() {
        return false;
    }

    @Override
    public long defaultBlockSize() {
        return 0;
    }

    @Override
    public String getPath() {
        return location;
    }

    /** Returns for how many of {@code count} bytes the buffer now has space, which is at least 1. */
    private int reserveBytes(int count) {
        if (bufferedBytes == PART_BYTES) {
            submitPart();
        }
        int reservedBytes = Math.min(count, PART_BYTES - bufferedBytes);
        if (bufferedBytes + reservedBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.min(PART_BYTES, 2 * (bufferedBytes + reservedBytes)));
        }
        return reservedBytes;
    }

    private void submitPart() {
        ObjectUpload target = upload == null ? storage.startUpload(location) : upload;
        upload = target;
        byte[] part = buffer;
        buffer = takeFreeBuffer();
        bufferedBytes = 0;
        submittedBytes += PART_BYTES;
        Runnable write = target.preparePart(part);
        pendingParts.add(completions.submit(() -> {
            abortLock.readLock().lockInterruptibly();
            try {
                write.run();
                return part;
            } finally {
                abortLock.readLock().unlock();
            }
        }));
    }

    /** Returns the buffer of any finished part, so that one slow part does not delay the others. */
    private byte[] takeFreeBuffer() {
        try {
            Future<byte[]> finished = pendingParts.size() < maxPendingCount ? completions.poll() : completions.take();
            if (finished == null) {
                return new byte[PART_BYTES];
            }
            byte[] part = Prefetcher.awaitResult(finished);
            pendingParts.removeIf(pending -> pending == finished);
            return part;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted while uploading " + location);
        }
    }
}
