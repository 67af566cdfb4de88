package io.epochsink.sources.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** The reusable memory in which one client decompresses records. */
final class DecompressionBuffers implements AutoCloseable {
    static final int CHUNK_BYTES = 128 << 10;

    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private byte[] chunk = {};
    private int usedBytes;

    BufferSupplier getCodecBuffers() {
        return codecBuffers;
    }

    /** Returns a range of an array, which is not overwritten before {@link #recycleRecords}. */
    ByteBuffer allocateRecord(int sizeBytes) {
        if (sizeBytes > CHUNK_BYTES - usedBytes) {
            return ByteBuffer.allocate(sizeBytes);
        }
        if (chunk.length == 0) {
            chunk = new byte[CHUNK_BYTES];
        }
        usedBytes += sizeBytes;
        return ByteBuffer.wrap(chunk, usedBytes - sizeBytes, sizeBytes);
    }

    void recycleRecords() {
        usedBytes = 0;
    }

    @Override
    public void close() {
        codecBuffers.close();
    }
}
