package io.epochsink.writer.log;

import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Returns the records of a replay. */
final class ReplayCursor implements RecordCursor {
    private final EntryReader reader;
    private final SliceReplay replay;
    private final List<SliceAppender> appenders;
    private long remainingCount;

    ReplayCursor(SliceReplay replay, long recordCount, List<SliceAppender> appenders) {
        this.appenders = appenders;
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
            throw new UnreadableLogException(appenders.get(0).getSlice(), error);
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
