package io.epochsink.simulation.writer;

import com.google.protobuf.ByteString;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A cursor over records that were read from a log earlier. */
final class CopiedRecords implements RecordCursor {
    private record Entry(int slice, long offset, RecordEncoding encoding, ByteString payload) {}

    private final List<Entry> entries;
    private int index = -1;

    private CopiedRecords(List<Entry> entries) {
        this.entries = entries;
    }

    static StagingInput copyRecords(StagingRequest request) {
        List<Entry> entries = new ArrayList<>();
        try (RecordCursor cursor = request.openCursor()) {
            while (cursor.next()) {
                entries.add(new Entry(
                        cursor.getSlice(),
                        cursor.getOffset(),
                        cursor.getEncoding(),
                        ByteString.copyFrom(cursor.getPayload())));
            }
        }
        long payloadBytes =
                entries.stream().mapToLong(entry -> entry.payload().size()).sum();
        return new StagingInput(entries.size(), payloadBytes, () -> new CopiedRecords(entries));
    }

    @Override
    public boolean next() {
        return ++index < entries.size();
    }

    @Override
    public int getSlice() {
        return entries.get(index).slice();
    }

    @Override
    public long getOffset() {
        return entries.get(index).offset();
    }

    @Override
    public RecordEncoding getEncoding() {
        return entries.get(index).encoding();
    }

    @Override
    public ByteBuffer getPayload() {
        return ByteBuffer.wrap(entries.get(index).payload().toByteArray());
    }

    @Override
    public void close() {}
}
