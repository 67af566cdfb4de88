package io.epochsink.writer.log;

import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Returns the records of a replay. */
final class ReplayCursor implements RecordCursor {
    private final EntryReader reader;
    private final SliceReplay replay;
    private long remainingCount;

    ReplayCursor(SliceReplay replay, long recordCount) {
        this.replay = replay;
        reader = replay.reader;
        remainingCount = recordCount;
    }

    @Override
    public boolean next() {
        try {
            while (remainingCount > 0) {
                if (!replay.nextEntry()) {
                    throw new IOException("The log lacks " + remainingCount + " records of an epoch");
                }
                if (replay.getRecordIndex() >= 0) {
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
            replay.close();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
