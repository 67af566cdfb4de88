package io.epochsink.sources.jsonl;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Positional reads that are short only at the end of the file. */
final class FileBytes {
    /** The JDK keeps a direct buffer per thread that is as large as the largest single read. */
    private static final int MAX_READ_BYTES = 64 << 10;

    private FileBytes() {}

    /** Reads up to {@code length} bytes to the start of {@code buffer}, and returns their count. */
    static int readInto(FileChannel file, long position, byte[] buffer, int length) throws IOException {
        int total = 0;
        while (total < length) {
            ByteBuffer target = ByteBuffer.wrap(buffer, total, Math.min(length - total, MAX_READ_BYTES));
            int count = file.read(target, position + total);
            if (count < 0) {
                break;
            }
            total += count;
        }
        return total;
    }

    static byte[] readRange(FileChannel file, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        int count = readInto(file, position, bytes, length);
        return count == length ? bytes : Arrays.copyOf(bytes, count);
    }

    /** Opens the content of {@code path}, to which offsets refer: that of a gzip file is decompressed. */
    static InputStream openContent(Path path) throws IOException {
        InputStream stored = Files.newInputStream(path);
        return GzipReader.isCompressed(path.toString()) ? new GzipMembers(stored) : stored;
    }
}
