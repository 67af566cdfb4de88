package io.epochsink.storage;

/** An object that is written in parts, and becomes visible only when it is completed. */
public interface ObjectUpload extends AutoCloseable {
    /** S3's minimum for every part but the last. */
    int MIN_PART_BYTES = 5 << 20;

    void writePart(byte[] content);

    /**
     * Makes {@code content} the next part, and returns a blocking call that writes it. Such calls may run concurrently, and must
     * all have returned before {@link #completeUpload}. By default, the part is written at once.
     */
    default Runnable preparePart(byte[] content) {
        writePart(content);
        return () -> {};
    }

    void completeUpload();

    /** Discards the parts, unless the upload was completed. */
    @Override
    void close();
}
