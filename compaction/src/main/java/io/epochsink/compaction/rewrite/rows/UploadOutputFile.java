package io.epochsink.compaction.rewrite.rows;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.storage.ObjectUpload;
import java.io.ByteArrayOutputStream;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/** A new object that is uploaded in parts while it is written. A small one takes a single PUT. */
final class UploadOutputFile implements OutputFile, AutoCloseable {
    private static final int PART_BYTES = 8 << 20;

    private final ObjectStorage storage;
    private final String location;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private @Nullable ObjectUpload upload;
    private long uploadedBytes;

    UploadOutputFile(ObjectStorage storage, String location) {
        this.storage = storage;
        this.location = location;
    }

    /** Makes the object visible. Closing the stream does not, because a failed writer closes it too. */
    void completeUpload() {
        if (upload == null) {
            storage.putObject(location, buffer.toByteArray());
        } else {
            upload.writePart(buffer.toByteArray());
            upload.completeUpload();
        }
    }

    long getWrittenBytes() {
        return uploadedBytes + buffer.size();
    }

    /** Discards the parts, unless the upload was completed. */
    @Override
    public void close() {
        if (upload != null) {
            upload.close();
        }
    }

    @Override
    public PositionOutputStream create() {
        return new PositionOutputStream() {
            @Override
            public long getPos() {
                return getWrittenBytes();
            }

            @Override
            public void write(int value) {
                uploadFullPart();
                buffer.write(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                int writtenBytes = 0;
                while (writtenBytes < length) {
                    uploadFullPart();
                    int count = Math.min(length - writtenBytes, PART_BYTES - buffer.size());
                    buffer.write(bytes, offset + writtenBytes, count);
                    writtenBytes += count;
                }
            }
        };
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
        return create();
    }

    @Override
    public String location() {
        return location;
    }

    @Override
    public InputFile toInputFile() {
        return new ObjectStorageFileIO(storage).newInputFile(location);
    }

    private void uploadFullPart() {
        if (buffer.size() < PART_BYTES) {
            return;
        }
        if (upload == null) {
            upload = storage.startUpload(location);
        }
        upload.writePart(buffer.toByteArray());
        uploadedBytes += buffer.size();
        buffer.reset();
    }
}
