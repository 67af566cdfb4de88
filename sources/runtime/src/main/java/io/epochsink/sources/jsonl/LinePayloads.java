package io.epochsink.sources.jsonl;

import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.Payload;

/** Makes the payload of one line. */
interface LinePayloads {
    Payload createPayload(byte[] bytes, int start, int length);

    /** {@code prefix} holds the first {@code prefixLength} bytes of the line. */
    static Payload rejectLongLine(long lineLength, byte[] prefix, int prefixLength) {
        return Payload.ofRejected(
                DeadLetterReason.OVERSIZED_RECORD,
                "The line has " + lineLength + " bytes; the limit is " + Payload.MAX_BYTES,
                prefix,
                0,
                prefixLength);
    }
}
