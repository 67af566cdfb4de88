package io.epochsink.writer;

import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import java.nio.ByteBuffer;
import java.util.List;

/** A cursor over payloads whose offsets are their indexes. It is in this package to read their content. */
public final class PayloadCursor implements RecordCursor {
    private final List<Payload> payloads;
    private final int secondSliceIndex;
    private int index = -1;

    public PayloadCursor(List<Payload> payloads) {
        this(payloads, payloads.size());
    }

    /** The payloads before {@code secondSliceIndex} are of slice 0, and the others of slice 1. */
    public PayloadCursor(List<Payload> payloads, int secondSliceIndex) {
        this.payloads = payloads;
        this.secondSliceIndex = secondSliceIndex;
    }

    @Override
    public boolean next() {
        return ++index < payloads.size();
    }

    @Override
    public int getSlice() {
        return index < secondSliceIndex ? 0 : 1;
    }

    @Override
    public long getOffset() {
        return index;
    }

    @Override
    public RecordEncoding getEncoding() {
        return payloads.get(index).encoding;
    }

    /** The payload is surrounded by other bytes, as it is in a log. */
    @Override
    public ByteBuffer getPayload() {
        Payload payload = payloads.get(index);
        return ByteBuffer.allocate(payload.length + 20)
                .put(3, payload.bytes, payload.start, payload.length)
                .position(3)
                .limit(3 + payload.length);
    }

    @Override
    public void close() {}
}
