package io.epochsink.compaction.rewrite.columns;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectUpload;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/** A new object that is uploaded in parts, each in the background while the next is written. A small one takes a single PUT. */
final class UploadOutputFile implements OutputFile, AutoCloseable {
    /** A row group is written at once, so a smaller part would make the writer wait for its upload. */
    private static final int PART_BYTES = 16 << 20;

    private final ObjectStorage storage;
    private final String location;
    private final BackgroundCall<byte[]> partUpload;
    private byte[] buffer = new byte[0];
    private int bufferedBytes;
    private long submittedBytes;
    private @Nullable ObjectUpload upload;

    UploadOutputFile(ObjectStorage storage, String location, ExecutorService threads) {
        this.storage = storage;
        this.location = location;
        partUpload = new BackgroundCall<>(threads);
    }

    /** Makes the object visible. Closing the stream does not, because a failed writer closes it too. */
    void completeUpload() {
        byte[] rest = Arrays.copyOf(buffer, bufferedBytes);
        if (upload == null) {
            storage.putObject(location, rest);
        } else {
            partUpload.takeResult();
            upload.writePart(rest);
            upload.completeUpload();
        }
    }

    long getWrittenBytes() {
        return submittedBytes + bufferedBytes;
    }

    /** Discards the parts, unless the upload was completed. */
    @Override
    public void close() {
        partUpload.close();
        if (upload != null) {
            // A part in flight could otherwise be stored after the abort.
            synchronized (this) {
                upload.close();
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
        buffer = partUpload.takeResult().orElseGet(() -> new byte[PART_BYTES]);
        bufferedBytes = 0;
        submittedBytes += PART_BYTES;
        partUpload.startCall(() -> {
            synchronized (this) {
                target.writePart(part);
            }
            return part;
        });
    }
}
