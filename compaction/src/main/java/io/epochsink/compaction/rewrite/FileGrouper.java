package io.epochsink.compaction.rewrite;

import com.google.common.primitives.Longs;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.RewriteTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.BinPacking;
import org.apache.iceberg.util.StructLikeWrapper;

/** Chooses the groups of files that each become one file. */
final class FileGrouper {
    /** A file of at least this share of the target size is final. */
    private static final double FINAL_SIZE_RATIO = 0.75;
    /** Below this share of the target size, to rewrite a file costs less than to keep one more. */
    private static final double NEGLIGIBLE_SIZE_RATIO = 1.0 / 512;

    /** A file is rewritten only if that grows it by this factor, which bounds how often a row is rewritten. */
    private static final double MIN_GROWTH = 1.25;

    /** In a partition that still gets data, files wait for a group of the final size, or of this count and growth. */
    private static final int MIN_INTERMEDIATE_FILE_COUNT = 16;

    private static final double MIN_INTERMEDIATE_GROWTH = 4;

    /** A task's time follows its rows, so a file of very small rows is full at this count. */
    private static final double MAX_ROWS_PER_FILE = 100e6;

    /** Staged files of this mean size go to the final encoding as they are; see journal/columnar-compaction.md. */
    private static final long MIN_UNMERGED_FILE_BYTES = 256 << 10;

    /** A file of a wide table can be large for its footer alone, and so is its manifest entry. */
    private static final long MIN_UNMERGED_BYTES_PER_COLUMN = 2 << 10;

    private static final int MAX_UNMERGED_FILES_PER_FINAL_FILE = 2_048;

    private final RewriteTask task;
    private final long minUnmergedBytes;

    FileGrouper(RewriteTask task, int columnCount) {
        minUnmergedBytes = Longs.max(
                MIN_UNMERGED_FILE_BYTES,
                MIN_UNMERGED_BYTES_PER_COLUMN * columnCount,
                task.getTargetFileBytes() / MAX_UNMERGED_FILES_PER_FINAL_FILE);
        this.task = task;
    }

    /** Returns the file's size, or more if it is nearer to the limit on rows or on row groups than to the target size. */
    static long computeWeightBytes(DataFile file, RewriteTask task, int maxRowGroupCount) {
        // A row group of a plain file does not become one of a final file.
        int rowGroupCount = TableLocations.isFinalFileLocation(file.location()) && file.splitOffsets() != null
                ? file.splitOffsets().size()
                : 0;
        return Longs.max(
                file.fileSizeInBytes(),
                (long) (file.recordCount() * getMinBytesPerRow(task)),
                task.getTargetFileBytes() / maxRowGroupCount * rowGroupCount);
    }

    static boolean isFinalSize(long sizeBytes, RewriteTask task) {
        return sizeBytes >= task.getTargetFileBytes() * FINAL_SIZE_RATIO;
    }

