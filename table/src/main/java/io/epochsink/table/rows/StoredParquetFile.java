package io.epochsink.table.rows;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.metadata.DamagedFileException;
import java.io.InputStream;
import org.apache.iceberg.ContentFile;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** An object as parquet-java reads it. A small one takes one GET in all, and a large one a ranged GET for each read. */
public final class StoredParquetFile implements InputFile {
    private static final int MAX_WHOLE_READ_BYTES = 8 << 20;

    /** Covers most footers. */
    private static final int TAIL_BYTES = 256 << 10;

    private final ObjectStorage storage;
    private final String location;
    private final long sizeBytes;
    private final long rowCount;
    private final byte[] tail;

    /** Blocks for the first GET. */
    public StoredParquetFile(ObjectStorage storage, ContentFile<?> file) {
        this.storage = storage;
        location = file.location();
        sizeBytes = file.fileSizeInBytes();
        rowCount = file.recordCount();
        if (sizeBytes > MAX_WHOLE_READ_BYTES) {
            tail = storage.getRange(location, sizeBytes - TAIL_BYTES, TAIL_BYTES);
            return;
        }
        tail = storage.getObject(location);
        if (tail.length != sizeBytes) {
            throw new DamagedFileException(location, "it has %d bytes, expected %d".formatted(tail.length, sizeBytes));
        }
    }

    /** Returns the row count in the file's manifest entry. */
    long getRowCount() {
        return rowCount;
    }

    @Override
    public long getLength() {
        return sizeBytes;
    }

    @Override
    public SeekableInputStream newStream() {
        RangeStream stream = new RangeStream();
        return new DelegatingSeekableInputStream(stream) {
            @Override
            public long getPos() {
                return stream.position;
            }

            @Override
            public void seek(long position) {
                stream.position = position;
            }
        };
    }

    @Override
    public String toString() {
        return location;
    }

    private final class RangeStream extends InputStream {
        long position;

        @Override
        public int read() {
            byte[] value = new byte[1];
            return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            int count = (int) Math.min(length, sizeBytes - position);
            if (count <= 0) {
                return length == 0 ? 0 : -1;
            }
            long tailOffset = position - (sizeBytes - tail.length);
            if (tailOffset >= 0) {
                System.arraycopy(tail, (int) tailOffset, target, offset, count);
            } else {
                System.arraycopy(storage.getRange(location, position, count), 0, target, offset, count);
            }
            position += count;
            return count;
        }
    }
}
