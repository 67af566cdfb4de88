package io.epochsink.sources.jsonl;

import com.google.common.io.Closeables;
import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Appends the lines of a gzip file, at their offsets in the decompressed content. A stream cannot seek, so each opening
 * decompresses from the start, and the fingerprint is a CRC-32C of everything before the offset.
 */
final class GzipReader {
    private static final int BUFFER_BYTES = 64 << 10;

    private final Path path;
    private final SliceWriter slice;
    private final LinePayloads payloads;
    /** Limits the open streams, each of which holds a descriptor, buffers and a line. */
    private final Semaphore permits;

    private @Nullable OpenStream stream;

    GzipReader(Path path, SliceWriter slice, LinePayloads payloads, Semaphore permits) {
        this.path = path;
        this.slice = slice;
        this.payloads = payloads;
        this.permits = permits;
    }

    static boolean isCompressed(String fileName) {
        return fileName.toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    /** Throws {@link EOFException} at the end of a file that is still being written. */
    ReadResult appendBatch() throws IOException {
        if (stream == null && !permits.tryAcquire()) {
            return ReadResult.UNAVAILABLE;
        }
        ReadResult result = ReadResult.CAUGHT_UP;
        try {
            if (stream == null) {
                stream = new OpenStream();
            }
            result = stream.appendBatch();
            return result;
        } catch (ZipException e) {
            throw new SourceException("File " + path + " is not valid gzip: " + e.getMessage());
        } finally {
            if (stream == null) {
                permits.release();
            } else if (result == ReadResult.CAUGHT_UP) {
                closeStream();
            }
        }
    }

    void closeStream() {
        if (stream != null) {
            Closeables.closeQuietly(stream.content);
            stream = null;
            permits.release();
        }
    }

    private final class OpenStream {
        final InputStream content;
        final byte[] buffer = new byte[BUFFER_BYTES];
        final CRC32C checksum = new CRC32C();
        /** The bytes from the slice's next offset to {@link #offset}, up to the size limit and without a terminator. */
        ByteArrayOutputStream line = new ByteArrayOutputStream();

        int start;
        int end;
        long offset;
        boolean isVerified;
        boolean isLineComplete;

        OpenStream() throws IOException {
            InputStream file = Files.newInputStream(path);
            try {
                content = new GZIPInputStream(file, BUFFER_BYTES);
            } catch (IOException e) {
                file.close();
                throw e;
            }
        }

        ReadResult appendBatch() throws IOException {
            if (isLineComplete && !appendLine()) {
                return ReadResult.REFUSED;
            }
            if (start == end) {
                start = 0;
                end = Math.max(0, content.read(buffer));
            }
            if (!isVerified) {
                skipAppendedBytes();
            }
            if (end == 0) {
                // The file's trailer ends its last line.
                return appendLine() ? ReadResult.CAUGHT_UP : ReadResult.REFUSED;
            }
            while (start < end) {
                int terminator = Lines.findTerminator(buffer, start, end);
                int length = (terminator < 0 ? end : terminator) - start;
                line.write(buffer, start, Math.min(length, Payload.MAX_BYTES + 1 - line.size()));
                consumeBytes(terminator < 0 ? length : length + 1);
                if (terminator >= 0 && !appendLine()) {
                    return ReadResult.REFUSED;
                }
            }
            return ReadResult.MORE_AVAILABLE;
        }

        private void skipAppendedBytes() {
            long nextOffset = slice.getNextOffset();
            consumeBytes((int) Math.min(end - start, nextOffset - offset));
            isVerified = offset == nextOffset;
            if (isVerified ? offset > 0 && slice.getFingerprint() != checksum.getValue() + 1 : end == 0) {
                throw FilePosition.createReplacementError(path, nextOffset);
            }
        }

        private void consumeBytes(int length) {
            checksum.update(buffer, start, length);
            start += length;
            offset += length;
        }

        private boolean appendLine() {
            byte[] bytes = line.toByteArray();
            long lineOffset = slice.getNextOffset();
            long fingerprint = checksum.getValue() + 1;
            Payload payload = bytes.length > Payload.MAX_BYTES
                    ? LinePayloads.rejectLongLine(offset - lineOffset, bytes, bytes.length)
                    : payloads.createPayload(bytes, 0, bytes.length);
            AppendResult result = bytes.length <= Payload.MAX_BYTES && Lines.isBlank(bytes, 0, bytes.length)
                    ? slice.tryAdvance(offset, fingerprint)
                    : slice.tryAppend(lineOffset, offset, fingerprint, payload);
            isLineComplete = result != AppendResult.APPENDED;
            if (!isLineComplete) {
                line = new ByteArrayOutputStream();
            }
            return !isLineComplete;
        }
    }
}
