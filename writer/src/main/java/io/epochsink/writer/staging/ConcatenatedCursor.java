package io.epochsink.writer.staging;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads several inputs one after another. */
final class ConcatenatedCursor implements RecordCursor {
    private final Iterator<StagingInput> inputs;
    private @Nullable RecordCursor current;

    ConcatenatedCursor(List<StagingInput> inputs) {
        this.inputs = inputs.iterator();
    }

    @Override
    public boolean next() {
        while (current == null || !current.next()) {
            close();
            if (!inputs.hasNext()) {
                return false;
            }
            current = inputs.next().cursors().get();
        }
        return true;
    }

    @Override
    public int getSlice() {
        return Objects.requireNonNull(current).getSlice();
    }

    @Override
    public long getOffset() {
        return Objects.requireNonNull(current).getOffset();
    }

    @Override
    public RecordEncoding getEncoding() {
        return Objects.requireNonNull(current).getEncoding();
    }

    @Override
    public ByteBuffer getPayload() {
        return Objects.requireNonNull(current).getPayload();
    }

    @Override
    public void close() {
        RecordCursor open = current;
        current = null;
        if (open != null) {
            open.close();
        }
    }
}
