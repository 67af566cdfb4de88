package io.epochsink.sources.jsonl;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** Reads a file twice, and fails the second pass before it returns a byte that differs from the first. */
final class RepeatableFile {
    private static final int CHUNK_BYTES = 256 << 10;

    private record Chunk(int length, HashCode checksum) {
        Chunk(byte[] bytes) {
            this(bytes.length, Hashing.crc32c().hashBytes(bytes));
        }
    }

    private final FileChannel file;
    /** Those that the first pass has read and the second has not. */
    private final Queue<Chunk> chunks = new ArrayDeque<>();

    RepeatableFile(FileChannel file) {
        this.file = file;
    }

    InputStream openFirstPass() {
        return new Pass() {
            @Override
            byte[] readChunk(long position) throws IOException {
                byte[] bytes = FileBytes.readRange(file, position, (int)
                        Math.max(0, Math.min(CHUNK_BYTES, file.size() - position)));
                if (bytes.length > 0) {
                    chunks.add(new Chunk(bytes));
                }
                return bytes;
            }
        };
    }

    /** The stream ends where the first pass is. */
    InputStream openSecondPass() {
        return new Pass() {
            @Override
            byte[] readChunk(long position) throws IOException {
                Chunk expected = chunks.poll();
                byte[] bytes = FileBytes.readRange(file, position, expected == null ? 0 : expected.length());
                if (expected != null && !expected.equals(new Chunk(bytes))) {
                    throw new IOException("the bytes after position " + position + " changed during the read");
                }
                return bytes;
            }
        };
    }

    private abstract static class Pass extends InputStream {
        private ByteArrayInputStream chunk = new ByteArrayInputStream(new byte[0]);
        private long nextPosition;

        abstract byte[] readChunk(long position) throws IOException;

        @Override
        public int read() throws IOException {
            return loadChunk().read();
        }

        @Override
        public int read(byte[] buffer, int start, int maxLength) throws IOException {
            return loadChunk().read(buffer, start, maxLength);
        }

        private InputStream loadChunk() throws IOException {
            if (chunk.available() == 0) {
                chunk = new ByteArrayInputStream(readChunk(nextPosition));
                nextPosition += chunk.available();
            }
            return chunk;
        }
    }
}
