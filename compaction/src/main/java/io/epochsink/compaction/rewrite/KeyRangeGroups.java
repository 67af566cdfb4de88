package io.epochsink.compaction.rewrite;

import io.epochsink.table.v1.RewriteTask;
import java.util.ArrayList;
import java.util.List;

/**
 * What the key-range pass does with final files. It has finished with each file that neither list has.
 *
 * @param groups the files of each are sorted together
 * @param waitingFiles their partition may get further files
 */
record KeyRangeGroups(List<List<LiveFile>> groups, List<LiveFile> waitingFiles) {
    /** A sort's time follows its rows times its columns, and must stay well below the timeout of a task. */
    private static final long MAX_VALUE_COUNT = 1_000_000_000;

    /** Each of {@code partitions} has the files of one partition, oldest first. */
    static KeyRangeGroups create(List<List<LiveFile>> partitions, RewriteTask task, int columnCount) {
        KeyRangeGroups result = new KeyRangeGroups(new ArrayList<>(), new ArrayList<>());
        for (List<LiveFile> files : partitions) {
            List<List<LiveFile>> groups = splitFiles(files, task.getKeyRangeFileCount(), MAX_VALUE_COUNT / columnCount);
            // A group of recent files would lose their narrow bounds of time, and a last one could still grow.
            for (List<LiveFile> group : groups) {
                if (group.get(group.size() - 1).getDataSequenceNumber() > task.getInactiveSequenceNumber()) {
                    result.waitingFiles.addAll(group);
                } else if (group.size() > 1) {
                    result.groups.add(group);
                }
            }
        }
        return result;
    }

    private static List<List<LiveFile>> splitFiles(List<LiveFile> files, int maxFileCount, long maxRowCount) {
        List<List<LiveFile>> groups = new ArrayList<>();
        for (int start = 0, end = 0; start < files.size(); start = end) {
            long rowCount = 0;
            do {
                rowCount += files.get(end++).file().recordCount();
            } while (end < files.size()
                    && end - start < maxFileCount
                    && rowCount + files.get(end).file().recordCount() <= maxRowCount);
            groups.add(files.subList(start, end));
        }
        return groups;
    }
}
