package io.epochsink.writer.staging;

/**
 * Limits the data files of one request. The first data file, and the dead-letter file, are always allowed.
 *
 * @param maxDescriptionBytes as in {@code FileBudget}; column statistics are omitted to stay within it
 * @param maxInlineBytes as in {@code FileBudget}
 * @param maxInlinePartitionBytes as in {@code FileBudget}
 * @param maxInlinePartitionCount as in {@code FileBudget}
 * @param acceptsRowGroups as in {@code FileBudget}
 */
public record StagingLimits(
        int maxFileCount,
        long maxDescriptionBytes,
        long maxInlineBytes,
        long maxInlinePartitionBytes,
        int maxInlinePartitionCount,
        boolean acceptsRowGroups) {
    /** Creates limits under which all rows are stored as files. */
    public StagingLimits(int maxFileCount, long maxDescriptionBytes) {
        this(maxFileCount, maxDescriptionBytes, 0, 0, 0, false);
    }
}
