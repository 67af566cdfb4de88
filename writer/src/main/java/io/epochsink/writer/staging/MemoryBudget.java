package io.epochsink.writer.staging;

/**
 * Divides the heap of a writer process among everything that allocates by input. No share depends on the number of
 * jobs, writers, partitions or columns. The shares are fixed, so a full one never blocks the stage that drains it.
 *
 * <p>The rest of the heap holds the sessions, and the one large record that is being decoded or encoded.
 */
public record MemoryBudget(long heapBytes) {
    /** The upper bound of an encoder thread's log frame, column batch and page buffers. */
    private static final long ENCODER_THREAD_BYTES = 16 << 20;

    private static final long MAX_LOG_BYTES = 512 << 20;

    static final int MAX_ENCODER_THREAD_COUNT = 8;

    /** Returns the budget for this JVM's maximum heap size. */
    public static MemoryBudget ofProcess() {
        return new MemoryBudget(Runtime.getRuntime().maxMemory());
    }

    /** Returns the limit for records that sources have fetched or decompressed, and not appended yet. */
    public long getFetchBytes() {
        return heapBytes / 8;
    }

    /** Returns the limit for the buffers, long lines and gzip streams of all source files. */
    public long getFileReadBytes() {
        return heapBytes / 16;
    }

    /** Returns the limit for the indexes by which copies of source files are found. */
    public long getFileIndexBytes() {
        return heapBytes / 16;
    }

    /** Returns the limit for the state of followed files. Only about a sixth of the heap is in no other share. */
    public long getFileStateBytes() {
        return heapBytes / 2;
    }

    /** Returns the limit for the records of all logs that are not on the disk. */
    public long getLogBytes() {
        return Math.min(heapBytes / 8, MAX_LOG_BYTES);
    }

    /** Returns the limit for decoded rows, and for encoded files until they are stored. */
    long getStagingBytes() {
        return heapBytes / 4;
    }

    long getPlanCacheBytes() {
        return heapBytes / 16;
    }

    int getEncoderThreadCount(int processorCount) {
        long maxCountForHeap = Math.max(1, heapBytes / 8 / ENCODER_THREAD_BYTES);
        return (int) Math.min(maxCountForHeap, Math.min(processorCount, MAX_ENCODER_THREAD_COUNT));
    }
}
