package io.epochsink.writer.log;

import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Returns the records of a list of extents that continue each slice from its start offset to its end offset. */
final class ReplayCursor implements RecordCursor {
    private final EntryReader reader;
    private final SliceOffsets offsets;
    private final SliceOffsets endOffsets;
    private long remainingCount;

    ReplayCursor(
            LogDisk disk, List<Extent> extents, SliceOffsets startOffsets, SliceOffsets endOffsets, long recordCount) {
        this.endOffsets = endOffsets;
        remainingCount = recordCount;
        reader = new EntryReader(disk, extents);
        offsets = startOffsets.copy();
    }

    @Override
    public boolean next() {
        try {
            while (remainingCount > 0) {
                if (!reader.next()) {
                    throw new IOException("The log lacks " + remainingCount + " records of an epoch");
                }
                if (offsets.followEntry(reader, endOffsets) >= 0) {
                    remainingCount--;
                    return true;
                }
            }
            return false;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    @Override
    public int getSlice() {
        return reader.slice;
    }

    @Override
    public long getOffset() {
        return reader.offset;
    }

    @Override
    public RecordEncoding getEncoding() {
        return reader.getEncoding();
    }

    @Override
    public ByteBuffer getPayload() {
        return reader.getPayload();
    }

    @Override
    public void close() {
        try {
            reader.close();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
