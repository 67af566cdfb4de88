package io.epochsink.compaction.rewrite.rows;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A temporary, compressed sequence of byte arrays. On POSIX systems it has no name, so a killed process leaves none. */
final class SpillFile implements Closeable {
    private static final int BUFFER_BYTES = 32 << 10;

    /** 128 KiB, which bounds the memory of a merge of many files. */
    private static final int WINDOW_LOG = 17;

    private final FileChannel channel;
    private long entryCount;
    private @Nullable InputStream input;

    SpillFile() throws IOException {
        channel = FileChannel.open(
                Files.createTempFile("epochsink-sort-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Call it once, before {@link #readEntries}. */
    void writeEntries(Iterator<byte[]> entries) throws IOException {
        OutputStream unclosed = new FilterOutputStream(Channels.newOutputStream(channel)) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(bytes, offset, length);
            }

            @Override
            public void close() {}
        };
        try (OutputStream output = new BufferedOutputStream(
                new ZstdOutputStreamNoFinalizer(unclosed, -1)
                        .setWindowLog(WINDOW_LOG)
                        .setChecksum(true),
                BUFFER_BYTES)) {
            for (; entries.hasNext(); entryCount++) {
                byte[] entry = entries.next();
                output.write(Ints.toByteArray(entry.length));
                output.write(entry);
            }
        }
    }

    Iterator<byte[]> readEntries() throws IOException {
        InputStream entries = new BufferedInputStream(
                new ZstdInputStreamNoFinalizer(Channels.newInputStream(channel.position(0))), BUFFER_BYTES);
        input = entries;
        return Stream.generate(() -> readBytes(entries, Ints.fromByteArray(readBytes(entries, Integer.BYTES))))
                .limit(entryCount)
                .iterator();
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            if (input != null) {
                input.close();
                input = null;
            }
        }
    }

    private static byte[] readBytes(InputStream stream, int length) {
        try {
            byte[] bytes = new byte[length];
            ByteStreams.readFully(stream, bytes);
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read a temporary file of a sort", e);
        }
    }
}
