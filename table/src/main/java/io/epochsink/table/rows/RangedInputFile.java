package io.epochsink.table.rows;

import io.epochsink.storage.ObjectStorage;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** An object of a known size for Iceberg's Parquet reader, which then holds one row group and not the whole file. */
public record RangedInputFile(ObjectStorage storage, String location, long sizeBytes) implements InputFile {
    private static final int MAX_RANGE_BYTES = 8 << 20;

    /** Covers the small reads of a footer. */
    private static final int MIN_RANGE_BYTES = 256 << 10;

    @Override
    public long getLength() {
        return sizeBytes;
    }

    @Override
    public boolean exists() {
        return storage.getObjectSize(location).isPresent();
    }

    @Override
    public SeekableInputStream newStream() {
        return new SeekableInputStream() {
            private long position;
            private byte[] range = new byte[0];
            private long rangeOffset;

            @Override
            public long getPos() {
                return position;
            }

            @Override
            public void seek(long newPosition) {
                position = newPosition;
            }

            @Override
            public int read() {
                byte[] value = new byte[1];
                return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                if (length == 0 || position >= sizeBytes) {
                    return length == 0 ? 0 : -1;
                }
                if (position < rangeOffset || position >= rangeOffset + range.length) {
                    int rangeBytes =
                            (int) Math.min(sizeBytes, Math.min(MAX_RANGE_BYTES, Math.max(MIN_RANGE_BYTES, length)));
                    rangeOffset = Math.min(position, sizeBytes - rangeBytes);
                    range = storage.getRange(location, rangeOffset, rangeBytes);
                }
                int start = (int) (position - rangeOffset);
                int count = Math.min(length, range.length - start);
                System.arraycopy(range, start, target, offset, count);
                position += count;
                return count;
            }
        };
    }
}
