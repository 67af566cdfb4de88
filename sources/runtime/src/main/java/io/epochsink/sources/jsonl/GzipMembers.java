package io.epochsink.sources.jsonl;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The decompressed content of a gzip file: its members, between which zero bytes are padding. {@code GZIPInputStream}
 * would silently end at the first byte that starts no member.
 *
 * <p>A read throws {@link EOFException} in an incomplete member, and {@link ZipException} if the data is invalid.
 */
final class GzipMembers extends InputStream {
    private static final int FIRST_MAGIC_BYTE = 0x1F;

    private final BufferedInputStream stored;
    private @Nullable InputStream member;
    private long length;
    private long verifiedLength;

    GzipMembers(InputStream file) {
        // The library reports invalid data as a plain IOException, so errors of the file pass through it unchecked.
        stored = new BufferedInputStream(new FilterInputStream(file) {
            @Override
            public int read(byte[] buffer, int start, int maxLength) {
                try {
                    return file.read(buffer, start, maxLength);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public int available() {
                return 0;
            }
        });
    }

    /** Returns the decompressed length of the members whose checksums have matched. */
    long getVerifiedLength() {
        return verifiedLength;
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int start, int maxLength) throws IOException {
        try {
            return readMembers(buffer, start, maxLength);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (EOFException e) {
            throw new EOFException("its last gzip member is incomplete");
        } catch (IOException | IllegalArgumentException e) {
            throw new ZipException("after " + verifiedLength + " valid decompressed bytes: " + e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        (member == null ? stored : member).close();
    }

    private int readMembers(byte[] buffer, int start, int maxLength) throws IOException {
        while (member != null || skipPadding()) {
            if (member == null) {
                member = new GzipCompressorInputStream(stored);
            }
            int count = member.read(buffer, start, maxLength);
            if (count >= 0) {
                length += count;
                return count;
            }
            member = null;
            verifiedLength = length;
        }
        return -1;
    }

    /** Returns whether another byte follows. */
    private boolean skipPadding() throws IOException {
        int value;
        do {
            stored.mark(2);
            value = stored.read();
        } while (value == 0);
        if (value == FIRST_MAGIC_BYTE && stored.read() < 0) {
            throw new EOFException();
        }
        stored.reset();
        return value > 0;
    }
}
