package io.epochsink.writer.log;

import io.epochsink.writer.record.RecordLimits;
import io.epochsink.writer.staging.RecordEncoding;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a frame, the unit of reading and checksumming. A frame gets its checksum when it is written to a file.
 *
 * <p>A frame is the length of its body (4 bytes, big-endian), the body's CRC-32C XOR the segment header's checksum (4),
 * and the body. The body is a sequence of entries, each made of six unsigned varints and a payload: the slice, the kind
 * (0 for a hole, otherwise the encoding's ordinal plus 1), the start offset of the entry's range, the distance from there
 * to the record's offset, the distance from there to the range's end, and the payload's length. If the kind has {@link #FINGERPRINT_FLAG}, which
 * version 1 lacks, a varint with the fingerprint of the range's end follows the kind. If it has {@link
 * #START_FINGERPRINT_FLAG}, which version 3 sets in the first entry of a run, that of the range's start is next.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.allocate.
final class FrameFormat {
    static final int HEADER_BYTES = 8;
    static final int MAX_ENTRY_HEADER_BYTES = 5 + 1 + 9 + 9 + 9 + 9 + 9 + 5;
    static final int TARGET_BYTES = 64 << 10;
    static final int MAX_BODY_BYTES = TARGET_BYTES + MAX_ENTRY_HEADER_BYTES + RecordLimits.MAX_PAYLOAD_BYTES;
    static final int HOLE_KIND = 0;
    static final int FINGERPRINT_FLAG = 0x40;
    static final int START_FINGERPRINT_FLAG = 0x20;

    private FrameFormat() {}

    static int computeChecksum(SegmentHeader header, byte[] body, int start, int length) {
        CRC32C crc = new CRC32C();
        crc.update(body, start, length);
        return (int) crc.getValue() ^ header.checksum();
    }

    /** Fills in the checksum of each frame before the limit of {@code frames}. */
    static void writeChecksums(SegmentHeader header, ByteBuffer frames) {
        int start = 0;
        while (start < frames.limit()) {
            int length = frames.getInt(start);
            frames.putInt(start + Integer.BYTES, computeChecksum(header, frames.array(), start + HEADER_BYTES, length));
            start += HEADER_BYTES + length;
        }
    }

    /**
     * Encodes all but the payload of the next entry of {@code run}, which is a hole if {@code encoding} is null. Returns
     * the index of {@code target} after it.
     */
    static int encodeEntryHeader(
            byte[] target,
            int start,
            OffsetRun run,
            EntryPosition position,
            @Nullable RecordEncoding encoding,
            int payloadLength) {
        long startOffset = run.endOffset;
        boolean hasEndFingerprint = position.endFingerprint() != 0;
        boolean hasStartFingerprint = startOffset == run.startOffset && run.startFingerprint != 0;
        int index = putVarint(target, start, run.slice);
        target[index++] = (byte) (getKind(encoding)
                | (hasEndFingerprint ? FINGERPRINT_FLAG : 0)
                | (hasStartFingerprint ? START_FINGERPRINT_FLAG : 0));
        if (hasEndFingerprint) {
            index = putVarint(target, index, position.endFingerprint());
        }
        if (hasStartFingerprint) {
            index = putVarint(target, index, run.startFingerprint);
        }
        index = putVarint(target, index, startOffset);
        index = putVarint(target, index, position.offset() - startOffset);
        index = putVarint(target, index, position.endOffset() - position.offset());
        return putVarint(target, index, payloadLength);
    }

    @SuppressWarnings("EnumOrdinal") // RecordEncoding guarantees stable ordinals, and a stored fixture tests them.
    private static int getKind(@Nullable RecordEncoding encoding) {
        return encoding == null ? HOLE_KIND : encoding.ordinal() + 1;
    }

    private static int putVarint(byte[] target, int start, long value) {
        int index = start;
        long remainder = value;
        for (; remainder >= 0x80; remainder >>>= 7) {
            target[index++] = (byte) (remainder | 0x80);
        }
        target[index] = (byte) remainder;
        return index + 1;
    }
}
