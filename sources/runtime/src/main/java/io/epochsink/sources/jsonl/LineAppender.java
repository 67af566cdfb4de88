package io.epochsink.sources.jsonl;

import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;

/** Splits a file into lines and appends them to its slice. A record's offset is the position of its first byte. */
final class LineAppender {
    private final SliceWriter slice;
    private final LinePayloads payloads;
    /** The start of the first line that was not appended. */
    private final FilePosition position;
    /** If higher than the position's offset, the file has no terminator between the two. */
    private long scannedOffset;

    LineAppender(SliceWriter slice, FilePosition position, LinePayloads payloads) {
        this.payloads = payloads;
        this.slice = slice;
        this.position = position;
    }

    FilePosition getPosition() {
        return position;
    }

    /** Appends the lines of up to one buffer. After a refusal or an exception, this appender must not be used again. */
    ReadResult appendBatch(FileChannel file, ReadMemory memory) throws IOException {
        byte[] buffer = memory.acquireBuffer();
        try {
            return scannedOffset > position.getOffset()
                    ? continueLongLine(file, buffer, memory)
                    : appendLines(file, buffer);
        } finally {
            memory.releaseBuffer(buffer);
        }
    }

    private ReadResult appendLines(FileChannel file, byte[] buffer) throws IOException {
        int length = FileBytes.readInto(file, position.getOffset(), buffer, buffer.length);
        position.checkUnchanged(file);
        int start = 0;
        for (int end = Lines.findTerminator(buffer, 0, length);
                end >= 0;
                end = Lines.findTerminator(buffer, start, length)) {
            boolean isCrLf = buffer[end] == '\r' && end + 1 < length && buffer[end + 1] == '\n';
            int nextStart = end + (isCrLf ? 2 : 1);
            if (!appendLine(buffer, start, end, nextStart)) {
                return ReadResult.REFUSED;
            }
            start = nextStart;
        }
        if (length < buffer.length) {
            return appendUnterminatedLine(buffer, start, length);
        }
        if (start == 0) {
            scannedOffset = position.getOffset() + length;
        }
        return ReadResult.MORE_AVAILABLE;
    }

    /** Looks for the end of a line that exceeds the buffer, and holds its bytes only if it is within the size limit. */
    private ReadResult continueLongLine(FileChannel file, byte[] buffer, ReadMemory memory) throws IOException {
        int length = FileBytes.readInto(file, scannedOffset, buffer, buffer.length);
        int end = Lines.findTerminator(buffer, 0, length);
        scannedOffset += end < 0 ? length : end;
        if (end < 0 && length == buffer.length) {
            return ReadResult.MORE_AVAILABLE;
        }
        long offset = position.getOffset();
        long lineLength = scannedOffset - offset;
        long nextOffset = end < 0 ? scannedOffset : scannedOffset + 1;
        if (end < 0) {
            // A producer that recovers from a crash may rewrite its unfinished line, so it is scanned again.
            scannedOffset = offset;
        }
        boolean isOversized = lineLength > Payload.MAX_BYTES;
        if (isOversized && end < 0 && !Lines.isCompleteObject(file, offset, nextOffset)) {
            return ReadResult.CAUGHT_UP;
        }
        // An oversized line's prefix is copied into its payload.
        int reservedBytes = isOversized ? 2 * DeadLetterReason.MAX_REJECTED_PREFIX_BYTES : (int) lineLength + 1;
        if (!memory.tryReserveLine(reservedBytes)) {
            position.checkUnchanged(file);
            return ReadResult.UNAVAILABLE;
        }
        try {
            return isOversized ? rejectLine(file, lineLength, nextOffset) : appendLongLine(file, reservedBytes);
        } finally {
            memory.releaseLine(reservedBytes);
        }
    }

    private ReadResult appendLongLine(FileChannel file, int maxLength) throws IOException {
        byte[] line = new byte[maxLength];
        int length = FileBytes.readInto(file, position.getOffset(), line, maxLength);
        position.checkUnchanged(file);
        int lineEnd = Lines.findTerminator(line, 0, length);
        if (lineEnd < 0) {
            scannedOffset = position.getOffset();
            return appendUnterminatedLine(line, 0, length);
        }
        return appendLine(line, 0, lineEnd, lineEnd + 1) ? ReadResult.MORE_AVAILABLE : ReadResult.REFUSED;
    }

    private ReadResult rejectLine(FileChannel file, long lineLength, long nextOffset) throws IOException {
        long offset = position.getOffset();
        byte[] prefix = FileBytes.readRange(file, offset, DeadLetterReason.MAX_REJECTED_PREFIX_BYTES);
        Payload payload = LinePayloads.rejectLongLine(lineLength, prefix, prefix.length);
        position.skipTo(file, nextOffset);
        boolean isAppended =
                slice.tryAppend(offset, nextOffset, position.getFingerprint(), payload) == AppendResult.APPENDED;
        return isAppended ? ReadResult.MORE_AVAILABLE : ReadResult.REFUSED;
    }

    /** The last line is a record only if it is a complete object. Its terminator later reads as a blank line. */
    private ReadResult appendUnterminatedLine(byte[] bytes, int start, int end) {
        boolean isRefused =
                start < end && Lines.isCompleteObject(bytes, start, end) && !appendLine(bytes, start, end, end);
        return isRefused ? ReadResult.REFUSED : ReadResult.CAUGHT_UP;
    }

    private boolean appendLine(byte[] bytes, int start, int end, int nextStart) {
        long offset = position.getOffset();
        position.addBytes(bytes, start, nextStart);
        AppendResult result = Lines.isBlank(bytes, start, end)
                ? slice.tryAdvance(position.getOffset(), position.getFingerprint())
                : slice.tryAppend(
                        offset,
                        position.getOffset(),
                        position.getFingerprint(),
                        payloads.createPayload(bytes, start, end - start));
        return result == AppendResult.APPENDED;
    }
}