    /** Every group has files of one partition, in the order of {@code files}. */
    List<List<LiveFile>> groupFiles(List<LiveFile> files, PartitionSpec spec) {
        StructLikeWrapper keys = StructLikeWrapper.forType(spec.partitionType());
        return files.stream()
                .collect(Collectors.groupingBy(
                        live -> keys.copyFor(live.file().partition()), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(this::groupPartition)
                .toList();
    }

    /** Returns the size that the file's rows are expected to have in a final file. */
    long estimateFinalBytes(LiveFile live) {
        return live.isPlain() && task.getFinalBytesPerRow() > 0
                ? Math.min(live.weightBytes(), (long)
                        (live.file().recordCount() * Math.max(task.getFinalBytesPerRow(), getMinBytesPerRow(task))))
                : live.weightBytes();
    }

    private Stream<List<LiveFile>> groupPartition(List<LiveFile> files) {
        List<LiveFile> plain = files.stream().filter(LiveFile::isPlain).toList();
        if (CompactionStage.isMerge(task)) {
            return needsMerge(plain) ? groupSmallFiles(plain).filter(group -> group.size() > 1) : Stream.empty();
        }
        boolean isActive =
                files.stream().anyMatch(file -> file.getDataSequenceNumber() > task.getInactiveSequenceNumber());
        return splitByEncoding(files).stream()
                .flatMap(run -> run.get(0).isPlain()
                        ? packFiles(run, this::estimateFinalBytes)
                        : groupSmallFiles(run)
                                .flatMap(group -> isActive ? restrictActiveGroup(group) : Stream.of(group))
                                .filter(group -> group.size() > 1));
    }

    /** A merge that omits deleted rows leaves a final file among plain ones. A group that spanned it would reorder the epochs. */
    private static List<List<LiveFile>> splitByEncoding(List<LiveFile> files) {
        List<List<LiveFile>> runs = new ArrayList<>();
        int startIndex = 0;
        for (int index = 1; index <= files.size(); index++) {
            if (index == files.size()
                    || files.get(index).isPlain() != files.get(startIndex).isPlain()) {
                runs.add(files.subList(startIndex, index));
                startIndex = index;
            }
        }
        return runs;
    }

    /** It decides for all files of a partition, because a merge of some would put their rows after later rows of the others. */
    private boolean needsMerge(List<LiveFile> staged) {
        return LiveFile.sumBytes(staged) < minUnmergedBytes * staged.size();
    }

    /** A group skips only final files of the final size, which join no later group. */
    private Stream<List<LiveFile>> groupSmallFiles(List<LiveFile> files) {
        return packFiles(
                        files.stream()
                                .filter(file -> file.isPlain() || !isFinalSize(file.weightBytes(), task))
                                .toList(),
                        LiveFile::weightBytes)
                .flatMap(group -> splitAtDominantFiles(group, MIN_GROWTH));
    }

    private Stream<List<LiveFile>> restrictActiveGroup(List<LiveFile> group) {
        long totalBytes = sumWeights(group);
        if (isFinalSize(totalBytes, task) || isNegligible(totalBytes)) {
            return Stream.of(group);
        }
        return splitAtDominantFiles(group, MIN_INTERMEDIATE_GROWTH)
                .filter(similar -> similar.size() >= MIN_INTERMEDIATE_FILE_COUNT);
    }

    /** Each group has consecutive files, so that its rows stay in the order of their epochs through later rewrites. */
    private Stream<List<LiveFile>> packFiles(List<LiveFile> files, Function<LiveFile, Long> sizeFunction) {
        return new BinPacking.ListPacker<LiveFile>(task.getTargetFileBytes(), 1, false)
                .pack(files, sizeFunction).stream();
    }

    /** Returns the runs of consecutive files whose rewrite grows their largest file by {@code minGrowth}. */
    private Stream<List<LiveFile>> splitAtDominantFiles(List<LiveFile> group, double minGrowth) {
        if (group.size() < 2) {
            return Stream.empty();
        }
        LiveFile largest = Collections.max(group, Comparator.comparingLong(LiveFile::weightBytes));
        if (isNegligible(largest.weightBytes()) || sumWeights(group) >= largest.weightBytes() * minGrowth) {
            return Stream.of(group);
        }
        int index = group.indexOf(largest);
        return Stream.concat(
                splitAtDominantFiles(group.subList(0, index), minGrowth),
                splitAtDominantFiles(group.subList(index + 1, group.size()), minGrowth));
    }

    private boolean isNegligible(long sizeBytes) {
        return sizeBytes <= task.getTargetFileBytes() * NEGLIGIBLE_SIZE_RATIO;
    }

    private static double getMinBytesPerRow(RewriteTask task) {
        return task.getTargetFileBytes() / MAX_ROWS_PER_FILE;
    }

    private static long sumWeights(List<LiveFile> files) {
        return files.stream().mapToLong(LiveFile::weightBytes).sum();
    }
}
