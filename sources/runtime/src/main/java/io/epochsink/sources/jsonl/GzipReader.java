package io.epochsink.sources.jsonl;

import com.google.common.io.Closeables;
import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.CRC32C;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Appends the lines of a gzip file, at their offsets in the decompressed content. A stream cannot seek, so each opening
 * decompresses from the start, and the fingerprint is a CRC-32C of everything before the offset.
 *
 * <p>A member's checksum follows its content, so a first pass verifies the file, and a second appends the lines of the
 * verified members.
 */
final class GzipReader {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int READS_PER_VERIFIED_BATCH = 8;
    private static final int MAX_SMALL_CONTENT_BYTES = 4 << 20;
    private static final int MAX_SINGLE_BATCH_BYTES = 256 << 10;

    /** One byte more shows that a line is over the limit. */
    private static final int MAX_LINE_BYTES = Payload.MAX_BYTES + 1;

    /** A turn lasts at least this multiple of the time that its opening took, which each turn repeats. */
    private static final int TURN_FACTOR = 10;

    private final Path path;
    private final SliceWriter slice;
    private final LinePayloads payloads;
    private final GzipPermits permits;
    private final ReadMemory memory;

    private final IdentityUpdater identityUpdater;
    private @Nullable OpenStream stream;
    private boolean hasGeneralPermit;
    private boolean isLarge;
    private long contentLength;
    private long finalLength = -1;

    GzipReader(
            Path path,
            SliceWriter slice,
            LinePayloads payloads,
            GzipPermits permits,
            ReadMemory memory,
            IdentityUpdater identityUpdater) {
        this.memory = memory;
        this.path = path;
        this.slice = slice;
        this.payloads = payloads;
        this.permits = permits;
        this.identityUpdater = identityUpdater;
    }

