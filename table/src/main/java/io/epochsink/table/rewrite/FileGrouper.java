package io.epochsink.table.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.BinPacking;
import org.apache.iceberg.util.StructLikeWrapper;

/** Chooses the groups of files that each become one file. */
final class FileGrouper {
    /** A file of at least this share of the target size is final. */
    private static final double FINAL_SIZE_RATIO = 0.75;
    /** A file is rewritten only if that grows it by this factor, which bounds how often a row is rewritten. */
    private static final double MIN_GROWTH = 1.25;
    /** Below this share of the target size, to rewrite a file costs less than to keep one more. */
    private static final double NEGLIGIBLE_SIZE_RATIO = 1.0 / 512;

    private FileGrouper() {}

    /** Every group has at least two files, of one partition, in the order of {@code files}. */
    static List<List<DataFile>> groupFiles(
            List<DataFile> files, PartitionSpec spec, DeleteFiles deletes, long targetBytes) {
        StructLikeWrapper partitions = StructLikeWrapper.forType(spec.partitionType());
        Map<GroupKey, List<DataFile>> candidates = new LinkedHashMap<>();
        for (DataFile file : files) {
            if (file.fileSizeInBytes() < targetBytes * FINAL_SIZE_RATIO && !deletes.mayHavePositionDeletes(file)) {
                GroupKey key = new GroupKey(
                        partitions.copyFor(file.partition()),
                        deletes.getEqualityDeleteGeneration(file.dataSequenceNumber()));
                candidates.computeIfAbsent(key, unused -> new ArrayList<>()).add(file);
            }
        }
        return candidates.values().stream()
                .flatMap(compatible -> packFiles(compatible, targetBytes).stream())
                .map(group -> dropDominantFiles(group, targetBytes))
                .filter(group -> group.size() > 1)
                .toList();
    }

    private record GroupKey(StructLikeWrapper partition, long equalityDeleteGeneration) {}

    /** Keeps neighbours in time together, so that the bounds of an output stay narrow. */
    private static List<List<DataFile>> packFiles(List<DataFile> files, long targetBytes) {
        return new BinPacking.ListPacker<DataFile>(targetBytes, 2, false).pack(files, DataFile::fileSizeInBytes);
    }

    private static List<DataFile> dropDominantFiles(List<DataFile> group, long targetBytes) {
        List<DataFile> remaining = new ArrayList<>(group);
        while (remaining.size() > 1) {
            DataFile largest = Collections.max(remaining, Comparator.comparingLong(DataFile::fileSizeInBytes));
            long totalBytes =
                    remaining.stream().mapToLong(DataFile::fileSizeInBytes).sum();
            if (largest.fileSizeInBytes() <= targetBytes * NEGLIGIBLE_SIZE_RATIO
                    || totalBytes >= largest.fileSizeInBytes() * MIN_GROWTH) {
                break;
            }
            remaining.remove(largest);
        }
        return remaining;
    }
}
