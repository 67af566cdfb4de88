package io.epochsink.coordinator.job.budget;

import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import java.util.List;

/** What one staging group is expected to need in its next epoch, from its last report. */
final class GroupDemand {
    int maxFileCount;
    FileBudget budget = FileBudget.getDefaultInstance();
    long recordCount;
    boolean hasBacklog;
    long reportHeapBytes;
    private long fileCount = 1;
    private boolean isLimitedByFiles;

    long getFileCount() {
        return fileCount;
    }

    /**
     * Returns the demand beyond the one file that is always allowed. The demand of a group that its budget has limited is
     * unknown, but all groups write to the same partitions, so it is taken to be at least {@code largestFileCount}.
     */
    long computeExtraFileCount(long largestFileCount) {
        return Math.min(isLimitedByFiles ? largestFileCount : fileCount, maxFileCount) - 1;
    }

    /** {@code parts} has the report of each member; the first has the files. */
    void recordReport(List<Report> parts, long heapBytes) {
        hasBacklog = parts.stream().anyMatch(Report::getHasBacklog);
        if (budget.getIsDeferred() && hasBacklog) {
            return;
        }
        reportHeapBytes = heapBytes;
        recordCount = parts.stream()
                .flatMap(part -> part.getRangesList().stream())
                .mapToLong(SliceRange::getRecordCount)
                .sum();
        long usedCount = (long) parts.get(0).getFilesCount() + parts.get(0).getInlineRowsCount();
        // Report.limit is optional.
        isLimitedByFiles = (hasBacklog && usedCount >= budget.getMaxFileCount())
                || parts.stream().anyMatch(part -> part.getLimit() == EpochLimit.EPOCH_LIMIT_FILES);
        fileCount = isLimitedByFiles ? 2L * budget.getMaxFileCount() : Math.max(1, usedCount + usedCount / 8);
    }
}