    static boolean isCompressed(String fileName) {
        return fileName.toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    /** While this is true, batches come from the file that the path named at the opening. */
    boolean isOpen() {
        return stream != null;
    }

    /** Returns the decompressed length when the file was last read to its end. */
    long getContentLength() {
        return contentLength;
    }

    /** Makes the next read append the unfinished last line, if the file has not grown by then. */
    void finishLastLine() {
        finalLength = contentLength;
    }

    /** Throws {@link EOFException} after the last complete member of a file that is still being written. */
    ReadResult appendBatch() throws IOException {
        if (stream == null && !tryAcquirePermit()) {
            return ReadResult.UNAVAILABLE;
        }
        ReadResult result = ReadResult.CAUGHT_UP;
        try {
            if (stream == null) {
                stream = new OpenStream();
            }
            // A short file releases its permit in this call. Otherwise a poll interval would serve only one file per
            // permit.
            do {
                result = stream.isVerifying ? stream.verifyBatch() : stream.appendBatch();
            } while (result == ReadResult.MORE_AVAILABLE && stream.decompressedBytes <= MAX_SINGLE_BATCH_BYTES);
            return result;
        } catch (ZipException e) {
            throw new SourceException("File " + path + " is not valid gzip, " + e.getMessage());
        } finally {
            if (stream == null) {
                releasePermit();
            } else if (result == ReadResult.CAUGHT_UP || (isLarge && (!hasGeneralPermit || stream.shouldYield()))) {
                closeStream();
            }
        }
    }

    /** For a slice whose log is full, which must not keep the process's memory from other jobs. */
    void closeIfContended() {
        if (stream != null
                && System.nanoTime() - stream.turnEndNanos >= 0
                && (memory.gzipPermits.isContended() || memory.gzipPermits.hasRecentRefusal())) {
            closeStream();
        }
    }

    void closeStream() {
        permits.removeWaiter(this);
        memory.gzipPermits.removeWaiter(this);
        if (stream != null) {
            stream.clearLine();
            Closeables.closeQuietly(stream.verifiedContent);
            Closeables.closeQuietly(stream.content);
            Closeables.closeQuietly(Channels.newInputStream(stream.file));
            stream = null;
            releasePermit();
        }
    }

    private boolean tryAcquirePermit() {
        hasGeneralPermit = permits.tryAcquireGeneral(this, isLarge);
        if (hasGeneralPermit && !memory.gzipPermits.tryAcquireGeneral(this, isLarge)) {
            permits.releaseGeneral();
            hasGeneralPermit = false;
        }
        if (hasGeneralPermit || isLarge || !permits.smallFiles.tryAcquire()) {
            return hasGeneralPermit;
        }
        if (memory.gzipPermits.smallFiles.tryAcquire()) {
            return true;
        }
        permits.smallFiles.release();
        memory.gzipPermits.recordRefusal();
        return false;
    }

    private void releasePermit() {
        if (hasGeneralPermit) {
            permits.releaseGeneral();
            memory.gzipPermits.releaseGeneral();
        } else {
            permits.smallFiles.release();
            memory.gzipPermits.smallFiles.release();
        }
    }

    private final class OpenStream {
        final Instant openTime = Instant.now();
        final long openNanos = System.nanoTime();
        final FileChannel file;
        final GzipMembers verifiedContent;
        final GzipMembers content;
        final byte[] buffer = new byte[BUFFER_BYTES];
        final CRC32C checksum = new CRC32C();
        /** The bytes from the slice's next offset to {@link #offset}, up to the size limit and without a terminator. */
        byte[] line = new byte[0];

        int lineLength;
        int start;
        int end;
        long offset;
        long decompressedBytes;
        long turnEndNanos = openNanos + permits.minTurn.toNanos();
        /** The offset at which this stream has started to append. */
        long firstOffset;

        boolean isVerifying = true;
        /** Present if the file ends inside a member. */
        @Nullable
        EOFException incompleteMember;

        boolean isPositioned;
        boolean isLineComplete;

        OpenStream() throws IOException {
            file = FileChannel.open(path);
            RepeatableFile passes = new RepeatableFile(file);
            verifiedContent = new GzipMembers(passes.openFirstPass());
            content = new GzipMembers(passes.openSecondPass());
        }

        boolean shouldYield() {
            return isPositioned
                    && System.nanoTime() - turnEndNanos >= 0
                    && slice.getNextOffset() > firstOffset
                    && (permits.isContended() || memory.gzipPermits.isContended());
        }

        ReadResult verifyBatch() throws IOException {
            try {
                for (int count = 0; isVerifying && count < READS_PER_VERIFIED_BATCH; count++) {
                    int length = verifiedContent.read(buffer);
                    isVerifying = length >= 0;
                    decompressedBytes += Math.max(0, length);
                    isLarge |= decompressedBytes > MAX_SMALL_CONTENT_BYTES;
                }
            } catch (EOFException e) {
                isVerifying = false;
                incompleteMember = e;
            }
            return ReadResult.MORE_AVAILABLE;
        }

        ReadResult appendBatch() throws IOException {
            if (isLineComplete && !appendLine()) {
                return ReadResult.REFUSED;
            }
            if (start == end) {
                start = 0;
                end = content.readNBytes(
                        buffer, 0, (int) Math.min(buffer.length, verifiedContent.getVerifiedLength() - offset));
            }
            if (end == 0 && incompleteMember != null) {
                throw incompleteMember;
            }
            if (!isPositioned) {
                skipAppendedBytes();
            }
            if (end == 0) {
                contentLength = offset;
                // A member that is about to be appended can continue the last line, unless it is a complete object.
                boolean isFinished = offset == finalLength || Lines.isCompleteObject(line, 0, lineLength);
                return isFinished && !appendLine() ? ReadResult.REFUSED : ReadResult.CAUGHT_UP;
            }
            while (start < end) {
                int terminator = Lines.findTerminator(buffer, start, end);
                int length = (terminator < 0 ? end : terminator) - start;
                if (!tryExtendLine(Math.min(length, MAX_LINE_BYTES - lineLength))) {
                    return ReadResult.UNAVAILABLE;
                }
                consumeBytes(terminator < 0 ? length : length + 1);
                if (terminator >= 0 && !appendLine()) {
                    return ReadResult.REFUSED;
                }
            }
            return ReadResult.MORE_AVAILABLE;
        }

        /** A line that exceeds the buffer reserves the longest one, so that no stream waits for memory while it holds some. */
        private boolean tryExtendLine(int length) {
            int newLength = lineLength + length;
            if (newLength > line.length) {
                if (lineLength <= BUFFER_BYTES && newLength > BUFFER_BYTES && !memory.tryReserveLine(MAX_LINE_BYTES)) {
                    return false;
                }
                line = Arrays.copyOf(
                        line, Math.min(2 * newLength, newLength > BUFFER_BYTES ? MAX_LINE_BYTES : BUFFER_BYTES));
            }
            System.arraycopy(buffer, start, line, lineLength, length);
            lineLength = newLength;
            return true;
        }

        void clearLine() {
            if (lineLength > BUFFER_BYTES) {
                line = new byte[0];
                memory.releaseLine(MAX_LINE_BYTES);
            }
            lineLength = 0;
        }

        private void skipAppendedBytes() throws IOException {
            long nextOffset = slice.getNextOffset();
            consumeBytes((int) Math.min(end - start, nextOffset - offset));
            isPositioned = offset == nextOffset;
            if (isPositioned ? offset > 0 && slice.getFingerprint() != checksum.getValue() + 1 : end == 0) {
                throw FilePosition.createReplacementError(path, nextOffset);
            }
            if (isPositioned) {
                long nowNanos = System.nanoTime();
                turnEndNanos = nowNanos + Math.max(permits.minTurn.toNanos(), TURN_FACTOR * (nowNanos - openNanos));
                firstOffset = offset;
                identityUpdater.onPositionVerified(file);
                if (incompleteMember == null) {
                    slice.markEndOffset(openTime, verifiedContent.getVerifiedLength());
                }
            }
        }

        private void consumeBytes(int length) {
            checksum.update(buffer, start, length);
            start += length;
            offset += length;
        }

        private boolean appendLine() {
            long lineOffset = slice.getNextOffset();
            long fingerprint = checksum.getValue() + 1;
            Payload payload = lineLength > Payload.MAX_BYTES
                    ? LinePayloads.rejectLongLine(offset - lineOffset, line, lineLength)
                    : payloads.createPayload(line, 0, lineLength);
            AppendResult result = lineLength <= Payload.MAX_BYTES && Lines.isBlank(line, 0, lineLength)
                    ? slice.tryAdvance(offset, fingerprint)
                    : slice.tryAppend(lineOffset, offset, fingerprint, payload);
            isLineComplete = result != AppendResult.APPENDED;
            if (!isLineComplete) {
                clearLine();
            }
            return !isLineComplete;
        }
    }
}
