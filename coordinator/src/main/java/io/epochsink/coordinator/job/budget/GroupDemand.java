package io.epochsink.coordinator.job.budget;

import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import java.util.List;

/** What one staging group is expected to need in its next epoch, from its last report. */
final class GroupDemand {
    /** A process stores this many small files in about half a second, for which all other records of the job wait. */
    private static final int BASE_FILE_LIMIT = 1_024;

    /** A shorter epoch needs more files for the same partitions. The limit grows until those are this fraction of its files. */
    private static final int FILES_PER_REPEATED_PARTITION = 8;

    int maxFileCount;
    FileBudget budget = FileBudget.getDefaultInstance();
    long recordCount;
    boolean hasBacklog;
    /** Whether the last report has left no record of some slice in the log. */
    boolean hasCaughtUpSlice = true;
    /** Whether any group of the job has such a slice. Otherwise a short epoch helps no record. */
    boolean needsShortEpochs = true;

    long reportHeapBytes;
    private long fileCount = 1;
    private boolean isLimitedByFiles;
    private int repeatedPartitionCount;
    private final RecentPartitions recentPartitions = new RecentPartitions();

    /**
     * Returns the most files that the group may stage in one epoch. A backfill that passes through its partitions in order
     * gets short epochs, and records that are hashed over many partitions get a file for each.
     */
    int getFileLimit() {
        if (!needsShortEpochs) {
            return maxFileCount;
        }
        return Math.min(maxFileCount, Math.max(BASE_FILE_LIMIT, FILES_PER_REPEATED_PARTITION * repeatedPartitionCount));
    }

    long getFileCount() {
        return fileCount;
    }

    /**
     * Returns the demand beyond the one file that is always allowed. The demand of a group that its budget has limited is
     * unknown, but all groups write to the same partitions, so it is taken to be at least {@code largestFileCount}.
     */
    long computeExtraFileCount(long largestFileCount) {
        return Math.min(isLimitedByFiles ? largestFileCount : fileCount, getFileLimit()) - 1;
    }

    /** {@code parts} has the report of each member; the first has the files. */
    void recordReport(List<Report> parts, List<Integer> sampledHashes, long heapBytes) {
        hasBacklog = parts.stream().anyMatch(Report::getHasBacklog);
        hasCaughtUpSlice = parts.stream().anyMatch(part -> part.getWaitingSlicesCount() < part.getRangesCount());
        if (budget.getIsDeferred() && hasBacklog) {
            return;
        }
        reportHeapBytes = heapBytes;
        recordCount = parts.stream()
                .flatMap(part -> part.getRangesList().stream())
                .mapToLong(SliceRange::getRecordCount)
                .sum();
        long usedCount = (long) parts.get(0).getFilesCount() + parts.get(0).getInlineRowsCount();
        if (usedCount > BASE_FILE_LIMIT / FILES_PER_REPEATED_PARTITION) {
            repeatedPartitionCount = recentPartitions.addSample(sampledHashes);
        }
        // Report.limit is optional.
        isLimitedByFiles = (hasBacklog && usedCount >= budget.getMaxFileCount())
                || parts.stream().anyMatch(part -> part.getLimit() == EpochLimit.EPOCH_LIMIT_FILES);
        fileCount = isLimitedByFiles ? 2L * budget.getMaxFileCount() : Math.max(1, usedCount + usedCount / 8);
    }
}
